#include "vhost/guest_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"
#include "runtime/thread_pool.h"
#include "runtime/uring_queue.h"

namespace varve::vhost {
namespace {

// munmap holds the lock of the address space, for which the event loop's allocations wait.
constexpr uint64_t max_unmapped_size = 8 * mebibyte;

void release_pages(MutableByteSpan pages, uint64_t page_size) {
  const auto unmap_pages = [pages, step = align_up(max_unmapped_size, page_size)] {
    for (size_t offset = 0; offset < pages.size(); offset += step)
      ::munmap(&pages[offset], std::min(step, pages.size() - offset));
  };
  if (pages.size() <= max_unmapped_size) return unmap_pages();
  ThreadPool::get_blocking_pool().submit_job(unmap_pages);
}

}  // namespace

FileIdentity get_file_identity(const FileDescriptor& file) {
  struct stat attributes{};
  ::fstat(file.get_number(), &attributes);
  return {attributes.st_dev, attributes.st_ino};
}

Result<FileMapping> FileMapping::create(const FileDescriptor& file, FileRange range) {
  struct stat attributes{};
  ::fstat(file.get_number(), &attributes);
  const auto file_size = static_cast<uint64_t>(attributes.st_size);
  if (range.size == 0 || range.offset > file_size || range.size > file_size - range.offset) {
    return make_error(StatusCode::kInvalidArgument,
                      "offset={} size={} is no range of a shared file of file_size={}",
                      range.offset, range.size, file_size);
  }
  // On hugetlbfs, the block size is the page size.
  const uint64_t leading_size = range.offset % attributes.st_blksize;
  const uint64_t size = align_up(leading_size + range.size, uint64_t(attributes.st_blksize));
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                               file.get_number(), static_cast<off_t>(range.offset - leading_size));
  if (address == MAP_FAILED) {
    return make_error(StatusCode::kInvalidArgument, "cannot map offset={} size={}: {}",
                      range.offset, range.size, format_errno(errno));
  }
  ::madvise(address, size, MADV_DONTDUMP);
  FileMapping result;
  result.pages_ = {static_cast<std::byte*>(address), size};
  result.page_size_ = attributes.st_blksize;
  result.mapping_.reset(address, [pages = result.pages_, page_size = result.page_size_](void*) {
    release_pages(pages, page_size);
  });
  result.bytes_ = result.pages_.subspan(leading_size, range.size);
  return result;
}

Status GuestMemory::add_region(const RegionDescription& description, const FileDescriptor& file,
                               const GuestMemory& former_table) {
  const FileIdentity identity = get_file_identity(file);
  for (const auto& [former, contents] : former_table.regions_) {
    if (contents->identity == identity && former.file_offset == description.file_offset &&
        former.size == description.size) {
      regions_.push_back({description, contents});
      return {};
    }
  }
  VARVE_ASSIGN_OR_RETURN(FileMapping mapping,
                         FileMapping::create(file, {description.size, description.file_offset}));
  regions_.push_back({description, std::make_shared<GuardedMapping>(identity, std::move(mapping))});
  return {};
}

bool GuestMemory::has_fault() const {
  return std::ranges::any_of(
      regions_, [](const Region& region) { return region.contents->guard.has_fault(); });
}

void GuestMemory::probe_range(ByteSpan bytes) const {
  for (size_t offset = 0; offset < bytes.size() && !has_fault();) {
    const volatile std::byte* address = &bytes[offset];
    [[maybe_unused]] const std::byte value = *address;
    offset += DirtyLog::page_size - reinterpret_cast<uintptr_t>(address) % DirtyLog::page_size;
  }
}

MutableByteSpan GuestMemory::find_range(uint64_t RegionDescription::* start, uint64_t address,
                                        uint64_t size) const {
  for (const auto& [description, contents] : regions_) {
    if (const uint64_t offset = address - description.*start; offset < description.size)
      return contents->mapping.get_bytes().subspan(offset,
                                                   std::min(size, description.size - offset));
  }
  return {};
}

void DirtyLog::record_change(uint64_t guest_address, uint64_t size) const {
  if (!is_enabled_ || size == 0) return;
  const MutableByteSpan bitmap = bitmap_.get_bytes();
  const uint64_t end_page = std::min((guest_address + size - 1) / page_size + 1, 8 * bitmap.size());
  for (uint64_t page = guest_address / page_size; page < end_page; ++page)
    std::atomic_ref(reinterpret_cast<uint8_t&>(bitmap[page / 8])).fetch_or(1U << page % 8);
}

}  // namespace varve::vhost
