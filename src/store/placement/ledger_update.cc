#include "store/placement/ledger_update.h"

#include "base/safety_rule.h"
#include "store/placement/redundancy.h"

namespace varve::store {

namespace {

// A stranded object may reappear on a node whose debt changes, and is then exposed to later losses.
void reopen_stranded_debts(GroupLedger& ledger) {
  if (!is_rule_enforced("ledger.change_reopens_stranded_debts")) return;
  for (Debt& debt : ledger.debts) debt.is_stranded = false;
}

Debt& add_debt(GroupLedger& ledger, NodeId id, FragmentIndexSet indexes, TableVersion version) {
  auto debt = std::ranges::lower_bound(ledger.debts, id, {}, &Debt::node_id);
  if (debt == ledger.debts.end() || debt->node_id != id) debt = ledger.debts.insert(debt, {id});
  if (debt->is_stranded) reopen_stranded_debts(ledger);
  debt->indexes |= indexes;
  debt->since_version = std::max(debt->since_version, version);
  return *debt;
}

void erase_debts_if(GroupLedger& ledger, std::predicate<const Debt&> auto is_cleared) {
  ledger.debts.erase(std::remove_if(ledger.debts.begin(), ledger.debts.end(), is_cleared),
                     ledger.debts.end());
}

void erase_unused_elements(std::map<uint32_t, GroupLedger>& ledgers) {
  std::erase_if(ledgers, [](const auto& element) { return element.second == GroupLedger(); });
}

size_t count_vacancies(const PartitionEntry& entry) {
  return std::ranges::count(entry.owners, NodeId{});
}

class DebtRecorder {
 public:
  DebtRecorder(RedundancyLedger& ledger, const PartitionTable& table, const PartitionTable& next,
               const ClusterHoldings& holdings)
      : ledger_(ledger), previous_(ledger), table_(table), next_(next), holdings_(holdings) {}

  void record_debts() && {
    for (const auto& [id, node] : holdings_) {
      for (const ReportedLoss& loss : node.losses) add_loss(id, loss);
      if (!table_.members.contains(id) || next_.members.contains(id)) continue;
      for (const auto& [partition, entry] : node.partitions) {
        add_debt(ledger_.partitions[partition], id, all_copy_indexes, version_);
      }
    }
    for (GroupIndex index = 0; index < table_.groups.size(); ++index) add_former_members(index);
    for (auto& [partition, ledger] : ledger_.partitions) {
      // The repairs under a table with a vacancy have made fewer than three copies.
      if (count_vacancies(next_.entries[partition]) < count_vacancies(table_.entries[partition])) {
        for (Debt& debt : ledger.debts) debt.since_version = version_;
      }
      update_states(partition_code, previous_.get_partition(partition), ledger);
    }
    for (auto& [index, ledger] : ledger_.groups) {
      update_states(table_.groups.at(index).code, previous_.get_group(index), ledger);
    }
  }

 private:
  // A loss is added again until counted_version has passed it, which changes nothing.
  void add_loss(NodeId id, const ReportedLoss& loss) {
    if (loss.table_version < ledger_.counted_version) return;
    const TableVersion version = get_next(std::min(loss.table_version, table_.version));
    const bool is_member = table_.members.contains(id);
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (!loss.partitions[partition]) continue;
      GroupLedger& ledger = ledger_.partitions[partition];
      if (is_member) {
        add_debt(ledger, id, all_copy_indexes, version).has_lost_data = true;
      } else if (ledger.find_debt(id) != nullptr) {
        // The departure has started the repair. A lost node without a debt is no witness.
        add_debt(ledger, id, {}, {}).has_lost_data = true;
      }
    }
    for (GroupIndex index = 0; index < table_.groups.size(); ++index) {
      if (!loss.groups[index] || ledger_.get_group(index).is_empty) continue;
      const std::vector<NodeId>& members = table_.groups[index].members;
      const size_t position = std::ranges::find(members, id) - members.begin();
      FragmentIndexSet indexes;
      if (position < members.size()) indexes.set(position);
      GroupLedger& ledger = ledger_.groups[index];
      if (indexes.any() || ledger.find_debt(id) != nullptr) {
        add_debt(ledger, id, indexes, version).has_lost_data = true;
      }
    }
  }

  void add_former_members(GroupIndex index) {
    if (ledger_.get_group(index).is_empty) {
      GroupLedger& ledger = ledger_.groups[index];
      ledger.is_empty = next_.needs_narrowing(next_.groups[index]) && !has_stripes(index);
      if (ledger.is_empty || !has_stripes(index)) return;
    }
    const std::vector<NodeId>& members = table_.groups[index].members;
    for (FragmentIndex position = 0; position < members.size(); ++position) {
      const NodeId id = members[position];
      if (next_.members.contains(id) && next_.groups[index].members[position] == id) continue;
      if (next_.members.contains(id) && !is_rule_enforced("ledger.former_member_is_a_debt"))
        continue;
      add_debt(ledger_.groups[index], id, 1U << position,
               table_.members.contains(id) ? version_ : TableVersion{});
    }
  }

