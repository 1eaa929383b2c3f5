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

constexpr std::pair<std::string_view, DiskSortKey> sort_keys[] = {
    {"name", nullptr},
    {"size", [](const admin::Disk& disk) -> double { return disk.size_bytes(); }},
    {"private", [](const admin::Disk& disk) -> double { return disk.activity().private_bytes(); }},
    {"history", [](const admin::Disk& disk) -> double { return disk.activity().history_bytes(); }},
    {"iops", get_iops},
    {"bandwidth", get_bandwidth},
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

TableRow format_activity_cells(const admin::Disk& disk) {
  if (!disk.has_activity()) return TableRow(activity_headings.size(), "-");
  std::set<std::string> clients;
  for (const disk::AttachedClient& client : disk.activity().clients())
    clients.insert(client.name().empty() ? client.address() : client.name());
  return {format_size(disk.activity().private_bytes()),
          format_size(disk.activity().history_bytes()),
          fmt::format("{:.0f}", std::ceil(get_iops(disk))), format_size(get_bandwidth(disk)) + "/s",
          clients.empty() ? "none" : fmt::format("{}", fmt::join(clients, ","))};
}

std::vector<TableRow> format_activity_rows(const admin::Disk& disk) {
  if (!disk.has_activity()) return {{"attached", "-"}};
  const disk::DiskActivity& activity = disk.activity();
  const auto format_load = [](double iops, uint64_t bytes_per_second) {
    return fmt::format("{:.0f} IOPS, {}/s", std::ceil(iops), format_size(bytes_per_second));
  };
  std::vector<TableRow> rows{
      {"reads", format_load(activity.read_iops(), activity.read_bytes_per_second())},
      {"writes", format_load(activity.write_iops(), activity.write_bytes_per_second())}};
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
