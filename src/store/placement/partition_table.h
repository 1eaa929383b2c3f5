#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "meta/meta_store.h"
#include "store/partition.h"
#include "store/record_key.h"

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
  bool has_unassigned_slot() const { return has_owner(NodeId{}); }

  // Nodes refuse writes that were routed by an older table.
  TableVersion get_required_version() const { return std::max(change_version, restart_version); }
  friend bool operator==(const PartitionEntry&, const PartitionEntry&) = default;

  // Distinct members, with vacancies only while there are fewer than copy_count members.
  std::array<NodeId, copy_count> owners{};
  // When the owners last changed, or a copy was lost. Each holder that was synchronized
  // earlier copies all its objects to the owners.
  TableVersion change_version{};
  // When a copy was last lost; at most change_version.
  TableVersion loss_version{};
  // About how many copies were lost since the last complete repair. It orders the repairs, and is
  // the only history of a table without a ledger.
  uint32_t lost_copy_count = 0;
  // When a holder last restarted with the previous release, which cannot rule out a rollback. Each
  // holder that was synchronized earlier copies all its objects to the owners.
  TableVersion restart_version{};
};

// How new blocks are stored.
enum class BlockLayout : uint8_t { replicas, stripes };

inline constexpr size_t max_stripe_width = 16;

struct StripeCode {
  uint32_t get_width() const { return data_count + parity_count; }

  friend bool operator==(const StripeCode&, const StripeCode&) = default;

  uint32_t data_count = 0;
  uint32_t parity_count = 0;
};

// The nodes that hold the fragments of many stripes.
struct StripeGroup {
  bool has_member(NodeId id) const { return std::ranges::find(members, id) != members.end(); }
  bool is_within(const absl::flat_hash_set<NodeId>& ids) const {
    return std::ranges::all_of(members, [&](NodeId id) { return ids.contains(id); });
  }
  TableVersion get_member_version(size_t index) const {
    return index < member_versions.size() ? member_versions[index] : change_version;
  }

  friend bool operator==(const StripeGroup&, const StripeGroup&) = default;

  StripeCode code;
  // Distinct nodes, by FragmentIndex. One that has left the table stays until it can be replaced.
  std::vector<NodeId> members;
  // Nodes refuse writes that were routed by an older table, and members compare their inventories.
  TableVersion change_version{};
  // A failure domain has more members than parity_count, which only a narrower code can avoid.
  bool exceeds_domain_limit = false;
  // Each of members has had its index in every table since this one. Empty if that is unknown.
  std::vector<TableVersion> member_versions{};
};

// Where objects belong. A published table is immutable, so any thread may read it.
struct PartitionTable {
  // An absent entry yields the table of version zero.
  static Result<PartitionTable> parse(const meta::KeyValue& entry);
  std::string serialize() const;

  const PartitionEntry& get_entry(const Hash& hash) const { return entries[get_partition(hash)]; }

  // Zero if no node has ever lost data or been lost.
  TableVersion get_last_loss_version() const {
    return std::ranges::max(entries, {}, &PartitionEntry::loss_version).loss_version;
  }

  // Returns kUnavailable if this table has no such group or index.
  Result<const StripeGroup*> find_group(const FragmentId& id) const;
  // True if a member has left or is draining, or the group exceeds_domain_limit, so that the
  // stripes must be copied to other groups.
  bool needs_narrowing(const StripeGroup& group) const;

  TableVersion version{};
  meta::Revision revision{};  // Of partition_table_key.
  std::map<NodeId, TableMember> members;
  std::vector<PartitionEntry> entries = std::vector<PartitionEntry>(partition_count);
  BlockLayout layout = BlockLayout::replicas;
  std::vector<StripeGroup> groups;
};

// A pseudo-random rank that every node computes alike. It orders the fallback nodes of a partition.
uint64_t compute_rendezvous_score(PartitionIndex partition, NodeId id);

}  // namespace varve::store
