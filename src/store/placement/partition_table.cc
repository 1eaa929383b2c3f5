#include "store/placement/partition_table.h"

#include "base/message.h"
#include "store/mark.h"
#include "store/placement/store_records.pb.h"

namespace varve::store {

namespace {

void add_repair_states(std::span<const PartitionEntry> entries, PartitionTableRecord& record) {
  using Key = std::tuple<uint32_t, TableVersion>;
  std::map<Key, PartitionTableRecord::RepairState*> states;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    const PartitionEntry& entry = entries[partition];
    const Key key(entry.lost_copy_count, entry.restart_version);
    if (key == Key()) continue;
    PartitionTableRecord::RepairState*& state = states[key];
    if (state == nullptr) {
      state = record.add_repair_states();
      state->set_lost_copy_count(entry.lost_copy_count);
      state->set_restart_version(get_value(entry.restart_version));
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
    }
  }
  if (record.writes_stripes()) table.layout = BlockLayout::stripes;
  for (const PartitionTableRecord::Group& group_record : record.groups()) {
    StripeGroup& group = table.groups.emplace_back();
    for (const uint32_t id : group_record.member_ids()) group.members.push_back(NodeId{id});
    const uint32_t data_count = group_record.data_count(), width = group.members.size();
    if (data_count == 0 || data_count >= width || width > max_stripe_width) {
      return make_error(StatusCode::kDataLoss, "a stripe group has data_count={} and width={}",
                        data_count, width);
    }
    group.code = {data_count, width - data_count};
    group.change_version = TableVersion{group_record.change_version()};
    group.exceeds_domain_limit = group_record.exceeds_domain_limit();
    for (const uint32_t version : group_record.member_versions())
      group.member_versions.push_back(TableVersion{version});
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
  record.set_writes_stripes(layout == BlockLayout::stripes);
  for (const StripeGroup& group : groups) {
    PartitionTableRecord::Group& group_record = *record.add_groups();
    for (const NodeId id : group.members) group_record.add_member_ids(get_value(id));
    group_record.set_data_count(group.code.data_count);
    group_record.set_change_version(get_value(group.change_version));
    group_record.set_exceeds_domain_limit(group.exceeds_domain_limit);
    for (const TableVersion version : group.member_versions)
      group_record.add_member_versions(get_value(version));
  }
  return record.SerializeAsString();
}

Result<const StripeGroup*> PartitionTable::find_group(const FragmentId& id) const {
  const GroupIndex index = id.stripe_id.group_index;
  if (index < groups.size() && id.index < groups[index].members.size()) return &groups[index];
  return make_error(StatusCode::kUnavailable,
                    "table_version={} lacks fragment_index={} of group_index={}", version, id.index,
                    index);
}

bool PartitionTable::needs_narrowing(const StripeGroup& group) const {
  if (group.exceeds_domain_limit) return true;
  return std::ranges::any_of(group.members, [&](NodeId id) {
    return !members.contains(id) || members.at(id).is_draining;
  });
}

uint64_t compute_rendezvous_score(PartitionIndex partition, NodeId id) {
  return mix_bits(uint64_t{partition} << 32 | get_value(id));
}

}  // namespace varve::store
