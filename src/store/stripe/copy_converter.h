#pragma once

#include "store/client/fragment_client.h"
#include "store/engine/mark_filter.h"

namespace varve::store {

struct ConversionOptions {
  GcEpoch epoch{};  // A cycle whose marking is complete.
  LiveBlockFinder find_live_blocks;
  // Otherwise the conversion ends after a sample that has few copied blocks, or after an hour.
  bool is_thorough = false;
  size_t min_block_count = 64;  // Fewer would be stored as copies again.
};

// Writes into stripes the live blocks that are stored as three copies, as after a small put or an
// outage, in this node's third of its partitions. It then drops the copies that no put
// has used in the epoch. Thread: owned by one event loop.
class CopyConverter {
 public:
  CopyConverter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                ObjectStore& cluster_store, ConversionOptions options);

  // Does nothing while a node is down or full. Call it once.
  Task<Status> convert_copies();

 private:
  bool may_convert() const;
  // Returns how many records the node has in all.
  Task<Result<uint64_t>> convert_range(InventoryRange range);
  Task<Status> add_blocks(std::span<const Hash> hashes);
  Task<Status> write_blocks();

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  ObjectStore& cluster_store_;
  const ConversionOptions options_;
  const MonotonicTime start_time_ = context_.runtime.get_monotonic_time();
  FragmentClient fragments_;
  std::vector<EncodedObject> blocks_;
  uint64_t converted_block_count_ = 0;
};

}  // namespace varve::store
