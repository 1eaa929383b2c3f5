#include "store/pack/extent_builder.h"

#include <cstring>

namespace varve::store {

namespace {

// Fewer bytes of records are moved up to the directory, so that a small extent has no gap.
constexpr uint64_t min_records_size_for_gap = 256 * kibibyte;

uint64_t get_directory_capacity() {
  return align_up(get_max_directory_size(ExtentBuilder::max_object_count), io_alignment);
}

}  // namespace

ExtentBuilder::ExtentBuilder(uint64_t record_capacity, Buffer spare_buffer)
    : buffer_(std::move(spare_buffer)), record_capacity_(record_capacity) {
  const uint64_t size = get_directory_capacity() + align_up(record_capacity, io_alignment);
  if (buffer_.size() < size) buffer_ = Buffer::allocate_aligned(size);
  entries_.reserve(max_object_count);
}

bool ExtentBuilder::has_space_for(const EncodedObject& object) const {
  return entries_.size() < max_object_count &&
         records_size_ + get_record_size(object.bytes.size()) <= record_capacity_;
}

const PackEntry& ExtentBuilder::add_object(const EncodedObject& object) {
  if (object.bytes.empty()) {
    return entries_.emplace_back(PackEntry{object.hash, PackEntry::key_only_offset});
  }
  encode_record(object, buffer_.data() + get_directory_capacity() + records_size_);
  entries_.push_back({object.hash, static_cast<uint32_t>(records_size_),
                      static_cast<uint32_t>(object.bytes.size())});
  records_size_ += get_record_size(object.bytes.size());
  return entries_.back();
}

Buffer ExtentBuilder::finish(ExtentHeader& header) {
  const uint64_t directory_size = compute_directory_size(header.version, entries_);
  uint64_t records_offset = align_up(directory_size, io_alignment);
  const Buffer extent = buffer_.slice(get_directory_capacity() - records_offset);
  if (records_size_ < min_records_size_for_gap) {
    std::memmove(extent.data() + directory_size, extent.data() + records_offset, records_size_);
    records_offset = directory_size;
  }
  header.size = align_up(records_offset + records_size_, io_alignment);
  std::fill(extent.data() + directory_size, extent.data() + records_offset, std::byte{0});
  std::fill(extent.data() + records_offset + records_size_, extent.data() + header.size,
            std::byte{0});
  for (PackEntry& entry : entries_) {
    if (entry.stored_size != 0) entry.offset += header.offset + records_offset;
  }
  encode_extent_directory(header, entries_, extent.get_span());
  return extent.slice(0, header.size);
}

}  // namespace varve::store
