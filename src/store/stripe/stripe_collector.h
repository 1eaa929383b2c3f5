#pragma once

#include "store/engine/local_store_types.h"
#include "store/stripe/fragment_client.h"
#include "store/stripe/garbage_estimate.h"
#include "store/stripe/range_reader.h"

namespace varve::store {

struct StripeCollection {
  // A cycle whose marking is complete.
  GcEpoch epoch{};
  LiveBlockFinder find_live_blocks;
  // A stripe is compacted if more than this share of its bytes is garbage.
  double max_garbage_ratio = 0;
  // Failed groups and stripes are tried again until none has succeeded for this long.
  Duration retry_timeout = 12s;
  // The stripes below this value of get_fragment_sort_key are skipped.
  uint64_t cursor = 0;
  // Receives the cursor at which another collector could continue, after this many stripes.
  size_t min_stripes_per_cursor = 1024;
  std::function<void(uint64_t)> handle_cursor = [](uint64_t /*cursor*/) {};
};

// Returns the max_garbage_ratio for nodes with this usage, which falls with their free space.
double select_max_garbage_ratio(const StoreUsage& usage, bool is_thorough);

struct StripeCollectionResult {
  uint64_t sampled_stripe_count = 0;
  uint64_t garbage_bytes = 0;  // With their share of the parity.
  uint64_t copied_bytes = 0;
};

// One node's part of one cycle: in the groups that the node leads, it compacts the stripes with
// much garbage, and all that must be narrowed. Each is retired at its holders, its marked blocks
// are put again, and its fragments are dropped. Safety needs neither a single leader nor an end.
// Thread: owned by one event loop.
class StripeCollector {
 public:
  StripeCollector(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                  ObjectStore& store, StripeCollection collection);

  // Continues after errors, and returns one that no retry has resolved. Call it once.
  Task<Status> collect_stripes();
  const StripeCollectionResult& get_result() const { return result_; }

 private:
  using Manifest = std::vector<ManifestEntry>;
  // Retired stripes.
  struct Batch {
    std::vector<StripeId> ids;
    std::vector<EncodedObject> survivors;
    FragmentClient::KeysByNode dropped_keys;
    size_t block_count = 0;
    std::map<std::string, size_t> stripe_counts_by_reason;
    StripeCollectionResult result;
  };
  struct Estimate {
    StripeId id;
    double garbage_ratio = 0;
  };
  // Stripes of one group: those of ids in range, or all in range if ids is empty.
  struct Selection {
    InventoryRange range;
    std::set<StripeId> ids{};
  };

  // Fails only if the epoch has ended.
  Task<Status> collect_selection(Selection selection);
  // Ignores an ok status. After a transient error, the next pass tries the stripe again.
  void record_error(StripeId id, const Status& status);
  std::vector<Selection> take_failed_selections();
  std::vector<StripeId> list_candidates(const PartitionTable& table,
                                        const InventoryPage& page) const;
  // Omits the stripes whose manifests are unreadable, and records their errors.
  Task<std::vector<Estimate>> estimate_stripes(const PartitionTable& table,
                                               const InventoryPage& page,
                                               std::span<const StripeId> ids);
  Task<> collect_candidates(const PartitionTable& table, const InventoryPage& page,
                            std::span<const StripeId> ids);
  Task<Status> collect_stripe(const PartitionTable& table, StripeId id,
                              const StripeInventory& inventory);
  Task<Result<Manifest>> read_manifests(StripeId id, StripeCode code,
                                        const StripeInventory& inventory);
  // Returns whether no holder has used the stripe in this epoch.
  Task<Result<bool>> retire_stripe(const PartitionTable& table, StripeId id,
                                   StripeInventory inventory);
  Task<Result<std::vector<EncodedObject>>> load_survivors(Manifest manifest, StripeCode code,
                                                          const StripeInventory& inventory);
  Task<Status> copy_and_drop(Batch& batch);
  Task<> finish_batch(Batch batch);
  Task<> finish_batches();

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  ObjectStore& store_;
  const StripeCollection collection_;
  const CollectorId id_;
  const FragmentClient::Request request_;
  FragmentClient fragments_;
  // Reads manifests. Like the pages of a walk, they are too small for a device step each.
  RangeReader ranges_;
  // Stripes without survivors are deleted apart from the others, since that takes no space.
  Batch dead_batch_, copy_batch_;
  bool has_space_for_compaction_ = true, has_space_for_narrowing_ = true;
  Status permanent_error_;
  // Of the current pass.
  Status transient_error_;
  std::vector<Selection> unlisted_selections_;
  std::map<GroupIndex, std::set<StripeId>> failed_ids_;
  MonotonicTime progress_time_;
  size_t stripes_since_cursor_ = 0;
  StripeCollectionResult result_;
};

}  // namespace varve::store
