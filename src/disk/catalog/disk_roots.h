#pragma once

#include "meta/meta_store.h"
#include "store/object_store.h"

namespace varve::disk {

// Stands for the stored entries of all disks, which refer to blocks as a stream's log does.
inline constexpr StreamId stored_entries_stream_id{};

struct DiskRoots {
  // Objects to keep: tables, whose heads that count are in heads, and chunks of stored entries.
  std::vector<Hash> table_hashes;
  // The heads of disks, deleted disks, images, snapshots, intents and pins, each with the name to
  // report it by.
  std::vector<std::pair<Hash, std::string>> heads;
  std::vector<StreamId> stream_ids;  // Their logs may refer to blocks.
};

// Returns the roots of garbage collection at revision, or an error if any is unreadable.
Task<Result<DiskRoots>> list_disk_roots(meta::MetaStore& meta, store::ObjectStore& store,
                                        meta::Revision revision);

}  // namespace varve::disk
