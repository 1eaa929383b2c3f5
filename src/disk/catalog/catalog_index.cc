#include "disk/catalog/catalog_index.h"

#include <set>

#include "meta/transaction_runner.h"

namespace varve::disk {

namespace {

// The value of each key under index_prefix is the key of a disk record.
Task<Result<CatalogSnapshot>> read_indexed_catalog(meta::MetaStore& meta,
                                                   std::string index_prefix) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult index,
                            co_await meta.list(std::move(index_prefix), revision));
  CatalogSnapshot catalog{.revision = revision};
  VARVE_CO_ASSIGN_OR_RETURN(catalog.streams, co_await read_stream_records(meta, revision));
  std::vector<std::string> keys;
  for (meta::KeyValue& entry : index.entries) {
    keys.push_back(std::move(entry.value));
    if (keys.size() + 1 < meta::max_transaction_operation_count && &entry != &index.entries.back())
      continue;
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<meta::KeyValue> values,
                              co_await meta.get_current(std::exchange(keys, {})));
    for (const meta::KeyValue& value : values) {
      if (!value.exists()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(catalog.disks.emplace_back(),
                                meta::parse_versioned<DiskRecord>(value));
    }
  }
  co_return catalog;
}

}  // namespace

Task<Result<CatalogSnapshot>> read_image_catalog(meta::MetaStore& meta) {
  // The key is never removed, so a stale read only costs time.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue marker,
                            co_await meta.get(image_index_complete_key));
  if (!marker.exists()) co_return co_await read_catalog(meta);
  co_return co_await read_indexed_catalog(meta, image_key_prefix);
}

Task<Result<CatalogSnapshot>> read_deleted_catalog(meta::MetaStore& meta) {
  return read_indexed_catalog(meta, deleted_name_key_prefix);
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
