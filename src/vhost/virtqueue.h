#pragma once

#include <optional>

#include "vhost/inflight_region.h"
#include "vhost/used_ring.h"

namespace varve::vhost {

// Ranges of guest memory that form one byte sequence. The guest can change the bytes at any time.
class GuestBuffer {
 public:
  struct Segment {
    uint64_t offset = 0;  // In the sequence.
    uint64_t guest_address = 0;
    MutableByteSpan bytes;
  };

  // Returns false if memory lacks a part of the range.
  bool append_range(const GuestMemory& memory, uint64_t guest_address, uint64_t size);

  uint64_t get_size() const { return size_; }
  std::span<const Segment> get_segments() const { return segments_; }
  // The bytes from offset to the end of its segment. Precondition: offset < get_size().
  MutableByteSpan get_contiguous_bytes(uint64_t offset) const;
  // Precondition of both: the range ends within the sequence.
  void read_bytes(uint64_t offset, MutableByteSpan destination) const;
  void write_bytes(uint64_t offset, ByteSpan source) const;

 private:
  std::vector<Segment> segments_;
  uint64_t size_ = 0;
};

// The buffers of one request.
struct DescriptorChain {
  std::shared_ptr<const GuestMemory> memory;
  GuestBuffer input;   // The device reads it.
  GuestBuffer output;  // The device writes it.
};

// The device's side of a split virtqueue (virtio 1.2, section 2.7). It trusts nothing in guest
// memory: it reads each value once, and returns kInvalidArgument if that is out of range.
//
// Invariant: each entry that has been taken from the available ring is either published or pending
// in the UsedRing, so the guest's memory alone says where to continue. The InflightQueue adds the
// numbers of the pending requests, with which a later process on this host applies each write once.
// Thread: one event loop.
class Virtqueue {
 public:
  // log and inflight outlive the queue. size is a power of two of at most max_queue_size.
  Virtqueue(uint32_t size, bool has_event_indexes, InflightQueue& inflight, const DirtyLog& log);
  Virtqueue(const Virtqueue&) = delete;

  // Precedes the other calls, and follows each change of its arguments.
  Status map_rings(std::shared_ptr<const GuestMemory> memory, const QueueAddresses& addresses);
  // Follows the first map_rings. Returns the heads that a former process has left incomplete. One
  // that was taken on another host gets InflightQueue::no_number.
  std::vector<uint16_t> recover_state();

  // Returns the head descriptor of the next request. If there is none, the guest is asked to notify
  // the device of the next.
  Result<std::optional<uint16_t>> peek_head();
  // Takes the request that peek_head has returned.
  void take_head(uint16_t head, uint64_t number);
  void set_number(uint16_t head, uint64_t number);
  uint64_t get_number(uint16_t head) const { return inflight_.numbers[head]; }
  Result<DescriptorChain> read_chain(uint16_t head) const;
  // Returns the request to the guest.
  void complete_head(uint16_t head, uint32_t written_size);
  // Whether the guest awaits an interrupt for the completions since the last call.
  bool take_interrupt();

  size_t get_inflight_count() const { return used_ring_.get_pending_count(); }
  uint16_t get_next_available_index() const {
    return used_ring_.get_index() + used_ring_.get_pending_count();
  }
  const GuestMemory& get_memory() const { return *memory_; }

 private:
  // The available ring has flags, its index, size_ elements, and the used ring's event index.
  static constexpr size_t index_offset = 2, elements_offset = 4;

  uint16_t load_available_field(size_t offset) const;
  void record_used_ring_change() const;

  const uint32_t size_;
  const bool has_event_indexes_;
  InflightQueue& inflight_;
  const DirtyLog& log_;
  std::shared_ptr<const GuestMemory> memory_;
  QueueAddresses addresses_;
  ByteSpan descriptors_;
  std::byte* available_ring_ = nullptr;
  UsedRing used_ring_;
  uint16_t interrupted_index_ = 0;  // The used ring's index at the last take_interrupt.
};

}  // namespace varve::vhost
