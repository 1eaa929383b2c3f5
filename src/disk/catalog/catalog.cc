#include "disk/catalog/catalog.h"

#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "disk/catalog/attachment_ids.h"
#include "disk/catalog/disk_point.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/removed_disks.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/stream_table.h"
#include "log/stream_recovery.h"
#include "meta/commit_batcher.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

Result<std::vector<VersionedDisk>> parse_disk_records(const meta::ListResult& listing) {
  std::vector<VersionedDisk> disks;
  disks.reserve(listing.entries.size());
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_ASSIGN_OR_RETURN(disks.emplace_back(), meta::parse_versioned<DiskRecord>(entry));
  }
  return disks;
}

Task<Result<VersionedDisk>> resolve_disk_name(meta::MetaStore& meta, std::string name,
                                              ReadMode name_mode) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskName parsed, parse_disk_name(name));
  VARVE_CO_ASSIGN_OR_RETURN(const auto name_record,
                            co_await read_settled_name(meta, parsed.name, name_mode));
  for (const ReadMode mode : {ReadMode::hint, ReadMode::current}) {
    if (!name_record.exists() || !parsed.matches(name_record.value.disk_id())) break;
    const std::string key = get_disk_key(DiskId{name_record.value.disk_id()});
    VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk,
                              co_await read_record<DiskRecord>(meta, key, mode));
    if (disk.exists() && !disk.value.is_deleted()) co_return disk;
  }
  co_return make_error(StatusCode::kNotFound, "no disk or image is named '{}'", name);
}

std::string get_deleted_name_prefix(std::string_view name) {
  return format_scoped_key(deleted_name_key_prefix, name) + "/";
}

std::string get_image_key(const DiskRecord& record) {
  if (get_project_name(record.name()) == default_project_name)
    return fmt::format("{}{:016x}", image_key_prefix, record.id());
  return fmt::format("{}/{:016x}", format_scoped_key(image_key_prefix, record.name()), record.id());
}

}  // namespace

Task<Result<meta::Revision>> read_current_revision(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await meta.get_current_snapshot({}));
  co_return snapshot.revision;
}

std::string get_disk_key(DiskId id) { return fmt::format("{}{:016x}", disk_key_prefix, id); }
std::string get_name_key(std::string_view name) { return format_scoped_key(name_key_prefix, name); }
std::string get_deleted_name_key(const DiskRecord& record) {
  return fmt::format("{}{:016x}", get_deleted_name_prefix(record.name()), record.id());
}
std::string get_published_image_key(const DiskRecord& record) {
  return fmt::format("{}{}/{:016x}", published_image_key_prefix, record.name(), record.id());
}

Task<Result<std::vector<meta::KeyValue>>> read_current_values(meta::MetaStore& meta,
                                                              std::vector<std::string> keys) {
  constexpr size_t max_key_count_per_read = 120;
  constexpr size_t max_concurrent_read_count = 8;
  std::vector<meta::KeyValue> values(keys.size());
  const auto slices = split_into_slices(std::span(keys), max_key_count_per_read);
  const auto read_slice = [&](size_t index) -> Task<Status> {
    std::vector<std::string> slice(slices[index].begin(), slices[index].end());
    VARVE_CO_ASSIGN_OR_RETURN(auto slice_values, co_await meta.get_current(std::move(slice)));
    std::ranges::move(slice_values, values.begin() + (slices[index].data() - keys.data()));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(slices.size(), max_concurrent_read_count, read_slice));
  co_return values;
}

Task<Status> remove_unchanged_keys(meta::MetaStore& meta, std::vector<meta::KeyValue> entries) {
  constexpr size_t max_concurrent_removal_count = 256;
  meta::CommitBatcher batcher(meta);
  co_return co_await for_each_concurrently(
      entries.size(), max_concurrent_removal_count, [&](size_t index) -> Task<Status> {
        meta::Transaction transaction;
        transaction.remove(entries[index].key, entries[index].revision);
        co_return get_status(co_await batcher.commit(std::move(transaction)));
      });
}

Task<Result<std::vector<meta::KeyValue>>> read_values_at(meta::MetaStore& meta,
                                                         std::vector<std::string> keys,
                                                         meta::Revision revision) {
  constexpr size_t max_concurrent_listing_count = 32;
  VARVE_CO_ASSIGN_OR_RETURN(auto values, co_await read_current_values(meta, keys));
  std::vector<size_t> changed_indexes;
  for (size_t index = 0; index < values.size(); ++index) {
    if ((!values[index].exists() || values[index].revision > revision) &&
        is_rule_enforced("disk.listing_has_one_revision"))
      changed_indexes.push_back(index);
  }
  const auto read_former_value = [&](size_t index) -> Task<Status> {
    const std::string& key = keys[changed_indexes[index]];
    // Only a listing can be read at a revision. The key itself sorts first.
    VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult listing, co_await meta.list(key, revision));
    meta::KeyValue& value = values[changed_indexes[index]] = {.key = key};
    if (!listing.entries.empty() && listing.entries.front().key == key)
      value = std::move(listing.entries.front());
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      changed_indexes.size(), max_concurrent_listing_count, read_former_value));
  co_return values;
}

