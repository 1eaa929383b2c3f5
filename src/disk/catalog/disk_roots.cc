#include "disk/catalog/disk_roots.h"

#include <fmt/ranges.h>

#include <set>

#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/snapshots.h"
#include "disk/catalog/stream_table.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

Status describe_table_error(const CatalogSnapshot& catalog, StreamId stream_id,
                            const Status& error) {
  constexpr size_t max_name_count = 256;
  std::vector<std::string> names;
  for (const auto& [record, revision] : catalog.disks) {
    if (StreamId{record.owner_stream_id()} == stream_id && names.size() < max_name_count) {
      names.push_back(format_qualified_name(record.name(), record.id()));
    }
  }
  return make_error(error.code(), "cannot read the heads of '{}' in the table of stream_id={}: {}",
                    fmt::join(names, "', '"), stream_id, error);
}

Task<Status> add_intent_roots(meta::MetaStore& meta, meta::Revision revision, DiskRoots& roots) {
  // Otherwise a commit would give its disks heads that have been swept.
  if (!is_rule_enforced("disk.intents_are_roots")) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult intents,
                            co_await meta.list(intent_key_prefix, revision));
  for (const meta::KeyValue& entry : intents.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto intent, meta::parse_versioned<Intent>(entry));
    const DiskRecord& disk = intent.value.disk();
    for (const std::string& head : {intent.value.source_head(), disk.head()}) {
      VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(head));
      if (!head_hash.is_zero())
        roots.heads.emplace_back(head_hash, fmt::format("(a restore of {})", disk.name()));
    }
  }
  co_return Status();
}

// The snapshots of a disk end with its record, even before the controller has removed theirs.
Task<Status> add_snapshot_roots(meta::MetaStore& meta, const CatalogSnapshot& catalog,
                                DiskRoots& roots) {
  if (!is_rule_enforced("disk.snapshots_are_roots")) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshots,
                            co_await meta.list(snapshot_key_prefix, catalog.revision));
  std::set<uint64_t> disk_ids;
  for (const VersionedDisk& disk : catalog.disks) disk_ids.insert(disk.value.id());
  for (const meta::KeyValue& entry : snapshots.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto snapshot, meta::parse_versioned<SnapshotRecord>(entry));
    const SnapshotRecord& record = snapshot.value;
    if (!disk_ids.contains(record.disk_id())) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
    roots.heads.emplace_back(
        head_hash,
        fmt::format("{}@{}{}", format_qualified_name(record.disk_name(), record.disk_id()),
                    snapshot_point_prefix, record.name()));
  }
  co_return Status();
}

Status add_stored_entry_roots(const CatalogSnapshot& catalog, DiskRoots& roots) {
  if (!is_rule_enforced("disk.stored_entries_are_roots")) return {};
  const size_t initial_count = roots.table_hashes.size();
  for (const VersionedDisk& disk : catalog.disks) {
    for (const std::string& chunk : disk.value.stored_entries().chunks()) {
      VARVE_ASSIGN_OR_RETURN(const Hash hash, parse_hash(chunk));
      roots.table_hashes.push_back(hash);
    }
  }
  if (roots.table_hashes.size() > initial_count)
    roots.stream_ids.push_back(stored_entries_stream_id);
  return {};
}

}  // namespace

Task<Result<DiskRoots>> list_disk_roots(meta::MetaStore& meta, store::ObjectStore& store,
                                        meta::Revision revision) {
  constexpr size_t max_concurrent_table_loads = 16;
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(meta, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta.list(pin_key_prefix, revision));

  DiskRoots roots;
  // An unowned disk resolves through the empty table of stream 0.
  std::map<StreamId, StreamTable> tables{{StreamId{}, StreamTable()}};
  std::set<StreamId> owner_stream_ids;
  for (const VersionedDisk& disk : catalog.disks)
    owner_stream_ids.insert(StreamId{disk.value.owner_stream_id()});
  std::vector<std::pair<StreamId, Hash>> unloaded_tables;
  for (const auto& [stream_id, stream] : catalog.streams) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash root, parse_hash(stream.value.root()));
    tables.try_emplace(stream_id);
    roots.stream_ids.push_back(stream_id);
    if (root.is_zero()) continue;
    roots.table_hashes.push_back(root);
    // No head in the table of another stream counts, so its loss must not suspend collection.
    if (owner_stream_ids.contains(stream_id)) unloaded_tables.emplace_back(stream_id, root);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      unloaded_tables.size(), max_concurrent_table_loads, [&](size_t index) -> Task<Status> {
        const auto [stream_id, root] = unloaded_tables[index];
        Result<StreamTable> table = co_await StreamTable::load(store, root);
        if (!table.ok()) co_return describe_table_error(catalog, stream_id, table.status());
        tables[stream_id] = *std::move(table);
        co_return Status();
      }));

  for (const VersionedDisk& disk : catalog.disks) {
    const auto table = tables.find(StreamId{disk.value.owner_stream_id()});
    if (table == tables.end()) {
      co_return make_error(StatusCode::kDataLoss, "disk '{}' names the absent stream_id={}",
                           disk.value.name(), disk.value.owner_stream_id());
    }
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, table->second.resolve_head(disk.value));
    roots.heads.emplace_back(head_hash, format_qualified_name(disk.value.name(), disk.value.id()));
  }
  for (const meta::KeyValue& entry : pins.entries) {
    // Otherwise a past state is swept under its reader once it expires or its disk is purged.
    if (!is_rule_enforced("disk.pins_are_roots")) break;
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(pin.value.head()));
    roots.heads.emplace_back(head_hash, "(an open export)");
  }
  VARVE_CO_RETURN_IF_ERROR(add_stored_entry_roots(catalog, roots));
  VARVE_CO_RETURN_IF_ERROR(co_await add_intent_roots(meta, catalog.revision, roots));
  VARVE_CO_RETURN_IF_ERROR(co_await add_snapshot_roots(meta, catalog, roots));
  co_return roots;
}

}  // namespace varve::disk