  // A node that starts on a former directory can bring stripes back into an empty group.
  bool has_stripes(GroupIndex index) const {
    return std::ranges::any_of(table_.groups[index].members, [&](NodeId id) {
      const auto node = holdings_.find(id);
      return table_.members.contains(id) && node != holdings_.end() &&
             node->second.has_current_statement(table_.groups[index]) &&
             node->second.narrowing_groups[index];
    });
  }

  // Applies departures, returns and removals to the debts.
  void update_states(StripeCode code, const GroupLedger& previous, GroupLedger& ledger) const {
    for (Debt& debt : ledger.debts) {
      const Debt previous_debt = debt;
      const auto node = holdings_.find(debt.node_id);
      const bool is_removed = node == holdings_.end();
      debt.has_lost_data |= is_removed;
      debt.is_absent = !is_removed &&
                       (!next_.members.contains(debt.node_id) || node->second.has_excluded_device);
      if (debt.is_stranded && debt != previous_debt) reopen_stranded_debts(ledger);
    }
    const auto is_new_loss = [&](const Debt& debt) {
      return debt.has_lost_data && std::ranges::count(previous.debts, debt) == 0;
    };
    if (std::ranges::any_of(ledger.debts, is_new_loss) && has_lost_more_than_parity(code, ledger)) {
      ledger.suspect_version = version_;
    }
  }

  RedundancyLedger& ledger_;
  const RedundancyLedger previous_;
  const PartitionTable& table_;
  const PartitionTable& next_;
  const ClusterHoldings& holdings_;
  const TableVersion version_ = get_next(table_.version);
};

// A device that has just returned may have objects that its node has yet to list and copy.
bool has_returned_device(const GroupLedger& ledger, const ClusterHoldings& holdings) {
  return std::ranges::any_of(ledger.debts, [&](const Debt& debt) {
    const auto node = holdings.find(debt.node_id);
    return !debt.is_absent && node != holdings.end() && node->second.has_returned_device;
  });
}

// Every holder has copied its objects to three owners under synchronized_version or later. That
// covers each object with an intact witness.
void clear_partition_debts(GroupLedger& ledger, TableVersion synchronized_version,
                           const ClusterHoldings& holdings) {
  const auto is_repaired = [&](const Debt& debt) {
    return !debt.is_stranded && debt.since_version <= synchronized_version;
  };
  GroupLedger recent = ledger;
  erase_debts_if(recent, std::mem_fn(&Debt::is_stranded));
  const Redundancy redundancy = evaluate_redundancy({partition_code, recent});
  if (redundancy.may_be_unreadable() && is_rule_enforced("ledger.awaited_node_keeps_its_debt")) {
    if (!std::ranges::all_of(recent.debts, is_repaired) || has_returned_device(recent, holdings)) {
      return;
    }
    for (Debt& debt : ledger.debts) {
      debt.is_stranded |= debt.is_missing() && !redundancy.awaited_ids.empty();
    }
  }
  erase_debts_if(ledger, is_repaired);
}

// With fewer than three owners, the debt of one removed node stays for each vacancy.
void clear_surplus_debts(GroupLedger& ledger, size_t vacancy_count,
                         TableVersion synchronized_version, const ClusterHoldings& holdings) {
  GroupLedger repaired = ledger;
  clear_partition_debts(repaired, synchronized_version, holdings);
  if (!repaired.debts.empty()) return;
  for (const Debt& debt : ledger.debts) {
    if (holdings.contains(debt.node_id)) continue;
    repaired.debts.push_back(debt);
    if (repaired.debts.size() < vacancy_count) continue;
    ledger = std::move(repaired);
    return;
  }
}

// What the members of one stripe group have stated.
class GroupStatements {
 public:
  GroupStatements(const PartitionTable& table, GroupIndex index, const ClusterHoldings& holdings)
      : table_(table), group_(table.groups[index]), index_(index), holdings_(holdings) {}

  // Returns null unless the node is in the table, and has a statement since version.
  const NodeHoldings* find_node(NodeId id, TableVersion version) const {
    const auto node = holdings_.find(id);
    const bool is_current = table_.members.contains(id) && node != holdings_.end() &&
                            node->second.has_current_statement(group_) &&
                            node->second.stripe_table_version >= version &&
                            !node->second.incomplete_groups[index_];
    return is_current ? &node->second : nullptr;
  }

