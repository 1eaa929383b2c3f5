#pragma once

#include <array>

#include "vhost/guest_memory.h"

namespace varve::vhost {

// The requests that have been taken from one queue and are not complete.
struct InflightQueue {
  // That of a request that was refused or taken on another host. It gets a new number when it is
  // submitted.
  static constexpr uint64_t no_number = UINT64_MAX;

  // Zero, or the request that is being completed: 1 << 32 | the used ring's next index << 16 |
  // head.
  uint64_t completion = 0;
  std::array<uint64_t, max_queue_size> numbers{};  // By head descriptor. Zero if it is free.
};

// Memory that the hypervisor holds across restarts of this process, and that the guest cannot
// reach (docs/formats/gateway.md). The process may be killed at any instruction, so each change
// takes effect by one store.
class InflightRegion {
 public:
  struct Contents {
    uint64_t version = 0;
    uint64_t last_number = 0;
    uint64_t announced_size_bytes = 0;  // The hypervisor knows that the disk has this size.
    uint64_t used_queue_count = 0;      // No later queue has ever been started.
    alignas(uint64_t) std::array<std::byte, 4064> disk_state{};  // Zero until the Disk uses it.
    std::array<InflightQueue, max_queue_count> queues;
  };

  static Result<InflightRegion> create();
  static Result<InflightRegion> reopen(SharedDescriptor file);

  Contents& get_contents() const {
    return *reinterpret_cast<Contents*>(mapping_.get_bytes().data());
  }
  const SharedDescriptor& get_file() const { return file_; }
  bool has_file(const FileDescriptor& file) const;

 private:
  InflightRegion(SharedDescriptor file, FileMapping mapping)
      : file_(std::move(file)), mapping_(std::move(mapping)) {}

  SharedDescriptor file_;
  FileMapping mapping_;
};

// Another process reads the region only after this one has ended, so only the compiler could
// reorder the stores.
inline void store_in_order(uint64_t& field, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(field).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace varve::vhost
