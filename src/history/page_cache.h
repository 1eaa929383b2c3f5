#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/hash.h"
#include "history/object_format.h"

namespace varve::history {

// A parsed, immutable object. A subclass T has T::kind and `static Result<T> decode(ByteSpan)`.
struct Page {
  virtual ~Page() = default;
  virtual size_t get_memory_size() const = 0;

 protected:
  // Declared so that subclasses keep their implicit move operations.
  Page() = default;
  Page(const Page&) = default;
  Page& operator=(const Page&) = default;
};

using PageKey = std::pair<ObjectKind, Hash>;

// Parsed pages, evicted by the CLOCK algorithm. A page to which another owner holds a shared_ptr is
// not evicted. A hit says nothing about whether the store still has, or ever had, the object.
// Thread: one event loop.
class PageCache {
 public:
  explicit PageCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss. The result is valid until the next insert.
  const std::shared_ptr<const Page>* find(const PageKey& key) {
    const auto slot = slots_.find(key);
    if (slot == slots_.end()) return nullptr;
    slot->second.is_referenced = true;
    return &slot->second.page;
  }
  // Returns null on a miss. It does not delay the page's eviction.
  std::shared_ptr<const Page> peek(const PageKey& key) const {
    const auto slot = slots_.find(key);
    return slot == slots_.end() ? nullptr : slot->second.page;
  }
  void insert(const PageKey& key, std::shared_ptr<const Page> page);
  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

 private:
  struct Slot {
    std::shared_ptr<const Page> page;
    bool is_referenced = false;
  };

  void evict_pages();

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  absl::flat_hash_map<PageKey, Slot> slots_;
  std::deque<PageKey> clock_order_;
};

}  // namespace varve::history
