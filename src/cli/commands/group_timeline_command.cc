// `varve group timeline`: the summed writes of a group, and the bursts of each member.

#include <cmath>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/report/encryption_burst.h"
#include "disk/catalog/disk_point.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr int max_bar_width = 24;
constexpr size_t max_concurrent_member_count = 8;

struct TimelineArguments {
  admin::Range range;
  uint32_t bucket_count = 24;
};

struct MemberBurst {
  std::string disk_name;
  Burst burst;
  int64_t restore_time_ns = 0;
};

Task<Result<Timeline>> read_buckets(Session& session, admin::Query query) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto response,
                            co_await session.admin.run_query(std::move(query)));
  co_return Timeline(response.buckets().begin(), response.buckets().end());
}

// The other members' compressible writes could hide a burst in the sums.
Task<Result<std::vector<Burst>>> find_member_bursts(Session& session, std::string qualified_name,
                                                    const Timeline& timeline) {
  const auto read_interval = [&](int64_t from_time_ns, int64_t to_time_ns, uint32_t bucket_count) {
    admin::Query query;
    admin::ReadTimeline& request = *query.mutable_read_timeline();
    request.mutable_range()->set_name(qualified_name);
    request.mutable_range()->mutable_first()->set_time_ns(from_time_ns);
    request.mutable_range()->mutable_last()->set_time_ns(to_time_ns);
    request.set_bucket_count(bucket_count);
    return read_buckets(session, std::move(query));
  };
  VARVE_CO_ASSIGN_OR_RETURN(Timeline overview,
                            co_await read_interval(timeline.front().start_time_ns(),
                                                   timeline.back().end_time_ns() - 1, 1));
  co_return co_await find_bursts(std::move(overview), read_interval);
}

Task<Result<std::vector<MemberBurst>>> find_group_bursts(Session& session, std::string name,
                                                         const Timeline& timeline) {
  std::vector<MemberBurst> bursts;
  if (timeline.empty()) co_return bursts;
  admin::Query query;
  query.set_list_groups(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  const auto& members = response.groups(0).members();
  int64_t oldest_time_ns = 0;  // At which every member can be restored.
  const auto add_bursts = [&](size_t index) -> Task<Status> {
    const admin::GroupMember& member = members[static_cast<int>(index)];
    const std::string disk_name = disk::format_qualified_name(member.name(), member.disk_id());
    VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await session.admin.describe_disk(disk_name));
    oldest_time_ns = std::max(oldest_time_ns, details.oldest_time_ns());
    VARVE_CO_ASSIGN_OR_RETURN(const auto found,
                              co_await find_member_bursts(session, disk_name, timeline));
    for (const Burst& burst : found) bursts.push_back({member.name(), burst});
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(members.size(), max_concurrent_member_count, add_bursts));
  for (MemberBurst& entry : bursts) {
    entry.restore_time_ns =
        std::max(oldest_time_ns, entry.burst.start_time_ns - guest_write_back_delay.count());
  }
  std::ranges::sort(bursts, {}, [](const MemberBurst& entry) {
    return std::tie(entry.burst.start_time_ns, entry.disk_name);
  });
  co_return bursts;
}

bool overlaps_burst(const admin::TimelineBucket& bucket, const std::vector<MemberBurst>& bursts) {
  return std::ranges::any_of(bursts, [&](const MemberBurst& entry) {
    return entry.burst.start_time_ns < bucket.end_time_ns() &&
           bucket.start_time_ns() < entry.burst.end_time_ns;
  });
}

Json convert_to_json(const Timeline& timeline, const std::vector<MemberBurst>& bursts) {
  Json value{{"buckets", Json::array()}, {"bursts", Json::array()}};
  for (const admin::TimelineBucket& bucket : timeline) {
    value["buckets"].push_back({{"start_time", format_time_ns(bucket.start_time_ns())},
                                {"end_time", format_time_ns(bucket.end_time_ns())},
                                {"entry_count", bucket.entry_count()},
                                {"written_bytes", bucket.written_bytes()},
                                {"compressed_bytes", bucket.compressed_bytes()},
                                {"incompressible_burst", overlaps_burst(bucket, bursts)}});
  }
  for (const MemberBurst& entry : bursts) {
    value["bursts"].push_back({{"disk", entry.disk_name},
                               {"start_time", format_time_ns(entry.burst.start_time_ns)},
                               {"incompressible_bytes", entry.burst.incompressible_bytes},
                               {"restore_time", format_time_ns(entry.restore_time_ns)}});
  }
  return value;
}

