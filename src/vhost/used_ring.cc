#include "vhost/used_ring.h"

#include <atomic>

#include "vhost/protocol.h"

namespace varve::vhost {
namespace {

// The ring has flags, its index, the slots and the event index. A slot has a head and a size.
constexpr size_t flags_offset = 0, index_offset = 2, slots_offset = 4;
constexpr size_t slot_size = 8, size_offset = 4;
// VIRTQ_USED_F_NO_NOTIFY. It is set only while the first unpublished slot is pending and may lack
// its tag, and is cleared by the store that publishes that slot.
constexpr uint16_t publishing_flag = 1;

// In place of the size, a pending slot has a tag: tag_prefix, a head, and the slot's ring index.
// The size of a request is far smaller.
constexpr uint32_t tag_prefix = 0xd4000000, tag_head_mask = (max_queue_size - 1) << 16;
static_assert((tag_prefix & tag_head_mask) == 0);

}  // namespace

size_t UsedRing::get_size_bytes(uint32_t slot_count, bool has_event_index) {
  return slots_offset + slot_count * slot_size + (has_event_index ? sizeof(uint16_t) : 0);
}

UsedRing::UsedRing(uint32_t slot_count, std::function<void()> record_change)
    : slot_count_(slot_count),
      record_change_(std::move(record_change)),
      heads_by_slot_(slot_count),
      slots_by_head_(slot_count, no_slot) {}

size_t UsedRing::get_slot_offset(uint16_t index) const {
  return slots_offset + index % slot_count_ * slot_size;
}

template <typename T>
T UsedRing::load_field(size_t offset) const {
  return std::atomic_ref(*reinterpret_cast<T*>(address_ + offset)).load();
}

template <typename T>
void UsedRing::store_field(size_t offset, T value) {
  record_change_();
  std::atomic_ref(*reinterpret_cast<T*>(address_ + offset)).store(value, std::memory_order_release);
  record_change_();
}

void UsedRing::store_head(uint16_t index, uint32_t head) {
  store_field(get_slot_offset(index), head);
}

void UsedRing::store_tag(uint16_t index, uint16_t head) {
  store_field(get_slot_offset(index) + size_offset, tag_prefix | uint32_t{head} << 16 | index);
}

void UsedRing::assign_slot(uint16_t index, uint16_t head) {
  slots_by_head_[head] = index % slot_count_;
  heads_by_slot_[index % slot_count_] = head;
}

void UsedRing::recover_state() {
  index_ = load_field<uint16_t>(index_offset);
  const bool is_publishing = load_field<uint16_t>(flags_offset) == publishing_flag;
  const auto load_tag = [&](uint16_t index) {
    return load_field<uint32_t>(get_slot_offset(index) + size_offset);
  };
  const auto has_tag = [&](uint16_t index) {
    return (load_tag(index) & ~tag_head_mask) == (tag_prefix | index);
  };
  if (!is_publishing && !has_tag(index_)) return;
  // The first slot comes last, since an interrupted publish_head may have copied its head.
  const uint16_t first_index = index_;
  uint16_t count = 1;
  for (; count < slot_count_ && has_tag(first_index + count); ++count) {
    const auto head = load_field<uint32_t>(get_slot_offset(first_index + count));
    if (head >= slot_count_ || is_pending(head)) break;
    assign_slot(first_index + count, head);
  }
  auto head = load_field<uint32_t>(get_slot_offset(first_index));
  if (head < slot_count_ && is_pending(head)) head = (load_tag(first_index) & tag_head_mask) >> 16;
  // Only a guest that has changed its ring leaves no valid head.
  if (head >= slot_count_ || is_pending(head)) return slots_by_head_.assign(slot_count_, no_slot);
  assign_slot(first_index, head);
  pending_count_ = count;
  store_head(first_index, head);
  store_tag(first_index, head);
  store_field<uint16_t>(flags_offset, 0);
}

// The slot is free: the guest has at most slot_count_ heads, pending or not yet taken back.
void UsedRing::add_head(uint16_t head) {
  const uint16_t index = index_ + pending_count_++;
  assign_slot(index, head);
  store_head(index, head);
  store_tag(index, head);
}

void UsedRing::publish_head(uint16_t head, uint32_t written_size) {
  if (const uint16_t first_head = heads_by_slot_[index_ % slot_count_]; first_head != head) {
    // The two heads swap their slots. Meanwhile only the tag has head.
    const uint16_t slot = slots_by_head_[head];
    store_tag(index_, head);
    store_head(slot, first_head);
    store_head(index_, head);
    assign_slot(slot, first_head);
  }
  store_field(flags_offset, publishing_flag);
  store_field(get_slot_offset(index_) + size_offset, written_size);
  slots_by_head_[head] = no_slot;
  --pending_count_;
  store_field(flags_offset, uint32_t{++index_} << 16);
}

void UsedRing::store_event_index(uint16_t available_index) {
  store_field(get_size_bytes(slot_count_, /*has_event_index=*/false), available_index);
}

}  // namespace varve::vhost
