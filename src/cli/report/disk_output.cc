#include "cli/report/disk_output.h"

#include <absl/strings/escaping.h>

#include "api/json_codec.h"
#include "api/service/presentation.h"
#include "base/parse.h"
#include "cli/local_gateway.h"
#include "cli/report/attachment_output.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

std::string format_owner(const admin::Disk& disk) {
  return disk.owner_node_id() == 0 ? "none" : fmt::format("node {}", disk.owner_node_id());
}

// Only this host knows the socket of its gateway.
Json convert_to_json(const Session& session, const v1::Disk& disk,
                     const admin::DiskDetails& details) {
  Json value = api::convert_to_json(disk);
  const auto gateway_uri = format_gateway_uri(session.config, api::get_export_name(details));
  value["gateway_uri"] = gateway_uri ? Json(*gateway_uri) : Json();
  return value;
}

}  // namespace

Task<Status> print_disk_list(Session& session, admin::ListDisks filter, DiskSortKey sort_key) {
  if (session.project_name != default_project_name) filter.set_project_name(session.project_name);
  VARVE_CO_ASSIGN_OR_RETURN(auto disks, co_await session.admin.list_disks(filter));
  if (sort_key != nullptr) sort_disks(disks, sort_key);
  if (session.is_json) {
    Json values = Json::array();
    for (const admin::Disk& disk : disks)
      values.push_back(api::convert_to_json(api::present_disk(disk, filter.includes_activity())));
    print_json(values);
    co_return Status();
  }
  std::vector<TableRow> rows{{filter.are_deleted() ? "NAME:ID" : "NAME", "SIZE",
                              filter.are_deleted() ? "DELETED" : "CREATED"}};
  if (!filter.are_images()) rows.back().insert(rows.back().end(), {"RETENTION", "OWNER"});
  if (filter.includes_activity())
    std::ranges::copy(activity_headings, std::back_inserter(rows.back()));
  for (const admin::Disk& disk : disks) {
    const int64_t time_ns = filter.are_deleted() ? disk.deleted_at_ns() : disk.created_at_ns();
    rows.push_back(
        {filter.are_deleted() ? disk::format_qualified_name(disk.name(), disk.id()) : disk.name(),
         format_size(disk.size_bytes()), format_time_ns(time_ns),
         format_duration(Duration(disk.retention_ns())), format_owner(disk)});
    std::ranges::move(format_activity_cells(disk), std::back_inserter(rows.back()));
    rows.back().resize(rows.front().size());
  }
  print_table(rows);
  co_return Status();
}

Task<Status> print_disk_details(Session& session, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const api::DiskReport report,
                            co_await api::inspect_disk(session.get_query_function(), name));
  const auto& [details, attachments] = report;
  const v1::Disk message = api::present_report(report, session.tls != nullptr);
  if (session.is_json) {
    print_json(convert_to_json(session, message, details));
    co_return Status();
  }
  const admin::Disk& disk = details.disk();
  const auto format_point = [](uint64_t sequence, int64_t time_ns) {
    return fmt::format("sequence {} at {}", sequence, format_time_ns(time_ns));
  };
  const uint64_t bandwidth = disk.max_bytes_per_second();
  std::vector<TableRow> rows{
      {disk.is_image() ? "image" : "disk", name + (disk.has_deleted_at_ns() ? " (deleted)" : "")},
      {"size", fmt::format("{} ({} bytes)", format_size(disk.size_bytes()), disk.size_bytes())},
      {"live data", format_size(details.live_bytes()) +
                        (details.is_live_bytes_estimate() ? " (estimated)" : "")},
      {"history data", format_size(details.history_bytes())},
      {"oldest state", format_point(details.oldest_sequence(), details.oldest_time_ns())},
      {"last write", format_point(details.last_sequence(), details.last_time_ns())},
      {"retention", format_duration(Duration(disk.retention_ns()))},
      {"max IOPS", disk.max_iops() == 0 ? "unlimited" : std::to_string(disk.max_iops())},
      {"max bandwidth", bandwidth == 0 ? "unlimited" : format_size(bandwidth) + "/s"},
      {"shared", disk.is_shared() ? "yes" : "no"},
      {"backup", disk.is_excluded_from_backup() ? "off" : "on"},
      {"owner", format_owner(disk)},
      {"NBD URI", message.window().nbd_uri()},
  };
  if (const auto uri = format_gateway_uri(session.config, api::get_export_name(details)))
    rows.push_back({"gateway URI", *uri});
  for (const disk::Label& label : disk.label_list().labels())
    rows.push_back(
        {"label", fmt::format("{}={}", label.key(), absl::Utf8SafeCEscape(label.value()))});
  if (disk.is_published()) rows.push_back({"published", "yes"});
  if (!disk.is_image()) std::ranges::move(format_activity_rows(disk), std::back_inserter(rows));
  std::ranges::move(format_attachment_rows(attachments), std::back_inserter(rows));
  print_table(rows);
  co_return Status();
}

Task<Status> create_disk(Session& session, admin::NewDisk disk) {
  const ProgressLine progress("Creating " + (disk.is_temporary() ? "a staging disk" : disk.name()));
  admin::Change change;
  *change.mutable_create_disks()->add_disks() = std::move(disk);
  co_return (co_await session.admin.apply_change(std::move(change))).status();
}

Task<Status> create_and_print_disk(Session& session, admin::NewDisk disk) {
  VARVE_CO_RETURN_IF_ERROR(co_await create_disk(session, disk));
  const Result<admin::DiskDetails> details = co_await session.admin.describe_disk(disk.name());
  const std::string text =
      fmt::format("Created {} {}", disk.is_image() ? "image" : "disk", disk.name());
  // The disk was created, so a failure to describe it is not a failure of the command.
  if (!details.ok()) {
    print_result(session.is_json, {{"name", get_local_name(disk.name())}}, text);
    co_return Status();
  }
  const v1::Disk message = api::present_details(*details, session.tls != nullptr);
  print_result(session.is_json, convert_to_json(session, message, *details),
               fmt::format("{} ({}) at {}", text, format_size(details->disk().size_bytes()),
                           message.window().nbd_uri()));
  co_return Status();
}

Task<Status> apply_and_print(Session& session, admin::Change change, Json value, std::string text) {
  const auto response =
      co_await run_with_progress("Applying the change", session.admin.apply_change(change));
  VARVE_CO_RETURN_IF_ERROR(response.status());
  print_result(session.is_json, value, text);
  co_return Status();
}

}  // namespace varve::cli
