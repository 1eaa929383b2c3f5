#include "store/pack/pack_reader.h"

#include <algorithm>

#include "runtime/combinators.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_read_count = 64;
// Reading a gap of this size costs less than another request.
constexpr uint64_t max_read_gap = 32 * kibibyte;
// Repair needs every sixth record or fewer, and must not read all those between.
constexpr uint64_t max_repair_read_gap = 4 * kibibyte;
// Once the block layer's queue is full, a submission blocks the event loop in the kernel.
constexpr size_t max_reads_per_device = 40;
static_assert(DeviceScheduler::max_read_count < max_reads_per_device, "clients need some slots");
constexpr size_t max_batch_entry_count = 1024;
// Decompressing and hashing this many blocks takes about 100 microseconds.
constexpr size_t hash_batch_object_count = 32;

}  // namespace

PackReader::PackReader(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
                       DeviceScheduler& device)
    : options_(options),
      files_(files),
      table_(table),
      device_(device),
      device_slots_(max_reads_per_device * options.directories.size()) {}

std::shared_ptr<File> PackReader::find_open_file(PackId pack_id) {
  const auto iterator = open_files_.find(pack_id);
  if (iterator == open_files_.end()) return nullptr;
  // Reordering costs two cache misses, and matters only once eviction is near.
  if (!iterator->second.is_linked() || open_files_.size() > options_.max_open_pack_count / 2) {
    iterator->second.unlink();
    use_order_.push_back(iterator->second);
  }
  return iterator->second.file;
}

Task<Result<std::shared_ptr<File>>> PackReader::open_pack(PackId pack_id) {
  if (std::shared_ptr<File> file = find_open_file(pack_id)) co_return file;
  const PackState* pack = table_.find_pack(pack_id);
  if (pack == nullptr) co_return nullptr;
  const size_t directory_index = pack->directory_index;
  auto file =
      co_await files_.open_required_file(FileKind::pack, get_value(pack_id), directory_index);
  if (absl::IsDataLoss(file.status()) || table_.find_pack(pack_id) == nullptr) co_return nullptr;
  VARVE_CO_RETURN_IF_ERROR(file.status());
  if (open_files_.size() >= options_.max_open_pack_count) close_file(use_order_.front().pack_id);
  OpenFile& open_file = open_files_[pack_id];
  open_file.pack_id = pack_id;
  open_file.file = *std::move(file);
  co_return find_open_file(pack_id);
}

Task<Result<bool>> PackReader::reopen_pack(PackId pack_id) {
  close_file(pack_id);
  VARVE_CO_ASSIGN_OR_RETURN(const auto file, co_await open_pack(pack_id));
  co_return file != nullptr;
}

std::vector<PackReader::RangeRead> PackReader::plan_reads(std::span<const IndexEntry> entries,
                                                          std::span<const size_t> sorted_indexes,
                                                          uint64_t max_size,
                                                          uint64_t max_gap) const {
  std::vector<RangeRead> ranges;
  for (size_t position = 0; position < sorted_indexes.size(); ++position) {
    const Location& location = entries[sorted_indexes[position]].location;
    const uint64_t end = location.offset + get_record_size(location.stored_size);
    RangeRead* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && last->pack_id == location.pack_id && location.offset >= last->offset &&
        location.offset <= last->end + max_gap && end <= last->offset + max_size) {
      last->end = std::max(last->end, end);
      last->entry_indexes = {last->entry_indexes.data(), last->entry_indexes.size() + 1};
    } else {
      ranges.push_back(
          {location.pack_id, location.offset, end, sorted_indexes.subspan(position, 1)});
    }
  }
  return ranges;
}

Task<Result<Buffer>> PackReader::reread_record(File& file, Location location) {
  const PackState* pack = table_.find_pack(location.pack_id);
  if (pack == nullptr) co_return Buffer();
  Result<Buffer> record =
      co_await reread_range(file, location.offset, get_record_size(location.stored_size),
                            files_.get_device_check(pack->directory_index));
  if (absl::IsDataLoss(record.status())) co_return Buffer();
  co_return record;
}

Task<Status> PackReader::read_range(RangeRead range, std::span<const IndexEntry> entries,
                                    Verification verification, Priority priority,
                                    Objects& objects) {
  DeviceScheduler::Permit permit;
  if (priority != Priority::client)
    permit = co_await device_.acquire(priority, range.end - range.offset);
  std::optional<Semaphore::Permit> slot = device_slots_.try_acquire(1);
  if (!slot) slot = co_await device_slots_.acquire(1);
  std::shared_ptr<File> file = find_open_file(range.pack_id);
  if (file == nullptr) {
    VARVE_CO_ASSIGN_OR_RETURN(file, co_await open_pack(range.pack_id));
  }
  Result<Buffer> bytes = Buffer();
  if (file) bytes = co_await read_with_retries(*file, range.offset, range.end - range.offset);
  permit.reset();
  for (const size_t index : range.entry_indexes) {
    const auto& [hash, location] = entries[index];
    const uint64_t size = get_record_size(location.stored_size);
    if (verification == Verification::none) {
      const uint64_t end = location.offset + size - range.offset;
      if (!bytes.ok() || end > bytes->size()) continue;
      objects[index] = {hash, bytes->slice(end - location.stored_size, location.stored_size)};
      continue;
    }
    if (!bytes.ok()) {
      // An unreadable sector loses only the records that overlap it.
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer record, co_await reread_record(*file, location));
      objects[index] = decode_record(hash, record);
    } else if (location.offset + size <= range.offset + bytes->size()) {
      objects[index] = decode_record(hash, bytes->slice(location.offset - range.offset, size));
    }
    if (!objects[index]) table_.mark_damaged_deleted(hash, location);
  }
  co_return Status();
}

