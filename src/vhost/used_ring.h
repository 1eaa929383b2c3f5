#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace varve::vhost {

// The used ring of a split virtqueue (virtio 1.2, section 2.7.8). Its unpublished slots list the
// pending requests (docs/formats/gateway.md), so that the list migrates with the guest's memory.
//
// Invariant: after each store, recover_state finds exactly the heads that have been added and not
// published, apart from one that is being added. Thread: one event loop.
class UsedRing {
 public:
  static constexpr size_t alignment = 4;
  static size_t get_size_bytes(uint32_t slot_count, bool has_event_index);

  // slot_count is a power of two of at most max_queue_size. record_change is called before and
  // after each store, since the process can be killed on either side of it.
  UsedRing(uint32_t slot_count, std::function<void()> record_change);

  // Precedes the other calls, and follows each change of the mapping.
  void set_address(std::byte* address) { address_ = address; }
  // Follows the first set_address.
  void recover_state();

  uint16_t get_index() const { return index_; }
  uint16_t get_pending_count() const { return pending_count_; }
  bool is_pending(uint16_t head) const { return slots_by_head_[head] != no_slot; }

  // Precondition: head is below slot_count, and is not pending.
  void add_head(uint16_t head);
  // Returns a pending head to the guest. Without event indexes, the guest may omit its notification
  // of a request that it adds during the call.
  void publish_head(uint16_t head, uint32_t written_size);
  void store_event_index(uint16_t available_index);

 private:
  static constexpr uint16_t no_slot = UINT16_MAX;

  size_t get_slot_offset(uint16_t index) const;
  template <typename T>
  T load_field(size_t offset) const;
  template <typename T>
  void store_field(size_t offset, T value);
  void store_head(uint16_t index, uint32_t head);
  void store_tag(uint16_t index, uint16_t head);
  void assign_slot(uint16_t index, uint16_t head);

  const uint32_t slot_count_;
  const std::function<void()> record_change_;
  std::byte* address_ = nullptr;
  uint16_t index_ = 0;
  uint16_t pending_count_ = 0;
  // The guest can change its memory, so the list is read from there only by recover_state.
  std::vector<uint16_t> heads_by_slot_;
  std::vector<uint16_t> slots_by_head_;
};

}  // namespace varve::vhost
