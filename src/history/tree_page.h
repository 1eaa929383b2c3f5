#pragma once

#include <vector>

#include "history/page_cache.h"

namespace varve::history {

// Refers to a leaf or a subtree that holds the keys [first_key, end_key).
struct PageReference {
  Hash hash;
  uint64_t first_key = 0;
  uint64_t end_key = 0;
  // A second ascending key, by which the history index is searched for a time. Zero in layers.
  WallTime end_time;

  bool operator==(const PageReference&) const = default;
};

// An immutable B+ tree whose leaves are objects of its user's format.
struct PageTree {
  PageReference root;  // With the zero Hash if the tree is empty.
  uint8_t height = 0;  // Zero if root is a leaf.

  bool empty() const { return root.hash.is_zero(); }
  bool operator==(const PageTree&) const = default;
};

// An interior page. Invariant: it has children, with non-empty, ascending, disjoint key ranges.
struct TreePage : Page {
  static constexpr ObjectKind kind = ObjectKind::tree_page;

  static Result<TreePage> decode(ByteSpan bytes);
  Buffer encode() const;
  size_t get_memory_size() const override { return children.capacity() * sizeof(PageReference); }
  // Returns the children from the first one whose end_key is above key.
  std::span<const PageReference> get_children_from(uint64_t key) const;

  std::vector<PageReference> children;
};

void write_page_tree(ByteWriter& writer, const PageTree& tree);
PageTree read_page_tree(ByteReader& reader);

}  // namespace varve::history
