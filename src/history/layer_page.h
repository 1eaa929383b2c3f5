#pragma once

#include "history/extent_list.h"
#include "history/hash_page.h"

// The two lowest levels of a layer. Addresses are kept apart from hashes, so that a look-up which
// misses a layer, and any query about allocation, reads a sixteenth of its bytes.
namespace varve::history {

// A leaf of a layer's PageTree: which blocks the layer defines, and where their hashes are.
// Invariant: hash_pages has one element per hashes_per_page stored blocks, rounded up.
struct LayerLeaf : Page {
  static constexpr ObjectKind kind = ObjectKind::layer_leaf;

  static Result<LayerLeaf> decode(ByteSpan bytes);
  Buffer encode() const;
  size_t get_memory_size() const override {
    return extents.get_memory_size() + hash_pages.capacity() * sizeof(Hash);
  }
  // Checks that hash_count is the length of the hash page at page_index.
  Status validate_hash_count(size_t page_index, size_t hash_count) const;

  ExtentList extents;
  uint64_t hashes_per_page = 0;
  std::vector<Hash> hash_pages;
};

}  // namespace varve::history
