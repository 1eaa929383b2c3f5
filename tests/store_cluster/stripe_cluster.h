#pragma once

#include "store/stripe/stripe_collector.h"
#include "store_cluster/store_cluster.h"

namespace varve::store {

// A StoreCluster that writes even a single block as a stripe, and by default caches almost no
// locator.
class StripeCluster : public StoreCluster {
 public:
  // Suspends the collection of the first stripe at one of its two requests for marks.
  struct Breakpoint {
    enum class Position { before_retirement, after_retirement };

    Position position;
    Future<bool> is_reached{}, may_continue{};
  };

  explicit StripeCluster(const StoreClusterOptions& options = {});

  // The running nodes that have each record with the prefix of hash.
  std::map<Hash, std::set<NodeId>> find_records(const Hash& hash);
  // The newest locator of block on any running node, and the members of its group.
  FragmentRange get_locator(const EncodedObject& block);
  std::vector<NodeId> get_members(const EncodedObject& block);
  // Its member does not notice the loss.
  void drop_fragment(FragmentId id);
  // Fails unless each block has three copies, or three locators and a complete stripe.
  Status check_redundancy(const Objects& blocks);
  Status wait_and_check_redundancy(const Objects& blocks);

  // By default it is the client node.
  void set_collector_node(SimulatedNode& node);
  // Runs every node's part of a cycle on the collector node, which survives faults of the
  // store nodes.
  Future<Status> start_collection(GcEpoch epoch, const Objects& live_blocks,
                                  std::optional<Breakpoint> breakpoint = {},
                                  ObjectStore* destination = nullptr);
  // Collects as a scheduled cycle does, with the garbage ratio that the free space allows. Returns
  // the copied bytes.
  uint64_t collect_scheduled(GcEpoch epoch, const Objects& live_blocks,
                             std::optional<GarbageBudget> budget = {},
                             Duration recompression_age = {});
  // Runs a whole cycle under a new epoch.
  Status run_cycle(const Objects& live_blocks);
  // Makes every running node observe a new epoch.
  GcEpoch begin_epoch();

  size_t count_drop_lists();

  PlacementView& get_placement() { return *placement_; }
  StorePeers& get_peers() { return *peers_; }

 private:
  Task<Status> collect_stripes(GcEpoch epoch, std::vector<Hash> live_hashes,
                               std::optional<Breakpoint> breakpoint, ObjectStore& destination);
  bool is_stripe_complete(const PartitionTable& table, StripeId id);

  StoreClientOptions collector_options_;
  SimulatedNode* collector_node_ = nullptr;
  PlacementView* placement_ = nullptr;
  StorePeers* peers_ = nullptr;
};

}  // namespace varve::store
