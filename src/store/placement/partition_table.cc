#include "store/placement/partition_table.h"

#include "base/message.h"
#include "store/mark.h"
#include "store/store_records.pb.h"

namespace varve::store {

namespace {

void add_repair_states(std::span<const PartitionEntry> entries, PartitionTableRecord& record) {
  using Key = std::tuple<uint32_t, TableVersion, PutTimestamp>;
  std::map<Key, PartitionTableRecord::RepairState*> states;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const PartitionEntry& entry = entries[partition];
    const Key key(entry.lost_copy_count, entry.restart_version, entry.comparison_start);
    if (key == Key()) continue;
    PartitionTableRecord::RepairState*& state = states[key];
    if (state == nullptr) {
      state = record.add_repair_states();
      state->set_lost_copy_count(entry.lost_copy_count);
      state->set_restart_version(get_value(entry.restart_version));
      state->set_comparison_start(get_value(entry.comparison_start));
    }
    state->add_partitions(partition);
  }
}

}  // namespace

Result<PartitionTable> PartitionTable::parse(const meta::KeyValue& entry) {
  PartitionTable table;
  if (!entry.exists()) return table;
  VARVE_ASSIGN_OR_RETURN(const auto record,
                         parse_message<PartitionTableRecord>(to_bytes(entry.value)));
  if (record.owner_ids_size() != copy_count * partition_count ||
      record.change_versions_size() != partition_count ||
      record.loss_versions_size() != partition_count) {
    return make_error(StatusCode::kDataLoss, "partition table version={} lacks partition_count={}",
                      record.version(), partition_count);
  }
  table.version = TableVersion{record.version()};
  table.revision = entry.revision;
  for (const PartitionTableRecord::Member& member : record.members()) {
    table.members[NodeId{member.node_id()}] = {member.failure_domain(), member.capacity_bytes(),
                                               member.is_draining()};
  }
  auto next_owner_id = record.owner_ids().begin();
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    PartitionEntry& partition_entry = table.entries[partition];
    for (NodeId& owner : partition_entry.owners) {
      const NodeId id{*next_owner_id++};
      if (id != NodeId{} && (!table.members.contains(id) || partition_entry.has_owner(id))) {
        return make_error(StatusCode::kDataLoss,
                          "partition={} has the unknown or repeated owner={}", partition, id);
      }
      owner = id;
    }
    partition_entry.change_version = TableVersion{record.change_versions()[partition]};
    partition_entry.loss_version = TableVersion{record.loss_versions()[partition]};
  }
  for (const PartitionTableRecord::RepairState& state : record.repair_states()) {
    for (const PartitionIndex partition : state.partitions()) {
      if (partition >= partition_count) {
        return make_error(StatusCode::kDataLoss, "a repair state names partition={}", partition);
      }
      PartitionEntry& partition_entry = table.entries[partition];
      partition_entry.lost_copy_count = state.lost_copy_count();
      partition_entry.restart_version = TableVersion{state.restart_version()};
      partition_entry.comparison_start = PutTimestamp{state.comparison_start()};
    }
  }
  return table;
}

std::string PartitionTable::serialize() const {
  PartitionTableRecord record;
  record.set_version(get_value(version));
  for (const auto& [id, member] : members) {
    PartitionTableRecord::Member& member_record = *record.add_members();
    member_record.set_node_id(get_value(id));
    member_record.set_failure_domain(member.failure_domain);
    member_record.set_capacity_bytes(member.capacity_bytes);
    member_record.set_is_draining(member.is_draining);
  }
  for (const PartitionEntry& entry : entries) {
    for (const NodeId owner : entry.owners) record.add_owner_ids(get_value(owner));
    record.add_change_versions(get_value(entry.change_version));
    record.add_loss_versions(get_value(entry.loss_version));
  }
  add_repair_states(entries, record);
  return record.SerializeAsString();
}

uint64_t compute_rendezvous_score(PartitionIndex partition, NodeId id) {
  return mix_bits(uint64_t{partition} << 32 | get_value(id));
}

}  // namespace varve::store
