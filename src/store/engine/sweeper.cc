#include "store/engine/sweeper.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

constexpr uint64_t filter_bits_per_mark = 10;
constexpr uint32_t max_mark_task_count = 1U << 20;

// A newer epoch clears the marks of puts and probes, so the older cycle would mark as deleted the
// objects of roots that were published during it.
bool is_superseded(GcEpoch epoch, GcEpoch current_epoch) {
  return epoch < current_epoch && is_rule_enforced("store.newer_epoch_ends_cycle");
}

}  // namespace

void Sweeper::observe_epoch(GcEpoch epoch) {
  table_.observe_epoch(epoch);
  if (cycle_ && is_superseded(cycle_->epoch, epoch)) cycle_.reset();
}

Status Sweeper::check_epoch(GcEpoch epoch) const {
  if (!is_superseded(epoch, table_.get_epoch())) return {};
  return make_error(StatusCode::kAborted, "the cycle of epoch={} was ended by epoch={}", epoch,
                    table_.get_epoch());
}

Status Sweeper::begin_cycle(GcEpoch epoch, std::span<const PartitionIndex> partitions,
                            uint32_t mark_task_count) {
  if (mark_task_count == 0 || mark_task_count > max_mark_task_count) {
    return make_error(StatusCode::kInvalidArgument, "share_count={} is outside [1, {}]",
                      mark_task_count, max_mark_task_count);
  }
  observe_epoch(epoch);
  VARVE_RETURN_IF_ERROR(check_epoch(epoch));
  if (cycle_ && cycle_->epoch == epoch) return {};
  // The previous process may have acknowledged puts and probes of this epoch; its marks are lost.
  if ((!start_revision_ || epoch <= *start_revision_) &&
      is_rule_enforced("store.skip_cycle_older_than_process")) {
    return make_error(StatusCode::kFailedPrecondition, "the store started after epoch={} began",
                      epoch);
  }
  // A subscription that begins after marking did has missed marks.
  if (epoch <= last_closed_epoch_ && is_rule_enforced("store.subscribe_before_marking")) {
    return make_error(StatusCode::kFailedPrecondition, "marking for epoch={} has begun", epoch);
  }
  auto cycle = std::make_shared<Cycle>();
  cycle->epoch = epoch;
  cycle->is_mark_task_finished.resize(mark_task_count);
  for (const PartitionIndex partition : partitions) {
    if (partition >= partition_count) {
      return make_error(StatusCode::kInvalidArgument, "partition={} is not below {}", partition,
                        partition_count);
    }
    cycle->is_subscribed.set(partition);
  }
  cycle_ = std::move(cycle);
  last_closed_epoch_ = epoch;
  return {};
}

Result<std::shared_ptr<Sweeper::Cycle>> Sweeper::get_cycle(GcEpoch epoch) {
  observe_epoch(epoch);
  VARVE_RETURN_IF_ERROR(check_epoch(epoch));
  if (cycle_ && cycle_->epoch == epoch) return cycle_;
  last_closed_epoch_ = std::max(last_closed_epoch_, epoch);
  return make_error(StatusCode::kFailedPrecondition, "the store has no subscription for epoch={}",
                    epoch);
}

Status Sweeper::add_marks(GcEpoch epoch, std::span<const Mark> marks) {
  VARVE_ASSIGN_OR_RETURN(const auto cycle, get_cycle(epoch));
  for (size_t index = 0; index < marks.size(); ++index) {
    const Mark later_mark = marks[std::min(index + prefetch_distance, marks.size() - 1)];
    if (const auto& later_filter = cycle->filters[get_partition(later_mark)]) {
      later_filter->prefetch(get_value(later_mark));
    }
    const Mark mark = marks[index];
    const PartitionIndex partition = get_partition(mark);
    if (!cycle->is_subscribed[partition]) continue;
    std::optional<BloomFilter>& filter = cycle->filters[partition];
    if (!filter) {
      filter.emplace(BloomFilter::compute_block_count(index_.estimate_entry_count(partition),
                                                      filter_bits_per_mark));
      cycle->filter_bytes += filter->get_size();
    }
    filter->insert(get_value(mark));
  }
  return {};
}

Status Sweeper::finish_mark_task(GcEpoch epoch, uint32_t mark_task_index) {
  VARVE_ASSIGN_OR_RETURN(const auto cycle, get_cycle(epoch));
  if (mark_task_index >= cycle->is_mark_task_finished.size()) {
    return make_error(StatusCode::kInvalidArgument, "share_index={} is not below share_count={}",
                      mark_task_index, cycle->is_mark_task_finished.size());
  }
  cycle->is_mark_task_finished[mark_task_index] = true;
  return {};
}

Task<Result<SweepResult>> Sweeper::sweep(GcEpoch epoch) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto cycle, get_cycle(epoch));
  const auto missing_count = std::ranges::count(cycle->is_mark_task_finished, false);
  // The marks of an unfinished mark task may be the only ones of a reachable object.
  if (missing_count > 0 && is_rule_enforced("store.sweep_requires_end_markers")) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "epoch={} lacks the end markers of share_count={}", epoch, missing_count);
  }
  SweepResult result;
  for (PartitionIndex first = 0; first < partition_count; ++first) {
    if (!cycle->is_subscribed[first]) continue;
    PartitionIndex last = first;
    while (last + 1 < partition_count && cycle->is_subscribed[last + 1]) ++last;
    VARVE_CO_RETURN_IF_ERROR(
        co_await sweep_range(*cycle, KeyRange::from_partitions(first, last), result));
    first = last;
  }
  if (cycle_ == cycle) cycle_.reset();
  co_return result;
}

Task<Status> Sweeper::sweep_range(const Cycle& cycle, KeyRange range, SweepResult& result) {
  while (true) {
    co_await Scheduler::get_current().wait_for_next_iteration();
    VARVE_CO_ASSIGN_OR_RETURN(const IndexScan scan, co_await index_.scan(range));
    VARVE_CO_RETURN_IF_ERROR(check_epoch(cycle.epoch));
    std::vector<Location> garbage;
    for (std::span<const IndexEntry> rest = scan.entries; !rest.empty();) {
      const IndexEntry& newest = take_newest_copy(rest);
      if (is_reachable(cycle, newest)) {
        ++result.retained_count;
      } else {
        garbage.push_back(newest.location);
      }
    }
    // After a suspension here, a probe could have found an object present whose mark was checked.
    if (!is_rule_enforced("store.condemn_atomically")) co_await sleep_for(1ms);
    for (const Location& location : garbage) {
      table_.mark_deleted(location);
      ++result.deleted_count;
      result.deleted_bytes += location.stored_size;
    }
    if (!scan.next_key) co_return Status();
    range.first_key = *scan.next_key;
  }
}

const IndexEntry& Sweeper::take_newest_copy(std::span<const IndexEntry>& entries) {
  const IndexEntry& newest = entries.front();
  // A crash during compaction leaves two copies.
  for (entries = entries.subspan(1); !entries.empty() && entries.front().hash == newest.hash;
       entries = entries.subspan(1)) {
    table_.supersede(entries.front().location, newest.location);
  }
  return newest;
}

bool Sweeper::is_reachable(const Cycle& cycle, const IndexEntry& entry) const {
  const std::optional<BloomFilter>& filter = cycle.filters[get_partition(entry.hash)];
  return (filter && filter->may_contain(get_value(compute_mark(entry.hash, cycle.epoch)))) ||
         table_.is_marked(entry.location);
}

}  // namespace varve::store
