#include "control/disk_inspector.h"

#include "base/parse.h"
#include "control/activity_collector.h"
#include "control/admin_conversions.h"
#include "control/node_lifecycle.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/projects.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"

namespace varve::control {
namespace {

constexpr Duration address_ping_timeout = 250ms;
constexpr size_t max_address_count = 8;

NodeId find_owner_id(const disk::DiskRecord& record, const disk::StreamRecords& streams) {
  const auto stream = streams.find(StreamId{record.owner_stream_id()});
  const bool is_owned = stream != streams.end() && !stream->second.value.is_fenced();
  return NodeId{is_owned ? stream->second.value.node_id() : 0};
}

disk::DiskKind get_kind(const admin::ListDisks& request) {
  if (request.are_published()) return disk::DiskKind::published_image;
  if (request.are_deleted())
    return request.are_images() ? disk::DiskKind::deleted_image : disk::DiskKind::deleted_disk;
  return request.are_images() ? disk::DiskKind::image : disk::DiskKind::disk;
}

Task<Result<history::DiskUsage>> measure_usage(history::HistoryContext& history, Hash head_hash) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await history::load_disk_head(history, head_hash));
  co_return co_await history::measure_disk_usage(history, head);
}

// Nothing pins disk.head_hash, so its objects can be collected once a newer head replaces it.
Task<Result<history::DiskUsage>> measure_current_usage(DiskAdminProxy disks,
                                                       history::HistoryContext& history,
                                                       disk::DiskDescription disk) {
  const std::string qualified_name =
      disk::format_qualified_name(disk.listing.record.name(), disk.listing.record.id());
  while (true) {
    const Hash head_hash = disk.head_hash;
    Result<history::DiskUsage> usage = co_await measure_usage(history, head_hash);
    if (!absl::IsNotFound(usage.status())) co_return usage;
    VARVE_CO_ASSIGN_OR_RETURN(
        disk, co_await disks.call_on_admin_loop(&disk::DiskAdmin::describe_disk, qualified_name));
    if (disk.head_hash == head_hash) co_return usage;
  }
}

}  // namespace

Task<Result<std::vector<admin::Disk>>> read_all_disks(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const disk::CatalogSnapshot catalog, co_await disk::read_catalog(meta));
  std::vector<admin::Disk> disks;
  for (const auto& [record, revision] : catalog.disks) {
    if (!record.is_temporary())
      disks.push_back(convert_disk(record, find_owner_id(record, catalog.streams)));
  }
  co_return disks;
}

Task<Result<admin::QueryResponse>> DiskInspector::list_disk_page(admin::ListDisks request) {
  disk::DiskFilter filter{.kind = get_kind(request),
                          .after_name = request.after_name(),
                          .after_id = request.after_id(),
                          .max_count = page_disk_count_};
  if (request.page_size() != 0)
    filter.max_count = std::min<size_t>(filter.max_count, request.page_size());
  if (!request.project_name().empty()) filter.project_name = request.project_name();
  VARVE_CO_RETURN_IF_ERROR(validate_name(filter.project_name));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::DiskPage page,
                            co_await disk::list_disk_page(context_.meta, filter));
  if (page.records.empty())
    VARVE_CO_RETURN_IF_ERROR(co_await disk::read_project(context_.meta, filter.project_name));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::StreamRecords streams,
                            co_await disk::read_owner_streams(context_.meta, page.records));
  admin::QueryResponse response;
  response.set_has_more_disks(page.has_more);
  ActivityCollector collector(context_, history_);
  for (const disk::DiskRecord& record : page.records) {
    admin::Disk& disk = *response.add_disks() =
        convert_disk(record, find_owner_id(record, streams));
    if (request.includes_activity()) collector.add_disk(disk, record);
  }
  if (request.includes_activity()) co_await collector.collect_activities();
  co_return response;
}

Task<std::vector<std::string>> DiskInspector::rank_nbd_addresses(uint64_t disk_id,
                                                                 NodeId owner_id) {
  std::vector<meta::NodeRecord> nodes;
  for (const auto& [id, node] : context_.membership.get_nodes()) {
    if (meta::is_available_server(node) || id == owner_id) nodes.push_back(node);
  }
  if (nodes.empty()) co_return std::vector<std::string>();
  const auto owner = std::ranges::find(nodes, get_value(owner_id), &meta::NodeRecord::id);
  std::ranges::rotate(nodes, owner != nodes.end() ? owner : nodes.begin() + disk_id % nodes.size());
  nodes.resize(std::min(nodes.size(), max_address_count));
  // The recorded state lags a failure by seconds.
  for (size_t attempt_count = 0; attempt_count < nodes.size(); ++attempt_count) {
    if (co_await ping_node(context_, NodeId{nodes.front().id()}, address_ping_timeout)) break;
    std::ranges::rotate(nodes, nodes.begin() + 1);
  }
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const meta::NodeRecord& node : nodes) addresses.push_back(node.nbd_address());
  co_return addresses;
}

Task<Result<admin::DiskDetails>> DiskInspector::describe_disk(std::string name,
                                                              bool measures_usage) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::DiskDescription disk,
      co_await disks_.call_on_admin_loop(&disk::DiskAdmin::describe_disk, std::move(name)));
  const NodeId owner_id = disk.listing.owner.value_or(NodeId{});
  admin::DiskDetails details;
  *details.mutable_disk() = convert_disk(disk.listing.record, owner_id);
  details.set_qualified_name(
      disk::format_qualified_name(details.disk().name(), details.disk().id()));
  details.set_oldest_sequence(get_value(disk.oldest_sequence));
  details.set_last_sequence(get_value(disk.last_sequence));
  details.set_oldest_time_ns(get_time_ns(disk.oldest_timestamp));
  details.set_last_time_ns(get_time_ns(disk.last_timestamp));
  if (measures_usage) {
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskUsage usage,
                              co_await measure_current_usage(disks_, history_, disk));
    details.set_live_bytes(usage.live_bytes);
    details.set_is_live_bytes_estimate(usage.is_estimate);
    details.set_history_bytes(usage.history_bytes);
    ActivityCollector collector(context_, history_);
    collector.add_disk(*details.mutable_disk(), disk.listing.record);
    co_await collector.collect_activities();
  }
  for (std::string& address : co_await rank_nbd_addresses(disk.listing.record.id(), owner_id)) {
    details.add_nbd_addresses(std::move(address));
  }
  co_return details;
}

Task<Result<admin::QueryResponse>> DiskInspector::report_attachments(std::string name) {
  admin::QueryResponse response;
  VARVE_CO_ASSIGN_OR_RETURN(
      *response.mutable_attachment_report(),
      co_await disks_.call_on_admin_loop(&disk::DiskAdmin::report_attachments, std::move(name)));
  co_return response;
}

Task<Result<admin::QueryResponse>> DiskInspector::list_lost_streams() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto streams,
                            co_await disks_.call(&disk::DiskAdmin::list_lost_streams));
  admin::QueryResponse response;
  for (const disk::LostStream& stream : streams) {
    admin::LostStream& message = *response.add_lost_streams();
    message.set_id(get_value(stream.id));
    message.set_writer_delay_ns(stream.writer_delay / 1ns);
    message.mutable_disk_names()->Add(stream.disk_names.begin(), stream.disk_names.end());
  }
  co_return response;
}

}  // namespace varve::control
