#include "store/engine/hole_puncher.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/object_encoding.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_read_count = 32;
// Their syncs share commits of the file system's journal.
constexpr size_t max_concurrent_pack_count = 4;

bool may_have_hole(const Hash& key, uint32_t stored_size) {
  return is_fragment_key(key) && stored_size >= 2 * io_alignment;
}

bool has_zero_sector(const Buffer& block) {
  constexpr size_t sector_size = 512;
  for (size_t offset = 0; offset + sector_size <= block.size(); offset += sector_size) {
    if (is_all_zero(block.get_span().subspan(offset, sector_size))) return true;
  }
  return block.size() < io_alignment;
}

}  // namespace

void HolePuncher::add_deleted_record(const IndexEntry& entry) {
  if (!may_have_hole(entry.hash, entry.location.stored_size)) return;
  deleted_records_[entry.location.pack_id].push_back(entry.location);
}

Task<Status> HolePuncher::punch_holes(CompactionResult& result) {
  std::map<PackId, std::vector<Location>> records;
  for (auto& [pack_id, locations] : std::exchange(deleted_records_, {})) {
    const PackState* pack = table_.find_pack(pack_id);
    if (pack != nullptr)
      (pack->is_open ? deleted_records_ : records)[pack_id] = std::move(locations);
  }
  std::set<size_t> directory_indexes = tokens_.list_unknown_directories();
  for (const auto& [pack_id, locations] : records)
    directory_indexes.insert(table_.find_pack(pack_id)->directory_index);
  if (directory_indexes.empty()) co_return Status();
  // Otherwise a restart would find a fragment of zeros present.
  if (is_rule_enforced("store.hole_follows_saved_deletion")) {
    VARVE_CO_RETURN_IF_ERROR(co_await table_.save());
  }
  for (const size_t index : directory_indexes) {
    const Status status = co_await tokens_.replace_token(index);
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(status));
    if (status.ok()) continue;
    std::erase_if(records, [&](const auto& entry) {
      return table_.find_pack(entry.first)->directory_index == index;
    });
  }
  auto next_pack = records.begin();
  const auto punch_next_pack = [&](size_t /*index*/) -> Task<Status> {
    const auto& [pack_id, locations] = *next_pack++;
    // No live byte is affected, and compaction frees the space later.
    const Status status = co_await punch_pack(pack_id, locations, result);
    if (!status.ok()) spdlog::warn("cannot punch holes: pack_id={} error={}", pack_id, status);
    co_return Status();
  };
  co_return co_await for_each_concurrently(records.size(), max_concurrent_pack_count,
                                           punch_next_pack);
}

Task<Status> HolePuncher::punch_pack(PackId pack_id, std::span<const Location> locations,
                                     CompactionResult& result) {
  const size_t directory_index = table_.find_pack(pack_id)->directory_index;
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto file,
      co_await files_.open_file(FileKind::pack, get_value(pack_id), directory_index));
  // A power loss can keep any part of a hole, and exclude_holes examines only its first block.
  for (const bool is_first_block : {true, false}) {
    for (const Location& location : locations) {
      const uint64_t first_offset = align_up(location.offset, io_alignment);
      const uint64_t offset = is_first_block ? first_offset : first_offset + io_alignment;
      const uint64_t end =
          is_first_block
              ? first_offset + io_alignment
              : align_down(location.offset + get_record_size(location.stored_size), io_alignment);
      if (offset == end) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await file->punch_hole(offset, end - offset));
      table_.shrink_pack(pack_id, end - offset);
      result.deleted_bytes += end - offset;
    }
    // The table's next save counts these bytes as free.
    VARVE_CO_RETURN_IF_ERROR(co_await file->sync());
  }
  co_return Status();
}

Task<Status> exclude_holes(File& file, PackListing& listing, DeviceCheck check_device) {
  if (!is_rule_enforced("store.recovery_excludes_holes")) co_return Status();
  const auto check_entry = [&](size_t ordinal) -> Task<Status> {
    PackEntry& entry = listing.entries[ordinal];
    if (!entry.is_readable() || !may_have_hole(entry.hash, entry.stored_size)) co_return Status();
    const Result<Buffer> block =
        co_await read_with_retries(file, align_up(entry.offset, io_alignment), io_alignment);
    // An unreadable record is left to the read or the scrub that next needs it.
    if (!block.ok() || !has_zero_sector(*block)) co_return Status();
    const uint64_t size = get_record_size(entry.stored_size);
    Result<Buffer> record = co_await file.read(entry.offset, size);
    if (!record.ok()) record = co_await reread_range(file, entry.offset, size, check_device);
    if (!record.ok() && !absl::IsDataLoss(record.status())) co_return record.status();
    listing.has_damage |= !record.ok();
    const auto object = decode_record(entry.hash, record.value_or(Buffer()));
    if (!object || !verify_hashes(std::span(&*object, 1)).front()) entry.offset = 0;
    co_return Status();
  };
  co_return co_await for_each_concurrently(listing.entries.size(), max_concurrent_read_count,
                                           check_entry);
}

}  // namespace varve::store
