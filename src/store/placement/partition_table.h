#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "meta/meta_store.h"
#include "store/placement/partition.h"

namespace varve::store {

using varve::format_as;

inline constexpr const char* partition_table_key = "store/table";
inline constexpr size_t copy_count = 3;

// Counts the updates of the partition table. Zero means that there is no table yet.
enum class TableVersion : uint32_t {};

// A store node that is not lost.
struct TableMember {
  std::string failure_domain;
  uint64_t capacity_bytes = 0;
  bool is_draining = false;

  friend bool operator==(const TableMember&, const TableMember&) = default;
};

struct PartitionEntry {
  bool has_owner(NodeId id) const { return std::ranges::find(owners, id) != owners.end(); }
  bool has_vacancy() const { return has_owner(NodeId{}); }

  friend bool operator==(const PartitionEntry&, const PartitionEntry&) = default;

  // Distinct members, with vacancies only while there are fewer than copy_count members.
  std::array<NodeId, copy_count> owners{};
  // When the owners last changed, or a copy was lost. Nodes refuse writes that were routed by an
  // older table, and each holder then copies its objects to the owners once.
  TableVersion change_version{};
  // When a copy was last lost; at most change_version.
  TableVersion loss_version{};
};

// Where objects belong. A published table is immutable, so any thread may read it.
struct PartitionTable {
  // An absent entry yields the table of version zero.
  static Result<PartitionTable> parse(const meta::KeyValue& entry);
  std::string serialize() const;

  const PartitionEntry& get_entry(const Hash& hash) const { return entries[get_partition(hash)]; }

  TableVersion version{};
  meta::Revision revision{};  // Of partition_table_key.
  std::map<NodeId, TableMember> members;
  std::vector<PartitionEntry> entries = std::vector<PartitionEntry>(partition_count);
};

// A pseudo-random rank that every node computes alike. It orders the stand-ins of a partition.
uint64_t compute_rendezvous_score(PartitionIndex partition, NodeId id);

}  // namespace varve::store
