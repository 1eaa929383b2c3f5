#pragma once

#include "store/placement/redundancy_ledger.h"

// What the ledger implies. These functions are pure.
namespace varve::store {

struct Holder {
  NodeId node_id{};
  FragmentIndexSet indexes;
};

// A partition, whose code is 1+2, or a stripe group.
struct PlacementGroup {
  // Returns a stripe group of table, with its members.
  static PlacementGroup from_stripe_group(const PartitionTable& table, GroupIndex index,
                                          const GroupLedger& ledger);

  StripeCode code;
  const GroupLedger& ledger;
  // The members, and the fallback holders of a partition. The debts name all other witnesses.
  absl::InlinedVector<Holder, copy_count + 1> holders{};
};

using NodeList = absl::InlinedVector<NodeId, 4>;

struct Redundancy {
  bool may_be_unreadable() const { return spare_loss_count < 0; }

  // Every object stays readable if any this many further nodes are destroyed.
  int spare_loss_count = 0;
  // The possible witnesses that have lost data, are absent or are unusable.
  NodeList missing_ids;
  // Those of missing_ids on which an object may depend, because too few other witnesses are left,
  // and which may still have it. Reads may wait for them, and their removal may lose data.
  NodeList awaited_ids;
};

// Returns the redundancy of the worst object of group, while the nodes of unusable_ids do not
// serve. To judge a removal or the loss of a failure domain, add those nodes to unusable_ids.
// The health, removals, drains, expiry and collection all decide by this function.
Redundancy evaluate_redundancy(const PlacementGroup& group,
                               std::span<const NodeId> unusable_ids = {});

// True if more witnesses of one object than code's parity may have lost their data.
bool has_lost_more_than_parity(StripeCode code, const GroupLedger& ledger);

// True if some object may have no readable copy on the members of table: a partition or group is
// suspect, or its debts exceed its parity.
bool may_have_lost_objects(const PartitionTable& table, const RedundancyLedger& ledger);

}  // namespace varve::store
