#include "store/engine/local_store_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/engine/hole_puncher.h"

namespace varve::store {

namespace {
constexpr size_t slice_entry_count = 2048;
constexpr size_t max_concurrent_open_count = 32, max_concurrent_footer_count = 8;
}  // namespace

Task<Result<PackId>> StoreRecovery::recover() {
  VARVE_CO_RETURN_IF_ERROR(co_await files_.open());
  VARVE_CO_ASSIGN_OR_RETURN(auto pack_files, co_await files_.list_files(FileKind::pack));
  PackId highest_pack_id{};
  if (!pack_files.empty()) highest_pack_id = static_cast<PackId>(pack_files.rbegin()->first);
  VARVE_CO_ASSIGN_OR_RETURN(const auto lengths, co_await measure_packs(pack_files));
  VARVE_CO_ASSIGN_OR_RETURN(const auto saved_ids, co_await table_.load(pack_files));
  if (!saved_ids.empty()) highest_pack_id = std::max(highest_pack_id, *saved_ids.rbegin());
  VARVE_CO_RETURN_IF_ERROR(co_await pack_list_.load());
  highest_pack_id = std::max(highest_pack_id, pack_list_.get_last_listed_id());
  VARVE_CO_RETURN_IF_ERROR(co_await check_pack_lengths(lengths, saved_ids));
  VARVE_CO_RETURN_IF_ERROR(co_await hole_tokens_.load());
  VARVE_CO_RETURN_IF_ERROR(co_await delete_unknown_holes());
  PackId first_unknown_pack{UINT32_MAX};
  for (const auto& [number, directory_index] : pack_files) {
    const auto pack_id = static_cast<PackId>(number);
    if (!table_.find_pack(pack_id)) first_unknown_pack = std::min(first_unknown_pack, pack_id);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await index_.load(first_unknown_pack));

  const PackId first_unindexed_pack = index_.get_first_unindexed_pack();
  if (index_.has_lost_shards())
    VARVE_CO_RETURN_IF_ERROR(co_await restore_lost_shards(first_unindexed_pack));
  for (const auto& [number, directory_index] : pack_files) {
    const auto pack_id = static_cast<PackId>(number);
    if (pack_id < first_unindexed_pack) continue;
    auto read = table_.find_pack(pack_id) != nullptr ? reader_.read_live_entries(pack_id)
                                                     : adopt_pack(pack_id, directory_index);
    VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await read);
    VARVE_CO_RETURN_IF_ERROR(co_await index_pack(pack_id, std::move(entries)));
  }
  pack_list_.finish_recovery();
  // From now on, a missing object of these packs is known to be damaged rather than torn. Saving
  // a loss is left to the cleanup, so that a crash before it is reported finds it again.
  if (!table_.has_losses()) {
    Status status = co_await table_.save();
    for (const size_t index : hole_tokens_.list_unknown_directories()) {
      if (status.ok()) status = ignore_full_device(co_await hole_tokens_.replace_token(index));
    }
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(status));
  }
  co_return std::max(get_next(highest_pack_id), first_unindexed_pack);
}

Task<Result<PackList::PackLengths>> StoreRecovery::measure_packs(FileDirectories& pack_files) {
  const std::vector<std::pair<uint64_t, size_t>> packs(pack_files.begin(), pack_files.end());
  PackList::PackLengths lengths;
  const auto measure_pack = [&](size_t index) -> Task<Status> {
    const auto [number, directory_index] = packs[index];
    const auto file = co_await files_.open_required_file(FileKind::pack, number, directory_index);
    if (absl::IsDataLoss(file.status())) {
      spdlog::warn("ignoring a pack: error={}", file.status());
      pack_files.erase(number);
      co_return Status();
    }
    VARVE_CO_RETURN_IF_ERROR(file.status());
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t length, co_await (*file)->get_size());
    lengths[static_cast<PackId>(number)] = length;
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(packs.size(), max_concurrent_open_count, measure_pack));
  co_return lengths;
}

