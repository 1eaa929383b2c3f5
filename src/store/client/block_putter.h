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

  // Returns the stored form of each block, whose bytes are empty if the block is lost.
  using Loader =
      std::function<Task<Result<std::vector<EncodedObject>>>(std::vector<ManifestEntry>)>;

  struct Publication {
    std::set<StripeId> unused_ids;  // The stripes of which this call has sent no locator.
    size_t lost_block_count = 0;
  };

  struct UnconfirmedHashes {
    std::vector<Hash> striped_blocks;  // These have a locator.
    std::vector<Hash> other_objects;
  };

  BlockPutter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
              LocatorCache& cache, DuplicateFilter& duplicates, const StoreClientOptions& options,
              Replicator replicate);

  // Writes the new blocks into stripes, in order. Replicates them if they are few, or if no group
  // responds. blocks has no duplicates.
  Task<Status> put_blocks(Request request, std::vector<EncodedObject> blocks, bool skips_lookup);
  // Like put_blocks, for all blocks of some stripes that may have no locators yet. A stripe gets
  // them if it is complete and none of its blocks is stored elsewhere. Otherwise its new blocks are
  // loaded and put again.
  Task<Result<Publication>> publish_blocks(Request request, std::span<const ManifestEntry> blocks,
                                           Loader load_blocks);
  // Returns the hashes that it could not confirm in a stripe.
  Task<Result<UnconfirmedHashes>> retain_blocks(Request request, std::vector<Hash> hashes);

 private:
  using Locators = StripeWriter::Locators;
  using KnownCopies = FragmentClient::KnownCopies;

  struct Put {
    Request request;
    // Those that are not stored yet. In a publication, their bytes are empty until they are loaded.
    std::vector<EncodedObject> blocks;
    bool skips_lookup = false;  // Every block counts as new.

    // The other members serve only a publication.
    std::vector<FragmentRange> sources{};  // One per block.
    Loader load_blocks{};
    std::set<StripeId> candidate_ids{};  // The stripes that may get locators.
    bool keeps_duplicates = false;       // A candidate remains one despite its duplicates.
    Publication publication{};
  };

  static Put create_publication(Request request, std::span<const ManifestEntry> blocks,
                                Loader load_blocks, bool keeps_duplicates);
  Task<Status> run_put(Put& put);
  bool needs_stripes(const Request& request) const;
  // Leaves in put the blocks that need another attempt. Returns whether a stripe was unconfirmed.
  Task<Result<bool>> try_put_blocks(Put& put, bool respects_claims);
  // Sets the locators of the blocks whose candidate stripes are to be kept.
  Task<> adopt_stripes(Put& put, std::span<const KnownCopies> copies, Locators& locators);
  // Loads those of the blocks at indexes that have no bytes, and removes the lost ones from
  // indexes.
  static Task<Status> load_missing_blocks(Put& put, std::vector<size_t>& indexes);
  // Sets the locators of those blocks at indexes that it has written into new stripes.
  Task<Status> write_new_blocks(const Put& put, std::span<const size_t> indexes,
                                Locators& locators);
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
