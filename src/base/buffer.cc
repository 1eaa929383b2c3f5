#include "base/buffer.h"

#include <isa-l/mem_routines.h>

#include <algorithm>
#include <new>

#include "base/units.h"

namespace varve {

std::byte* Buffer::Storage::get_data() {
  return is_detached ? static_cast<std::byte*>(detached_data)
                     : reinterpret_cast<std::byte*>(this + 1);
}

void Buffer::cover_storage(size_t size) {
  data_ = storage_->get_data();
  size_ = size;
}

Buffer Buffer::allocate(size_t size) {
  // With its Storage, a block would take the allocator's next size class, of 5,120 bytes.
  const bool is_detached = size == block_size;
  Buffer buffer;
  buffer.storage_ = new (::operator new(sizeof(Storage) + (is_detached ? 0 : size))) Storage;
  buffer.storage_->is_detached = is_detached;
  if (is_detached) {
    buffer.storage_->detached_data = ::operator new(size);
  } else {
    buffer.storage_->attached_size = size;
  }
  buffer.cover_storage(size);
  return buffer;
}

Buffer Buffer::allocate_aligned(size_t size) {
  Buffer buffer = allocate(0);
  buffer.storage_->is_detached = buffer.storage_->is_aligned = true;
  buffer.storage_->detached_data = ::operator new(size, std::align_val_t{direct_io_alignment});
  buffer.cover_storage(size);
  return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer, std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

void Buffer::release_storage() {
  if (storage_->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (storage_->is_aligned) {
    ::operator delete(storage_->detached_data, std::align_val_t{direct_io_alignment});
  } else if (storage_->is_detached) {
    ::operator delete(storage_->detached_data, block_size);
  }
  ::operator delete(storage_,
                    sizeof(Storage) + (storage_->is_detached ? 0 : storage_->attached_size));
}

size_t get_total_size(std::span<const Buffer> chain) {
  size_t total_size = 0;
  for (const Buffer& buffer : chain) total_size += buffer.size();
  return total_size;
}

Buffer concatenate_buffers(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer result = Buffer::allocate(get_total_size(chain));
  std::byte* destination = result.data();
  for (const Buffer& buffer : chain) destination = copy_bytes(buffer, destination);
  return result;
}

bool is_all_zero(ByteSpan bytes) {
  return isal_zero_detect(const_cast<std::byte*>(bytes.data()), bytes.size()) == 0;
}

}  // namespace varve