  // Returns the indexes whose members can replace the former witnesses, because they have had
  // their fragment of every stripe since version.
  FragmentIndexSet list_complete_indexes(const GroupLedger& ledger, TableVersion version) const {
    FragmentIndexSet indexes;
    for (FragmentIndex position = 0; position < group_.members.size(); ++position) {
      const NodeHoldings* const node = find_node(group_.members[position], version);
      indexes[position] = node != nullptr && !node->awaiting_groups[index_];
    }
    // A member that is still the witness of another index would be two witnesses.
    for (FragmentIndexSet previous; std::exchange(previous, indexes) != indexes;) {
      for (const Debt& debt : ledger.debts) {
        const auto member = std::ranges::find(group_.members, debt.node_id);
        if (member == group_.members.end() || (debt.indexes & ~indexes).none()) continue;
        indexes.reset(member - group_.members.begin());
      }
    }
    return indexes;
  }

  // True if every member in the table has a statement since version, and none lists the group in
  // the given set.
  bool is_listed_by_none(GroupSet NodeHoldings::* set, TableVersion version) const {
    return std::ranges::all_of(group_.members, [&](NodeId id) {
      const NodeHoldings* const node = find_node(id, version);
      return !table_.members.contains(id) || (node != nullptr && !(node->*set)[index_]);
    });
  }

 private:
  const PartitionTable& table_;
  const StripeGroup& group_;
  const GroupIndex index_;
  const ClusterHoldings& holdings_;
};

void clear_group_debts(GroupLedger& ledger, const PartitionTable& table, GroupIndex index,
                       const ClusterHoldings& holdings) {
  const StripeGroup& group = table.groups[index];
  // The remaining fragments of an undecodable stripe are not repaired, so later losses add to the
  // earlier ones until the awaited nodes return.
  const Redundancy redundancy = evaluate_redundancy({group.code, ledger});
  if (redundancy.may_be_unreadable() && is_rule_enforced("ledger.awaited_node_keeps_its_debt") &&
      (!redundancy.awaited_ids.empty() || has_returned_device(ledger, holdings))) {
    return;
  }
  const GroupStatements statements(table, index, holdings);
  TableVersion last_version{};
  for (const Debt& debt : ledger.debts) last_version = std::max(last_version, debt.since_version);
  if (table.needs_narrowing(group) &&
      statements.is_listed_by_none(&NodeHoldings::narrowing_groups, last_version)) {
    ledger.debts.clear();
    ledger.is_empty = true;
  }
  const FragmentIndexSet complete_indexes = statements.list_complete_indexes(ledger, last_version);
  erase_debts_if(ledger, [&](const Debt& debt) {
    // A node drops a fragment only once every member has its own.
    const NodeHoldings* const node = statements.find_node(debt.node_id, debt.since_version);
    const bool has_handed_off =
        !debt.is_missing() && node != nullptr && !node->moving_groups[index];
    return has_handed_off || (debt.indexes & ~complete_indexes).none();
  });
}

}  // namespace

void record_debts(RedundancyLedger& ledger, const PartitionTable& table, const PartitionTable& next,
                  const ClusterHoldings& holdings) {
  DebtRecorder(ledger, table, next, holdings).record_debts();
  // A node reports a loss only under the current table, so holdings have all earlier reports.
  ledger.counted_version = is_rule_enforced("ledger.racing_loss_is_counted")
                               ? table.version
                               : std::max(table.version, next.version);
  erase_unused_elements(ledger.partitions);
  erase_unused_elements(ledger.groups);
}

void clear_repaired_debts(RedundancyLedger& ledger, const PartitionTable& table,
                          const PartitionTable& next, const ClusterHoldings& holdings) {
  std::vector<TableVersion> synchronized_versions(partition_count, table.version);
  for (const auto& [id, node] : holdings) {
    if (ledger.partitions.empty() || !next.members.contains(id)) continue;
    for (const auto& [partition, entry] : node.partitions) {
      TableVersion& version = synchronized_versions[partition];
      version = std::min(version, entry.synchronized_version);
    }
  }
  for (auto& [partition, partition_ledger] : ledger.partitions) {
    if (partition_ledger.suspect_version <= ledger.checked_version) {
      partition_ledger.suspect_version = {};
    }
    const TableVersion version = synchronized_versions[partition];
    if (const size_t count = count_vacancies(table.entries[partition]); count > 0) {
      clear_surplus_debts(partition_ledger, count, version, holdings);
    } else {
      clear_partition_debts(partition_ledger, version, holdings);
    }
  }
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const StripeGroup& group = table.groups[index];
    // The statements are about the members in table.
    if (next.members != table.members || next.groups[index] != group) continue;
    if (!ledger.groups.contains(index) && !table.needs_narrowing(group)) continue;
    GroupLedger& group_ledger = ledger.groups[index];
    clear_group_debts(group_ledger, table, index, holdings);
    // What is left of a lost stripe may be completed by a node that returns to a former directory.
    if (group_ledger.suspect_version <= ledger.checked_version &&
        GroupStatements(table, index, holdings)
            .is_listed_by_none(&NodeHoldings::undecodable_groups, group_ledger.suspect_version)) {
      group_ledger.suspect_version = {};
    }
  }
  erase_unused_elements(ledger.partitions);
  erase_unused_elements(ledger.groups);
}

}  // namespace varve::store
