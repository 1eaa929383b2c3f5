#include "history/expiry.h"

#include "history/page_tree.h"

namespace varve::history {

namespace {

constexpr size_t max_interval_batch_size = 64;

meta::ClusterTime get_end_time(const Interval& interval) {
  return {interval.get_last_timestamp(), interval.last_uptime};
}

// Makes interval, whose predecessors have expired, the oldest of head.
void set_oldest_interval(DiskHead& head, const Interval& interval) {
  head.set_oldest_position(interval.start);
  head.oldest_interval_end = get_end_time(interval);
}

bool has_oldest_interval_expired(const DiskHead& head, meta::ClusterTime now,
                                 RetentionPolicy policy) {
  if (head.oldest_interval_end.wall_time >= policy.hold_timestamp) return false;
  const Duration retention = head.retention_schedule.get_retention(get_next(head.oldest_sequence));
  return has_expired(head.oldest_interval_end, now, std::max(retention, policy.duration));
}

// Advances the oldest position of head to the first interval of its index that has not expired,
// and returns false if there is none.
Task<Result<bool>> skip_expired_intervals(HistoryContext& context, DiskHead& head,
                                          meta::ClusterTime now, WallTime hold_timestamp) {
  if (!head.index.empty() && !is_expiry_due(head, now, {.hold_timestamp = hold_timestamp}))
    co_return true;
  uint64_t key = get_value(head.oldest_sequence);
  for (size_t batch_size = 2;; batch_size = std::min(2 * batch_size, max_interval_batch_size)) {
    VARVE_CO_ASSIGN_OR_RETURN(const PageReferences leaves,
                              co_await find_leaves(context, head.index, key, batch_size));
    if (leaves.empty()) co_return false;
    std::vector<PageRequest> requests;
    for (const PageReference& leaf : leaves) {
      requests.push_back(PageRequest::create<Interval>(leaf.hash));
    }
    VARVE_CO_ASSIGN_OR_RETURN(const PageList pages, co_await context.load_pages(requests));
    for (const auto& page : pages) {
      set_oldest_interval(head, static_cast<const Interval&>(*page));
      if (!has_oldest_interval_expired(head, now, {.hold_timestamp = hold_timestamp}))
        co_return true;
    }
    key = leaves.back().end_key;
  }
}

}  // namespace

bool is_expiry_due(const DiskHead& head, meta::ClusterTime now, RetentionPolicy policy) {
  return !head.index.empty() && has_oldest_interval_expired(head, now, policy);
}

// The oldest entry has the longest retention, so all earlier intervals have then expired too.
bool has_open_interval_expired(const DiskHead& head, meta::ClusterTime now,
                               RetentionPolicy policy) {
  const Interval& interval = head.open_interval;
  if (interval.chunks.empty() || head.last_timestamp >= policy.hold_timestamp) return false;
  const Duration retention = head.retention_schedule.get_retention(get_next(head.oldest_sequence));
  return has_expired({head.last_timestamp, interval.last_uptime}, now,
                     std::max(retention, policy.duration));
}

bool has_expired_interval(const DiskHead& head, meta::ClusterTime now, RetentionPolicy policy) {
  return is_expiry_due(head, now, policy) || has_open_interval_expired(head, now, policy);
}

Task<Status> update_history_index(HistoryContext& context, DiskHead& head,
                                  std::vector<Interval> closed_intervals, meta::ClusterTime now,
                                  WallTime hold_timestamp, store::ObjectWriter& writer) {
  VARVE_CO_ASSIGN_OR_RETURN(bool has_retained_interval,
                            co_await skip_expired_intervals(context, head, now, hold_timestamp));
  PageReferences appended_leaves;
  for (const Interval& interval : closed_intervals) {
    if (!has_retained_interval) {
      set_oldest_interval(head, interval);
      if (has_oldest_interval_expired(head, now, {.hold_timestamp = hold_timestamp})) continue;
      has_retained_interval = true;
    }
    appended_leaves.push_back(
        {writer.add_object(interval.encode()), get_value(interval.start.sequence),
         get_value(interval.get_last_sequence()), interval.get_last_timestamp()});
  }
  if (!has_retained_interval) set_oldest_interval(head, head.open_interval);
  head.retention_schedule.drop_entries_through(head.oldest_sequence);
  VARVE_CO_ASSIGN_OR_RETURN(
      head.index, co_await update_page_tree(context, head.index, get_value(head.oldest_sequence),
                                            std::move(appended_leaves), writer));
  co_return Status();
}

}  // namespace varve::history
