#pragma once

#include <sys/mman.h>

#include "vhost/guest_memory.h"

namespace varve::vhost {

// Zeroed guest memory from address zero on. Its two regions are adjacent for the guest, but not in
// this process. The hypervisor's addresses are the guest's.
struct TestMemory {
  explicit TestMemory(uint64_t size) {
    VARVE_CHECK(::ftruncate(file.get_number(), static_cast<off_t>(size)) == 0, "size={}", size);
    mapping = FileMapping::create(file, {.size = size}).value();
    bytes = mapping.get_bytes();
    for (const uint64_t address : {uint64_t{0}, size / 2}) {
      const Status status = table->add_region({address, size / 2, address, address}, file);
      VARVE_CHECK(status.ok(), "{}", status);
    }
  }

  const FileDescriptor file{::memfd_create("guest", MFD_CLOEXEC)};
  FileMapping mapping;
  MutableByteSpan bytes;
  std::shared_ptr<GuestMemory> table = std::make_shared<GuestMemory>();
};

}  // namespace varve::vhost