void inherit_from_source(DiskRecord& disk, const DiskRecord& source) {
  disk.set_source_image_id(source.is_image() ? source.id() : source.source_image_id());
  if (disk.is_image()) return;
  DiskSettings& settings = *disk.mutable_settings();
  if (settings.max_iops() == 0) settings.set_max_iops(source.settings().max_iops());
  if (settings.max_bytes_per_second() == 0)
    settings.set_max_bytes_per_second(source.settings().max_bytes_per_second());
}

void change_size(DiskRecord& record, uint64_t size_bytes) {
  if (size_bytes < record.size_bytes())
    record.set_former_size_bytes(std::max(record.former_size_bytes(), record.size_bytes()));
  record.set_size_bytes(size_bytes);
}

bool references_stream(const DiskRecord& record, StreamId stream_id) {
  return StreamId{record.owner_stream_id()} == stream_id ||
         std::ranges::any_of(record.fenced_streams(), [&](const FencedStream& fenced_stream) {
           return StreamId{fenced_stream.stream_id()} == stream_id;
         });
}

Task<Result<VersionedDisk>> find_live_disk(meta::MetaStore& meta, std::string name) {
  return resolve_disk_name(meta, std::move(name), ReadMode::current);
}

Task<Result<VersionedDisk>> find_live_disk_hint(meta::MetaStore& meta, std::string name) {
  Result<VersionedDisk> disk = co_await resolve_disk_name(meta, name, ReadMode::hint);
  // Acquiring a deleted disk fails, but a deleted image can still be pinned.
  const bool needs_current_read =
      disk.ok() ? disk->value.is_image() : absl::IsNotFound(disk.status());
  co_return needs_current_read ? co_await find_live_disk(meta, name) : disk;
}

Task<Result<DiskRecord>> find_writable_disk(meta::MetaStore& meta, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_live_disk(meta, name));
  if (!disk.value.is_image()) co_return std::move(disk.value);
  co_return make_error(StatusCode::kFailedPrecondition, "'{}' is a read-only image, not a disk",
                       name);
}

Task<Result<VersionedDisk>> find_deleted_disk(meta::MetaStore& meta, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskName parsed, parse_disk_name(name));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult names,
                            co_await meta.list(get_deleted_name_prefix(parsed.name), revision));
  VersionedDisk newest;
  for (const meta::KeyValue& entry : names.entries) {
    // Only a listing can be read at a revision. The value is the disk's key.
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                              co_await meta.list(entry.value, revision));
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<VersionedDisk> disks, parse_disk_records(listing));
    for (VersionedDisk& disk : disks) {
      if (!parsed.matches(disk.value.id())) continue;
      if (!newest.exists() || disk.value.deleted_at_ns() > newest.value.deleted_at_ns())
        newest = std::move(disk);
    }
  }
  if (newest.exists()) co_return newest;
  co_return make_error(StatusCode::kNotFound, "no deleted disk or image is named '{}'", name);
}

Task<Result<VersionedDisk>> find_live_or_deleted_disk(meta::MetaStore& meta, std::string name) {
  Result<VersionedDisk> live = co_await find_live_disk(meta, name);
  if (!absl::IsNotFound(live.status())) co_return live;
  Result<VersionedDisk> deleted = co_await find_deleted_disk(meta, name);
  co_return absl::IsNotFound(deleted.status()) ? live : deleted;
}

Result<StreamRecords> parse_stream_records(const meta::ListResult& listing) {
  StreamRecords streams;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_ASSIGN_OR_RETURN(const StreamId id, log::parse_stream_key(entry.key));
    VARVE_ASSIGN_OR_RETURN(streams[id], meta::parse_versioned<log::StreamRecord>(entry));
  }
  return streams;
}

Task<Result<StreamRecords>> read_stream_records(meta::MetaStore& meta, meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult streams,
                            co_await meta.list(log::stream_key_prefix, revision));
  co_return parse_stream_records(streams);
}

Status make_name_conflict(std::string_view name) {
  return make_error(StatusCode::kAlreadyExists, "a disk or image named '{}' already exists", name);
}

Task<Result<CatalogSnapshot>> read_catalog(meta::MetaStore& meta, meta::Revision revision) {
  if (revision == meta::Revision{}) {
    VARVE_CO_ASSIGN_OR_RETURN(revision, co_await read_current_revision(meta));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult disks,
                            co_await meta.list(disk_key_prefix, revision));
  CatalogSnapshot catalog{.revision = revision};
  VARVE_CO_ASSIGN_OR_RETURN(catalog.disks, parse_disk_records(disks));
  VARVE_CO_ASSIGN_OR_RETURN(catalog.streams, co_await read_stream_records(meta, revision));
  co_return catalog;
}

