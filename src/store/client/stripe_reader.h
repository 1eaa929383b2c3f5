#pragma once

#include "store/client/fragment_client.h"
#include "store/client/range_reader.h"
#include "store/protocol/stripe_format.h"

namespace varve::store {

// Reads blocks by their locators. Thread: owned by one event loop.
class StripeReader {
 public:
  // One element of each vector per block. A block is unverified, and empty after an error.
  struct LoadedBlocks {
    std::vector<EncodedObject> blocks;
    absl::InlinedVector<Status, 1> statuses;
  };

  StripeReader(meta::NodeContext context, PlacementView& placement, StorePeers& peers);

  // Adjacent blocks are read together.
  Task<LoadedBlocks> load_blocks(std::span<const ManifestEntry> entries, RangeReader::Mode mode);
  // For blocks that load_blocks could not read. It is slow: it finds their fragments on any node
  // and transfers them whole, which also makes each holder notice a damaged one. Its kNotFound
  // proves that the stripe can never yield the block.
  Task<LoadedBlocks> recover_blocks(std::span<const ManifestEntry> entries);
  // Returns no entries after any failure.
  Task<std::vector<ManifestEntry>> try_read_manifest(FragmentId id);

 private:
  Task<Result<Buffer>> recover_range(FragmentRange range);

  PlacementView& placement_;
  FragmentClient fragments_;
  RangeReader ranges_;
  Semaphore recovery_slots_{16};
};

}  // namespace varve::store
