#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/file_descriptor.h"
#include "vhost/memory_fault_guard.h"
#include "vhost/protocol.h"

namespace varve::vhost {

using FileIdentity = std::pair<dev_t, ino_t>;
FileIdentity get_file_identity(const FileDescriptor& file);

// A shared, writable mapping of a part of a file. Copies share it. Unmapping a guest takes seconds,
// so a large one is unmapped by another thread.
class FileMapping {
 public:
  // Fails unless the file covers range, which must not be empty.
  static Result<FileMapping> create(const FileDescriptor& file, FileRange range);

  MutableByteSpan get_bytes() const { return bytes_; }
  // The whole pages that contain the bytes.
  MutableByteSpan get_pages() const { return pages_; }
  size_t get_page_size() const { return page_size_; }

 private:
  std::shared_ptr<void> mapping_;
  MutableByteSpan pages_;
  size_t page_size_ = 0;
  MutableByteSpan bytes_;
};

// One version of a guest's memory table. A request keeps the version that it has started with, so
// its pointers stay valid when the hypervisor replaces the table.
class GuestMemory {
 public:
  // Shares the mapping with former_table if that has the same range of the same file.
  Status add_region(const RegionDescription& description, const FileDescriptor& file,
                    const GuestMemory& former_table = {});
  // See MemoryFaultGuard.
  bool has_fault() const;
  // Reads each page of bytes, until a fault. The kernel would fail a send from such a page.
  void probe_range(ByteSpan bytes) const;

  // These return the longest prefix of the range that one region has, which may be empty.
  MutableByteSpan find_guest_range(uint64_t address, uint64_t size) const {
    return find_range(&RegionDescription::guest_address, address, size);
  }
  MutableByteSpan find_hypervisor_range(uint64_t address, uint64_t size) const {
    return find_range(&RegionDescription::hypervisor_address, address, size);
  }

 private:
  struct GuardedMapping {
    GuardedMapping(FileIdentity file_identity, FileMapping file_mapping)
        : identity(std::move(file_identity)),
          mapping(std::move(file_mapping)),
          guard(mapping.get_pages(), mapping.get_page_size()) {}

    const FileIdentity identity;
    const FileMapping mapping;
    MemoryFaultGuard guard;
  };
  struct Region {
    RegionDescription description;
    std::shared_ptr<GuardedMapping> contents;
  };

  MutableByteSpan find_range(uint64_t RegionDescription::* start, uint64_t address,
                             uint64_t size) const;

  std::vector<Region> regions_;
};

// The bitmap from which a migration learns which pages of the guest this process has changed.
class DirtyLog {
 public:
  static constexpr uint64_t page_size = 4096;

  void set_bitmap(FileMapping bitmap) { bitmap_ = std::move(bitmap); }
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // False if a change of the guest's memory could not be recorded now.
  bool is_ready() const { return !is_enabled_ || !bitmap_.get_bytes().empty(); }
  // Follows the change. The bitmap covers all memory that the guest has, so any page beyond it is
  // ignored.
  void record_change(uint64_t guest_address, uint64_t size) const;

 private:
  FileMapping bitmap_;
  bool is_enabled_ = false;
};

}  // namespace varve::vhost
