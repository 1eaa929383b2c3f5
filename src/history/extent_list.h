#pragma once

#include "history/extent.h"
#include "history/object_format.h"

namespace varve::history {

// Ascending, disjoint extents without their hashes, in about two bytes each for random writes and
// three for a run of any length. It is searched in encoded form, and serves as an exact filter.
// The stored blocks are numbered from zero in address order; that number is their hash index.
class ExtentList {
 public:
  static constexpr size_t extents_per_group = 16;

  // An invalid list invalidates reader.
  static ExtentList read(ByteReader& reader);
  void write(ByteWriter& writer) const;

  uint64_t get_extent_count() const { return extent_count_; }
  uint64_t get_stored_block_count() const { return stored_block_count_; }
  uint64_t get_end_block() const { return end_block_; }
  size_t get_memory_size() const { return bytes_.size() + groups_.capacity() * sizeof(Group); }

 private:
  friend class ExtentListBuilder;
  friend class ExtentCursor;

  // The state of the decoder before a group of extents.
  struct Group {
    uint64_t previous_end_block = 0;
    uint32_t byte_offset = 0;
    uint32_t hash_index = 0;
  };

  static Extent decode_extent(ByteReader& reader, uint64_t previous_end_block) {
    const uint64_t word = reader.read_varint();
    const uint64_t first_block = previous_end_block + (word >> 2);
    const uint64_t block_count = (word & 1) != 0 ? reader.read_varint() : 1;
    return {.first_block = first_block,
            .end_block = first_block + block_count,
            .is_zero = (word & 2) != 0};
  }
  void index_extent(const Extent& extent, size_t byte_offset);

  Buffer bytes_;
  std::vector<Group> groups_;
  uint64_t extent_count_ = 0;
  uint64_t stored_block_count_ = 0;
  uint64_t end_block_ = 0;
};

class ExtentListBuilder {
 public:
  // Extents arrive in ascending order. Adjacent ones of the same type are joined.
  void add_extent(const Extent& extent);
  uint64_t get_extent_count() const { return list_.extent_count_ + (has_pending_extent() ? 1 : 0); }
  // Leaves the builder empty.
  ExtentList finish();

 private:
  bool has_pending_extent() const { return pending_.get_block_count() > 0; }
  void encode_pending_extent();

  ExtentList list_;
  ByteWriter writer_;
  Extent pending_;
};

// Moves forward through an ExtentList, which must outlive it. After the last extent, the current
// one is empty and starts at UINT64_MAX.
class ExtentCursor {
 public:
  explicit ExtentCursor(const ExtentList& list) : list_(&list), reader_(list.bytes_) {}

  // Moves to the first extent that ends after block, unless the cursor is already past it.
  void seek(uint64_t block) {
    if (block >= extent_.end_block) seek_forward(block);
  }
  void advance() {
    hash_index_ += extent_.is_zero ? 0 : extent_.get_block_count();
    ++decoded_count_;
    extent_ = reader_.get_remaining_size() > 0
                  ? ExtentList::decode_extent(reader_, extent_.end_block)
                  : Extent{.first_block = UINT64_MAX, .end_block = UINT64_MAX};
  }

  // These are valid after the first seek.
  const Extent& get_extent() const { return extent_; }
  // Precondition: block is in the current extent, which is stored.
  uint64_t get_hash_index(uint64_t block) const {
    return hash_index_ + (block - extent_.first_block);
  }
  // Returns an address, at or after the current extent's end, before which at most group_count
  // groups of extents remain.
  uint64_t get_address_ahead(size_t group_count) const;

 private:
  // Returns the last of groups that starts at or before block, as the first does.
  static const ExtentList::Group* find_group(std::span<const ExtentList::Group> groups,
                                             uint64_t block);
  void seek_forward(uint64_t block);

  const ExtentList* list_;
  ByteReader reader_;
  Extent extent_;
  uint64_t hash_index_ = 0;
  size_t decoded_count_ = 0;
};

}  // namespace varve::history
