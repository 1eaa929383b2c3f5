#include "cli/report/disk_output.h"

#include "base/parse.h"
#include "cli/local_gateway.h"
#include "cli/report/attachment_output.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

Json convert_to_json(const admin::Disk& disk) {
  Json value{{"name", disk.name()},
             {"id", fmt::format("{:016x}", disk.id())},
             {"kind", disk.is_image() ? "image" : "disk"},
             {"size_bytes", disk.size_bytes()},
             {"owner", disk.owner_node_id() == 0 ? Json() : Json(disk.owner_node_id())},
             {"shared", disk.is_shared()},
             {"retention_seconds", disk.retention_ns() / 1e9},
             {"max_iops", disk.max_iops()},
             {"max_bytes_per_second", disk.max_bytes_per_second()},
             {"created_at", format_time_ns(disk.created_at_ns())}};
  if (disk.has_deleted_at_ns()) value["deleted_at"] = format_time_ns(disk.deleted_at_ns());
  return value;
}

std::string format_owner(const admin::Disk& disk) {
  return disk.owner_node_id() == 0 ? "none" : fmt::format("node {}", disk.owner_node_id());
}

// The name of a deleted disk opens nothing, or another disk.
std::string get_export_name(const admin::DiskDetails& details) {
  const admin::Disk& disk = details.disk();
  if (!disk.has_deleted_at_ns()) return disk.name();
  return fmt::format("{}@{}", disk::format_qualified_name(disk.name(), disk.id()),
                     details.last_sequence());
}

std::string format_nbd_uri(const Session& session, const admin::DiskDetails& details) {
  return fmt::format("{}://{}/{}", session.tls == nullptr ? "nbd" : "nbds",
                     details.nbd_addresses().empty() ? "" : details.nbd_addresses(0),
                     get_export_name(details));
}

Json convert_to_json(const Session& session, const admin::DiskDetails& details) {
  Json value = convert_to_json(details.disk());
  value.update({{"last_sequence", details.last_sequence()},
                {"last_time", format_time_ns(details.last_time_ns())},
                {"oldest_sequence", details.oldest_sequence()},
                {"oldest_time", format_time_ns(details.oldest_time_ns())},
                {"nbd_uri", format_nbd_uri(session, details)}});
  const auto gateway_uri = format_gateway_uri(session.config, get_export_name(details));
  value["gateway_uri"] = gateway_uri ? Json(*gateway_uri) : Json();
  return value;
}

}  // namespace

Task<Status> print_disk_list(Session& session, admin::ListDisks filter, DiskSortKey sort_key) {
  filter.set_project_name(session.project_name);
  VARVE_CO_ASSIGN_OR_RETURN(auto disks, co_await session.admin.list_disks(filter));
  if (sort_key != nullptr) {
    std::ranges::sort(disks, {}, [&](const admin::Disk& disk) {
      return std::pair<double, std::string_view>(-sort_key(disk), disk.name());
    });
  }
  if (session.is_json) {
    Json values = Json::array();
    for (const admin::Disk& disk : disks) {
      Json& value = values.emplace_back(convert_to_json(disk));
      if (filter.includes_activity()) value.update(convert_activity_to_json(disk));
    }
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
  admin::Query query;
  query.set_measure_disk(name);
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  const admin::DiskDetails& details = response.details();
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::AttachmentReport attachments,
      co_await query_attachments(
          session, disk::format_qualified_name(details.disk().name(), details.disk().id())));
  if (session.is_json) {
    Json value = convert_to_json(session, details);
    value.update(convert_activity_to_json(details.disk()));
    value.update(convert_attachments_to_json(attachments));
    value.update({{"live_bytes", details.live_bytes()},
                  {"live_bytes_is_estimate", details.is_live_bytes_estimate()},
                  {"history_bytes", details.history_bytes()}});
    print_json(value);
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
      {"owner", format_owner(disk)},
      {"NBD URI", format_nbd_uri(session, details)},
  };
  if (const auto uri = format_gateway_uri(session.config, get_export_name(details)))
    rows.push_back({"gateway URI", *uri});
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
    print_result(session.is_json, {{"name", disk.name()}}, text);
    co_return Status();
  }
  print_result(session.is_json, convert_to_json(session, *details),
               fmt::format("{} ({}) at {}", text, format_size(details->disk().size_bytes()),
                           format_nbd_uri(session, *details)));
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
