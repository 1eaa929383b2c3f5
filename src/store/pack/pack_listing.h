#pragma once

#include "runtime/file_system.h"
#include "store/pack/pack_format.h"

namespace varve::store {

struct PackListing {
  std::vector<PackEntry> entries;  // By ordinal.
  uint64_t file_size = 0;
  // Set if something before the last extent is unreadable, which a torn write cannot cause.
  bool has_damage = false;
};

// Lists a pack from its footer. Without an intact footer it verifies every extent and record, and
// continues after damage. store_id is the salt to expect if the first header is damaged.
Task<Result<PackListing>> read_pack_listing(File& file, PackId pack_id, StoreId store_id);

}  // namespace varve::store