Task<Status> StoreRecovery::check_pack_lengths(const PackList::PackLengths& lengths,
                                               const absl::btree_set<PackId>& saved_ids) {
  const PackList::PackLengths& listed_lengths = pack_list_.get_lengths();
  for (const auto& [pack_id, listed_length] : listed_lengths) {
    const auto file = lengths.find(pack_id);
    if (saved_ids.contains(pack_id) || (file != lengths.end() && file->second >= listed_length)) {
      continue;
    }
    spdlog::warn("pack_id={} is missing or shorter than length={}", pack_id, listed_length);
    table_.report_unknown_loss();
  }
  for (const auto& [pack_id, length] : lengths) {
    if (table_.find_pack(pack_id) == nullptr) continue;
    table_.set_pack_length(pack_id, length);
    const auto listed = listed_lengths.find(pack_id);
    if (length < table_.find_pack(pack_id)->file_size ||
        (listed != listed_lengths.end() && length < listed->second)) {
      // It marks as deleted, and reports, the objects that the file lacks.
      VARVE_CO_RETURN_IF_ERROR(co_await reader_.read_live_entries(pack_id));
    }
  }
  co_return Status();
}

Task<Status> StoreRecovery::delete_unknown_holes() {
  if (hole_tokens_.list_unknown_directories().empty()) co_return Status();
  std::vector<PackId> pack_ids;
  for (auto id = table_.find_next_pack(); id; id = table_.find_next_pack(*id)) {
    const PackState& pack = *table_.find_pack(*id);
    if (pack.live_count > 0 && !hole_tokens_.are_holes_known(pack.directory_index))
      pack_ids.push_back(*id);
  }
  if (!pack_ids.empty()) spdlog::info("searching packs for holes: pack_count={}", pack_ids.size());
  co_return co_await for_each_concurrently(
      pack_ids.size(), max_concurrent_footer_count,
      [&](size_t index) { return delete_holes(pack_ids[index]); });
}

// A hole is no loss: its deletion was right, and the write mark reveals the loss of a newer copy.
Task<Status> StoreRecovery::delete_holes(PackId pack_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader_.read_live_entries(pack_id));
  if (entries.empty()) co_return Status();
  PackListing listing;
  for (const auto& [hash, location] : entries) {
    listing.entries.push_back(
        {.hash = hash, .offset = location.offset, .stored_size = location.stored_size});
  }
  const size_t directory_index = table_.find_pack(pack_id)->directory_index;
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto file,
      co_await files_.open_file(FileKind::pack, get_value(pack_id), directory_index));
  VARVE_CO_RETURN_IF_ERROR(
      co_await exclude_holes(*file, listing, files_.get_device_check(directory_index)));
  if (listing.has_damage) table_.report_unknown_loss();
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!listing.entries[index].is_readable()) table_.mark_deleted(entries[index].location);
  }
  co_return Status();
}

// The rollback of one of several devices can leave a gap before the newest pack. The pack list
// reveals that only for the packs that were closed when it was saved.
Task<> StoreRecovery::check_recent_packs(PackId first_pack_id, PackId newest_pack_id) {
  if (!is_rule_enforced("store.recent_packs_are_complete")) co_return;
  const PackId first_unchecked_id = std::max(first_pack_id, pack_list_.get_last_listed_id());
  // PackWriter gives every second id to a pack for puts, and seals that before it creates the next.
  const uint32_t distance = (get_value(first_unchecked_id) - get_value(first_pack_id)) | 1;
  for (uint32_t number = get_value(first_pack_id) + distance; PackId{number} < newest_pack_id;
       number += 2) {
    if ((co_await has_footer(PackId{number})).value_or(false)) continue;
    spdlog::warn("pack_id={} is missing or unfinished, although pack_id={} exists", number,
                 newest_pack_id);
    table_.report_unknown_loss();
    co_return;
  }
}

Task<Result<bool>> StoreRecovery::has_footer(PackId pack_id) {
  if (table_.find_pack(pack_id) == nullptr) co_return false;
  const size_t directory_index = table_.find_pack(pack_id)->directory_index;
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto file,
      co_await files_.open_file(FileKind::pack, get_value(pack_id), directory_index));
  VARVE_CO_ASSIGN_OR_RETURN(const PackListing listing,
                            co_await read_pack_listing(*file, pack_id, files_.get_store_id(),
                                                       files_.get_device_check(directory_index)));
  co_return listing.has_footer;
}

