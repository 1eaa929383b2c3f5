#include "vhost/virtqueue.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/safety_rule.h"

namespace varve::vhost {
namespace {

// <linux/virtio_ring.h> does not compile as C++.
struct Descriptor {
  static constexpr uint16_t has_next = 1, is_writable = 2, is_indirect = 4;

  uint64_t address = 0;
  uint32_t size = 0;
  uint16_t flags = 0;
  uint16_t next = 0;
};
constexpr uint16_t no_interrupt_flag = 1;
constexpr uint64_t completion_flag = uint64_t{1} << 32;

template <typename... Arguments>
Status make_ring_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// The fence keeps the compiler from reading guest memory again instead of the copy.
void copy_from_guest(ByteSpan source, std::byte* destination) {
  copy_bytes(source, destination);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

std::atomic_ref<uint16_t> get_field(std::byte* address) {
  return std::atomic_ref(*reinterpret_cast<uint16_t*>(address));
}

}  // namespace

bool GuestBuffer::append_range(const GuestMemory& memory, uint64_t guest_address, uint64_t size) {
  while (size > 0) {
    const MutableByteSpan bytes = memory.find_guest_range(guest_address, size);
    if (bytes.empty()) return false;
    segments_.push_back({size_, guest_address, bytes});
    size_ += bytes.size();
    guest_address += bytes.size();
    size -= bytes.size();
  }
  return true;
}

MutableByteSpan GuestBuffer::get_contiguous_bytes(uint64_t offset) const {
  VARVE_CHECK(offset < size_, "offset={} is not below size={}", offset, size_);
  const Segment& segment = std::ranges::upper_bound(segments_, offset, {}, &Segment::offset)[-1];
  return segment.bytes.subspan(offset - segment.offset);
}

void GuestBuffer::read_bytes(uint64_t offset, MutableByteSpan destination) const {
  for (size_t copied_size = 0; copied_size < destination.size();) {
    const ByteSpan bytes = get_contiguous_bytes(offset + copied_size);
    const size_t size = std::min(bytes.size(), destination.size() - copied_size);
    copy_from_guest(bytes.first(size), destination.data() + copied_size);
    copied_size += size;
  }
}

void GuestBuffer::write_bytes(uint64_t offset, ByteSpan source) const {
  for (size_t copied_size = 0; copied_size < source.size();) {
    const MutableByteSpan bytes = get_contiguous_bytes(offset + copied_size);
    const size_t size = std::min(bytes.size(), source.size() - copied_size);
    copy_bytes(source.subspan(copied_size, size), bytes.data());
    copied_size += size;
  }
}

Virtqueue::Virtqueue(uint32_t size, bool has_event_indexes, InflightQueue& inflight,
                     const DirtyLog& log)
    : size_(size),
      has_event_indexes_(has_event_indexes),
      inflight_(inflight),
      log_(log),
      used_ring_(size, [this] { record_used_ring_change(); }) {}

Status Virtqueue::map_rings(std::shared_ptr<const GuestMemory> memory,
                            const QueueAddresses& addresses) {
  const auto find_ring = [&](uint64_t address, uint64_t size,
                             size_t alignment = alignof(uint16_t)) {
    const MutableByteSpan bytes = memory->find_hypervisor_range(address, size);
    const bool is_aligned = reinterpret_cast<uintptr_t>(bytes.data()) % alignment == 0;
    return bytes.size() == size && is_aligned ? bytes.data() : nullptr;
  };
  const size_t table_size = size_ * sizeof(Descriptor);
  const size_t fixed_size = elements_offset + (has_event_indexes_ ? sizeof(uint16_t) : 0);
  const std::byte* descriptors = find_ring(addresses.descriptors, table_size);
  std::byte* available_ring =
      find_ring(addresses.available_ring, fixed_size + size_ * sizeof(uint16_t));
  std::byte* used_ring =
      find_ring(addresses.used_ring, UsedRing::get_size_bytes(size_, has_event_indexes_),
                UsedRing::alignment);
  if (descriptors == nullptr || available_ring == nullptr || used_ring == nullptr) {
    return make_ring_error(
        "a ring of queue_index={} is misaligned or not in shared memory; the VM needs a memory "
        "backend with share=on",
        addresses.index);
  }
  memory_ = std::move(memory);
  addresses_ = addresses;
  descriptors_ = {descriptors, table_size};
  available_ring_ = available_ring;
  used_ring_.set_address(used_ring);
  return {};
}

std::vector<uint16_t> Virtqueue::recover_state() {
  used_ring_.recover_state();
  interrupted_index_ = used_ring_.get_index();
  const uint64_t completion = inflight_.completion;
  if (completion != 0 && uint16_t(completion >> 16) == used_ring_.get_index() &&
      is_rule_enforced("vhost.recovery_finishes_completion")) {
    store_in_order(inflight_.numbers[completion % max_queue_size], 0);
  }
  store_in_order(inflight_.completion, 0);
  std::vector<uint16_t> heads;
  for (uint32_t head = 0; head < size_; ++head) {
    if (!used_ring_.is_pending(head)) {
      if (inflight_.numbers[head] == 0) continue;
      used_ring_.add_head(head);  // A gateway of cluster version 3 has taken it.
    }
    if (inflight_.numbers[head] == 0) set_number(head, InflightQueue::no_number);
    heads.push_back(head);
  }
  return heads;
}

uint16_t Virtqueue::load_available_field(size_t offset) const {
  return get_field(available_ring_ + offset).load(std::memory_order_acquire);
}

void Virtqueue::record_used_ring_change() const {
  if ((addresses_.flags & QueueAddresses::log_flag) != 0)
    log_.record_change(addresses_.logged_used_ring,
                       UsedRing::get_size_bytes(size_, has_event_indexes_));
}

Result<std::optional<uint16_t>> Virtqueue::peek_head() {
  const uint16_t next_index = get_next_available_index();
  uint16_t end_index = load_available_field(index_offset);
  if (end_index == next_index && has_event_indexes_) {
    used_ring_.store_event_index(next_index);
    // The guest may have added a request before it saw that store.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    end_index = load_available_field(index_offset);
  }
  if (end_index == next_index) return std::nullopt;
  if (uint16_t(end_index - next_index) > size_) {
    return make_ring_error("available_index={} is more than size={} past next_index={}", end_index,
                           size_, next_index);
  }
  const uint16_t head =
      load_available_field(elements_offset + next_index % size_ * sizeof(uint16_t));
  if (head >= size_ || used_ring_.is_pending(head))
    return make_ring_error("head={} is in use, or not below size={}", head, size_);
  return head;
}

void Virtqueue::take_head(uint16_t head, uint64_t number) {
  used_ring_.add_head(head);
  set_number(head, number);
}

void Virtqueue::set_number(uint16_t head, uint64_t number) {
  store_in_order(inflight_.numbers[head], number);
}

Result<DescriptorChain> Virtqueue::read_chain(uint16_t head) const {
  DescriptorChain chain{.memory = memory_};
  std::optional<GuestBuffer> indirect_table;
  uint64_t index = head;
  // A longer chain has a cycle, or is longer than any queue.
  for (uint32_t count = 0; count <= max_queue_size; ++count) {
    const uint64_t offset = index * sizeof(Descriptor);
    const uint64_t table_size = indirect_table ? indirect_table->get_size() : descriptors_.size();
    if (offset + sizeof(Descriptor) > table_size)
      return make_ring_error("descriptor index={} is outside table_size={}", index, table_size);
    Descriptor descriptor;
    const MutableByteSpan copy = std::as_writable_bytes(std::span(&descriptor, 1));
    if (indirect_table) {
      indirect_table->read_bytes(offset, copy);
    } else {
      copy_from_guest(descriptors_.subspan(offset, copy.size()), copy.data());
    }
    const bool is_indirect = (descriptor.flags & Descriptor::is_indirect) != 0;
    const bool is_writable = (descriptor.flags & Descriptor::is_writable) != 0;
    if (is_indirect ? indirect_table.has_value() : !is_writable && chain.output.get_size() > 0)
      return make_ring_error("descriptor index={} cannot have flags={}", index, descriptor.flags);
    GuestBuffer& buffer = is_indirect   ? indirect_table.emplace()
                          : is_writable ? chain.output
                                        : chain.input;
    if (!buffer.append_range(*memory_, descriptor.address, descriptor.size)) {
      return make_ring_error("address={:#x} size={} is not in shared memory", descriptor.address,
                             descriptor.size);
    }
    if (!is_indirect && (descriptor.flags & Descriptor::has_next) == 0) return chain;
    index = is_indirect ? 0 : descriptor.next;
  }
  return make_ring_error("head={} has more than {} descriptors", head, max_queue_size);
}

// The store of the index completes the request. If the process is killed after it, recover_state
// frees the number.
void Virtqueue::complete_head(uint16_t head, uint32_t written_size) {
  const uint16_t next_index = used_ring_.get_index() + 1;
  store_in_order(inflight_.completion, completion_flag | uint64_t{next_index} << 16 | head);
  used_ring_.publish_head(head, written_size);
  set_number(head, 0);
  store_in_order(inflight_.completion, 0);
}

bool Virtqueue::take_interrupt() {
  const uint16_t used_index = used_ring_.get_index();
  const uint16_t count = used_index - std::exchange(interrupted_index_, used_index);
  // The guest asks for an interrupt before it reads the used ring's index for the last time.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_indexes_) return count > 0 && (load_available_field(0) & no_interrupt_flag) == 0;
  const uint16_t event_index = load_available_field(elements_offset + size_ * sizeof(uint16_t));
  return uint16_t(used_index - event_index - 1) < count;
}

}  // namespace varve::vhost
