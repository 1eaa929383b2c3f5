#include "gc/owner_lookup.h"

#include "base/encoding.h"
#include "base/slices.h"
#include "gc/gc_protocol.h"
#include "meta/transactions.h"
#include "store/placement/partition_inventory.h"

namespace varve::gc {

namespace {

constexpr size_t max_lookup_hash_count = 4096;
constexpr Duration lookup_timeout = 5s;

// Asks the first owner of each hash, and then the others unless that reports a match.
Task<std::vector<bool>> find_matches(meta::NodeContext context, const store::PartitionTable& table,
                                     rpc::Method method, GcEpoch epoch, std::vector<Hash> hashes,
                                     Status* error = nullptr) {
  std::vector<bool> is_match(hashes.size()), has_response(hashes.size());
  const auto ask_owner = [&](std::string address, std::vector<size_t> indexes) -> Task<> {
    for (const auto slice : split_into_slices(std::span(indexes), max_lookup_hash_count)) {
      GcLookup lookup;
      lookup.set_epoch(get_value(epoch));
      for (const size_t index : slice) {
        lookup.mutable_hashes()->append(to_string_view(get_object_bytes(hashes[index])));
      }
      const auto response = co_await context.rpc.call_with_message<GcLookupResponse>(
          address, method, std::move(lookup), lookup_timeout);
      if (!response.ok() || response->is_match_size() != std::ssize(slice)) co_return;
      for (int position = 0; position < response->is_match_size(); ++position) {
        if (response->is_match(position)) is_match[slice[position]] = true;
        has_response[slice[position]] = true;
      }
    }
  };
  for (const bool is_first_round : {true, false}) {
    std::map<NodeId, std::vector<size_t>> indexes_by_owner;
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (is_match[index]) continue;
      const std::span<const NodeId> owners = table.get_entry(hashes[index]).owners;
      for (const NodeId id : is_first_round ? owners.first(1) : owners.subspan(1))
        indexes_by_owner[id].push_back(index);
    }
    TaskGroup requests;
    for (auto& [id, indexes] : indexes_by_owner) {
      const meta::NodeRecord* node = context.membership.find_node(id);
      if (node == nullptr || !context.health.is_healthy(id, health::RequestKind::get)) continue;
      requests.spawn(ask_owner(node->store_address(), std::move(indexes)));
    }
    co_await requests.wait_until_empty();
  }
  if (error != nullptr && std::ranges::count(has_response, false) > 0)
    error->Update(absl::UnavailableError("no owner of a block has responded"));
  co_return is_match;
}

// Returns the partitions in which is_selected holds for some member of table.
template <typename Predicate>
Result<store::PartitionSet> select_partitions(std::span<const store::InventoryRecord> records,
                                              const store::PartitionTable& table,
                                              Predicate is_selected) {
  store::PartitionSet partitions;
  for (const store::InventoryRecord& record : records) {
    const NodeId id{record.node_id()};
    if (!table.members.contains(id)) continue;
    VARVE_ASSIGN_OR_RETURN(const auto inventory, store::parse_inventory(record));
    for (const auto& [partition, entry] : inventory) {
      if (std::invoke(is_selected, entry, table.entries[partition], id)) partitions.set(partition);
    }
  }
  return partitions;
}

}  // namespace

Task<std::vector<bool>> find_live_objects(meta::NodeContext context,
                                          const store::PartitionTable& table, GcEpoch epoch,
                                          std::vector<Hash> hashes, Status* error) {
  std::vector<bool> is_live =
      co_await find_matches(context, table, find_unmarked_method, epoch, std::move(hashes), error);
  is_live.flip();
  co_return is_live;
}

Task<std::vector<bool>> find_stored_objects(meta::NodeContext context,
                                            const store::PartitionTable& table,
                                            std::vector<Hash> hashes) {
  return find_matches(context, table, find_stored_method, GcEpoch{}, std::move(hashes));
}

Task<Result<store::PartitionTable>> read_partition_table(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                            co_await meta.get(store::partition_table_key));
  co_return store::PartitionTable::parse(entry);
}

Task<Result<store::PartitionSet>> list_pending_partitions(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto records,
      co_await meta::list_messages<store::InventoryRecord>(meta, store::inventory_key_prefix));
  VARVE_CO_ASSIGN_OR_RETURN(const auto table, co_await read_partition_table(meta));
  co_return select_partitions(records, table, &store::InventoryEntry::is_pending);
}

Task<Result<bool>> is_store_unchanged(meta::MetaStore& meta, store::TableVersion version) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto records,
      co_await meta::list_messages<store::InventoryRecord>(meta, store::inventory_key_prefix));
  VARVE_CO_ASSIGN_OR_RETURN(const auto table, co_await read_partition_table(meta));
  const auto is_unrecorded = [](const store::InventoryEntry& inventory_entry,
                                const store::PartitionEntry& entry, NodeId /*id*/) {
    return inventory_entry.has_unrecorded_loss(entry) ||
           inventory_entry.has_unrecorded_restart(entry);
  };
  VARVE_CO_ASSIGN_OR_RETURN(const auto partitions,
                            select_partitions(records, table, is_unrecorded));
  co_return table.version == version&& partitions.none();
}

}  // namespace varve::gc