void add_image_key(meta::Transaction& transaction, const DiskRecord& record) {
  transaction.mutations.push_back({get_image_key(record), get_disk_key(DiskId{record.id()})});
}

void remove_disk_record(meta::Transaction& transaction, const VersionedDisk& disk,
                        meta::ClusterVersion cluster_version) {
  const std::string key = get_disk_key(DiskId{disk.value.id()});
  transaction.remove(key, disk.revision);
  // etcd refuses two mutations of one key, and prepare_deletion may have added one.
  const std::string name_key = get_deleted_name_key(disk.value);
  std::erase_if(transaction.mutations, [&](const auto& other) { return other.key == name_key; });
  transaction.mutations.push_back({name_key, std::nullopt});
  if (disk.value.is_image())
    transaction.mutations.push_back({get_image_key(disk.value), std::nullopt});
  if (disk.value.settings().is_published())
    transaction.mutations.push_back({get_published_image_key(disk.value), std::nullopt});
  // Only the revision of this key matters, so removals need not conflict on it.
  transaction.mutations.push_back({last_removal_key, key});
  if (cluster_version >= meta::ClusterVersion::v4 && is_rule_enforced("disk.removal_keeps_usage"))
    add_removed_disk(transaction, disk.value);
}

Task<Result<meta::Transaction>> prepare_deletion(meta::MetaStore& meta, DiskRecord& record,
                                                 meta::ClusterTime now) {
  const std::string key = get_name_key(record.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto name_record,
                            co_await read_record<NameRecord>(meta, key, ReadMode::current));
  if (name_record.value.disk_id() != record.id()) {
    co_return make_error(StatusCode::kAborted, "'{}' has been deleted", record.name());
  }
  record.set_is_deleted(true);
  record.set_oldest_valid_attachment_id(get_value(get_oldest_valid_id(record)));
  record.set_first_writable_epoch(record.epoch() + 1);
  record.set_deleted_at_ns(now.wall_time.time_since_epoch().count());
  record.set_deleted_at_uptime_ns(now.uptime.count());
  meta::Transaction transaction;
  transaction.remove(key, name_record.revision);
  transaction.mutations.push_back(
      {get_deleted_name_key(record), get_disk_key(DiskId{record.id()})});
  co_return transaction;
}

Task<Result<bool>> try_drop_disk(meta::MetaStore& meta, VersionedDisk disk, meta::ClusterTime now,
                                 meta::ClusterVersion cluster_version, meta::OperationGuard guard) {
  meta::Transaction transaction;
  if (!disk.value.is_deleted()) {
    VARVE_CO_ASSIGN_OR_RETURN(transaction, co_await prepare_deletion(meta, disk.value, now));
  }
  remove_disk_record(transaction, disk, cluster_version);
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(meta, {.guard = guard}, std::move(transaction)));
  co_return result.is_applied;
}

Task<Result<PublishedHead>> read_recorded_head(meta::MetaStore& meta, store::ObjectStore& store,
                                               DiskRecord record_hint) {
  uint64_t stream_id = record_hint.owner_stream_id();
  while (true) {
    std::vector<std::string> keys{get_disk_key(DiskId{record_hint.id()})};
    if (stream_id != 0) keys.push_back(log::get_stream_key(StreamId{stream_id}));
    VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(keys));
    VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, meta::parse_versioned<DiskRecord>(values[0]));
    if (!disk.exists()) {
      co_return make_error(StatusCode::kNotFound, "'{}' has been deleted", record_hint.name());
    }
    const uint64_t read_stream_id = std::exchange(stream_id, disk.value.owner_stream_id());
    if (stream_id == 0) {
      VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(disk.value.head()));
      co_return PublishedHead{std::move(disk), head_hash};
    }
    if (read_stream_id != stream_id) continue;

    VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                              meta::parse_versioned<log::StreamRecord>(values[1]));
    VARVE_CO_ASSIGN_OR_RETURN(const Hash root, parse_hash(stream.value.root()));
    VARVE_CO_ASSIGN_OR_RETURN(const StreamTable table,
                              convert_missing_to_conflict(co_await StreamTable::load(store, root)));
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, table.resolve_head(disk.value));
    co_return PublishedHead{std::move(disk), head_hash};
  }
}

Task<Result<PublishedHead>> read_published_head(meta::MetaStore& meta, store::ObjectStore& store,
                                                DiskRecord record_hint) {
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(PublishedHead published,
                              co_await read_recorded_head(meta, store, record_hint));
    DiskRecord& record = published.record.value;
    if (!record.has_hold()) co_return published;
    const uint32_t held_epoch = record.epoch();
    Result<DiskRecord> resolved = co_await resolve_hold(meta, record);
    if (absl::IsAborted(resolved.status())) continue;
    VARVE_CO_ASSIGN_OR_RETURN(record, std::move(resolved));
    if (record.epoch() != held_epoch) {
      VARVE_CO_ASSIGN_OR_RETURN(published.head_hash, parse_hash(record.head()));
    }
    co_return published;
  }
}

}  // namespace varve::disk
