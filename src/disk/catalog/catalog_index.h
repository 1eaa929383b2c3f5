#pragma once

#include "disk/catalog/catalog.h"

// Reads images and deleted disks at a cost that does not depend on the number of other disks.
namespace varve::disk {

// Exists once every image that was created before the image index existed has been added to it.
inline constexpr const char* image_index_complete_key = "image_index_complete";

// Each returns all streams, and a superset of the disks that it names. The records are not from one
// revision, but none is older than the call.
Task<Result<CatalogSnapshot>> read_image_catalog(meta::MetaStore& meta);
Task<Result<CatalogSnapshot>> read_deleted_catalog(meta::MetaStore& meta);

// Adds the images that were created before the index existed. Reads the whole catalog.
Task<Status> complete_image_index(meta::MetaStore& meta);

}  // namespace varve::disk
