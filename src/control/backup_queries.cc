#include "control/backup_queries.h"

#include <absl/strings/numbers.h>

#include "control/admin_conversions.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/stream_table.h"
#include "history/disk_diff.h"
#include "history/history_queries.h"
#include "meta/forced_recovery.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_concurrent_table_count = 32;
constexpr size_t max_step_record_count = 500;
constexpr const char* catalog_identity_key = "catalog_identity";
constexpr const char* manifest_record_key_prefix = "backup_manifests/";

// Creates the identity, or replaces it if it has rewound_id.
Task<Result<admin::CatalogIdentity>> update_catalog_identity(meta::NodeContext context,
                                                             uint64_t rewound_id = 0) {
  const auto update = [&](meta::Versioned<admin::CatalogIdentity>& record) {
    admin::CatalogIdentity& identity = record.value;
    if (identity.id() != 0 && identity.id() != rewound_id) return Status();
    identity.set_rewound_id(identity.id());
    identity.set_id(std::max<uint64_t>(context.runtime.get_random(), 1));
    return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                            co_await meta::update_message<admin::CatalogIdentity>(
                                context.meta, {}, catalog_identity_key, update));
  co_return record.value;
}

Task<Result<admin::CatalogPage>> begin_listing(meta::NodeContext context) {
  admin::CatalogPage page;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(context.meta));
  page.set_revision(get_value(revision));
  if (context.membership.has_version(meta::ClusterVersion::v4)) {
    VARVE_CO_ASSIGN_OR_RETURN(*page.mutable_identity(), co_await update_catalog_identity(context));
  }
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (!node.is_removed() && !node.nbd_address().empty())
      page.add_control_addresses(node.control_address());
  }
  co_return page;
}

// Omits the tables that cannot be read, so that they delay the backup of no other disk.
Task<std::map<StreamId, disk::StreamTable>> load_stream_tables(store::ObjectStore& store,
                                                               const disk::StreamRecords& streams) {
  std::vector<StreamId> stream_ids;
  stream_ids.reserve(streams.size());
  for (const auto& [id, stream] : streams) stream_ids.push_back(id);
  std::map<StreamId, disk::StreamTable> tables;
  const auto load_table = [&](size_t index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash root,
                              parse_hash(streams.at(stream_ids[index]).value.root()));
    VARVE_CO_ASSIGN_OR_RETURN(auto table, co_await disk::StreamTable::load(store, root));
    tables.emplace(stream_ids[index], std::move(table));
    co_return Status();
  };
  (co_await attempt_each_concurrently(stream_ids.size(), max_concurrent_table_count, load_table))
      .IgnoreError();
  co_return tables;
}

std::string find_head(const disk::DiskRecord& record,
                      const std::map<StreamId, disk::StreamTable>& tables) {
  if (record.has_hold()) return {};
  if (record.owner_stream_id() == 0) return record.head();
  const auto table = tables.find(StreamId{record.owner_stream_id()});
  if (table == tables.end()) return {};
  const Result<Hash> head = table->second.resolve_head(record);
  return head.ok() ? serialize_hash(*head) : std::string();
}

// A forced recovery can rewind or drop disks, of which the backup then has the newest data. Call it
// after the reads that it covers.
Task<Status> check_state_may_be_saved(meta::NodeContext context, meta::Revision revision) {
  const Status status = co_await meta::check_recovery_is_confirmed(context.meta, revision);
  if (!absl::IsFailedPrecondition(status)) co_return status;
  co_return absl::FailedPreconditionError(
      "the backup is paused, because a forced recovery of etcd may have rewound disks; restore "
      "what you need from it, and run `varve cluster recover --confirm`");
}

bool is_exact(const std::vector<disk::CutPoint>& cut) {
  return std::ranges::none_of(cut, &disk::CutPoint::may_be_unordered);
}

Task<Result<std::unique_ptr<history::BlockMap>>> open_block_map(DiskAdminProxy disks,
                                                                history::HistoryContext& history,
                                                                std::string name,
                                                                SequenceNumber sequence) {
  const disk::EntryRange range{.last = sequence};
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::ResolvedRange resolved,
      co_await disks.call_on_admin_loop(&disk::DiskAdmin::resolve_range, name, range));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await history::load_disk_head(history, resolved.head_hash));
  co_return co_await history::open_block_map_at(history, head, sequence);
}

}  // namespace

