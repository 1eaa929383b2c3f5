#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "log/stream_record.pb.h"
#include "meta/cluster/cluster_version.h"
#include "meta/cluster_clock.h"
#include "meta/operation_guard.h"
#include "meta/transactions.h"
#include "store/object_store.h"

// The etcd keys of disks, and the reads of them. Names are scoped: see base/project_name.h.
namespace varve::disk {

inline constexpr const char* disk_key_prefix = "disks/";
inline constexpr const char* name_key_prefix = "names/";
inline constexpr const char* deleted_name_key_prefix = "deleted_names/";
inline constexpr const char* image_key_prefix = "images/";
inline constexpr const char* published_image_key_prefix = "published_images/";
inline constexpr const char* pin_key_prefix = "pins/";

// Every removal of a disk record writes this key, and every creation compares it. A removed key has
// revision zero again, so a delayed copy of the creating transaction could otherwise recreate it.
inline constexpr const char* last_removal_key = "last_disk_removal";

std::string get_disk_key(DiskId id);
std::string get_name_key(std::string_view name);
// This key exists exactly while record is deleted and not yet removed; record's revision guards it.
std::string get_deleted_name_key(const DiskRecord& record);
// This key exists exactly while record exists and is published.
std::string get_published_image_key(const DiskRecord& record);

using VersionedDisk = meta::Versioned<DiskRecord>;
using StreamRecords = std::map<StreamId, meta::Versioned<log::StreamRecord>>;

// True if the stream owns the disk, or may hold unfolded entries of it.
bool references_stream(const DiskRecord& record, StreamId stream_id);

// Whether a read may be stale. A current read costs etcd a write.
enum class ReadMode { hint, current };

template <typename Message>
Task<Result<meta::Versioned<Message>>> read_record(meta::MetaStore& meta, std::string key,
                                                   ReadMode mode) {
  if (mode == ReadMode::hint) co_return co_await meta::get_versioned<Message>(meta, std::move(key));
  std::vector<std::string> keys{std::move(key)};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  co_return meta::parse_versioned<Message>(values.front());
}

// Returns a revision that includes every transaction that has completed.
Task<Result<meta::Revision>> read_current_revision(meta::MetaStore& meta);

// Reads any number of keys. No value is stale, but they are not from one revision.
Task<Result<std::vector<meta::KeyValue>>> read_current_values(meta::MetaStore& meta,
                                                              std::vector<std::string> keys);

// Removes those of entries that still have their revisions.
Task<Status> remove_unchanged_keys(meta::MetaStore& meta, std::vector<meta::KeyValue> entries);
// Returns the state of each of keys at revision, which has completed.
Task<Result<std::vector<meta::KeyValue>>> read_values_at(meta::MetaStore& meta,
                                                         std::vector<std::string> keys,
                                                         meta::Revision revision);

// Returns the disk or image that has name at some moment during the call. Its record may be stale.
Task<Result<VersionedDisk>> find_live_disk(meta::MetaStore& meta, std::string name);
// Costs etcd no write if it finds a disk, but that may be a deleted one that had name. An image and
// kNotFound are never stale.
Task<Result<VersionedDisk>> find_live_disk_hint(meta::MetaStore& meta, std::string name);
// Like find_live_disk, but refuses an image.
Task<Result<DiskRecord>> find_writable_disk(meta::MetaStore& meta, std::string name);
// Returns the most recently deleted disk that had name.
Task<Result<VersionedDisk>> find_deleted_disk(meta::MetaStore& meta, std::string name);
Task<Result<VersionedDisk>> find_live_or_deleted_disk(meta::MetaStore& meta, std::string name);

// Gives a clone the image of source, and the rate limits of source that it does not set itself.
void inherit_from_source(DiskRecord& disk, const DiskRecord& source);
// For a restore in place, which can shrink the disk.
void change_size(DiskRecord& record, uint64_t size_bytes);

Status make_name_conflict(std::string_view name);

// The records of all disks and streams at one revision.
struct CatalogSnapshot {
  meta::Revision revision{};
  std::vector<VersionedDisk> disks;
  StreamRecords streams;
};

// A zero revision selects the current one.
Task<Result<CatalogSnapshot>> read_catalog(meta::MetaStore& meta, meta::Revision revision = {});
Result<StreamRecords> parse_stream_records(const meta::ListResult& listing);
Task<Result<StreamRecords>> read_stream_records(meta::MetaStore& meta, meta::Revision revision);

// Adds record to the image index. transaction must compare the revision of record.
void add_image_key(meta::Transaction& transaction, const DiskRecord& record);
// Adds the removal of disk's record to transaction.
void remove_disk_record(meta::Transaction& transaction, const VersionedDisk& disk,
                        meta::ClusterVersion cluster_version);

// Marks record as deleted, and returns the transaction that frees its name. The caller adds the
// write of record, whose revision guards the name.
Task<Result<meta::Transaction>> prepare_deletion(meta::MetaStore& meta, DiskRecord& record,
                                                 meta::ClusterTime now);

// Removes the record of disk, and its name if it has one. Returns false if the record has changed.
Task<Result<bool>> try_drop_disk(meta::MetaStore& meta, VersionedDisk disk, meta::ClusterTime now,
                                 meta::ClusterVersion cluster_version,
                                 meta::OperationGuard guard = {});

struct PublishedHead {
  VersionedDisk record;
  Hash head_hash;
};

// Returns the head that is a root of garbage collection at some moment during the call. It lacks
// the unfolded entries of an owned disk. If an operation holds the disk, this waits for its
// decision, and returns the head and the record that follow from it.
Task<Result<PublishedHead>> read_published_head(meta::MetaStore& meta, store::ObjectStore& store,
                                                DiskRecord record_hint);
// For the operation that holds the disk: like read_published_head, but ignores the hold.
Task<Result<PublishedHead>> read_recorded_head(meta::MetaStore& meta, store::ObjectStore& store,
                                               DiskRecord record_hint);

}  // namespace varve::disk
