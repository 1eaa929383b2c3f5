#pragma once

#include "store/engine/local_store.h"
#include "store/placement/store_records.pb.h"
#include "store/server/drop_lists.h"
#include "store/server/fragment_decoder.h"
#include "store/server/repair_progress.h"
#include "store/server/store_node_options.h"

namespace varve::store {

// Keeps on a store node exactly the fragments that the table assigns to it: it decodes those that
// the node lacks, and hands off the others. A group is compared with the inventories of all nodes
// after every local loss and change of its members, and after a start that has lost put marks.
// Thread: owned by one event loop.
class StripeRepairer {
 public:
  StripeRepairer(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                 StorePeers& peers, const DropLists& drop_lists, const StoreNodeOptions& options);

  // Takes over the comparisons that report, of the previous process, calls complete. Call it before
  // start, and only if the store has all its fragments and put marks.
  void restore_comparisons(const StripeReport& report);
  void start(StoreService& service, rpc::RpcServer& server);
  // Makes the group count as unrepaired until it has been compared again.
  void invalidate_group(GroupIndex group_index);
  // Like invalidate_group, for a node that has lost no mark.
  void repeat_comparison(GroupIndex group_index);
  // Returns a table version since which this node has had all marks of the group, if it has them.
  std::optional<TableVersion> find_marks_version(GroupIndex group_index);
  // Returns null unless MemberState::synchronized holds, and another pointer after each
  // comparison.
  std::shared_ptr<const std::vector<FragmentId>> find_unrecoverable_fragments(
      GroupIndex group_index);
  StripeReport create_report();
  // Returns the groups whose last repair has found no space for a fragment.
  std::vector<GroupIndex> list_refused_groups() const;
  RepairProgress estimate_progress() const;
  // Compares a group that counts as complete, in case a loss has gone unnoticed.
  Task<Status> check_group(GroupIndex group_index);
  // The missing fragments whose stripes had too few others at the last comparison.
  uint64_t count_unrecoverable_fragments() const;
  uint64_t get_restored_fragment_count() const { return restored_fragment_count_; }

 private:
  // In order of severity.
  enum class Redundancy : uint8_t {
    complete,
    awaits_handoff,   // A former holder has fragments of this node.
    needs_narrowing,  // The group has stripes, and a member for which there is no replacement.
    incomplete,
  };
  // A critical stripe lacks several fragments.
  enum class Scope : uint8_t { critical_stripes, all_stripes };
  struct LackingFragments {
    std::vector<FragmentId> unrecoverable_ids;
    bool has_failed_node = false;  // It may have other fragments of their stripes.
    bool awaits_handoff = false;
  };
  struct GroupState {
    bool has_unrecoverable_fragments() const {
      return unrecoverable_ids && !unrecoverable_ids->empty();
    }

    uint64_t invalidation_count = 0;
    TableVersion compared_version{};
    GcEpoch compared_epoch{};
    Redundancy redundancy = Redundancy::incomplete;
    bool awaits_handoff = false;  // Also if redundancy is more severe.
    bool has_merged_marks = false;
    bool lacks_space = false;
    // Of the last comparison that left this node, as a member, with every mark.
    std::optional<TableVersion> marks_version{};
    TableVersion handed_off_version{};
    uint64_t missing_fragment_count = 0;
    uint64_t handoff_bytes = 0;  // An estimate of what this node has yet to hand off.
    std::shared_ptr<const std::vector<FragmentId>> unrecoverable_ids{};
    // Set while a node that has not responded may make unrecoverable_ids decodable.
    std::optional<MonotonicTime> recheck_time{};
  };

  void observe_losses();
  Redundancy get_redundancy(const PartitionTable& table, GroupIndex group_index);
  bool needs_handoff(const PartitionTable& table, GroupIndex group_index);
  Task<> repair_continuously();
  Task<> sample_latency_continuously();
  Task<Status> repair_group(const PartitionTable& table, GroupIndex group_index, Scope scope);
  // Compares the group and merges its marks. A member also decodes its missing fragments.
  Task<Result<Redundancy>> synchronize_group(const PartitionTable& table, GroupIndex group_index,
                                             Scope scope, LackingFragments& lacking);
  Task<> recheck_unrecoverable_fragments(const PartitionTable& table, GroupIndex group_index);
  Task<> forget_collected_fragments(const PartitionTable& table, GroupIndex group_index);
  Task<Status> merge_marks(const StripeGroup& group, const InventoryPage& page);
  Task<Result<Redundancy>> synchronize_page(const PartitionTable& table, const StripeGroup& group,
                                            const InventoryPage& page, Scope scope,
                                            LackingFragments& lacking);
  Task<Status> restore_fragment(const PartitionTable& table, FragmentId id,
                                const InventoryPage& page);
  void record_progress(uint64_t sent_bytes);
  Task<Status> hand_off_group(const PartitionTable& table, GroupIndex group_index);
  // Sends the fragments to their members, and drops those that are not needed here any more.
  Task<Status> hand_off_fragments(const PartitionTable& table, std::span<const FragmentId> ids,
                                  InventoryPage& page);
  // Returns whether this node has the fragment and may drop it, once the member's copy is
  // published.
  Task<Result<bool>> send_fragment(const PartitionTable& table, GcEpoch epoch, FragmentId id,
                                   StripeInventory inventory, bool is_inventory_complete);
  bool is_table_current(const PartitionTable& table) const;

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  StorePeers& peers_;
  const DropLists& drop_lists_;
  const StoreNodeOptions& options_;
  FragmentClient fragments_;
  FragmentDecoder decoder_;
  std::map<GroupIndex, GroupState> states_;
  uint64_t observed_loss_count_ = 0;
  uint64_t restored_fragment_count_ = 0;
  uint64_t restored_bytes_ = 0;
  RepairRate rate_;
  MonotonicTime last_progress_time_;
  // A transfer can hold a whole stripe in memory.
  TransferWindow transfer_window_{8 * mebibyte};
  Semaphore unwritten_bytes_{16 * mebibyte};
  TaskGroup tasks_;
};

}  // namespace varve::store
