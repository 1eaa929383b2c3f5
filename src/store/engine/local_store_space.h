#pragma once

#include "store/engine/pack_writer.h"

namespace varve::store {

// Decides which puts fit, and keeps the reserve file: an allocated file of one pack and a half,
// which compaction frees when another user of the device has taken the reserves, and up to half a
// pack more, which expiry frees. The compaction of stripes may borrow a third of the former.
class SpaceManager {
 public:
  SpaceManager(const LocalStoreOptions& options, StoreFiles& files, const PackTable& table,
               const IndexWriter& index, const PackWriter& writer)
      : options_(options), files_(files), table_(table), index_(index), writer_(writer) {}

  StoreUsage get_usage() const;
  Status admit_put(ObjectClass object_class, Priority priority, uint64_t byte_count);
  // Grows the reserve file ahead of the puts of the first pack. Frees its part for expiry, if such
  // a put would be refused. That happens at most once between two compactions. Likewise lends a
  // part to a put of the compaction of stripes, until the store has regained its reserves.
  Task<Status> prepare_put(ObjectClass object_class, Priority priority, uint64_t byte_count);
  // Reads the free space of the devices, and resizes the reserve file unless it is released.
  Task<Status> refresh();
  // The freed space admits no put.
  Task<Status> release_reserve_file();
  // Runs write with byte_count freed from the reserve file, which a later refresh takes back.
  Task<Status> write_with_reserve(uint64_t byte_count, Task<Status> write);
  // Lets the next refresh allocate the reserve file again. The compaction has freed freed_bytes.
  void end_reserve_file_release(uint64_t freed_bytes) {
    if (stripe_allowance_bytes_) *stripe_allowance_bytes_ += freed_bytes;
    is_reserve_file_released_ = false;
    expiry_allowance_bytes_.reset();
    expected_file_bytes_ = 0;
  }

 private:
  // Without the part for expiry, which counts as available.
  uint64_t get_target_reserve_file_size() const;
  // That size before a loan.
  uint64_t get_full_reserve_file_size() const;
  uint64_t get_loan_size() const;
  uint64_t get_expiry_part_size() const;
  Status check_admission(ObjectClass object_class, Priority priority, uint64_t byte_count) const;
  uint64_t get_reserved_bytes(ObjectClass object_class, Priority priority,
                              uint64_t capacity_bytes) const;
  Task<Status> resize_reserve_file(uint64_t size);

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  const PackTable& table_;
  const IndexWriter& index_;
  const PackWriter& writer_;
  std::optional<uint64_t> reserve_file_size_;  // Unknown until the first resize.
  bool is_reserve_file_released_ = false;
  // Of the packs, once the last prepared put is written. The initial value has the start allocate
  // the first step, so that the first put does not wait for it.
  uint64_t expected_file_bytes_ = 1;
  // What puts for expiry may still take of their part of the reserve file, once it is freed.
  std::optional<uint64_t> expiry_allowance_bytes_;
  // Set during a loan: what the compaction of stripes may still take below its reserve. That is
  // the loan and what has been freed since, so copies that free nothing cannot take more.
  std::optional<uint64_t> stripe_allowance_bytes_;
  Semaphore mutex_{1};
};

}  // namespace varve::store
