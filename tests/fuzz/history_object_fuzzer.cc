// Decodes the input as each kind of history object. What decodes must survive re-encoding, and a
// layer leaf must be safe to search.

#include "history/chunk.h"
#include "history/disk_head.h"
#include "history/layer_page.h"

namespace varve {
namespace {

template <typename T>
void check_round_trip(ByteSpan bytes) {
  const Result<T> object = T::decode(bytes);
  if (!object.ok()) return;
  const Buffer encoded = object->encode();
  const Result<T> copy = T::decode(encoded);
  VARVE_CHECK(copy.ok() && std::ranges::equal(copy->encode(), encoded),
              "an object of kind={} changed: {}", get_value(T::kind), copy.status());
}

// Every hash page is all zeros.
Result<history::Chunk> decode_chunk(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(const history::ChunkHeader header, history::ChunkHeader::decode(bytes));
  std::vector<Buffer> pages;
  pages.reserve(header.paged_ranges.size());
  for (const history::PagedRange& range : header.paged_ranges) {
    pages.push_back(Buffer::allocate_zeroed(std::min(range.hash_count * sizeof(Hash), block_size)));
  }
  return history::Chunk::decode(header, pages);
}

void check_chunk(ByteSpan bytes) {
  const Result<history::Chunk> chunk = decode_chunk(bytes);
  if (!chunk.ok()) return;
  history::ChunkEncoder encoder(chunk->start);
  std::vector<history::Extent> extents;
  for (const history::HistoryEntry& entry : chunk->entries) {
    encoder.add_entry(entry);
    history::append_extents(entry, 0, extents);
  }
  const Result<history::Chunk> copy = decode_chunk(encoder.to_buffer());
  VARVE_CHECK(copy.ok() && copy->entries.size() == chunk->entries.size(), "a chunk changed: {}",
              copy.status());
}

void check_leaf_search(ByteSpan bytes) {
  const Result<history::LayerLeaf> leaf = history::LayerLeaf::decode(bytes);
  if (!leaf.ok()) return;
  history::ExtentCursor cursor(leaf->extents);
  for (uint64_t block = 0; block < leaf->extents.get_end_block(); block = 2 * block + 1) {
    cursor.seek(block);
    if (cursor.get_extent().is_zero) continue;
    const uint64_t hash_index = cursor.get_hash_index(cursor.get_extent().end_block - 1);
    VARVE_CHECK(hash_index / leaf->hashes_per_page < leaf->hash_pages.size(),
                "hash_index={} has no page", hash_index);
  }
}

}  // namespace
}  // namespace varve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace varve;
  const ByteSpan bytes = std::as_bytes(std::span(data, size));
  check_round_trip<history::DiskHead>(bytes);
  check_round_trip<history::Interval>(bytes);
  check_round_trip<history::TreePage>(bytes);
  check_round_trip<history::LayerLeaf>(bytes);
  check_chunk(bytes);
  check_leaf_search(bytes);
  history::HashPage::decode(bytes).IgnoreError();
  return 0;
}