Task<Result<admin::QueryResponse>> list_disk_heads(meta::NodeContext context,
                                                   store::ObjectStore& store,
                                                   admin::ListHeads request) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await context.membership.check_upgrade_is_complete(meta::ClusterVersion::v3, "a backup"));
  admin::QueryResponse response;
  admin::CatalogPage& page = *response.mutable_catalog();
  page.set_revision(request.revision());
  if (request.revision() == 0) {
    VARVE_CO_ASSIGN_OR_RETURN(page, co_await begin_listing(context));
  }
  const meta::Revision revision{page.revision()};
  VARVE_CO_ASSIGN_OR_RETURN(const disk::StreamRecords streams,
                            co_await disk::read_stream_records(context.meta, revision));
  VARVE_CO_ASSIGN_OR_RETURN(auto group_names,
                            co_await disk::read_group_names(context.meta, revision));
  const auto tables = co_await load_stream_tables(store, streams);
  std::string after_key = disk::get_disk_key(DiskId{request.after_id()});
  uint64_t size_bytes = 0;
  for (bool has_more = true; has_more && page.next_after_id() == 0;) {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                              co_await context.meta.list_page(disk::disk_key_prefix, after_key,
                                                              max_step_record_count, revision));
    has_more = listing.entries.size() == max_step_record_count;
    if (has_more) after_key = listing.entries.back().key;
    for (const meta::KeyValue& entry : listing.entries) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                                parse_message<disk::DiskRecord>(to_bytes(entry.value)));
      if ((record.is_deleted() && !record.is_sealed()) || record.is_temporary()) continue;
      admin::DiskHead& head = *response.add_heads();
      const auto stream = streams.find(StreamId{record.owner_stream_id()});
      *head.mutable_disk() = convert_disk(
          record, NodeId{stream == streams.end() ? 0 : stream->second.value.node_id()});
      head.set_head(find_head(record, tables));
      head.set_source_image_id(record.source_image_id());
      head.set_group_name(group_names[DiskId{record.id()}]);
      size_bytes += head.ByteSizeLong();
      if (request.page_bytes() == 0 || size_bytes < request.page_bytes()) continue;
      page.set_next_after_id(record.id());
      break;
    }
  }
  const Status status = co_await check_state_may_be_saved(context, revision);
  if (absl::IsFailedPrecondition(status)) {
    response.add_warnings(std::string(status.message()));
  } else {
    VARVE_CO_RETURN_IF_ERROR(status);
  }
  co_return response;
}

Task<Result<admin::QueryResponse>> record_manifest(meta::NodeContext context,
                                                   admin::RecordManifest request) {
  const std::vector<std::string> keys{
      fmt::format("{}{:016x}", manifest_record_key_prefix, request.backup_id()),
      meta::forced_recovery_count_key};
  admin::QueryResponse response;
  const auto raise_number = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
    VARVE_CO_ASSIGN_OR_RETURN(auto record,
                              meta::parse_versioned<admin::ManifestRecord>(entries[0]));
    // The administrator has confirmed what a forced recovery has lost, which can include the
    // record.
    uint32_t forced_count = 0;
    const bool follows_forced_recovery =
        absl::SimpleAtoi(entries[1].value, &forced_count) &&
        meta::RecoveryCount{forced_count} >
            meta::get_recovery_count(meta::Revision{request.saved_revision()});
    response.set_is_catalog_rewound(record.value.number() < request.saved_number() &&
                                    !follows_forced_recovery);
    if (response.is_catalog_rewound() || record.value.number() >= request.number())
      co_return Status();
    record.value.set_number(request.number());
    attempt.put_message(keys[0], record.value);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(context.meta, {}, raise_number));
  if (response.is_catalog_rewound() && context.membership.has_version(meta::ClusterVersion::v4))
    VARVE_CO_RETURN_IF_ERROR(co_await update_catalog_identity(context, request.saved_catalog_id()));
  co_return response;
}

Task<Result<admin::QueryResponse>> select_folded_cut(meta::NodeContext context,
                                                     DiskAdminProxy disks,
                                                     history::HistoryContext& history,
                                                     admin::SelectCut request) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await context.membership.check_upgrade_is_complete(meta::ClusterVersion::v3, "a backup"));
  if (request.names().empty() || std::cmp_greater(request.names_size(), disk::max_group_size)) {
    co_return make_error(StatusCode::kInvalidArgument, "a cut has 1 to {} disks, not {}",
                         disk::max_group_size, request.names_size());
  }
  admin::QueryResponse response;
  std::vector<disk::DiskRecord> records;
  WallTime folded_time;
  for (const std::string& name : request.names()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const disk::DiskDescription disk,
        co_await disks.call_on_admin_loop(&disk::DiskAdmin::describe_disk, name));
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                              co_await history::load_disk_head(history, disk.head_hash));
    records.push_back(disk.listing.record);
    folded_time = std::max(folded_time, head.last_timestamp);
    response.add_cut_sequences(get_value(head.last_sequence));
  }
  VARVE_CO_RETURN_IF_ERROR(
      co_await check_state_may_be_saved(context, context.membership.get_revision()));
  if (records.size() == 1) co_return response;

  Result<std::vector<disk::CutPoint>> cut =
      co_await disks.call_on_admin_loop(&disk::DiskAdmin::select_cut, records, folded_time);
  if (cut.ok() ? !is_exact(*cut) : !is_transient_error(cut.status()))
    cut = co_await disks.call_on_admin_loop(&disk::DiskAdmin::select_cut, records, std::nullopt);
  VARVE_CO_RETURN_IF_ERROR(cut.status());
  response.clear_cut_sequences();
  for (const disk::CutPoint& point : *cut) response.add_cut_sequences(get_value(point.sequence));
  co_return response;
}

Task<Result<admin::QueryResponse>> read_image_diff(DiskAdminProxy disks,
                                                   history::HistoryContext& history,
                                                   admin::ReadImageDiff request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto image_map,
                            co_await open_block_map(disks, history, request.image_name(), {}));
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto disk_map,
      co_await open_block_map(disks, history, request.name(), SequenceNumber{request.sequence()}));
  VARVE_CO_ASSIGN_OR_RETURN(
      const history::DiffPage page,
      co_await history::find_changed_extents(history, *image_map, *disk_map,
                                             align_down(request.first_offset(), block_size)));
  admin::QueryResponse response;
  for (const history::ChangedExtent& extent : page.extents) {
    admin::Extent& message = *response.add_extents();
    message.set_offset(extent.offset);
    message.set_length(extent.length);
  }
  if (page.next_offset) response.set_next_offset(*page.next_offset);
  co_return response;
}

}  // namespace varve::control
