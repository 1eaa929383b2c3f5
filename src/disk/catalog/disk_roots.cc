#include "disk/catalog/disk_roots.h"

#include <set>

#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/stream_table.h"
#include "runtime/combinators.h"

namespace varve::disk {

Task<Result<DiskRoots>> list_disk_roots(meta::MetaStore& meta, store::ObjectStore& store,
                                        meta::Revision revision) {
  constexpr size_t max_concurrent_table_loads = 16;
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(meta, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta.list(pin_key_prefix, revision));

  DiskRoots roots;
  // An unowned disk resolves through the empty table of stream 0.
  std::map<StreamId, StreamTable> tables{{StreamId{}, StreamTable()}};
  std::vector<StreamTable*> unloaded_tables;
  for (const auto& [stream_id, stream] : catalog.streams) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash root, parse_hash(stream.value.root()));
    StreamTable& table = tables[stream_id];
    if (root.is_zero()) continue;
    roots.table_hashes.push_back(root);
    unloaded_tables.push_back(&table);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      unloaded_tables.size(), max_concurrent_table_loads, [&](size_t index) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(*unloaded_tables[index],
                                  co_await StreamTable::load(store, roots.table_hashes[index]));
        co_return Status();
      }));

  std::set<Hash> head_hashes;
  for (const VersionedDisk& disk : catalog.disks) {
    const auto table = tables.find(StreamId{disk.value.owner_stream_id()});
    if (table == tables.end()) {
      co_return make_error(StatusCode::kDataLoss, "disk '{}' names the absent stream_id={}",
                           disk.value.name(), disk.value.owner_stream_id());
    }
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, table->second.resolve_head(disk.value));
    head_hashes.insert(head_hash);
  }
  for (const meta::KeyValue& entry : pins.entries) {
    // Otherwise a past state is swept under its reader once it expires or its disk is purged.
    if (!is_rule_enforced("disk.pins_are_roots")) break;
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(pin.value.head()));
    head_hashes.insert(head_hash);
  }
  roots.head_hashes.assign(head_hashes.begin(), head_hashes.end());
  co_return roots;
}

}  // namespace varve::disk
