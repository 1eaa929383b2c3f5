#pragma once

#include <absl/container/node_hash_map.h>

#include "runtime/device_scheduler.h"
#include "runtime/semaphore.h"
#include "store/pack/index_format.h"
#include "store/pack/pack_listing.h"
#include "store/pack/pack_table.h"

namespace varve::store {

// Reads packs through a bounded cache of open files, and marks as deleted the copies that are
// damaged.
class PackReader {
 public:
  using Objects = std::vector<std::optional<EncodedObject>>;

  PackReader(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
             DeviceScheduler& device);

  // Returns the objects of entries, in order. An element is nullopt only if its location is no
  // longer live, or if an unverified read fails. Records that are close together are read together.
  Task<Result<Objects>> read_objects(std::span<const IndexEntry> entries, Verification verification,
                                     Priority priority);
  // Returns the entries of pack_id that are live, in file order.
  Task<Result<std::vector<IndexEntry>>> read_live_entries(PackId pack_id);
  // False for a pack that was not closed, which can end with a torn write.
  Task<Result<bool>> has_footer(PackId pack_id);
  // Returns the elements of listing that are live. Marks as deleted the live ordinals below
  // object_count, which was read before listing, that listing lacks.
  std::vector<IndexEntry> select_live_entries(PackId pack_id, const PackListing& listing,
                                              uint32_t object_count);
  // Opens the pack by its name again. Returns false if its file is lost, which a cached descriptor
  // would hide.
  Task<Result<bool>> reopen_pack(PackId pack_id);
  // Returns null unless the pack is open.
  std::shared_ptr<File> find_open_file(PackId pack_id);
  // Call it after deleting a pack, whose space is freed only when the file is closed.
  void close_file(PackId pack_id) { open_files_.erase(pack_id); }

 private:
  struct OpenFile : ListHook {
    PackId pack_id{};
    std::shared_ptr<File> file;
  };
  struct RangeRead {
    PackId pack_id;
    uint64_t offset;
    uint64_t end;
    std::span<const size_t> entry_indexes;
  };

  // Returns null if the pack no longer exists.
  Task<Result<std::shared_ptr<File>>> open_pack(PackId pack_id);
  std::vector<RangeRead> plan_reads(std::span<const IndexEntry> entries,
                                    std::span<const size_t> sorted_indexes, uint64_t max_size,
                                    uint64_t max_gap) const;
  // Returns an empty Buffer if the record is lost, and an error if its whole device is unreadable.
  Task<Result<Buffer>> reread_record(File& file, Location location);
  Task<Status> read_range(RangeRead range, std::span<const IndexEntry> entries,
                          Verification verification, Priority priority, Objects& objects);
  Task<> remove_wrong_contents(std::span<const IndexEntry> entries, Objects& objects);

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  PackTable& table_;
  DeviceScheduler& device_;
  Semaphore device_slots_;
  IntrusiveList<OpenFile> use_order_;
  absl::node_hash_map<PackId, OpenFile> open_files_;
};

// Removes and returns a prefix of entries, not empty, whose records have about max_bytes.
std::span<const IndexEntry> take_entry_batch(std::span<const IndexEntry>& entries,
                                             uint64_t max_bytes);
uint64_t sum_record_sizes(std::span<const IndexEntry> entries);

// Sleeps for the time that byte_count takes at bytes_per_second, measured from start_time.
inline Waiter limit_rate(MonotonicTime start_time, uint64_t byte_count, uint64_t bytes_per_second) {
  return sleep_until(start_time + Duration(1s) * byte_count / bytes_per_second);
}

}  // namespace varve::store
