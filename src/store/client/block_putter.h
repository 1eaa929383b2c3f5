#pragma once

#include "store/client/duplicate_filter.h"
#include "store/client/fragment_client.h"
#include "store/client/locator_cache.h"
#include "store/client/restart_detector.h"
#include "store/client/stripe_writer.h"

namespace varve::store {

// Puts and retains blocks in a cluster that has stripe groups. A block is stored when three nodes
// hold its locator, and all members of its stripe have responded to a marking probe that was sent
// after every fragment was durable. That holds for new stripes and for duplicates alike, so a
// locator is only a hint, and may outlive its stripe. Thread: owned by one event loop.
class BlockPutter {
 public:
  using Request = StorePeers::Request;
  // Brings records to three nodes each.
  using Replicator = std::function<Task<Status>(Request, std::vector<EncodedObject>)>;

  BlockPutter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
              LocatorCache& cache, DuplicateFilter& duplicates, const StoreClientOptions& options,
              Replicator replicate);

  // Writes the new blocks into stripes, in order. Replicates them if they are few, or if no group
  // responds. blocks has no duplicates.
  Task<Status> put_blocks(Request request, std::vector<EncodedObject> blocks);
  // Returns the hashes that it could not confirm in a stripe.
  Task<Result<std::vector<Hash>>> retain_blocks(Request request, std::vector<Hash> hashes);

 private:
  using Locators = StripeWriter::Locators;
  using KnownCopies = FragmentClient::KnownCopies;

  bool needs_stripes(const Request& request) const;
  // Leaves in blocks those that need another attempt. Returns whether a stripe was unconfirmed.
  Task<Result<bool>> try_put_blocks(const Request& request, std::vector<EncodedObject>& blocks,
                                    bool respects_claims);
  Task<Locators> select_locators(const Request& request, std::span<const Hash> hashes,
                                 std::span<KnownCopies> copies);
  // Replicates objects and the locators, and clears those whose stripe is not confirmed. restarts
  // precedes the put or the first probe of each fragment.
  Task<Status> commit_locators(const Request& request, std::span<const Hash> hashes,
                               Locators& locators, std::vector<EncodedObject> objects,
                               const RestartDetector& restarts);

  Runtime& runtime_;
  PlacementView& placement_;
  StorePeers& peers_;
  LocatorCache& cache_;
  DuplicateFilter& duplicates_;
  const StoreClientOptions& options_;
  Replicator replicate_;
  FragmentClient fragments_;
  StripeWriter writer_;
};

}  // namespace varve::store
