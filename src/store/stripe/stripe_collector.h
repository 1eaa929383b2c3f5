#pragma once

#include "store/local_store_types.h"
#include "store/stripe/garbage_budget.h"
#include "store/stripe/stripe_compactor.h"

namespace varve::store {

// Has a collector examine every block of a stripe, and compact the stripe if any is dead.
struct StripeErasure {
  std::optional<std::set<StripeId>> stripe_ids;  // By default all stripes.
};

struct StripeCollection {
  // A cycle whose marking is complete.
  GcEpoch epoch{};
  LiveBlockFinder find_live_blocks;
  // A stripe is compacted if more than this share of its bytes is garbage.
  double max_garbage_ratio = 0;
  // Can raise max_garbage_ratio, except in an erasure.
  std::optional<GarbageBudget> budget{};
  std::optional<StripeErasure> erasure{};
  // If not empty, the node takes its share of the groups of these nodes instead of its own.
  std::set<NodeId> replaced_ids{};
  // The survivors of a stripe that is at least this old get zstd's encoding, unless it is zero.
  Duration recompression_age{};
  // Failed groups and stripes are tried again until none has succeeded for this long.
  Duration retry_timeout = 12s;
  // The stripes below this value of get_fragment_sort_key are skipped.
  uint64_t cursor = 0;
  // Receives the cursor at which another collector could continue, after this many stripes.
  size_t min_stripes_per_cursor = 1024;
  std::function<void(uint64_t)> handle_cursor = [](uint64_t /*cursor*/) {};
  // Called when every group has been sampled or has failed, so that an early end starves none.
  std::function<void()> handle_pass_end = [] {};
  // Returns true only if the cycle has found every live block readable, and no node has lost data
  // since. Otherwise an undecodable stripe may be what is left of a live block.
  std::function<Task<bool>()> has_all_live_blocks = []() -> Task<bool> { co_return false; };
};

// Returns the groups whose stripes node_id collects. See StripeCollection::replaced_ids.
std::vector<GroupIndex> list_assigned_groups(const PartitionTable& table, NodeId node_id,
                                             const std::set<NodeId>& replaced_ids = {});

// Returns the bytes that clients could still write, per stored byte.
double compute_free_ratio(const StoreUsage& usage);
// Returns the max_garbage_ratio for nodes with this usage, which falls with their free space.
double select_max_garbage_ratio(const StoreUsage& usage, bool is_thorough);

// One node's part of one cycle: in its assigned groups, it has a StripeCompactor compact
// the stripes with much garbage, all that must be narrowed, and the narrow ones of full nodes.
// Safety needs neither a single collector per group nor an end. Thread: owned by one event loop.
class StripeCollector {
 public:
  StripeCollector(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                  ObjectStore& store, StripeCollection collection);

  // Continues after errors, and returns one that no retry has resolved. Call it once.
  Task<Status> collect_stripes();
  const StripeCompactionResult& get_result() const { return compactor_.get_result(); }
  double get_max_garbage_ratio() const { return max_garbage_ratio_; }
  uint64_t get_sampled_stripe_count() const { return sampled_stripe_count_; }
  // The listed stripes of StripeCollection::erasure that may still have a dead block.
  const std::set<StripeId>& get_unerased_ids() const { return unerased_ids_; }

 private:
  struct Estimate {
    StripeId id;
    GarbageEstimate garbage;
    uint64_t byte_count = 0;   // Of its blocks, extrapolated from the manifests that were read.
    uint64_t block_count = 0;  // In those manifests.
  };
  enum class Precision : uint8_t { screening, full };
  // Stripes of one group: those of ids in range, or all in range if ids is empty.
  struct Selection {
    InventoryRange range;
    std::set<StripeId> ids{};
  };

  // Screens a random sample of the stripes of groups, and raises max_garbage_ratio_ by the budget.
  Task<> apply_budget(std::span<const GroupIndex> groups);
  // Fails only if the epoch has ended.
  Task<Status> collect_selection(Selection selection);
  bool is_subject_to_erasure(StripeId id) const;
  Duration get_age(StripeId id) const;
  bool should_recompress(const PartitionTable& table, StripeId id) const;
  bool may_await_locators(StripeId id, const StripeInventory& inventory) const;
  void record_outcome(StripeId id, const Status& status);
  // Ignores an ok status. After a transient error, the next pass tries the stripe again.
  void record_error(StripeId id, const Status& status);
  std::vector<Selection> take_failed_selections();
  std::vector<StripeId> list_candidates(const PartitionTable& table, const Selection& selection,
                                        const InventoryPage& page);
  // Omits the stripes whose manifests are unreadable, and records their errors.
  Task<std::vector<Estimate>> estimate_stripes(const PartitionTable& table,
                                               const InventoryPage& page,
                                               std::span<const StripeId> ids, Precision precision);
  // Omits the stripes that are far from being victims, judged by one or two fragments. Garbage that
  // is only in the others waits for a later cycle, so it omits none below a ratio of a third.
  Task<std::vector<StripeId>> screen_stripes(const PartitionTable& table, const InventoryPage& page,
                                             std::vector<StripeId> ids);
  Task<> select_victims(std::shared_ptr<const PartitionTable> table, const InventoryPage& page,
                        std::span<const StripeId> ids);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  const StripeCollection collection_;
  const FragmentClient::Request request_;
  FragmentClient fragments_;
  ManifestReader manifests_;
  double max_garbage_ratio_;
  std::map<StripeId, Estimate> screenings_;  // Of apply_budget, until screen_stripes takes them.
  Status permanent_error_;
  // Of the current pass.
  Status transient_error_;
  std::vector<Selection> unlisted_selections_;
  std::map<GroupIndex, std::set<StripeId>> failed_ids_;
  std::map<StripeId, Status> space_errors_;
  std::set<StripeId> unerased_ids_;
  MonotonicTime progress_time_;
  size_t stripes_since_cursor_ = 0;
  uint64_t sampled_stripe_count_ = 0;
  StripeCompactor compactor_;
};

}  // namespace varve::store