double compute_write_rate(const admin::TimelineBucket& bucket) {
  return 1e9 * bucket.written_bytes() /
         std::max<int64_t>(1, bucket.end_time_ns() - bucket.start_time_ns());
}

void print_chart(const Timeline& timeline, const std::vector<MemberBurst>& bursts) {
  double peak_rate = 1;
  for (const auto& bucket : timeline) peak_rate = std::max(peak_rate, compute_write_rate(bucket));
  print_line(fmt::format("{:<24}  {:>12}  {:>12}", "TIME", "WRITE RATE", "COMPRESSIBLE"));
  for (const admin::TimelineBucket& bucket : timeline) {
    std::string row = format_time_ns(bucket.start_time_ns()).substr(0, 23) + "Z";
    const double rate = compute_write_rate(bucket);
    if (rate > 0) {
      const bool is_burst = overlaps_burst(bucket, bursts);
      row += fmt::format("  {:>12}  {:>11.0f}%  ", format_size(rate) + "/s",
                         100 * compute_compressibility(bucket));
      for (int width = 0; width < std::ceil(max_bar_width * (rate / peak_rate)); ++width)
        row += is_burst ? "█" : "░";
      if (is_burst) row += " !";
    }
    print_line(row);
  }
}

void print_bursts(const std::string& name, const std::vector<MemberBurst>& bursts) {
  print_line(
      "\n! marks bursts of incompressible writes, such as encrypted files, archives and video.\n");
  std::vector<TableRow> rows{{"BURST", "DISK", "SIZE",
                              fmt::format("TO INSPECT THE STATE UP TO {} EARLIER",
                                          format_duration(guest_write_back_delay))}};
  for (const MemberBurst& entry : bursts) {
    rows.push_back({format_time_ns(entry.burst.start_time_ns), entry.disk_name,
                    format_size(entry.burst.incompressible_bytes),
                    fmt::format("varve group restore {0} --time {1} --as {0}-{2}", name,
                                format_time_ns(entry.restore_time_ns), rows.size())});
  }
  print_table(rows);
}

Task<Status> run_timeline(Session& session, const TimelineArguments& arguments) {
  const std::string& name = arguments.range.name();
  admin::Query query;
  *query.mutable_read_group_timeline()->mutable_range() = arguments.range;
  query.mutable_read_group_timeline()->set_bucket_count(arguments.bucket_count);
  VARVE_CO_ASSIGN_OR_RETURN(
      const Timeline timeline,
      co_await run_with_progress("Reading the history", read_buckets(session, query)));
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto bursts,
      co_await run_with_progress("Finding bursts", find_group_bursts(session, name, timeline)));
  if (session.is_json) {
    print_json(convert_to_json(timeline, bursts));
  } else if (timeline.empty()) {
    print_line(name + " has no writes in this range");
  } else {
    print_chart(timeline, bursts);
    if (!bursts.empty()) print_bursts(name, bursts);
  }
  co_return Status();
}

}  // namespace

void add_group_timeline_command(CommandLine& command_line, CLI::App& parent) {
  auto [app, arguments] = command_line.add_command(
      parent,
      {"timeline", "Chart the writes of all disks of a group, to choose a restore time",
       "varve group timeline vm-17 --from-time '2h ago'"},
      run_timeline);
  add_scoped_name_option(app, "name", *arguments.range.mutable_name(), "The group");
  add_parsed_option(app, "--from-time", "TIME", *arguments.range.mutable_first(), parse_time_point,
                    "The start of the chart, as RFC 3339 or like '10m ago'");
  add_parsed_option(app, "--to-time", "TIME", *arguments.range.mutable_last(), parse_time_point,
                    "The end of the chart");
  add_bounded_option(app, "--rows", arguments.bucket_count, 1, 1000,
                     "The number of time intervals (default: 24)");
}

}  // namespace varve::cli
