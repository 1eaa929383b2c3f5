#include "vhost/inflight_region.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "runtime/uring_queue.h"

namespace varve::vhost {
namespace {

constexpr uint64_t format_version = 0x5641'5256'0000'0001;  // Another back end's region differs.
constexpr FileRange contents_range{.size = sizeof(InflightRegion::Contents)};

}  // namespace

// Only the pages in use take memory.
Result<InflightRegion> InflightRegion::create() {
  SharedDescriptor file =
      adopt_descriptor(::memfd_create("varve-inflight", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file->is_valid() || ::ftruncate(file->get_number(), contents_range.size) != 0 ||
      ::fcntl(file->get_number(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return make_error(StatusCode::kUnavailable, "cannot create an inflight region: {}",
                      format_errno(errno));
  }
  VARVE_ASSIGN_OR_RETURN(FileMapping mapping, FileMapping::create(*file, contents_range));
  InflightRegion region(std::move(file), std::move(mapping));
  region.get_contents().version = format_version;
  return region;
}

Result<InflightRegion> InflightRegion::reopen(SharedDescriptor file) {
  VARVE_ASSIGN_OR_RETURN(FileMapping mapping, FileMapping::create(*file, contents_range));
  InflightRegion region(std::move(file), std::move(mapping));
  if (const uint64_t version = region.get_contents().version; version != format_version) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the inflight region has version={:#x}, expected_version={:#x}", version,
                      format_version);
  }
  return region;
}

bool InflightRegion::has_file(const FileDescriptor& file) const {
  return get_file_identity(file) == get_file_identity(*file_);
}

}  // namespace varve::vhost