Task<Status> StoreRecovery::rebuild_index() {
  VARVE_CO_RETURN_IF_ERROR(co_await index_.reset());
  for (auto id = table_.find_next_pack(); id; id = table_.find_next_pack(*id)) {
    if (table_.find_pack(*id)->is_open) continue;
    VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await reader_.read_live_entries(*id));
    VARVE_CO_RETURN_IF_ERROR(co_await index_pack(*id, std::move(entries)));
  }
  co_return Status();
}

Task<Status> StoreRecovery::restore_lost_shards(PackId end_pack_id) {
  const auto read_lost_entries = [this](PackId id) -> Task<Result<std::vector<IndexEntry>>> {
    VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await reader_.read_live_entries(id));
    std::erase_if(entries, [&](const auto& entry) { return !index_.is_in_lost_shard(entry.hash); });
    co_return entries;
  };
  for (auto id = table_.find_next_pack(); id && *id < end_pack_id;) {
    std::vector<PackId> pack_ids;
    std::vector<Task<Result<std::vector<IndexEntry>>>> reads;
    for (; id && *id < end_pack_id && reads.size() < max_concurrent_footer_count;
         id = table_.find_next_pack(*id)) {
      pack_ids.push_back(*id);
      reads.push_back(read_lost_entries(*id));
    }
    auto results = co_await wait_for_all(std::move(reads));
    for (size_t index = 0; index < pack_ids.size(); ++index) {
      VARVE_CO_RETURN_IF_ERROR(results[index]);
      VARVE_CO_RETURN_IF_ERROR(co_await index_pack(pack_ids[index], *std::move(results[index])));
    }
  }
  co_await index_.end_restoration();
  co_return Status();
}

Task<Result<std::vector<IndexEntry>>> StoreRecovery::adopt_pack(PackId pack_id,
                                                                size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto file,
      co_await files_.open_file(FileKind::pack, get_value(pack_id), directory_index));
  // A killed process leaves writes that are readable and not durable. Without this sync a probe
  // would find them present, and a later power loss would drop them.
  if (is_rule_enforced("store.sync_recovered_packs")) {
    VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await file->sync()));
  }
  const DeviceCheck check_device = files_.get_device_check(directory_index);
  VARVE_CO_ASSIGN_OR_RETURN(
      PackListing listing,
      co_await read_pack_listing(*file, pack_id, files_.get_store_id(), check_device));
  // The write mark counts ordinals, so it reveals an acknowledged tail that is unreadable.
  while (!listing.entries.empty() && !listing.entries.back().is_readable()) {
    listing.entries.pop_back();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await exclude_holes(*file, listing, check_device));
  table_.open_pack(pack_id, directory_index);
  table_.extend_pack(pack_id, listing.entries, listing.file_size);
  table_.close_pack(pack_id);
  // An extent that was synced when the list was saved cannot be torn.
  const auto listed = pack_list_.get_lengths().find(pack_id);
  listing.has_damage |=
      listed != pack_list_.get_lengths().end() && listing.intact_length < listed->second;
  if (listing.has_damage) table_.report_unknown_loss();
  for (uint32_t ordinal = 0; ordinal < listing.entries.size(); ++ordinal) {
    const PackEntry& entry = listing.entries[ordinal];
    if (!entry.is_readable()) table_.mark_deleted({pack_id, ordinal, 0, entry.stored_size});
  }
  co_return reader_.select_live_entries(pack_id, listing, listing.entries.size());
}

Task<Status> StoreRecovery::index_pack(PackId pack_id, std::vector<IndexEntry> entries) {
  for (size_t index = 0; index < entries.size(); ++index) {
    if (table_.is_live(entries[index].location)) index_.insert(entries[index]);
    if ((index + 1) % slice_entry_count == 0)
      co_await Scheduler::get_current().wait_for_next_iteration();
  }
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await index_.wait_for_capacity()));
  index_.finish_pack(pack_id);
  co_return Status();
}

}  // namespace varve::store
