#include "store/placement/redundancy_ledger.h"

#include "base/message.h"
#include "store/placement/store_records.pb.h"

namespace varve::store {

namespace {

using GroupLedgers = std::map<uint32_t, GroupLedger>;

const GroupLedger& get_or_empty(const GroupLedgers& ledgers, uint32_t index) {
  static const GroupLedger empty_ledger;
  const auto position = ledgers.find(index);
  return position == ledgers.end() ? empty_ledger : position->second;
}

// One loss gives thousands of partitions the same history, which is stored once.
void serialize_ledgers(const GroupLedgers& ledgers,
                       google::protobuf::RepeatedPtrField<LedgerRecord::Entry>& entries) {
  std::map<std::string, LedgerRecord::Entry*> entries_by_value;
  const auto add_index = [&](LedgerRecord::Entry entry, uint32_t index) {
    LedgerRecord::Entry*& shared_entry = entries_by_value[entry.SerializeAsString()];
    if (shared_entry == nullptr) *(shared_entry = entries.Add()) = std::move(entry);
    shared_entry->add_indexes(index);
  };
  for (const auto& [index, ledger] : ledgers) {
    for (const Debt& debt : ledger.debts) {
      LedgerRecord::Entry entry;
      LedgerRecord::Debt& record = *entry.mutable_debt();
      record.set_node_id(get_value(debt.node_id));
      record.set_fragment_index_bits(debt.indexes.to_ulong());
      record.set_since_version(get_value(debt.since_version));
      record.set_is_absent(debt.is_absent);
      record.set_has_lost_data(debt.has_lost_data);
      record.set_is_stranded(debt.is_stranded);
      add_index(std::move(entry), index);
    }
    if (ledger.suspect_version == TableVersion{} && !ledger.is_empty) continue;
    LedgerRecord::Entry entry;
    entry.set_suspect_version(get_value(ledger.suspect_version));
    entry.set_is_empty(ledger.is_empty);
    add_index(std::move(entry), index);
  }
}

Result<GroupLedgers> parse_ledgers(
    const google::protobuf::RepeatedPtrField<LedgerRecord::Entry>& entries, uint32_t index_limit) {
  GroupLedgers ledgers;
  for (const LedgerRecord::Entry& entry : entries) {
    const LedgerRecord::Debt& record = entry.debt();
    for (const uint32_t index : entry.indexes()) {
      if (index >= index_limit) {
        return make_error(StatusCode::kDataLoss, "the ledger has index={}, which is not below {}",
                          index, index_limit);
      }
      GroupLedger& ledger = ledgers[index];
      if (entry.has_debt()) {
        ledger.debts.push_back({NodeId{record.node_id()}, record.fragment_index_bits(),
                                TableVersion{record.since_version()}, record.is_absent(),
                                record.has_lost_data(), record.is_stranded()});
      } else {
        ledger.suspect_version = TableVersion{entry.suspect_version()};
        ledger.is_empty = entry.is_empty();
      }
    }
  }
  for (auto& [index, ledger] : ledgers) std::ranges::sort(ledger.debts, {}, &Debt::node_id);
  return ledgers;
}

}  // namespace

Debt* GroupLedger::find_debt(NodeId id) {
  const auto position = std::ranges::find(debts, id, &Debt::node_id);
  return position == debts.end() ? nullptr : &*position;
}

Result<RedundancyLedger> RedundancyLedger::parse(const meta::KeyValue& entry) {
  VARVE_ASSIGN_OR_RETURN(const auto record, parse_message<LedgerRecord>(to_bytes(entry.value)));
  RedundancyLedger ledger{.table_version = TableVersion{record.table_version()},
                          .counted_version = TableVersion{record.counted_version()},
                          .checked_version = TableVersion{record.checked_version()}};
  VARVE_ASSIGN_OR_RETURN(ledger.partitions, parse_ledgers(record.partitions(), partition_count));
  VARVE_ASSIGN_OR_RETURN(ledger.groups, parse_ledgers(record.groups(), max_stripe_group_count));
  return ledger;
}

std::string RedundancyLedger::serialize() const {
  LedgerRecord record;
  record.set_table_version(get_value(table_version));
  record.set_counted_version(get_value(counted_version));
  record.set_checked_version(get_value(checked_version));
  serialize_ledgers(partitions, *record.mutable_partitions());
  serialize_ledgers(groups, *record.mutable_groups());
  return record.SerializeAsString();
}

const GroupLedger& RedundancyLedger::get_partition(PartitionIndex partition) const {
  return get_or_empty(partitions, partition);
}

const GroupLedger& RedundancyLedger::get_group(GroupIndex index) const {
  return get_or_empty(groups, index);
}

bool RedundancyLedger::has_debts() const {
  const auto has_debt = [](const auto& element) { return !element.second.debts.empty(); };
  return std::ranges::any_of(partitions, has_debt) || std::ranges::any_of(groups, has_debt);
}

TableVersion RedundancyLedger::get_last_event_version() const {
  TableVersion version{};
  for (const GroupLedgers* ledgers : {&partitions, &groups}) {
    for (const auto& [index, ledger] : *ledgers) {
      version = std::max(version, ledger.suspect_version);
      for (const Debt& debt : ledger.debts) version = std::max(version, debt.since_version);
    }
  }
  return version;
}

}  // namespace varve::store
