#pragma once

#include "store/pack/local_store_files.h"

namespace varve::store {

struct PackListing {
  std::vector<PackEntry> entries;  // By ordinal.
  uint64_t file_size = 0;
  uint64_t intact_length = 0;  // No damaged or torn extent was found below it.
  // Set if something before the last extent is invalid, or if a sector is unreadable. A torn write
  // causes neither.
  bool has_damage = false;
  bool has_footer = false;
};

// Lists a pack from its footer. Without an intact footer it verifies every extent and record, and
// continues after damage. store_id is the salt to expect if the first header is damaged.
// With check_device, an unreadable sector of a readable device is damage rather than an error.
Task<Result<PackListing>> read_pack_listing(File& file, PackId pack_id, StoreId store_id,
                                            DeviceCheck check_device = {});

}  // namespace varve::store
