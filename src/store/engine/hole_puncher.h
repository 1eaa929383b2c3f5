#pragma once

#include "store/engine/hole_tokens.h"
#include "store/pack/pack_reader.h"

namespace varve::store {

// Frees the space of deleted fragments in place. The collection of stripes has already copied their
// live blocks, and compacting their packs would copy the neighbouring fragments a second time.
// Invariant: a hole is only in a record whose deletion is saved.
class HolePuncher {
 public:
  HolePuncher(StoreFiles& files, PackTable& table, HoleTokens& tokens)
      : files_(files), table_(table), tokens_(tokens) {}

  // A restart forgets the record, which is then left to compaction.
  void add_deleted_record(const IndexEntry& entry);
  // Leaves the records of open packs for a later call. No pack may be erased meanwhile.
  Task<Status> punch_holes(CompactionResult& result);

 private:
  Task<Status> punch_pack(PackId pack_id, std::span<const Location> locations,
                          CompactionResult& result);

  StoreFiles& files_;
  PackTable& table_;
  HoleTokens& tokens_;
  std::map<PackId, std::vector<Location>> deleted_records_;
};

// Makes the entries of listing unreadable whose records have a hole. A pack needs this if its saved
// state is missing or may be older than its holes, since its footer still lists them.
Task<Status> exclude_holes(File& file, PackListing& listing, DeviceCheck check_device);

}  // namespace varve::store
