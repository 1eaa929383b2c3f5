#pragma once

#include "store/client/object_verifier.h"
#include "store/stripe/fragment_client.h"
#include "store/stripe/range_reader.h"
#include "store/stripe/stripe_format.h"

namespace varve::store {

// Reads and verifies blocks by their locators. Thread: owned by one event loop.
class StripeReader {
 public:
  StripeReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
               ObjectVerifier& verifier);

  // Returns one element per block. Adjacent blocks are read together.
  Task<ObjectVerifier::Contents> read_blocks(std::span<const ManifestEntry> blocks);
  // Like read_blocks, for those that it has failed to read. Slow: it finds their fragments on any
  // node and transfers them whole, which also makes each holder notice a damaged one. kNotFound
  // proves that the stripe can never yield the block.
  Task<ObjectVerifier::Contents> recover_blocks(std::span<const ManifestEntry> blocks);

 private:
  // Called with the range that a run of blocks covers.
  using RangeLoader = std::function<Task<Result<Buffer>>(FragmentRange)>;

  Task<ObjectVerifier::Contents> read_runs(std::span<const ManifestEntry> blocks,
                                           uint32_t max_gap_size, RangeLoader load_range);
  Task<Result<Buffer>> recover_range(FragmentRange range);

  PlacementView& placement_;
  ObjectVerifier& verifier_;
  FragmentClient fragments_;
  RangeReader ranges_;
  Semaphore recovery_slots_{16};
};

}  // namespace varve::store
