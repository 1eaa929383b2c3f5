#include "cli/report/disk_activity.h"

#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "api/service/presentation.h"
#include "base/parse.h"

namespace varve::cli {
namespace {

double get_iops(const admin::Disk& disk) {
  return disk.activity().read_iops() + disk.activity().write_iops();
}

double get_bandwidth(const admin::Disk& disk) {
  return disk.activity().read_bytes_per_second() + disk.activity().write_bytes_per_second();
}

double get_latency(const admin::Disk& disk) {
  return std::max(disk.activity().read_latency().p99_ns(),
                  disk.activity().write_latency().p99_ns());
}

std::string format_latency(uint64_t duration_ns) {
  if (duration_ns == 0) return "-";
  return fmt::format("{:.{}f} ms", duration_ns / 1e6, Duration(duration_ns) < 10ms ? 2 : 0);
}

std::string format_throttling(const disk::DiskActivity& activity) {
  std::string text = fmt::format("{:.0f}%", 100 * activity.throttled_fraction());
  if (activity.history_quota_state() == disk::DiskActivity::UNRESTRICTED) return text;
  return fmt::format("{} (history quota: {})", text,
                     api::get_quota_state_name(activity.history_quota_state()));
}

constexpr std::pair<std::string_view, DiskSortKey> sort_keys[] = {
    {"name", nullptr},
    {"size", [](const admin::Disk& disk) -> double { return disk.size_bytes(); }},
    {"private", [](const admin::Disk& disk) -> double { return disk.activity().private_bytes(); }},
    {"history", [](const admin::Disk& disk) -> double { return disk.activity().history_bytes(); }},
    {"iops", get_iops},
    {"bandwidth", get_bandwidth},
    {"latency", get_latency},
    {"queue", [](const admin::Disk& disk) { return disk.activity().queue_depth(); }},
    {"throttled", [](const admin::Disk& disk) { return disk.activity().throttled_fraction(); }},
    {"attached", [](const admin::Disk& disk) -> double { return disk.activity().clients_size(); }},
};

}  // namespace

Result<DiskSortKey> parse_disk_sort_key(std::string_view text) {
  std::vector<std::string_view> names;
  for (const auto& [name, key] : sort_keys) {
    if (name == text) return key;
    names.push_back(name);
  }
  return make_error(StatusCode::kInvalidArgument, "invalid column '{}': expected one of {}", text,
                    fmt::join(names, ", "));
}

void sort_disks(std::vector<admin::Disk>& disks, DiskSortKey sort_key) {
  std::ranges::sort(disks, {}, [&](const admin::Disk& disk) {
    return std::pair<double, std::string_view>(sort_key == nullptr ? 0 : -sort_key(disk),
                                               disk.name());
  });
}

TableRow format_load_cells(const disk::DiskActivity& activity) {
  return {fmt::format("{:.0f}", std::ceil(activity.read_iops())),
          format_size(activity.read_bytes_per_second()),
          format_latency(activity.read_latency().p50_ns()),
          format_latency(activity.read_latency().p99_ns()),
          fmt::format("{:.0f}", std::ceil(activity.write_iops())),
          format_size(activity.write_bytes_per_second()),
          format_latency(activity.write_latency().p50_ns()),
          format_latency(activity.write_latency().p99_ns()),
          fmt::format("{:.1f}", activity.queue_depth()),
          format_throttling(activity)};
}

TableRow format_activity_cells(const admin::Disk& disk) {
  if (!disk.has_activity()) return TableRow(activity_headings.size(), "-");
  std::set<std::string> clients;
  for (const disk::AttachedClient& client : disk.activity().clients())
    clients.insert(client.name().empty() ? client.address() : client.name());
  return {format_size(disk.activity().private_bytes()),
          format_size(disk.activity().history_bytes()),
          fmt::format("{:.0f}", std::ceil(get_iops(disk))),
          format_size(get_bandwidth(disk)) + "/s",
          format_throttling(disk.activity()),
          clients.empty() ? "none" : fmt::format("{}", fmt::join(clients, ","))};
}

std::vector<TableRow> format_activity_rows(const admin::Disk& disk) {
  if (!disk.has_activity()) return {{"attached", "-"}};
  const disk::DiskActivity& activity = disk.activity();
  const auto format_load = [](double iops, uint64_t bytes_per_second,
                              const disk::LatencyPercentiles& latency) {
    std::string text =
        fmt::format("{:.0f} IOPS, {}/s", std::ceil(iops), format_size(bytes_per_second));
    if (latency.p99_ns() == 0) return text;
    return fmt::format("{}, p50 {}, p99 {}", text, format_latency(latency.p50_ns()),
                       format_latency(latency.p99_ns()));
  };
  std::vector<TableRow> rows{
      {"reads", format_load(activity.read_iops(), activity.read_bytes_per_second(),
                            activity.read_latency())},
      {"writes", format_load(activity.write_iops(), activity.write_bytes_per_second(),
                             activity.write_latency())},
      {"queue depth", fmt::format("{:.1f}", activity.queue_depth())},
      {"throttled", format_throttling(activity)}};
  for (const disk::AttachedClient& client : activity.clients()) {
    rows.push_back(
        {"attached",
         fmt::format("{} at {} ({}{})", client.name().empty() ? "anonymous" : client.name(),
                     client.address(), client.is_gateway() ? "gateway, " : "",
                     api::get_client_state(client))});
  }
  if (activity.clients().empty()) rows.push_back({"attached", "none"});
  return rows;
}

}  // namespace varve::cli
