#pragma once

#include "meta/meta_store.h"
#include "store/object_store.h"

namespace varve::disk {

struct DiskRoots {
  std::vector<Hash>
      table_hashes;               // Objects to keep; the heads in them that count are listed below.
  std::vector<Hash> head_hashes;  // Of disks, deleted disks, images and pins; without duplicates.
};

// Returns the roots of garbage collection at revision, or an error if any is unreadable.
Task<Result<DiskRoots>> list_disk_roots(meta::MetaStore& meta, store::ObjectStore& store,
                                        meta::Revision revision);

}  // namespace varve::disk
