#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <set>

#include "store/client/store_peers.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

struct FragmentCopy {
  FragmentIndex index = 0;
  NodeId node_id{};

  auto operator<=>(const FragmentCopy&) const = default;
};

// A comparison lists every fragment of a group, so a set must not allocate for each.
using FragmentCopies = boost::container::small_flat_set<FragmentCopy, max_stripe_width>;

// Where the fragments of one stripe are.
struct StripeInventory {
  bool has_fragment(FragmentIndex index) const {
    return std::ranges::count(copies, index, &FragmentCopy::index) > 0;
  }
  size_t count_fragments() const;
  bool is_decodable(StripeCode code) const { return count_fragments() >= code.data_count; }
  bool can_yield_fragment(FragmentIndex index, StripeCode code) const {
    return has_fragment(index) || is_decodable(code);
  }

  FragmentCopies copies;
  FragmentCopies unrecoverable_copies;  // Their members could not decode them.
  // A synchronized member lacks its fragment and has not lost it. So the stripe is unfinished or
  // partly dropped, and no put relied on it when the listing began.
  bool is_partial = false;
  bool is_used = false;  // A fragment was put or probed during InventoryPage::gc_epoch.
};

struct InventoryPage {
  std::map<StripeId, StripeInventory> stripes;
  std::optional<InventoryRange> remaining_range;
  GcEpoch gc_epoch{};                 // The newest that any node has observed.
  std::set<NodeId> synchronized_ids;  // See MemberState.
  std::set<NodeId> marked_ids;        // These have all marks, and include synchronized_ids.
  // Ok if the page has every fragment that the table's members had throughout the listing. Nodes
  // outside the group may be missing if so many members are synchronized that they can decode
  // every stripe, and have every mark, on which a put has relied.
  Status status;
  // As many members have all marks as can decode a stripe. Whichever other nodes have failed,
  // is_used then reveals every put that has relied on a stripe.
  bool has_mark_quorum = false;
  // Every store node has responded or is removed, so that no fragment can return.
  bool proves_absence = false;
  std::set<NodeId> failed_ids;  // The nodes of the table that have not responded.
};

inline InventoryRange get_group_range(GroupIndex group_index) {
  return {get_fragment_sort_key(group_index, 0), get_fragment_sort_key(group_index, UINT32_MAX)};
}

using FragmentGetter = std::function<Task<Result<Buffer>>(FragmentId)>;
// Decodes id from the first code.data_count of source_indexes for which get_source succeeds.
Task<Result<Buffer>> decode_from_sources(FragmentId id, StripeCode code,
                                         std::vector<FragmentIndex> source_indexes,
                                         FragmentGetter get_source);

// The requests about stripes that go to several nodes. Each is sent as a copy of request, with the
// node and the table version filled in. Thread: owned by one event loop.
class FragmentClient {
 public:
  using Request = StorePeers::Request;

  // What one owner of a hash's partition knows of it. It is a hint.
  struct KnownCopies {
    absl::InlinedVector<FragmentRange, 1> locators;  // Newest first.
    bool has_object = false;
    bool is_claimed = false;
  };

  FragmentClient(meta::NodeContext context, PlacementView& placement, StorePeers& peers)
      : context_(context), placement_(placement), peers_(peers) {}

  // method is find_copies_method or find_or_claim_copies_method. A late owner yields no copies.
  Task<std::vector<KnownCopies>> find_copies(Request request, rpc::Method method,
                                             std::span<const Hash> hashes);
  // Removes from copies, which is the result for hashes, each locator that its holder does not
  // confirm to be of the whole hash.
  Task<> check_locators(Request request, std::span<const Hash> hashes,
                        std::span<KnownCopies> copies);
  // Returns the stripes of which each member has marked its fragment, and has no drop list.
  Task<std::set<StripeId>> probe_stripes(Request request, const std::set<StripeId>& ids);

  // Lists a prefix of range on all members of table, since former holders keep fragments too.
  // The members of the group first load its drop lists, as of drop_list_revision or later.
  Task<InventoryPage> list_stripes(Request request, const PartitionTable& table,
                                   InventoryRange range, meta::Revision drop_list_revision = {});
  // Returns the inventory of id's stripe, or kNotFound if that can never yield the fragment.
  Task<Result<StripeInventory>> locate_fragment(Request request, const PartitionTable& table,
                                                FragmentId id);
  // Returns a whole fragment from a holder, which checks the record's checksum.
  Task<Result<Buffer>> get_fragment(Request request, FragmentId id,
                                    const StripeInventory& inventory);
  // Like get_fragment, but decodes the fragment if that fails.
  Task<Result<Buffer>> load_fragment(Request request, FragmentId id, StripeCode code,
                                     const StripeInventory& inventory);

  // The keys for each node, or its response. The latter is an error if the node was late.
  using KeysByNode = std::map<NodeId, std::vector<Hash>>;
  using ResponsesByNode = std::map<NodeId, Result<Buffer>>;
  Task<ResponsesByNode> send_keys(Request request, rpc::Method method,
                                  const KeysByNode& keys_by_node);

 private:
  Task<Status> add_inventory(Request request, InventoryRange& range,
                             meta::Revision drop_list_revision, InventoryPage& page);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
};

}  // namespace varve::store
