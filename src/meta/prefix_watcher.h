#pragma once

#include <functional>

#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::meta {

// Follows the keys with one prefix, and passes each changed snapshot of them to a callback.
// Every node has watchers, so it reads only the modified keys, except after a
// deletion. Invariants: the snapshots may be stale, but their revisions increase. The callback
// never runs inside the constructor. Declare a PrefixWatcher after the members that its callback
// uses. Thread: owned by one event loop.
class PrefixWatcher {
 public:
  using Callback = std::function<void(const std::vector<KeyValue>& entries)>;

  PrefixWatcher(MetaStore& meta, std::string prefix, Callback handle_snapshot);

  // Reads a snapshot now.
  Task<Status> refresh();
  bool has_snapshot() const { return has_snapshot_; }
  Revision get_revision() const { return snapshot_revision_; }
  // Resumes after the next call of the callback.
  Waiter wait_for_change() { return has_changed_.wait(); }
  Waiter wait_for_change(Duration timeout) { return has_changed_.wait_for(timeout); }

  // Returns a snapshot at min_revision or later, whether or not it differs from the previous one.
  Task<ListResult> wait_for_snapshot(Revision min_revision);

 private:
  // Returns false if keys have been deleted, since list does not say which.
  bool apply_changes(const ChangeList& list);
  Task<> follow_changes();
  Task<> follow_hub(WatchHub& hub);
  Task<> refresh_periodically();

  MetaStore& meta_;
  std::string prefix_;
  Callback handle_snapshot_;
  bool has_snapshot_ = false;
  Revision snapshot_revision_{};
  std::vector<KeyValue> entries_;  // Sorted by key.
  Condition has_changed_;
  Condition has_refreshed_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
