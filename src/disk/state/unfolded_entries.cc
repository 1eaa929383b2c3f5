#include "disk/state/unfolded_entries.h"

#include "base/hash.h"
#include "log/payload_compression.h"

namespace varve::disk {
namespace {

// Keeps the last blocks that it decompressed, which the next patch of their entry often needs.
class PayloadReader {
 public:
  Buffer copy_range(const UnfoldedEntry& entry, ByteRange range) {
    const log::EntryHeader& header = entry.header;
    if (entry.payload.size() == header.length)
      return Buffer::copy_from(entry.payload.slice(range.begin - header.offset, range.size()));
    if (header.sequence != sequence_ || range.begin < range_.begin || range.end > range_.end) {
      sequence_ = header.sequence;
      range_ = entry.get_range().intersect(
          {range.get_first_block() * block_size, range.get_end_block() * block_size});
      blocks_ = log::read_payload_range(entry.payload, header.length, range_.begin - header.offset,
                                        range_.size());
    }
    if (range.size() == range_.size()) return blocks_;
    return Buffer::copy_from(blocks_.slice(range.begin - range_.begin, range.size()));
  }

 private:
  SequenceNumber sequence_{};
  ByteRange range_;
  Buffer blocks_;
};

}  // namespace

void UnfoldedEntries::append(UnfoldedEntry entry) {
  VARVE_CHECK(entry.header.sequence == get_next(get_last_sequence()),
              "sequence={} does not follow last_sequence={}", entry.header.sequence,
              get_last_sequence());
  entries_.push_back(std::move(entry));
}

// Indexing waits for a read, or for enough entries that the B-tree stays in the processor's cache.
void UnfoldedEntries::make_visible(SequenceNumber sequence) {
  constexpr uint64_t max_unindexed_count = 1024;
  visible_sequence_ = std::max(visible_sequence_, sequence);
  if (visible_sequence_ >= get_next(indexed_sequence_, max_unindexed_count))
    index_visible_entries();
}

void UnfoldedEntries::index_visible_entries() {
  while (indexed_sequence_ < visible_sequence_) {
    indexed_sequence_ = get_next(indexed_sequence_);
    insert_extent(get_entry(indexed_sequence_).get_range(), indexed_sequence_);
  }
}

void UnfoldedEntries::insert_extent(ByteRange range, SequenceNumber sequence) {
  auto next = extents_.upper_bound(range.begin);
  if (next != extents_.end() && next->second.begin < range.begin) {
    const Extent prefix = next->second;
    next->second.begin = range.begin;
    next = std::next(extents_.emplace_hint(next, range.begin, prefix));
  }
  while (next != extents_.end() && next->first <= range.end) next = extents_.erase(next);
  if (next != extents_.end()) next->second.begin = std::max(next->second.begin, range.end);
  extents_.emplace_hint(next, range.end, Extent{range.begin, sequence});
}

void UnfoldedEntries::drop_folded(SequenceNumber sequence) {
  if (sequence == folded_sequence_) return;
  const uint64_t folded_count = get_value(sequence) - get_value(folded_sequence_);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(
                                                          std::min(folded_count, entries_.size())));
  folded_sequence_ = sequence;
  visible_sequence_ = std::max(visible_sequence_, sequence);
  indexed_sequence_ = std::max(indexed_sequence_, sequence);

  // Copying the survivors is faster than erasing most of a B-tree in place.
  absl::btree_map<uint64_t, Extent> remaining;
  for (const auto& extent : extents_) {
    if (extent.second.sequence > sequence) remaining.insert(remaining.end(), extent);
  }
  extents_ = std::move(remaining);
}

std::vector<Patch> UnfoldedEntries::find_patches(ByteRange range, size_t max_count) {
  index_visible_entries();
  std::vector<Patch> patches;
  for (auto extent = extents_.upper_bound(range.begin);
       extent != extents_.end() && extent->second.begin < range.end && patches.size() < max_count;
       ++extent) {
    const UnfoldedEntry& entry = get_entry(extent->second.sequence);
    Patch& patch = patches.emplace_back();
    patch.range = range.intersect({extent->second.begin, extent->first});
    patch.sequence = extent->second.sequence;
    patch.is_zero = entry.header.operation != Operation::write;
    patch.has_hashes = entry.header.has_reference;
  }
  return patches;
}

// The bytes are copied, because a slice would keep a whole payload or decompressed block allocated
// for as long as a client leaves its reply unread.
std::vector<Patch> UnfoldedEntries::get_patches(ByteRange range) {
  std::vector<Patch> patches = find_patches(range, SIZE_MAX);
  const auto is_unloaded = [&](const Patch& patch) {
    return get_entry(patch.sequence).lacks_payload();
  };
  if (std::ranges::any_of(patches, is_unloaded)) {
    std::erase_if(patches, std::not_fn(is_unloaded));
    return patches;
  }
  PayloadReader reader;
  for (Patch& patch : patches) {
    const UnfoldedEntry& entry = get_entry(patch.sequence);
    if (patch.is_zero) continue;
    if (patch.has_hashes) {
      const uint32_t skipped_bytes =
          (patch.range.get_first_block() - entry.get_range().get_first_block()) * block_size;
      patch.bytes = entry.payload.slice(log::get_reference_size(skipped_bytes),
                                        patch.range.get_block_count() * sizeof(Hash));
      if (!entry.header.has_locators) continue;
      patch.locators =
          entry.payload.slice(log::get_reference_size(entry.header.get_padded_length()) +
                                  skipped_bytes / block_size * sizeof(PackedLocator),
                              patch.range.get_block_count() * sizeof(PackedLocator));
    } else {
      patch.bytes = reader.copy_range(entry, patch.range);
    }
  }
  return patches;
}

}  // namespace varve::disk
