#include "cli/report/timeline_chart.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "base/parse.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

using api::Burst;
using Bucket = admin::TimelineBucket;

constexpr int max_bar_width = 24;

double compute_write_rate(const Bucket& bucket) {
  const int64_t duration_ns = std::max<int64_t>(1, bucket.end_time_ns() - bucket.start_time_ns());
  return 1e9 * bucket.written_bytes() / duration_ns;
}

// Millisecond precision, in a form that --time accepts.
std::string format_short_time(int64_t time_ns) {
  return format_time_ns(time_ns).substr(0, 23) + "Z";
}

std::string format_row(const Bucket& bucket, double peak_rate, bool is_burst) {
  std::string time = format_short_time(bucket.start_time_ns());
  if (bucket.entry_count() == 0) return time;
  const double rate = compute_write_rate(bucket);
  std::string bar;
  for (int width = 0; width < std::ceil(max_bar_width * (rate / peak_rate)); ++width) {
    bar += is_burst ? "█" : "░";
  }
  const std::string compressibility =
      rate == 0 ? "-" : fmt::format("{:.0f}%", 100 * api::compute_compressibility(bucket));
  return fmt::format("{}  {:>10}  {:>12}  {:>12}  {}{}", time, bucket.first_sequence(),
                     format_size(rate) + "/s", compressibility, bar, is_burst ? " !" : "");
}

void print_bursts(const std::string& disk_name, const std::vector<Burst>& bursts) {
  const std::string delay = format_duration(api::guest_write_back_delay);
  print_line(fmt::format(
      "\n! marks bursts of incompressible writes, such as encrypted files, archives and video.\n"
      "A guest can delete a file up to {} before it writes the encrypted copy.\n",
      delay));
  std::vector<TableRow> rows{
      {"BURST", "SEQUENCE", "SIZE", fmt::format("TO INSPECT THE STATE {} EARLIER", delay)}};
  for (const Burst& burst : bursts) {
    const std::string advice =
        burst.restore_sequence
            ? fmt::format("varve disk restore {0} --sequence {1} --as {2}-{1}", disk_name,
                          *burst.restore_sequence, disk_name.substr(0, disk_name.find(':')))
            : "none: " + burst.no_restore_reason;
    rows.push_back({format_short_time(burst.start_time_ns), fmt::to_string(burst.first_sequence),
                    format_size(burst.incompressible_bytes), advice});
  }
  print_table(rows);
}

}  // namespace

void print_timeline(const std::string& disk_name, const api::TimelineReport& report, bool is_json) {
  if (is_json)
    return print_json(api::convert_to_json(api::present_disk_timeline(report))["buckets"]);
  const auto& [buckets, bursts] = report;
  if (buckets.empty()) return print_line(disk_name + " has no writes in this range");

  double peak_rate = 1;
  for (const Bucket& bucket : buckets) peak_rate = std::max(peak_rate, compute_write_rate(bucket));
  const bool has_color = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  print_line(fmt::format("{:<24}  {:>10}  {:>12}  {:>12}", "TIME", "SEQUENCE", "WRITE RATE",
                         "COMPRESSIBLE"));
  for (const Bucket& bucket : buckets) {
    const bool is_burst = report.overlaps_burst(bucket);
    const std::string row = format_row(bucket, peak_rate, is_burst);
    print_line(has_color && is_burst ? "\033[1;31m" + row + "\033[0m" : row);
  }
  if (!bursts.empty()) print_bursts(disk_name, bursts);
}

}  // namespace varve::cli
