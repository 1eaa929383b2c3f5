// `varve group timeline`: the summed writes of a group, and the bursts of each member.

#include <cmath>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "cli/command.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

constexpr int max_bar_width = 24;

struct TimelineArguments {
  admin::Range range;
  uint32_t bucket_count = api::default_timeline_row_count;
};

double compute_write_rate(const admin::TimelineBucket& bucket) {
  return 1e9 * bucket.written_bytes() /
         std::max<int64_t>(1, bucket.end_time_ns() - bucket.start_time_ns());
}

void print_chart(const api::TimelineReport& report) {
  const api::Timeline& timeline = report.buckets;
  double peak_rate = 1;
  for (const auto& bucket : timeline) peak_rate = std::max(peak_rate, compute_write_rate(bucket));
  print_line(fmt::format("{:<24}  {:>12}  {:>12}", "TIME", "WRITE RATE", "COMPRESSIBLE"));
  for (const admin::TimelineBucket& bucket : timeline) {
    std::string row = format_time_ns(bucket.start_time_ns()).substr(0, 23) + "Z";
    const double rate = compute_write_rate(bucket);
    if (rate > 0) {
      const bool is_burst = report.overlaps_burst(bucket);
      row += fmt::format("  {:>12}  {:>11.0f}%  ", format_size(rate) + "/s",
                         100 * api::compute_compressibility(bucket));
      for (int width = 0; width < std::ceil(max_bar_width * (rate / peak_rate)); ++width)
        row += is_burst ? "█" : "░";
      if (is_burst) row += " !";
    }
    print_line(row);
  }
}

void print_bursts(const std::string& name, const std::vector<api::Burst>& bursts) {
  print_line(
      "\n! marks bursts of incompressible writes, such as encrypted files, archives and video.\n");
  std::vector<TableRow> rows{{"BURST", "DISK", "SIZE",
                              fmt::format("TO INSPECT THE STATE UP TO {} EARLIER",
                                          format_duration(api::guest_write_back_delay))}};
  for (const api::Burst& burst : bursts) {
    const std::string advice =
        burst.restore_time_ns ? fmt::format("varve group restore {0} --time {1} --as {0}-{2}", name,
                                            format_time_ns(*burst.restore_time_ns), rows.size())
                              : "none: " + burst.no_restore_reason;
    rows.push_back({format_time_ns(burst.start_time_ns), burst.disk_name,
                    format_size(burst.incompressible_bytes), advice});
  }
  print_table(rows);
}

Task<Status> run_timeline(Session& session, const TimelineArguments& arguments) {
  const std::string& name = arguments.range.name();
  VARVE_CO_ASSIGN_OR_RETURN(
      const api::TimelineReport report,
      co_await run_with_progress(
          "Reading the history",
          api::report_group_timeline(session.get_query_function(), arguments.range,
                                     arguments.bucket_count)));
  if (session.is_json) {
    print_json(api::convert_to_json(api::present_group_timeline(report)));
  } else if (report.buckets.empty()) {
    print_line(name + " has no writes in this range");
  } else {
    print_chart(report);
    if (!report.bursts.empty()) print_bursts(name, report.bursts);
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
