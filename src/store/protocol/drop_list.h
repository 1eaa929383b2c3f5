#pragma once

#include "store/placement/partition_table.h"

namespace varve::store {

inline constexpr const char* drop_list_key_prefix = "store/drops/";

std::string get_drop_list_prefix(GroupIndex group_index);

// Stripes of one group that collection is removing. A list never changes once it is in etcd, and a
// member that has loaded it fails every probe of its stripes. A collector first commits a list of
// victims. It then commits a verdict for those that no put has used and whose live blocks it has
// copied. spec/drop_lists.pml has the protocol.
struct DropList {
  static Result<DropList> parse(const meta::KeyValue& entry);
  std::string serialize() const;

  bool contains(StripeId id) const { return std::ranges::binary_search(stripe_ids, id); }
  // True if the group has changed since table_version. A put may then have relied on a stripe
  // without asking any member that knew the list.
  bool is_void(const PartitionTable& table) const {
    return group_index < table.groups.size() &&
           table.groups[group_index].change_version > table_version;
  }

  std::string key{};
  meta::Revision revision{};
  GroupIndex group_index = 0;
  TableVersion table_version{};
  GcEpoch epoch{};
  bool is_verdict = false;           // The holders must drop their fragments.
  std::vector<StripeId> stripe_ids;  // Ascending.
};

// Asks a node to load the lists of a group, as of revision or later.
struct DropListRequest {
  meta::Revision revision{};
  uint64_t group_index = 0;
};

}  // namespace varve::store
