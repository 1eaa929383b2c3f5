#pragma once

#include "store/client/block_putter.h"
#include "store/client/stripe_reader.h"

namespace varve::store {

// Stripes that are the payload of a log entry. They are written without look-ups or locators, so
// only the entry leads to their blocks until those are published. Like any put, a stripe is safe
// from the collection cycle of its epoch, and must be published before a later cycle sweeps.
// spec/payload_stripes.pml has the argument. Thread: owned by one event loop.
class PayloadStripes {
 public:
  PayloadStripes(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                 ObjectStore& store, BlockPutter& putter, const StoreClientOptions& options);

  // From now on, write_blocks and publish_blocks run on the loop of delegate, as members of tasks.
  void delegate_writes(PayloadStripes& delegate, TaskGroup& tasks) {
    delegate_ = &delegate;
    delegate_tasks_ = &tasks;
  }

  // False if new blocks get three copies, or if the cluster's version lacks payload stripes.
  bool are_enabled() const;
  // Returns a locator for each of blocks, which are distinct, once every fragment is durable.
  Task<Result<std::vector<FragmentRange>>> write_blocks(std::vector<EncodedObject> blocks,
                                                        GcEpoch gc_epoch);
  // Returns the verified contents, from the stripes or else by hash. kNotFound proves a loss.
  Task<Result<std::vector<Buffer>>> read_blocks(std::vector<ManifestEntry> blocks);
  // Has the effect of ObjectStore::put. blocks has all blocks of each of its stripes.
  Task<Result<BlockPutter::Publication>> publish_blocks(std::vector<ManifestEntry> blocks,
                                                        GcEpoch gc_epoch, Priority priority);
  // Asks the members to drop their fragments, and leaves any that remain to collection. No log
  // entry may need the stripes, and no locator of them may ever have been sent.
  void discard_stripes(std::vector<StripeId> ids);

 private:
  struct LoadedBlocks {
    std::vector<EncodedObject> objects;
    std::vector<Result<Buffer>> contents;
  };

  Task<Result<BlockPutter::Publication>> run_publication(std::vector<ManifestEntry> blocks,
                                                         GcEpoch gc_epoch, Priority priority);
  Task<Result<std::vector<FragmentRange>>> run_write(std::vector<EncodedObject> blocks,
                                                     GcEpoch gc_epoch);
  // Returns function(delegate), and takes over what the delegate has learned of the free space.
  template <typename T, typename Function>
  Task<T> call_delegate(Function function);
  // Fails only if a block is neither readable nor lost.
  Task<Result<LoadedBlocks>> load_blocks(std::span<const ManifestEntry> blocks);
  // Recovers the blocks that loaded lacks, and meanwhile looks them up by their hashes.
  Task<> recover_or_look_up(std::span<const ManifestEntry> blocks, LoadedBlocks& loaded);
  Task<> load_from_stripes(std::span<const ManifestEntry> blocks, bool is_recovery,
                           LoadedBlocks& loaded);
  Task<Result<std::vector<EncodedObject>>> load_objects(std::vector<ManifestEntry> blocks);
  Task<> send_discards(std::vector<StripeId> ids);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  ObjectStore& store_;
  BlockPutter& putter_;
  FragmentClient fragments_;
  StripeReader reader_;
  StripeWriter writer_;
  PayloadStripes* delegate_ = nullptr;
  TaskGroup* delegate_tasks_ = nullptr;
  TaskGroup discard_tasks_;
};

}  // namespace varve::store
