#include "disk/catalog/catalog_index.h"

#include <set>

#include "base/staging_name.h"
#include "disk/catalog/intents.h"
#include "log/stream_recovery.h"
#include "meta/transaction_runner.h"

namespace varve::disk {

namespace {

// Bounds the work of one step on the event loop.
constexpr size_t max_step_key_count = 5000;
constexpr size_t min_step_key_count = 32;

bool has_kind(const DiskRecord& record, DiskKind kind) {
  if (kind == DiskKind::any_live) return !record.is_deleted();
  if (kind == DiskKind::published_image && !record.settings().is_published()) return false;
  return !record.is_temporary() &&
         record.is_deleted() ==
             (kind == DiskKind::deleted_disk || kind == DiskKind::deleted_image) &&
         record.is_image() == (kind != DiskKind::disk && kind != DiskKind::deleted_disk);
}

// The values of this index are NameRecords. Those of the others are the keys of disk records.
bool uses_name_index(DiskKind kind) { return kind == DiskKind::disk || kind == DiskKind::any_live; }

std::string format_index_key(DiskKind kind, std::string_view scoped_name) {
  if (uses_name_index(kind)) return get_name_key(scoped_name);
  if (kind == DiskKind::published_image)
    return fmt::format("{}{}", published_image_key_prefix, scoped_name);
  return format_scoped_key(kind == DiskKind::image ? image_key_prefix : deleted_name_key_prefix,
                           scoped_name);
}

// Reads at the revision of intents. Omits the names that an operation has only reserved.
Task<Result<std::vector<DiskRecord>>> read_indexed_records(meta::MetaStore& meta,
                                                           std::vector<meta::KeyValue> entries,
                                                           DiskKind kind,
                                                           CommittedIntents& intents) {
  std::vector<std::string> keys;
  std::map<size_t, DiskRecord> new_records;  // By index in keys.
  for (meta::KeyValue& entry : entries) {
    if (!uses_name_index(kind)) {
      keys.push_back(std::move(entry.value));
      continue;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto name, meta::parse_versioned<NameRecord>(entry));
    if (name.value.has_hold()) {
      VARVE_CO_ASSIGN_OR_RETURN(const Intent* intent,
                                co_await intents.find_intent(name.value.hold()));
      if (intent == nullptr) continue;
      new_records[keys.size()] = intent->disk();
    }
    keys.push_back(get_disk_key(DiskId{name.value.disk_id()}));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto values,
                            co_await read_values_at(meta, std::move(keys), intents.get_revision()));
  std::vector<DiskRecord> records;
  for (size_t index = 0; index < values.size(); ++index) {
    if (values[index].exists()) {
      VARVE_CO_ASSIGN_OR_RETURN(records.emplace_back(),
                                parse_message<DiskRecord>(to_bytes(values[index].value)));
      VARVE_CO_RETURN_IF_ERROR(co_await intents.apply_to_record(records.back()));
    } else if (new_records.contains(index)) {
      records.push_back(std::move(new_records[index]));
    }
  }
  co_return records;
}

// The index of the default project's images is by id, and is incomplete before cluster version 3.
Task<Result<std::vector<DiskRecord>>> read_default_images(meta::MetaStore& meta,
                                                          meta::Revision revision) {
  // The key is never removed, so a stale read only costs time.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue marker,
                            co_await meta.get(image_index_complete_key));
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::ListResult index,
      co_await meta.list(marker.exists() ? image_key_prefix : disk_key_prefix, revision));
  if (marker.exists()) {
    CommittedIntents intents(meta, revision);
    co_return co_await read_indexed_records(meta, std::move(index.entries), DiskKind::image,
                                            intents);
  }
  std::vector<DiskRecord> records;
  for (const meta::KeyValue& entry : index.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(DiskRecord record, parse_message<DiskRecord>(to_bytes(entry.value)));
    if (record.is_image() && get_project_name(record.name()) == default_project_name)
      records.push_back(std::move(record));
  }
  co_return records;
}

DiskPage make_page(std::vector<DiskRecord> records, size_t max_count) {
  const bool has_more = records.size() > max_count;
  records.resize(std::min(records.size(), max_count));
  return {std::move(records), has_more};
}

}  // namespace

