#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <vector>

#include "base/buffer.h"
#include "simulator/random.h"

namespace varve::simulator {

// The bytes of one simulated file, with every version that a power loss could leave. Pages are
// immutable and shared between copies, and all-zero pages take no memory.
class FileContents {
 public:
  // Identifies the changes that a sync covers: those made before it began.
  struct SyncPoint {
    uint64_t change_count;
    uint64_t size;
  };

  uint64_t get_size() const { return size_; }
  uint64_t get_used_bytes() const { return size_ - std::min(size_, hole_size_); }
  Buffer read(uint64_t offset, size_t size) const;
  // offset and data.size() are multiples of the page size. data must not change afterwards.
  void write(uint64_t offset, const Buffer& data);
  void punch_hole(uint64_t offset, uint64_t size);
  void resize(uint64_t size);

  void make_range_durable(uint64_t offset, size_t size);
  SyncPoint get_sync_point() const { return {change_count_, size_}; }
  void sync(SyncPoint point);
  // Keeps, drops or tears each change that is not durable. What remains is durable.
  void lose_unsynced_changes(Random& random);

  void flip_bit(uint64_t offset, int bit_index);
  // Reads of the page that contains offset fail until it is written again.
  void make_page_unreadable(uint64_t offset) {
    unreadable_offsets_.insert(align_down(offset, page_size));
  }
  bool is_readable(uint64_t offset, size_t size) const;
  // The offsets of the pages that are not all zero.
  std::vector<uint64_t> list_page_offsets() const;

 private:
  static constexpr size_t sector_size = 512;

  static constexpr size_t page_size = Buffer::direct_io_alignment;

  struct ReplacedPage {
    uint64_t change_number;  // Of the change that replaced it.
    Buffer bytes;
  };

  // An empty Buffer is an all-zero page.
  Buffer get_page(uint64_t offset) const;
  Buffer copy_page(uint64_t offset) const;
  void set_page(uint64_t offset, Buffer bytes);
  void replace_page(uint64_t offset, Buffer bytes);
  void keep_first_unsynced_sector();
  void tear_page(uint64_t offset, const std::vector<ReplacedPage>& versions, Random& random);

  uint64_t size_ = 0;
  uint64_t hole_size_ = 0;
  uint64_t durable_size_ = 0;
  uint64_t change_count_ = 0;
  absl::btree_map<uint64_t, Buffer> pages_;
  std::set<uint64_t> unreadable_offsets_;
  absl::btree_map<uint64_t, std::vector<ReplacedPage>> unsynced_pages_;  // Oldest first.
};

}  // namespace varve::simulator
