#pragma once

#include "store/pack/pack_format.h"

namespace varve::store {

// Assembles one data extent in an aligned buffer. A record is copied when it is added, while its
// bytes are in the processor's cache. The directory, whose size is known only at the end, is then
// put in front of the records.
class ExtentBuilder {
 public:
  // Bounds the time for which publishing an extent occupies the event loop.
  static constexpr size_t max_object_count = 4096;

  // Has space for record_capacity bytes of records. Uses spare_buffer if that is large enough.
  ExtentBuilder(uint64_t record_capacity, Buffer spare_buffer);

  bool has_space_for(const EncodedObject& object) const;
  // Requires has_space_for(object). The address of the result does not change.
  const PackEntry& add_object(const EncodedObject& object);
  // Completes header with the size, and returns the extent. Call it once, after the last object.
  Buffer finish(ExtentHeader& header);

  // The offsets are valid after finish.
  std::span<const PackEntry> get_entries() const { return entries_; }
  Buffer take_buffer() { return std::move(buffer_); }

 private:
  Buffer buffer_;
  uint64_t record_capacity_;
  uint64_t records_size_ = 0;
  std::vector<PackEntry> entries_;
};

}  // namespace varve::store