Task<Result<PackReader::Objects>> PackReader::read_objects(std::span<const IndexEntry> entries,
                                                           Verification verification,
                                                           Priority priority) {
  Objects objects(entries.size());
  std::vector<size_t> indexes;
  indexes.reserve(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].location.stored_size == 0) {
      objects[index] = create_record(entries[index].hash);
    } else {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, {}, [&](size_t index) { return entries[index].location; });
  const std::vector<RangeRead> ranges =
      plan_reads(entries, indexes,
                 std::min(options_.max_io_size, device_.get_step_size(priority, UINT64_MAX) / 2),
                 priority == Priority::repair ? max_repair_read_gap : max_read_gap);
  const auto read_one = [&](size_t index) {
    return read_range(ranges[index], entries, verification, priority, objects);
  };
  auto reads = ranges.size() == 1
                   ? read_one(0)
                   : for_each_concurrently(ranges.size(), max_concurrent_read_count, read_one);
  VARVE_CO_RETURN_IF_ERROR(co_await reads);
  if (verification == Verification::hash) co_await remove_wrong_contents(entries, objects);
  co_return objects;
}

Task<> PackReader::remove_wrong_contents(std::span<const IndexEntry> entries, Objects& objects) {
  for (size_t next_index = 0; next_index < objects.size();) {
    if (next_index > 0) co_await Scheduler::get_current().wait_for_next_iteration();
    std::vector<size_t> indexes;
    std::vector<EncodedObject> batch;
    for (; next_index < objects.size() && batch.size() < hash_batch_object_count; ++next_index) {
      if (!objects[next_index]) continue;
      indexes.push_back(next_index);
      batch.push_back(*objects[next_index]);
    }
    const std::vector<bool> is_intact = verify_hashes(batch);
    for (size_t position = 0; position < indexes.size(); ++position) {
      if (is_intact[position]) continue;
      table_.mark_damaged_deleted(batch[position].hash, entries[indexes[position]].location);
      objects[indexes[position]].reset();
    }
  }
}

Task<Result<std::vector<IndexEntry>>> PackReader::read_live_entries(PackId pack_id) {
  const PackState* pack = table_.find_pack(pack_id);
  if (pack == nullptr || pack->live_count == 0) co_return std::vector<IndexEntry>();
  const uint32_t object_count = pack->object_count;
  const DeviceCheck check_device = files_.get_device_check(pack->directory_index);
  VARVE_CO_ASSIGN_OR_RETURN(const auto file, co_await open_pack(pack_id));
  PackListing listing;
  if (file) {
    VARVE_CO_ASSIGN_OR_RETURN(
        listing, co_await read_pack_listing(*file, pack_id, files_.get_store_id(), check_device));
  }
  co_return select_live_entries(pack_id, listing, object_count);
}

Task<Result<bool>> PackReader::has_footer(PackId pack_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file, co_await open_pack(pack_id));
  if (!file) co_return false;
  VARVE_CO_ASSIGN_OR_RETURN(const PackListing listing,
                            co_await read_pack_listing(*file, pack_id, files_.get_store_id()));
  co_return listing.has_footer;
}

std::vector<IndexEntry> PackReader::select_live_entries(PackId pack_id, const PackListing& listing,
                                                        uint32_t object_count) {
  std::vector<IndexEntry> live_entries;
  for (uint32_t ordinal = 0; ordinal < object_count; ++ordinal) {
    const PackEntry entry =
        ordinal < listing.entries.size() ? listing.entries[ordinal] : PackEntry();
    const Location location{pack_id, ordinal, entry.offset, entry.stored_size};
    if (!entry.is_readable()) table_.mark_damaged_deleted(entry.hash, location);
    if (table_.is_live(location)) live_entries.push_back({entry.hash, location});
  }
  return live_entries;
}

std::span<const IndexEntry> take_entry_batch(std::span<const IndexEntry>& entries,
                                             uint64_t max_bytes) {
  const size_t max_count = std::min(entries.size(), max_batch_entry_count);
  size_t count = 0;
  for (uint64_t byte_count = 0; count < max_count && byte_count < max_bytes; ++count) {
    byte_count += get_record_size(entries[count].location.stored_size);
  }
  return std::exchange(entries, entries.subspan(count)).first(count);
}

uint64_t sum_record_sizes(std::span<const IndexEntry> entries) {
  uint64_t byte_count = 0;
  for (const IndexEntry& entry : entries) byte_count += get_record_size(entry.location.stored_size);
  return byte_count;
}

}  // namespace varve::store
