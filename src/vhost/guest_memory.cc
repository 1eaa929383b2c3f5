#include "vhost/guest_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "base/units.h"
#include "runtime/uring_queue.h"

namespace varve::vhost {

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
  result.mapping_.reset(address, [size](void* start) { ::munmap(start, size); });
  result.bytes_ = {static_cast<std::byte*>(address) + leading_size, range.size};
  return result;
}

Status GuestMemory::add_region(const RegionDescription& description, const FileDescriptor& file) {
  VARVE_ASSIGN_OR_RETURN(FileMapping mapping,
                         FileMapping::create(file, {description.size, description.file_offset}));
  regions_.push_back({description, std::move(mapping)});
  return {};
}

MutableByteSpan GuestMemory::find_range(uint64_t RegionDescription::* start, uint64_t address,
                                        uint64_t size) const {
  for (const auto& [description, mapping] : regions_) {
    if (const uint64_t offset = address - description.*start; offset < description.size)
      return mapping.get_bytes().subspan(offset, std::min(size, description.size - offset));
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
