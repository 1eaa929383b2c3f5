#include "control/disk_inspector.h"

#include "base/parse.h"
#include "base/project_name.h"
#include "base/staging_name.h"
#include "control/activity_collector.h"
#include "control/admin_conversions.h"
#include "control/nbd_addresses.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/projects.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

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

// Sets the history_quota_state that the next owner of each unowned disk will apply. disks[index]
// belongs to records[index]. Like the rest of the activity, it is left out if a read fails.
Task<> add_quota_states(meta::NodeContext context, history::HistoryContext& history,
                        std::span<const disk::DiskRecord> records,
                        std::span<admin::Disk* const> disks) {
  constexpr Duration read_timeout = 3s;
  constexpr size_t max_concurrent_read_count = 256;
  const auto lacks_state = [&](size_t index) {
    const disk::DiskRecord& record = records[index];
    return disks[index]->has_activity() && record.owner_stream_id() == 0 && !record.is_image() &&
           !record.is_deleted();
  };
  std::map<std::string, std::vector<size_t>> indexes_by_key;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!lacks_state(index)) continue;
    const std::string key = disk::get_history_verdict_key(get_project_name(records[index].name()));
    indexes_by_key[key].push_back(index);
  }
  for (const auto& key_and_indexes : indexes_by_key) {
    const auto entry =
        co_await run_with_timeout(read_timeout, context.meta.get(key_and_indexes.first));
    if (!entry.ok() || !entry->exists()) continue;
    const auto verdict = parse_message<disk::HistoryVerdict>(to_bytes(entry->value));
    if (!verdict.ok()) continue;
    const std::vector<size_t>& indexes = key_and_indexes.second;
    const auto add_state = [&](size_t position) -> Task<Status> {
      const disk::DiskRecord& record = records[indexes[position]];
      VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
      VARVE_CO_ASSIGN_OR_RETURN(
          const history::DiskHead head,
          co_await run_with_timeout(read_timeout, history::load_disk_head(history, head_hash)));
      if (disk::is_restricted_by(*verdict, record, head, context.get_cluster_time().wall_time)) {
        disks[indexes[position]]->mutable_activity()->set_history_quota_state(
            verdict->refuses_writes() ? disk::DiskActivity::REFUSED
                                      : disk::DiskActivity::THROTTLED);
      }
      co_return Status();
    };
    (co_await for_each_concurrently(indexes.size(), max_concurrent_read_count, add_state))
        .IgnoreError();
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
                          .max_count = page_disk_count_,
                          .includes_staging_disks = !request.omits_staging_disks()};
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
  std::vector<admin::Disk*> disks;
  for (const disk::DiskRecord& record : page.records) {
    admin::Disk& disk = *response.add_disks() =
        convert_disk(record, find_owner_id(record, streams));
    collector.add_disk(disk, record);
    disks.push_back(&disk);
  }
  if (!request.includes_activity()) co_return response;
  co_await collector.collect_activities();
  co_await add_quota_states(context_, history_, page.records, disks);
  co_return response;
}

// It asks the owners first, so it reads the records of only the busy disks.
Task<Result<admin::QueryResponse>> DiskInspector::list_busy_disks(admin::ListBusyDisks request) {
  if (!request.project_name().empty())
    VARVE_CO_RETURN_IF_ERROR(co_await disk::read_project(context_.meta, request.project_name()));
  admin::QueryResponse response;
  std::vector<admin::Disk> disks =
      co_await collect_busy_disks(context_, *response.mutable_warnings());
  std::vector<std::string> keys;
  keys.reserve(disks.size());
  for (const admin::Disk& disk : disks) keys.push_back(disk::get_disk_key(DiskId{disk.id()}));
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context_.meta.get_many(std::move(keys)));
  for (size_t index = 0; index < disks.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                              meta::parse_versioned<disk::DiskRecord>(entries[index]));
    // A former owner may not know yet that it is fenced.
    if (!record.exists() || disks[index].activity().counters().epoch() < record.value.epoch() ||
        (!request.project_name().empty() &&
         (get_project_name(record.value.name()) != request.project_name() ||
          is_staging_name(record.value.name())))) {
      continue;
    }
    admin::Disk& disk = *response.add_disks() =
        convert_disk(record.value, NodeId{disks[index].owner_node_id()});
    *disk.mutable_activity() = std::move(*disks[index].mutable_activity());
  }
  co_return response;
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
    admin::Disk* const result = details.mutable_disk();
    co_await add_quota_states(context_, history_, {&disk.listing.record, 1}, {&result, 1});
  }
  for (std::string& address :
       co_await rank_nbd_addresses(context_, disk.listing.record.id(), owner_id)) {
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
