// `varve disk top` and `varve project usage`.

#include "cli/commands/usage_commands.h"

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "cli/report/disk_activity.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

constexpr uint32_t usage_page_size = 10000;

struct TopArguments {
  DiskSortKey sort_key = *parse_disk_sort_key("iops");
  uint64_t max_disk_count = 20;
  std::optional<Duration> interval;
};

Task<Status> print_busy_disks(Session& session, const TopArguments& arguments) {
  admin::Query query;
  // The administrator's question is which disk, of any project, loads the cluster.
  query.mutable_list_busy_disks()->set_project_name(
      session.project_name == default_project_name ? "" : session.project_name);
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await session.admin.run_query(query));
  for (const std::string& warning : response.warnings()) print_warning(session.is_json, warning);
  std::vector<admin::Disk> disks(response.disks().begin(), response.disks().end());
  sort_disks(disks, arguments.sort_key);
  disks.resize(std::min<size_t>(disks.size(), arguments.max_disk_count));
  Json values = Json::array();
  std::vector<TableRow> rows{{"NAME", "NODE"}};
  std::ranges::copy(load_headings, std::back_inserter(rows.back()));
  for (const admin::Disk& disk : disks) {
    values.push_back(api::convert_to_json(api::present_disk(disk, /*includes_activity=*/true)));
    rows.push_back({disk.name(), std::to_string(disk.owner_node_id())});
    std::ranges::move(format_load_cells(disk.activity()), std::back_inserter(rows.back()));
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return flush_output();
}

Task<Status> run_top(Session& session, const TopArguments& arguments) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await print_busy_disks(session, arguments));
    if (!arguments.interval) co_return Status();
    co_await sleep_for(*arguments.interval);
    if (!session.is_json) print_line("");
  }
}

Result<Duration> parse_interval(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const Duration interval, parse_duration(text));
  if (interval >= 1s && interval <= 24h) return interval;
  return make_error(StatusCode::kInvalidArgument, "invalid interval '{}': expected 1s to 24h",
                    text);
}

TableRow format_usage_row(std::string name, const disk::DiskUsageRow& row) {
  const disk::UsageTotals& totals = row.totals();
  return {std::move(name),
          format_size(row.provisioned_bytes()),
          format_size(row.history_bytes()),
          std::to_string(totals.read_count()),
          format_size(totals.read_bytes()),
          std::to_string(totals.write_count()),
          format_size(totals.written_bytes()),
          fmt::format("{:.2f}", totals.provisioned_byte_hours() / gibibyte),
          fmt::format("{:.2f}", totals.history_byte_hours() / gibibyte)};
}

Task<Result<admin::ProjectUsage>> read_usage(Session& session, std::string project_name) {
  admin::Query query;
  query.mutable_read_usage()->set_project_name(std::move(project_name));
  query.mutable_read_usage()->set_page_size(usage_page_size);
  admin::ProjectUsage usage;
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await session.admin.run_query(query));
    usage.MergeFrom(page.usage());
    if (!page.usage().has_more_rows()) co_return usage;
    query.mutable_read_usage()->set_after_id(usage.rows().rbegin()->disk_id());
  }
}

Task<Status> run_usage(Session& session, const std::string& name) {
  VARVE_CO_ASSIGN_OR_RETURN(admin::ProjectUsage usage, co_await read_usage(session, name));
  std::ranges::sort(*usage.mutable_rows(), {}, [](const disk::DiskUsageRow& row) {
    return std::pair<std::string_view, uint64_t>(row.name(), row.disk_id());
  });
  if (session.is_json) {
    Json value = api::convert_to_json(api::present_usage(name, usage));
    value.erase("next_page_token");
    print_json(value);
    co_return Status();
  }
  std::vector<TableRow> rows{{"NAME", "PROVISIONED", "HISTORY", "READS", "READ", "WRITES",
                              "WRITTEN", "PROVISIONED GiB-h", "HISTORY GiB-h"}};
  for (const disk::DiskUsageRow& row : usage.rows()) {
    rows.push_back(format_usage_row(
        row.is_deleted() ? disk::format_qualified_name(row.name(), row.disk_id()) + " (deleted)"
                         : row.name(),
        row));
  }
  rows.push_back(format_usage_row("(total)", usage.sum()));
  print_table(rows);
  if (!usage.has_verdict()) co_return Status();
  print_line(
      fmt::format("The project exceeds its history quota: the writes of each disk with {} of "
                  "history or more are {}.",
                  format_size(usage.verdict().share_bytes()),
                  usage.verdict().refuses_writes() ? "refused" : "throttled"));
  co_return Status();
}

}  // namespace

void add_top_command(CommandLine& command_line, CLI::App& disk_group) {
  auto [app, arguments] = command_line.add_command(
      disk_group,
      {"top", "Show the busiest disks of all projects, with latency and throttling",
       "varve disk top --sort latency --every 5s"},
      run_top);
  add_parsed_option(app, "--sort", "COLUMN", arguments.sort_key, parse_disk_sort_key,
                    "Largest first: iops (default), bandwidth, latency, queue, throttled, history");
  add_bounded_option(app, "--limit", arguments.max_disk_count, 1, UINT32_MAX,
                     "The number of disks (default: 20)");
  add_parsed_option(app, "--every", "DURATION", arguments.interval, parse_interval,
                    "Repeat at this interval until interrupted");
}

void add_usage_command(CommandLine& command_line, CLI::App& project_group) {
  auto [app, name] = command_line.add_command(
      project_group,
      {"usage", "Show the cumulative requests, bytes and byte-hours of a project and its disks",
       "varve project usage acme"},
      run_usage);
  add_name_option(app, "name", name, "The project");
}

}  // namespace varve::cli
