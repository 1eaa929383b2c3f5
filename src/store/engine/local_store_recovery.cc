#include "store/engine/local_store_recovery.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "store/engine/hole_puncher.h"

namespace varve::store {

namespace {
constexpr size_t slice_entry_count = 2048;
}  // namespace

Task<Result<PackId>> StoreRecovery::recover() {
  VARVE_CO_RETURN_IF_ERROR(co_await files_.open());
  VARVE_CO_ASSIGN_OR_RETURN(const auto pack_files, co_await files_.list_files(FileKind::pack));
  VARVE_CO_ASSIGN_OR_RETURN(PackId highest_pack_id, co_await table_.load(pack_files));
  PackId first_unknown_pack{UINT32_MAX};
  for (const auto& [number, directory_index] : pack_files) {
    const auto pack_id = static_cast<PackId>(number);
    highest_pack_id = std::max(highest_pack_id, pack_id);
    if (!table_.find_pack(pack_id)) first_unknown_pack = std::min(first_unknown_pack, pack_id);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await index_.load(first_unknown_pack));

  const PackId first_unindexed_pack = index_.get_first_unindexed_pack();
  for (const auto& [number, directory_index] : pack_files) {
    const auto pack_id = static_cast<PackId>(number);
    if (pack_id < first_unindexed_pack) continue;
    auto read = table_.find_pack(pack_id) != nullptr ? reader_.read_live_entries(pack_id)
                                                     : adopt_pack(pack_id, directory_index);
    VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await read);
    VARVE_CO_RETURN_IF_ERROR(co_await index_pack(pack_id, std::move(entries)));
  }
  // From now on, a missing object of these packs is known to be damaged rather than torn. Saving
  // a loss is left to the cleanup, so that a crash before it is reported finds it again.
  if (!table_.has_losses()) VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await table_.save()));
  co_return std::max({get_next(highest_pack_id), first_unindexed_pack, files_.get_first_pack_id()});
}

Task<Status> StoreRecovery::rebuild_index() {
  VARVE_CO_RETURN_IF_ERROR(co_await index_.reset());
  for (const PackId pack_id : table_.list_packs()) {
    if (table_.find_pack(pack_id)->is_open) continue;
    VARVE_CO_ASSIGN_OR_RETURN(auto entries, co_await reader_.read_live_entries(pack_id));
    VARVE_CO_RETURN_IF_ERROR(co_await index_pack(pack_id, std::move(entries)));
  }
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
  VARVE_CO_ASSIGN_OR_RETURN(PackListing listing,
                            co_await read_pack_listing(*file, pack_id, files_.get_store_id()));
  // The write mark counts ordinals, so it reveals an acknowledged tail that is unreadable.
  while (!listing.entries.empty() && !listing.entries.back().is_readable()) {
    listing.entries.pop_back();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await exclude_holes(*file, listing));
  table_.open_pack(pack_id, directory_index);
  table_.extend_pack(pack_id, listing.entries, listing.file_size);
  table_.close_pack(pack_id);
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
