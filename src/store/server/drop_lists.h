#pragma once

#include <absl/container/flat_hash_map.h>

#include "store/engine/local_store.h"
#include "store/server/drop_list_writer.h"

namespace varve::store {

// A store node's copy of the drop lists. It loads all of them at the start, and those of one group
// on request. It drops the fragments of verdicts, and completes the lists that a collector has
// left. Invariant: after a load as of some revision, is_retired holds, in this and every later
// process, for each stripe that etcd has listed ever since. Thread: owned by one event loop.
class DropLists {
 public:
  DropLists(meta::NodeContext context, LocalStore& store, PlacementView& placement,
            StorePeers& peers);

  // Waits for etcd. Call it before the first probe.
  Task<Status> start();
  // Returns once this node has the lists of the group as of min_revision or later.
  Task<Status> load_group(GroupIndex group_index, meta::Revision min_revision);
  // Drops this node's fragments of the loaded verdicts that are not void.
  Task<Status> apply_verdicts(GroupIndex group_index);

  // True if no put may come to rely on the stripe.
  bool is_retired(StripeId id) const;
  // True if a verdict that is not void lists the stripe.
  bool is_dropped(StripeId id) const;

 private:
  struct LoadedList {
    DropList list;
    MonotonicTime load_time;
    bool is_applied = false;
  };
  struct Group {
    meta::Revision revision{};
    std::map<std::string, std::shared_ptr<LoadedList>> lists;  // By key.
  };

  Task<Status> load_all_groups();
  Task<Status> reload_group(GroupIndex group_index, meta::Revision min_revision);
  // Ignores a snapshot that is not newer than the group's.
  Status replace_lists(GroupIndex group_index, std::span<const meta::KeyValue> entries,
                       meta::Revision revision);
  void update_recent_victims(const DropList& list);
  std::vector<std::shared_ptr<LoadedList>> copy_lists(GroupIndex group_index) const;
  bool awaits_absent_member(GroupIndex group_index) const;
  Task<> complete_lists(GroupIndex group_index);
  Task<> complete_lists_continuously();

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  DropListWriter writer_;
  meta::Revision start_revision_{};
  std::map<GroupIndex, Group> groups_;
  // Victims that have had no verdict, by their first fragment's key. They stay retired through the
  // next cycle, since a stripe that a put uses in every cycle could otherwise never be collected.
  absl::flat_hash_map<Hash, GcEpoch> recent_victims_;
  GcEpoch last_victim_epoch_{};
  Condition has_new_list_;
  TaskGroup tasks_;
};

}  // namespace varve::store
