#pragma once

#include "runtime/semaphore.h"
#include "store/client/manifest_reader.h"
#include "store/server/drop_list_writer.h"
#include "store/stripe/garbage_estimate.h"
#include "store/stripe/liveness_batcher.h"
#include "store/stripe/recompression.h"
#include "store/stripe/survivor_reader.h"

namespace varve::store {

struct StripeCompactionResult {
  uint64_t dropped_stripe_count = 0;
  uint64_t used_stripe_count = 0;  // Those that were kept because a put relies on them.
  uint64_t garbage_bytes = 0;      // With their fraction of the parity.
  uint64_t copied_bytes = 0;
};

// True if copying a stripe of group frees space on a full member, and takes none in total or on
// another full node. It holds only for codes that could be widened, so that no copy is repeated.
bool can_free_full_member(const PlacementView& placement, const StorePeers& peers,
                          const StripeGroup& group);

// Puts blocks, and succeeds once a store node that lost a new copy would report that.
Task<Status> put_and_record(ObjectStore& store, std::vector<EncodedObject> blocks,
                            ObjectClass object_class, GcEpoch epoch, Priority priority);

// Compacts stripes in the background, those with the most garbage first. They enter a drop list,
// their marked blocks are put again, and a verdict has their fragments dropped.
// Thread: owned by one event loop.
class StripeCompactor {
 public:
  struct Victim {
    std::shared_ptr<const PartitionTable> table;  // Of the listing.
    StripeId id;
    StripeInventory inventory;
    double garbage_ratio = 0;
    // The absent fragments may have the only copy of a live block, so the others must stay.
    bool may_hold_lost_blocks = false;
    // The holders of the absent fragments may be running on empty directories. If they return to
    // their own, this stripe is whole again, and the new copies of its live blocks are lost.
    bool may_lose_new_copies = false;
    // Otherwise the sample had none, and the survivors are written without a look-up.
    bool has_duplicates = true;
    // A member has not responded. It drops its fragment when it returns, which frees no space now.
    bool has_absent_member = false;
    bool is_recompressed = false;              // Its survivors get zstd's encoding.
    uint64_t block_count = 0, byte_count = 0;  // Of its manifests.
    std::shared_ptr<const DropList> list{};    // Set by add_victims.
  };
  // Receives ok for a dropped stripe, and nothing for a used one.
  using OutcomeHandler = std::function<void(StripeId, const Status&)>;

  // The marking of epoch must be complete.
  StripeCompactor(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                  ObjectStore& store, ManifestReader& manifests, GcEpoch epoch,
                  LiveBlockFinder find_live_blocks, OutcomeHandler handle_outcome);

  // Commits a drop list of victims, which are of one group and table and in ascending order, and
  // starts compacting those that no put has used.
  Task<> add_victims(std::vector<Victim> victims);
  // Returns when every victim has had its outcome.
  Task<> finish_victims();
  const StripeCompactionResult& get_result() const { return result_; }

 private:
  struct RetiredStripe {
    StripeId id;
    std::shared_ptr<const DropList> list;
    std::vector<NodeId> holder_ids;
    const char* reason = nullptr;
    uint64_t garbage_bytes = 0;
    uint64_t copied_bytes = 0;
  };
  struct Batch {
    std::vector<RetiredStripe> stripes;
    std::vector<EncodedObject> survivors;
    FragmentClient::KeysByNode obsolete_locator_keys;
    size_t block_count = 0;
    uint64_t stored_bytes = 0;    // Of the stripes, with their parity.
    bool has_duplicates = false;  // Survivors with another copy, whose put takes no space.
    bool needs_lookups = false;
  };

  // Lists the victims again, at members that have loaded their list. No put can use one afterwards.
  Task<> confirm_victims(std::span<Victim> victims);
  void report_failure(const Victim& victim, const Status& status);
  Task<> run_worker();
  Task<Status> compact_stripe(const Victim& victim, Semaphore::Permit memory);
  Task<Result<std::vector<EncodedObject>>> load_survivors(const StripeManifest& manifest,
                                                          StripeCode code,
                                                          const StripeInventory& inventory);
  void add_to_batch(Batch& batch, const Victim& victim, const StripeManifest& manifest,
                    std::vector<EncodedObject> survivors);
  // Fails if no verdict could drop the stripes of list, so that copies would only take space.
  Status check_list(const DropList& list) const;
  // Fails if copying the survivors of batch would free nothing.
  Task<Status> check_batch(const Batch& batch);
  Task<Status> put_survivors(Batch& batch);
  Task<Status> drop_stripes(std::span<const RetiredStripe> stripes);
  // Copies the survivors of copy_batch_, and moves its stripes to drop_batch_.
  Task<> finish_copy_batch();
  // If so, each batch of copies is preceded and followed by verdicts.
  bool is_space_short() const;
  bool is_drop_batch_full() const;
  Task<> finish_drop_batch();

  meta::MetaStore& meta_;
  const meta::Membership& membership_;
  PlacementView& placement_;
  StorePeers& peers_;
  ObjectStore& store_;
  ManifestReader& manifests_;
  LivenessBatcher liveness_;
  const OutcomeHandler handle_outcome_;
  const FragmentClient::Request request_;
  FragmentClient fragments_;
  SurvivorReader survivor_reader_;
  DropListWriter list_writer_;
  Recompressor recompressor_;
  std::vector<std::shared_ptr<const DropList>> lists_;  // finish_victims removes them.
  std::vector<Victim> victims_;                         // By ascending garbage_ratio.
  // The stripes of drop_batch_ have no survivors, or those are copied. Dropping them takes no
  // space.
  Batch drop_batch_, copy_batch_;
  Semaphore batch_slots_, victim_memory_;
  // Until finish_victims returns, these spare further victims the same failure.
  std::map<GroupIndex, Status> group_timeouts_;
  Status space_error_, narrowing_error_;
  Status epoch_error_;  // Once the epoch has ended, every block counts as live.
  StripeCompactionResult result_;
  TaskGroup workers_;
};

}  // namespace varve::store
