#include "meta/prefix_watcher.h"

#include <algorithm>

#include "base/ids.h"
#include "meta/watch_hub.h"
#include "runtime/aligned_time.h"
#include "runtime/runtime.h"

namespace varve::meta {

namespace {

// Bounds the load on etcd while many keys change.
constexpr Duration min_refresh_interval = 50ms;
// Bounds the staleness if a watch misses a change.
constexpr Duration max_refresh_interval = 30s;
constexpr Duration retry_delay = 250ms;
// With a key and several watchers per node, one change costs etcd the square of the node count.
// So the watchers of a large prefix spread their refreshes.
constexpr size_t max_undelayed_entry_count = 32;
constexpr Duration delay_per_entry = 25ms;

Duration draw_delay(Duration limit) {
  return Duration(Runtime::get_current().get_random() % limit.count());
}

}  // namespace

PrefixWatcher::PrefixWatcher(MetaStore& meta, std::string prefix, Callback handle_snapshot)
    : meta_(meta), prefix_(std::move(prefix)), handle_snapshot_(std::move(handle_snapshot)) {
  if (WatchHub* const hub = meta.get_watch_hub()) {
    tasks_.spawn(follow_hub(*hub));
    return;
  }
  tasks_.spawn(follow_changes());
  tasks_.spawn(refresh_periodically());
}

Task<Status> PrefixWatcher::refresh() {
  VARVE_CO_ASSIGN_OR_RETURN(ChangeList list,
                            co_await meta_.list_changes(prefix_, snapshot_revision_));
  if (apply_changes(list)) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(list.changes, co_await meta_.list(prefix_));
  list.key_count = list.changes.entries.size();
  apply_changes(list);
  co_return Status();
}

bool PrefixWatcher::apply_changes(const ChangeList& list) {
  if (list.changes.revision < snapshot_revision_) return true;
  has_refreshed_.notify_all();
  const std::vector<KeyValue>& changes = list.changes.entries;
  const auto is_new = [&](const KeyValue& entry) { return entry.revision > snapshot_revision_; };
  if (has_snapshot_ && list.key_count == entries_.size() && std::ranges::none_of(changes, is_new)) {
    snapshot_revision_ = list.changes.revision;
    return true;
  }
  std::vector<KeyValue> entries;
  if (changes.size() == list.key_count) {
    entries = changes;
  } else {
    // Of two entries with one key, the union takes that of its first argument.
    std::ranges::set_union(changes, entries_, std::back_inserter(entries), {}, &KeyValue::key,
                           &KeyValue::key);
    if (entries.size() != list.key_count) return false;
  }
  has_snapshot_ = true;
  snapshot_revision_ = list.changes.revision;
  entries_ = std::move(entries);
  handle_snapshot_(entries_);
  has_changed_.notify_all();
  return true;
}

Task<ListResult> PrefixWatcher::wait_for_snapshot(Revision min_revision) {
  while (!has_snapshot_ || snapshot_revision_ < min_revision) co_await has_refreshed_.wait();
  co_return ListResult{entries_, snapshot_revision_};
}

// Unchanged snapshots count too: a refresh may have seen a key that the hub has never seen.
Task<> PrefixWatcher::follow_hub(WatchHub& hub) {
  for (Revision min_revision{};;) {
    ChangeList list{co_await hub.wait_for_snapshot(prefix_, min_revision)};
    list.key_count = list.changes.entries.size();
    min_revision = get_next(list.changes.revision);
    apply_changes(list);
  }
}

Task<> PrefixWatcher::follow_changes() {
  co_await Scheduler::get_current().wait_for_end_of_iteration();
  while (true) {
    if (!(co_await refresh()).ok()) {
      co_await sleep_for(retry_delay);
      continue;
    }
    const MonotonicTime refresh_time = Scheduler::get_current().get_monotonic_time();
    co_await meta_.wait_for_change(prefix_, snapshot_revision_);
    co_await sleep_until(refresh_time + min_refresh_interval);
    if (entries_.size() > max_undelayed_entry_count)
      co_await sleep_for(
          draw_delay(delay_per_entry * (entries_.size() - max_undelayed_entry_count)));
  }
}

// The watchers of one event loop refresh in the same iteration, and so share a request.
Task<> PrefixWatcher::refresh_periodically() {
  while (true) {
    co_await sleep_until(
        get_aligned_time(Scheduler::get_current().get_monotonic_time(), max_refresh_interval));
    (co_await refresh()).IgnoreError();
  }
}

}  // namespace varve::meta
