#pragma once

#include "history/page_cache.h"
#include "store/location_hint.h"

namespace varve::history {

// The hashes of consecutive stored blocks of a leaf, or of a paged chunk. A leaf's page can also
// have the location hints of blocks that were adjacent in a fragment.
class HashPage : public Page {
 public:
  static constexpr ObjectKind kind = ObjectKind::hash_page;
  // A run takes about 20 bytes, and 2 for each block. Shorter runs would enlarge maps by half, and
  // their blocks are the likeliest to be moved by collection.
  static constexpr size_t min_run_length = 4;

  static Result<HashPage> decode(ByteSpan bytes);
  // hints has one element per hash. Those outside a run of min_run_length are omitted.
  static Buffer encode(std::span<const Hash> page_hashes,
                       std::span<const store::LocationHint> hints);
  size_t get_memory_size() const override {
    return hashes.capacity() * sizeof(Hash) + runs_.capacity() * sizeof(Run) +
           stored_sizes_.capacity() * sizeof(uint16_t);
  }
  bool has_hints() const { return !runs_.empty(); }
  store::LocationHint get_hint(size_t index) const;

  std::vector<Hash> hashes;

 private:
  // The blocks [first_index, end_index), which follow each other from offset on.
  struct Run {
    store::FragmentId fragment_id;
    uint32_t offset = 0;
    uint32_t first_index = 0;
    uint32_t end_index = 0;
  };

  void read_hashes(ByteSpan bytes);
  void read_runs(ByteReader& reader);

  std::vector<Run> runs_;
  std::vector<uint16_t> stored_sizes_;  // Empty, or one per hash.
};

}  // namespace varve::history
