#include "api/service/timelines.h"

#include "base/parse.h"
#include "disk/catalog/disk_point.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

constexpr size_t max_concurrent_query_count = 8;

Task<Result<Timeline>> read_buckets(QueryFunction run_query, admin::Range range,
                                    uint32_t bucket_count, bool is_group = false) {
  admin::Query query;
  admin::ReadTimeline& request =
      is_group ? *query.mutable_read_group_timeline() : *query.mutable_read_timeline();
  *request.mutable_range() = std::move(range);
  request.set_bucket_count(bucket_count);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_query(std::move(query)));
  co_return Timeline(response.buckets().begin(), response.buckets().end());
}

TimelineReader make_reader(const QueryFunction& run_query, const std::string& disk_name) {
  return [=](int64_t from_time_ns, int64_t to_time_ns, uint32_t bucket_count) {
    admin::Range range;
    range.set_name(disk_name);
    range.mutable_first()->set_time_ns(from_time_ns);
    range.mutable_last()->set_time_ns(to_time_ns);
    return read_buckets(run_query, std::move(range), bucket_count);
  };
}

Task<Result<uint64_t>> resolve_time(QueryFunction run_query, std::string name, int64_t time_ns) {
  admin::Query query;
  query.mutable_resolve_version()->set_name(std::move(name));
  query.mutable_resolve_version()->mutable_point()->set_time_ns(time_ns);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_query(std::move(query)));
  co_return response.sequence();
}

// Returns why the first write of burst is not known, or an empty string. disk was described after
// the search for bursts in the range that starts at from_time_ns.
std::string explain_unknown_start(const Burst& burst, const admin::DiskDetails& disk,
                                  int64_t from_time_ns) {
  if (disk.oldest_sequence() > 0 && burst.may_continue_from(disk.oldest_time_ns())) {
    return fmt::format(
        "the burst may have begun before the oldest state of '{}', which is from {}; look for a "
        "snapshot or a backup",
        disk.disk().name(), format_time(WallTime(Duration(disk.oldest_time_ns()))));
  }
  const int64_t scan_time_ns = from_time_ns - burst_lookback.count();
  if (scan_time_ns > disk.oldest_time_ns() && burst.may_continue_from(scan_time_ns))
    return "the burst may have begun long before the range; request a range that starts earlier";
  return "";
}

// Selects the oldest state for a burst that starts too soon after it. While the time before the
// burst is ambiguous, its distance doubles, which ends at the start of the history at the latest.
Task<Status> set_restore_sequence(QueryFunction run_query, std::string name, int64_t from_time_ns,
                                  const admin::DiskDetails& disk, Burst& burst) {
  burst.no_restore_reason = explain_unknown_start(burst, disk, from_time_ns);
  if (!burst.no_restore_reason.empty()) co_return Status();
  Result<uint64_t> sequence;
  for (Duration distance = guest_write_back_delay;; distance *= 2) {
    const int64_t time_ns = burst.start_time_ns - distance.count();
    sequence = co_await resolve_time(run_query, name, time_ns);
    if (!absl::IsFailedPrecondition(sequence.status()) || time_ns < 0) break;
  }
  if (absl::IsOutOfRange(sequence.status())) sequence = disk.oldest_sequence();
  VARVE_CO_ASSIGN_OR_RETURN(burst.restore_sequence, std::move(sequence));
  co_return Status();
}

// youngest_member is the member whose history begins last.
void set_restore_time(const admin::DiskDetails& youngest_member, Burst& burst) {
  if (!burst.no_restore_reason.empty()) return;
  const int64_t oldest_time_ns = youngest_member.oldest_time_ns();
  if (oldest_time_ns < burst.start_time_ns) {
    burst.restore_time_ns =
        std::max(oldest_time_ns, burst.start_time_ns - guest_write_back_delay.count());
    return;
  }
  burst.no_restore_reason = fmt::format(
      "the history of '{}' begins at {}, which is not before the burst; remove that disk from the "
      "group, or restore the disks singly",
      youngest_member.disk().name(), format_time(WallTime(Duration(oldest_time_ns))));
}

