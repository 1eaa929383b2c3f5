#pragma once

#include "base/project_name.h"
#include "disk/catalog/catalog.h"

// Lists disks through the indexes of their names, at a cost that follows the size of the result.
namespace varve::disk {

// Exists once every image that was created before the image index existed has been added to it.
inline constexpr const char* image_index_complete_key = "image_index_complete";

enum class DiskKind {
  disk,
  image,
  deleted_disk,
  deleted_image,
  published_image,  // Of every project.
  any_live,         // The only kind that includes temporary disks.
};

struct DiskFilter {
  std::string project_name = std::string(default_project_name);
  DiskKind kind = DiskKind::disk;
  // The scoped name and the id of the last record of the previous page.
  std::string after_name = {};
  uint64_t after_id = 0;
  size_t max_count = SIZE_MAX;
  bool includes_staging_disks = false;  // See base/staging_name.h.
};

struct DiskPage {
  std::vector<DiskRecord> records;  // In the order of the index. They must not be written.
  bool has_more = false;
};

// Reads the index at revision, or at the current one if that is zero. No record is older. A page
// has all new disks of an operation that belong into it, or none.
Task<Result<DiskPage>> list_disk_page(meta::MetaStore& meta, DiskFilter filter,
                                      meta::Revision revision = {});

// Returns the scoped names of all disks and images that are neither deleted nor temporary.
Task<Result<std::vector<std::string>>> list_live_names(meta::MetaStore& meta);

// Returns the streams that own any of records.
Task<Result<StreamRecords>> read_owner_streams(meta::MetaStore& meta,
                                               const std::vector<DiskRecord>& records);

// Adds the images that were created before the index existed. Reads the whole catalog.
Task<Status> complete_image_index(meta::MetaStore& meta);

}  // namespace varve::disk
