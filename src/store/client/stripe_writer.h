#pragma once

#include <set>

#include "store/client/store_peers.h"
#include "store/protocol/stripe_format.h"

namespace varve::store {

// Returns the groups that can take a new stripe.
std::vector<GroupIndex> list_usable_groups(const PartitionTable& table,
                                           absl::flat_hash_set<NodeId> writable_ids);

// Returns the groups among which a put chooses: the widest of those whose members are all in
// writable_ids, preferably without a full node.
std::vector<GroupIndex> list_preferred_groups(const PlacementView& placement,
                                              absl::flat_hash_set<NodeId> writable_ids);
// Returns the most bytes that the store now takes for each byte of new blocks.
double estimate_put_expansion(const PlacementView& placement, const StorePeers& peers);
inline double get_expansion(StripeCode code) {
  return static_cast<double>(code.get_width()) / static_cast<double>(code.data_count);
}

// Codes blocks into stripes and puts their fragments. A fragment has no fallback node: if a member
// is late or fails, the blocks go into another group under a new id, and collection removes the
// rest. Long runs of blocks with different lifetime classes get different stripes.
// Thread: owned by one event loop.
class StripeWriter {
 public:
  using Locators = std::vector<std::optional<FragmentRange>>;

  StripeWriter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
               const StoreClientOptions& options)
      : context_(context), placement_(placement), peers_(peers), options_(options) {}

  // Returns a locator for each block all of whose stripe's fragments were acknowledged. Fragments
  // are put with copies of request. error, unless it is null, receives the failure of a fragment's
  // put, by preference one for a lack of space.
  Task<Locators> write_blocks(StorePeers::Request request, std::span<const EncodedObject> blocks,
                              Status* error = nullptr);

 private:
  struct Write {
    StorePeers::Request request;
    std::span<const EncodedObject> blocks;
    Locators locators;
    std::set<NodeId> failed_ids;
    Semaphore send_window;
    Status error;
  };

  Task<> write_parts(Write& write, std::vector<std::span<const EncodedObject>> parts,
                     size_t attempt_count);
  Task<> write_part(Write& write, std::span<const EncodedObject> blocks, size_t attempt_count);
  std::optional<GroupIndex> select_group(const Write& write);
  Task<Status> put_fragments(Write& write, TableVersion version, const StripeGroup& group,
                             std::span<const EncodedObject> fragments);

  // The last result of list_preferred_groups, which examines every member of every group.
  struct GroupChoice {
    std::shared_ptr<const PartitionTable> table;
    absl::flat_hash_set<NodeId> usable_ids, full_ids;
    std::vector<GroupIndex> indexes;
  };

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  const StoreClientOptions& options_;
  GroupChoice choice_;
};

}  // namespace varve::store