// The query for a timeline accepts any time, since its buckets follow the recorded timestamps.
Task<Status> check_range_times(QueryFunction run_query, admin::Range range,
                               int64_t oldest_time_ns) {
  const std::array points{range.first(), range.last()};
  for (const admin::Point& point : points) {
    if (!point.has_time_ns() || point.time_ns() <= oldest_time_ns) continue;
    const Status status =
        (co_await resolve_time(run_query, range.name(), point.time_ns())).status();
    if (!absl::IsOutOfRange(status)) VARVE_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace

bool TimelineReport::overlaps_burst(const admin::TimelineBucket& bucket) const {
  return std::ranges::any_of(bursts, [&](const Burst& burst) {
    return burst.start_time_ns < bucket.end_time_ns() && bucket.start_time_ns() < burst.end_time_ns;
  });
}

Task<Result<TimelineReport>> report_disk_timeline(QueryFunction run_query, admin::Range range,
                                                  uint32_t bucket_count) {
  VARVE_CO_ASSIGN_OR_RETURN(auto disk, co_await describe_disk(run_query, range.name()));
  range.set_name(disk.qualified_name());
  VARVE_CO_RETURN_IF_ERROR(co_await check_range_times(run_query, range, disk.oldest_time_ns()));
  TimelineReport report;
  VARVE_CO_ASSIGN_OR_RETURN(report.buckets, co_await read_buckets(run_query, range, bucket_count));
  VARVE_CO_ASSIGN_OR_RETURN(
      report.bursts, co_await find_bursts(report.buckets, make_reader(run_query, range.name())));
  if (report.bursts.empty()) co_return report;
  // History can have expired during the search.
  VARVE_CO_ASSIGN_OR_RETURN(disk, co_await describe_disk(run_query, range.name()));
  const int64_t from_time_ns = report.buckets.front().start_time_ns();
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      report.bursts.size(), max_concurrent_query_count, [&](size_t index) {
        return set_restore_sequence(run_query, range.name(), from_time_ns, disk,
                                    report.bursts[index]);
      }));
  co_return report;
}

Task<Result<TimelineReport>> report_group_timeline(QueryFunction run_query, admin::Range range,
                                                   uint32_t bucket_count) {
  TimelineReport report;
  VARVE_CO_ASSIGN_OR_RETURN(
      report.buckets, co_await read_buckets(run_query, range, bucket_count, /*is_group=*/true));
  if (report.buckets.empty()) co_return report;
  admin::Query query;
  query.set_list_groups(range.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_query(query));
  const auto& members = response.groups(0).members();
  admin::DiskDetails youngest_member;
  const auto add_bursts = [&](size_t index) -> Task<Status> {
    const admin::GroupMember& member = members[static_cast<int>(index)];
    const std::string disk_name = disk::format_qualified_name(member.name(), member.disk_id());
    // The other members' compressible writes could hide a burst in the sums.
    VARVE_CO_ASSIGN_OR_RETURN(
        auto bursts, co_await find_bursts(report.buckets, make_reader(run_query, disk_name)));
    VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await describe_disk(run_query, disk_name));
    if (details.oldest_time_ns() > youngest_member.oldest_time_ns()) youngest_member = details;
    for (Burst& burst : bursts) {
      burst.disk_name = member.name();
      burst.no_restore_reason =
          explain_unknown_start(burst, details, report.buckets.front().start_time_ns());
      report.bursts.push_back(std::move(burst));
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(members.size(), max_concurrent_query_count, add_bursts));
  for (Burst& burst : report.bursts) set_restore_time(youngest_member, burst);
  std::ranges::sort(report.bursts, {}, [](const Burst& burst) {
    return std::tie(burst.start_time_ns, burst.disk_name);
  });
  co_return report;
}

}  // namespace varve::api
