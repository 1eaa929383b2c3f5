#pragma once

#include "store/index/run_reader.h"

// The part of a look-up that needs the device. Thread: any event loop.

namespace varve::store {

// A read includes a gap of this many pages between two look-ups, which costs less than a second
// one.
inline constexpr uint32_t max_skipped_page_count = 3;

struct IndexMatch {
  size_t hash_index;
  IndexEntry entry;
};

// Appends the entries of page that equal hash, or only have its prefix, to matches. position is
// where they are expected. Returns whether it found any.
bool search_page(std::span<const IndexEntry> page, size_t position, const Hash& hash,
                 size_t hash_index, bool matches_prefix, std::vector<IndexMatch>& matches);

struct PageSearch {
  struct Lookup {
    uint32_t run_index;
    uint32_t page_index;  // Or that of a segment, if names_segments.
    uint32_t hash_index;
  };

  RunReaders runs{};
  std::vector<Hash> hashes{};
  std::vector<Lookup> lookups{};
  bool names_segments = false;
  bool matches_prefix = false;
  bool returns_pages = false;
};

struct PageSearchResult {
  struct Page {
    uint32_t run_index;
    uint32_t page_index;
    std::vector<IndexEntry> entries;
  };

  std::vector<IndexMatch> matches;
  // Only those with a match. False positives would fill a cache with pages that nobody reads.
  std::vector<Page> pages;
};

Task<Result<PageSearchResult>> read_and_search_pages(PageSearch search);

}  // namespace varve::store
