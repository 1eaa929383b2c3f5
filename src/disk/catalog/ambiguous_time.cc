#include "disk/catalog/ambiguous_time.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/catalog/retry.h"

namespace varve::disk {
namespace {

// True if the list of period shows that none of its timestamps matters for the disk at time.
bool is_excluded_by_stamped_disks(const meta::ClockErrorPeriod& period, DiskId disk_id,
                                  WallTime time) {
  if (!period.has_stamped_disks()) return false;
  const auto& disks = period.stamped_disks().disks();
  const auto disk = std::ranges::find(disks, get_value(disk_id), &meta::StampedDiskList::Disk::id);
  // The period's entries follow one that is later than time.
  return disk == disks.end() ||
         (period.begins_at_start() && time < WallTime(Duration(disk->preceding_timestamp_ns())));
}

}  // namespace

std::vector<AmbiguousInterval> list_ambiguous_intervals(const meta::ClockErrorRecord& errors,
                                                        DiskId disk_id, WallTime time) {
  std::vector<AmbiguousInterval> intervals;
  for (const meta::ClockErrorPeriod& period : errors.periods()) {
    if (is_excluded_by_stamped_disks(period, disk_id, time)) continue;
    const WallTime preceding_time{Duration(period.first_time_ns() - 1)};
    // The bound on an open period keeps the differences below from overflowing.
    const WallTime last_time{Duration(period.is_closed() ? period.last_time_ns() : 1LL << 62)};
    if (time < WallTime() || time > last_time) continue;
    // Times since a backward correction occur twice. An entry with a later timestamp can precede
    // the second occurrence, and one with an earlier or clamped timestamp can follow the first.
    const WallTime first_repeated_time = preceding_time + Duration(period.min_error_ns());
    const bool is_repeated_time = !period.begins_at_start() && time > first_repeated_time;
    const WallTime trusted_time = is_repeated_time ? first_repeated_time : preceding_time;
    const Duration max_error{std::max(period.max_error_ns(), -period.min_error_ns())};
    AmbiguousInterval interval{
        .time = time,
        .lower_bound = std::max(time - max_error, trusted_time),
        .upper_bound = time + std::min(-Duration(period.min_error_ns()), last_time - time)};
    if (period.begins_at_start()) interval.verified_until = preceding_time;
    if (interval.lower_bound < interval.upper_bound) intervals.push_back(interval);
  }
  return intervals;
}

// An entry with a later timestamp in the lead may have been written before the time.
std::vector<AmbiguousInterval> list_ambiguous_intervals(
    const google::protobuf::RepeatedPtrField<FloorLead>& leads, DiskPoint point) {
  std::vector<AmbiguousInterval> intervals;
  const auto* time = std::get_if<WallTime>(&point);
  if (time == nullptr) return intervals;
  for (const FloorLead& lead : leads) {
    const WallTime last_time{Duration(lead.last_time_ns())};
    if (WallTime(Duration(lead.first_time_ns())) <= *time && *time < last_time)
      intervals.push_back({.time = *time, .lower_bound = *time, .upper_bound = last_time});
  }
  return intervals;
}

Task<Result<std::vector<AmbiguousInterval>>> read_ambiguous_intervals(meta::MetaStore& meta,
                                                                      const DiskRecord& disk,
                                                                      DiskPoint point) {
  std::vector<AmbiguousInterval> intervals = list_ambiguous_intervals(disk.floor_leads(), point);
  const auto* time = std::get_if<WallTime>(&point);
  if (time == nullptr || !is_rule_enforced("disk.refuse_ambiguous_time")) co_return intervals;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ClockErrorRecord errors,
                            co_await meta::read_clock_errors(meta));
  std::ranges::copy(list_ambiguous_intervals(errors, DiskId{disk.id()}, *time),
                    std::back_inserter(intervals));
  co_return intervals;
}

Task<Status> check_time_is_unambiguous(history::HistoryContext& history, history::DiskHead head,
                                       std::string name, std::vector<AmbiguousInterval> intervals) {
  const auto find_sequence = [&](WallTime time) -> Task<Result<SequenceNumber>> {
    // Entries can be clamped to oldest_timestamp, and an earlier time excludes them.
    if (time < head.oldest_timestamp) co_return head.oldest_sequence;
    co_return convert_missing_to_conflict(
        co_await history::find_sequence_at_time(history, head, time));
  };
  for (const AmbiguousInterval& interval : intervals) {
    VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber sequence, co_await find_sequence(interval.time));
    VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber verified_sequence,
                              co_await find_sequence(interval.verified_until.value_or(WallTime())));
    VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber lowest,
                              co_await find_sequence(interval.lower_bound));
    VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber highest,
                              co_await find_sequence(interval.upper_bound));
    if (lowest == highest || sequence < verified_sequence) continue;
    co_return make_error(
        StatusCode::kFailedPrecondition,
        "time {} is ambiguous in the history of '{}', because cluster time differed from the "
        "hosts' clocks, or could not be verified against a majority of them: it is sequence {} by "
        "the recorded timestamps, but can be any from {} to {}; specify a sequence instead",
        format_time(interval.time), name, sequence, std::min(lowest, sequence),
        std::max(highest, sequence));
  }
  co_return Status();
}

}  // namespace varve::disk
