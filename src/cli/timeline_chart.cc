#include "cli/timeline_chart.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/parse.h"
#include "cli/output.h"

namespace varve::cli {
namespace {

using Bucket = admin::TimelineBucket;

constexpr int max_bar_width = 24;

double compute_write_rate(const Bucket& bucket) {
  const int64_t duration_ns = std::max<int64_t>(1, bucket.end_time_ns() - bucket.start_time_ns());
  return 1e9 * bucket.written_bytes() / duration_ns;
}

void print_json_timeline(const std::vector<Bucket>& buckets, const std::vector<bool>& is_burst,
                         std::optional<uint64_t> burst_sequence) {
  Json values = Json::array();
  for (size_t index = 0; index < buckets.size(); ++index) {
    const Bucket& bucket = buckets[index];
    values.push_back(
        {{"start_time", format_time_ns(bucket.start_time_ns())},
         {"end_time", format_time_ns(bucket.end_time_ns())},
         {"first_sequence", bucket.entry_count() == 0 ? Json() : Json(bucket.first_sequence())},
         {"entry_count", bucket.entry_count()},
         {"written_bytes", bucket.written_bytes()},
         {"compressed_bytes", bucket.compressed_bytes()},
         {"incompressible_burst", static_cast<bool>(is_burst[index])}});
    if (is_burst[index] && burst_sequence) {
      values.back()["burst_start_sequence"] = *std::exchange(burst_sequence, std::nullopt);
    }
  }
  print_json(values);
}

std::string format_row(const Bucket& bucket, double peak_rate, bool is_burst) {
  // Millisecond precision, in a form that --time accepts.
  std::string time = format_time_ns(bucket.start_time_ns()).substr(0, 23) + "Z";
  if (bucket.entry_count() == 0) return time;
  const double rate = compute_write_rate(bucket);
  std::string bar;
  for (int width = 0; width < std::ceil(max_bar_width * (rate / peak_rate)); ++width) {
    bar += is_burst ? "█" : "░";
  }
  const std::string compressibility =
      rate == 0 ? "-" : fmt::format("{:.0f}%", 100 * compute_compressibility(bucket));
  return fmt::format("{}  {:>10}  {:>12}  {:>12}  {}{}", time, bucket.first_sequence(),
                     format_size(rate) + "/s", compressibility, bar, is_burst ? " !" : "");
}

}  // namespace

void print_timeline(const std::string& disk_name, const std::vector<Bucket>& buckets,
                    std::optional<uint64_t> burst_sequence, bool is_json) {
  const std::vector<bool> is_burst = find_bursts(buckets);
  if (is_json) return print_json_timeline(buckets, is_burst, burst_sequence);
  if (buckets.empty()) return print_line(disk_name + " has no writes in this range");

  double peak_rate = 1;
  for (const Bucket& bucket : buckets) peak_rate = std::max(peak_rate, compute_write_rate(bucket));
  const bool has_color = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  print_line(fmt::format("{:<24}  {:>10}  {:>12}  {:>12}", "TIME", "SEQUENCE", "WRITE RATE",
                         "COMPRESSIBLE"));
  for (size_t index = 0; index < buckets.size(); ++index) {
    const std::string row = format_row(buckets[index], peak_rate, is_burst[index]);
    print_line(has_color && is_burst[index] ? "\033[1;31m" + row + "\033[0m" : row);
  }

  if (!burst_sequence) return;
  print_line(fmt::format(
      "\n! marks incompressible writes, as encryption produces. They start at sequence {2}.\n"
      "To inspect the state before them:\n"
      "  varve disk restore {0} --sequence {1} --as {0}-restored",
      disk_name, *burst_sequence - 1, *burst_sequence));
}

}  // namespace varve::cli
