#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"

namespace varve {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Returns the end of the copy. std::ranges::copy of libstdc++ 12 copies const bytes in a loop, at a
// third of this speed.
inline std::byte* copy_bytes(ByteSpan source, std::byte* destination) {
  if (!source.empty()) std::memcpy(destination, source.data(), source.size());
  return destination + source.size();
}

// A reference-counted byte range. Copies and slices share one allocation and keep all of it alive,
// so a long-lived holder of a small slice should copy it.
// Thread: copies may be used and destroyed on different threads.
class Buffer {
 public:
  static constexpr size_t direct_io_alignment = 4096;

  // The contents are uninitialized.
  static Buffer allocate(size_t size);
  static Buffer allocate_aligned(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  Buffer() = default;
  Buffer(const Buffer& other) : storage_(other.storage_), data_(other.data_), size_(other.size_) {
    if (storage_ != nullptr) storage_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer() {
    if (storage_ != nullptr) release_storage();
  }

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::byte* begin() const { return data_; }
  std::byte* end() const { return data_ + size_; }
  MutableByteSpan get_span() const { return {data_, size_}; }
  // True if nothing else shares the allocation, so that it may be overwritten.
  bool is_unique() const {
    return storage_ != nullptr && storage_->reference_count.load(std::memory_order_acquire) == 1;
  }

  Buffer slice(size_t offset, size_t size) const {
    VARVE_CHECK(offset <= size_ && size <= size_ - offset,
                "offset={} size={} exceed buffer size={}", offset, size, size_);
    Buffer result(*this);
    result.data_ += offset;
    result.size_ = size;
    return result;
  }
  Buffer slice(size_t offset) const { return slice(offset, size_ - offset); }

 private:
  struct alignas(16) Storage {
    std::byte* get_data();

    std::atomic<uint32_t> reference_count = 1;
    bool is_detached = false;  // Otherwise the data follows this struct.
    bool is_aligned = false;
    union {
      size_t attached_size = 0;
      void* detached_data;
    };
  };

  void swap(Buffer& other) noexcept {
    std::swap(storage_, other.storage_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }
  // Makes this Buffer cover its new storage, which has size bytes.
  void cover_storage(size_t size);
  void release_storage();

  Storage* storage_ = nullptr;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

// Buffers that form one byte sequence, for scatter-gather I/O.
using BufferChain = std::vector<Buffer>;

size_t get_total_size(std::span<const Buffer> chain);
// Copies only if chain has more than one element.
Buffer concatenate_buffers(const BufferChain& chain);
bool is_all_zero(ByteSpan bytes);

}  // namespace varve
