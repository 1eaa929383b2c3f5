#pragma once

#include <vector>

#include "disk/catalog/disk_record.pb.h"
#include "store/object_store.h"

namespace varve::disk {

// The heads of the disks that a stream owned at its latest fold: the object that the stream's root
// names.
class StreamTable {
 public:
  // Keeps the encoded table within max_object_size.
  static constexpr size_t max_disk_count = 20'000;

  // The zero root is the empty table.
  static Task<Result<StreamTable>> load(store::ObjectStore& store, Hash root);
  static Result<StreamTable> decode(ByteSpan bytes);
  Buffer encode() const;

  void set_head(DiskId disk_id, DiskEpoch epoch, const Hash& head_hash);
  // Returns the current head of a disk whose record names this table's stream as its owner.
  Result<Hash> resolve_head(const DiskRecord& record) const;

 private:
  struct Row {
    DiskEpoch epoch{};
    Hash head_hash;
  };

  // Sorted by disk. A table is decoded for each head that is read from it, so a row costs no
  // allocation.
  std::vector<std::pair<DiskId, Row>> rows_;
};

}  // namespace varve::disk