Task<Result<DiskPage>> list_disk_page(meta::MetaStore& meta, DiskFilter filter,
                                      meta::Revision revision) {
  if (revision == meta::Revision{}) {
    VARVE_CO_ASSIGN_OR_RETURN(revision, co_await read_current_revision(meta));
  }
  const DiskKind kind = filter.kind;
  std::vector<DiskRecord> records;
  if (kind == DiskKind::image && filter.project_name == default_project_name) {
    VARVE_CO_ASSIGN_OR_RETURN(records, co_await read_default_images(meta, revision));
    std::erase_if(records, [&](const DiskRecord& record) {
      return !has_kind(record, kind) || record.name() <= filter.after_name;
    });
    std::ranges::sort(records, {}, &DiskRecord::name);
    co_return make_page(std::move(records), filter.max_count);
  }

  const std::string prefix = format_index_key(
      kind, kind == DiskKind::published_image ? "" : make_scoped_name(filter.project_name, ""));
  std::string after_key = format_index_key(kind, filter.after_name);
  if (!uses_name_index(kind)) after_key += fmt::format("/{:016x}", filter.after_id);
  if (filter.after_name.empty()) after_key.clear();
  CommittedIntents intents(meta, revision);
  for (bool has_more_keys = true; has_more_keys && records.size() <= filter.max_count;) {
    const size_t key_count =
        std::clamp(filter.max_count - records.size(), min_step_key_count, max_step_key_count) + 1;
    VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult index,
                              co_await meta.list_page(prefix, after_key, key_count, revision));
    has_more_keys = index.entries.size() == key_count;
    if (has_more_keys) after_key = index.entries.back().key;
    VARVE_CO_ASSIGN_OR_RETURN(
        auto step_records,
        co_await read_indexed_records(meta, std::move(index.entries), kind, intents));
    for (DiskRecord& record : step_records) {
      if (has_kind(record, kind) &&
          (filter.includes_staging_disks || !is_staging_name(record.name())))
        records.push_back(std::move(record));
    }
  }
  co_return make_page(std::move(records), filter.max_count);
}

Task<Result<std::vector<std::string>>> list_live_names(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  CommittedIntents intents(meta, revision);
  std::vector<std::string> names;
  for (const std::string& prefix : {get_name_key(""), fmt::format("project_{}", name_key_prefix)}) {
    for (std::string after_key;;) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const meta::ListResult index,
          co_await meta.list_page(prefix, after_key, max_step_key_count, revision));
      for (const meta::KeyValue& entry : index.entries) {
        VARVE_CO_ASSIGN_OR_RETURN(const auto name, meta::parse_versioned<NameRecord>(entry));
        if (name.value.has_hold()) {
          VARVE_CO_ASSIGN_OR_RETURN(const Intent* intent,
                                    co_await intents.find_intent(name.value.hold()));
          if (intent == nullptr) continue;
        }
        if (!name.value.is_temporary()) names.push_back(entry.key.substr(prefix.size()));
      }
      if (index.entries.size() < max_step_key_count) break;
      after_key = index.entries.back().key;
    }
  }
  co_return names;
}

Task<Result<StreamRecords>> read_owner_streams(meta::MetaStore& meta,
                                               const std::vector<DiskRecord>& records) {
  std::set<std::string> keys;
  for (const DiskRecord& record : records) {
    if (record.owner_stream_id() != 0)
      keys.insert(log::get_stream_key(StreamId{record.owner_stream_id()}));
  }
  meta::ListResult streams;
  VARVE_CO_ASSIGN_OR_RETURN(streams.entries,
                            co_await read_current_values(meta, {keys.begin(), keys.end()}));
  std::erase_if(streams.entries, [](const meta::KeyValue& entry) { return !entry.exists(); });
  co_return parse_stream_records(streams);
}

Task<Status> complete_image_index(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult index,
                            co_await meta.list(image_key_prefix, catalog.revision));
  std::set<std::string> indexed_keys;
  for (const meta::KeyValue& entry : index.entries) indexed_keys.insert(entry.value);
  for (const VersionedDisk& disk : catalog.disks) {
    const std::string key = get_disk_key(DiskId{disk.value.id()});
    if (!disk.value.is_image() || indexed_keys.contains(key)) continue;
    meta::Transaction transaction;
    transaction.require_revision(key, disk.revision);
    add_image_key(transaction, disk.value);
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(meta, {}, std::move(transaction)));
    if (!result.is_applied) {
      co_return make_error(StatusCode::kAborted, "image '{}' changed while it was being indexed",
                           disk.value.name());
    }
  }
  meta::Transaction transaction;
  transaction.put(image_index_complete_key, meta::Revision{}, "");
  co_return (co_await meta::commit_transaction(meta, {}, std::move(transaction))).status();
}

}  // namespace varve::disk
