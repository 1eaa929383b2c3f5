#pragma once

#include <absl/container/inlined_vector.h>

#include "store/placement/partition_table.h"

// The record of redundancy. Every object is acknowledged on as many distinct nodes as its code is
// wide, its witnesses: three for a copied object, and one for each fragment of a stripe. A repair
// makes the present members the witnesses.
// Invariant: a witness either has its copy and is a member of the partition or stripe group, or is
// a fallback holder that lists the partition, or has a debt in the ledger, or has published a loss
// that the ledger has yet to count.
namespace varve::store {

inline constexpr const char* ledger_key = "store/ledger";

// Indexes of fragments. Any holder of a partition may have any of its three copies.
using FragmentIndexSet = std::bitset<max_stripe_width>;
inline constexpr FragmentIndexSet all_copy_indexes{(1U << copy_count) - 1};
inline constexpr StripeCode partition_code{1, copy_count - 1};

// A node that may be a witness of objects which the present members lack. With neither flag, the
// node is intact and has yet to hand them off.
struct Debt {
  bool is_missing() const { return is_absent || has_lost_data; }

  friend bool operator==(const Debt&, const Debt&) = default;

  NodeId node_id{};
  FragmentIndexSet indexes{};
  // Only a repair under this table or a later one clears the debt.
  TableVersion since_version{};
  // The node, or one of its devices, has left and may return.
  bool is_absent = false;
  // The node was removed, wiped or rolled back, or has found damage.
  bool has_lost_data = false;
  // The debt is one of three or more of a partition whose other objects have been repaired. What
  // only these nodes held is independent of later losses.
  bool is_stranded = false;
};

// The history of one partition or stripe group.
struct GroupLedger {
  Debt* find_debt(NodeId id);

  friend bool operator==(const GroupLedger&, const GroupLedger&) = default;

  absl::InlinedVector<Debt, 2> debts;  // At most one for each node.
  // When more witnesses than the parity last lost data, or zero. Repair cannot tell what is gone,
  // so only a check of references that began under this table or a later one ends the suspicion.
  TableVersion suspect_version{};
  // The stripe group has no stripe, and takes none, because it needs narrowing.
  bool is_empty = false;
};

// Partitions and groups without history have no element.
struct RedundancyLedger {
  // An absent entry yields the ledger of the table of version zero.
  static Result<RedundancyLedger> parse(const meta::KeyValue& entry);
  std::string serialize() const;

  const GroupLedger& get_partition(PartitionIndex partition) const;
  const GroupLedger& get_group(GroupIndex index) const;
  bool has_debts() const;
  // The highest since_version or suspect_version.
  TableVersion get_last_event_version() const;

  friend bool operator==(const RedundancyLedger&, const RedundancyLedger&) = default;

  // The table whose members the debts refer to. One transaction writes both.
  TableVersion table_version{};
  // Every loss that was reported under an earlier table has been counted.
  TableVersion counted_version{};
  // A check of references that began under this table has found every object.
  TableVersion checked_version{};
  std::map<PartitionIndex, GroupLedger> partitions;
  std::map<GroupIndex, GroupLedger> groups;
};

}  // namespace varve::store
