#include "store/engine/compactor.h"

#include <algorithm>
#include <cmath>

#include "base/safety_rule.h"
#include "runtime/cross_thread.h"

namespace varve::store {

namespace {

// The boost of a compaction grows by one whenever puts, beyond their allowance, add this fraction
// to the store. Above max_boost it stops yielding.
constexpr uint64_t growth_divisor_per_boost = 256;
constexpr uint64_t max_boost = 16;
// The packs that are listed between two yields.
constexpr size_t slice_pack_count = 1024;
// Bounds the commit that a put can find ahead of it.
constexpr uint64_t max_relocation_size = 2 * mebibyte;
// The allowance is this fraction of the garbage that the compaction has freed.
constexpr uint64_t allowance_divisor = 2;

uint64_t get_garbage_bytes(const CompactionCandidate& pack) {
  return subtract_saturating(pack.file_size, pack.live_bytes);
}

}  // namespace

std::vector<PackId> select_victims(std::vector<CompactionCandidate> packs,
                                   double max_garbage_ratio) {
  if (packs.empty()) return {};
  uint64_t total_bytes = 0;
  uint64_t garbage_bytes = 0;
  for (const CompactionCandidate& pack : packs) {
    total_bytes += pack.file_size;
    garbage_bytes += get_garbage_bytes(pack);
  }
  // Bytes freed per byte copied, weighted by age: a young pack is still losing objects, so waiting
  // makes it cheaper.
  const auto get_score = [newest = get_value(packs.back().pack_id)](const auto& pack) {
    const double age = newest - get_value(pack.pack_id) + 1.0;
    return std::sqrt(age) * get_garbage_bytes(pack) / (pack.live_bytes + 1.0);
  };
  std::ranges::sort(packs, std::greater(), get_score);
  std::vector<PackId> victims;
  for (const CompactionCandidate& pack : packs) {
    const uint64_t freed_bytes = get_garbage_bytes(pack);
    const bool is_needed = garbage_bytes > max_garbage_ratio * total_bytes &&
                           freed_bytes > max_garbage_ratio * pack.file_size;
    if (!is_needed && !is_sparse_pack(pack.file_size, pack.live_bytes)) continue;
    victims.push_back(pack.pack_id);
    garbage_bytes -= freed_bytes;
    total_bytes -= freed_bytes;
  }
  return victims;
}

double select_garbage_ratio(const LocalStoreOptions& options, const StoreUsage& usage,
                            CompactionGoal goal) {
  if (goal != CompactionGoal::economical || usage.is_full) return options.thorough_garbage_ratio;
  // Garbage may take half of the space that live objects and the reserves leave. The rest takes the
  // puts until the next cycle, and the repair of other nodes.
  const uint64_t spare_bytes = subtract_saturating(usage.stored_bytes + usage.headroom_bytes,
                                                   usage.live_bytes + usage.fold_reserve_bytes);
  const double garbage_bytes = spare_bytes / 2.0;
  return std::clamp(garbage_bytes / (garbage_bytes + usage.live_bytes + 1),
                    options.thorough_garbage_ratio, options.max_garbage_ratio);
}

Task<Result<CompactionResult>> Compactor::compact(CompactionGoal goal) {
  const Semaphore::Permit lock = co_await run_mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(files_.get_device_status());
  initial_live_bytes_ = space_.get_usage().live_bytes;
  CompactionResult result;
  Status status = co_await compact_packs(goal, result);
  reclaimed_bytes_ += subtract_saturating(result.deleted_bytes, result.copied_bytes);
  status.Update(ignore_full_device(co_await index_.purge_dead_entries()));
  // On a full device the list may still name the deleted packs.
  status.Update(ignore_full_device(co_await pack_list_.remove_dead_packs()));
  status.Update(ignore_full_device(co_await table_.save()));
  index_.resume_after_freeing_space();
  space_.end_reserve_file_release(subtract_saturating(result.deleted_bytes, result.copied_bytes));
  status.Update(co_await space_.refresh());
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return result;
}

Task<Status> Compactor::compact_packs(CompactionGoal goal, CompactionResult& result) {
  // Deleting these needs no space, and may free what the copies need.
  VARVE_CO_RETURN_IF_ERROR(co_await delete_dead_packs(result));
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await puncher_.punch_holes(result)));
  std::vector<PackId> victims;
  if (goal == CompactionGoal::erasure) {
    VARVE_CO_ASSIGN_OR_RETURN(victims, co_await find_packs_to_erase());
  } else {
    victims = co_await find_victims(select_garbage_ratio(options_, space_.get_usage(), goal));
  }
  Status status;
  for (std::span<const PackId> rest = victims; !rest.empty();) {
    // The survivors of a group fill about one pack. A full store frees each victim at once.
    const uint64_t max_bytes = space_.get_usage().is_full ? 0 : writer_.get_target_pack_size();
    uint64_t live_bytes = table_.find_pack(rest.front())->live_bytes;
    size_t count = 1;
    for (; count < rest.size(); ++count) {
      live_bytes += table_.find_pack(rest[count])->live_bytes;
      if (live_bytes > max_bytes) break;
    }
    status.Update(co_await compact_group(rest.first(count), result));
    VARVE_CO_RETURN_IF_ERROR(files_.get_device_status());
    // Stripes are compacted meanwhile, and their survivors already take space.
    status.Update(ignore_full_device(co_await puncher_.punch_holes(result)));
    rest = rest.subspan(count);
  }
  // Packs for puts that were closed while they were empty.
  if (!victims.empty()) status.Update(co_await delete_dead_packs(result));
  const auto exists = [&](PackId id) { return table_.find_pack(id) != nullptr; };
  if (goal == CompactionGoal::erasure && std::ranges::any_of(victims, exists))
    status.Update(absl::ResourceExhaustedError("the store has no space to rewrite a pack"));
  co_return status;
}

Task<Result<std::vector<PackId>>> Compactor::find_packs_to_erase() {
  {
    const Semaphore::Permit step = co_await step_mutex_.acquire();
    VARVE_CO_RETURN_IF_ERROR(co_await close_pack_with_garbage());
  }
  std::vector<PackId> pack_ids;
  for (const CompactionCandidate& pack : co_await list_closed_packs(/*lists_only_sparse=*/false)) {
    const PackState& state = *table_.find_pack(pack.pack_id);
    bool is_clean = state.live_count == state.object_count;
    if (is_clean) {
      VARVE_CO_ASSIGN_OR_RETURN(is_clean, co_await reader_.has_footer(pack.pack_id));
    }
    if (!is_clean) pack_ids.push_back(pack.pack_id);
  }
  co_return pack_ids;
}

Task<std::vector<CompactionCandidate>> Compactor::list_closed_packs(bool lists_only_sparse) {
  const auto find_next = [&](PackId pack_id) -> std::optional<PackId> {
    if (!lists_only_sparse) return table_.find_next_pack(pack_id);
    const auto next = table_.get_sparse_packs().upper_bound(pack_id);
    return next == table_.get_sparse_packs().end() ? std::nullopt : std::optional(*next);
  };
  std::vector<CompactionCandidate> packs;
  packs.reserve(lists_only_sparse ? table_.get_sparse_packs().size() : table_.get_pack_count());
  for (auto id = find_next(PackId{}); id; id = find_next(*id)) {
    const PackState& pack = *table_.find_pack(*id);
    if (pack.is_open) continue;
    packs.push_back({*id, pack.file_size, pack.live_bytes, pack.live_count});
    if (packs.size() % slice_pack_count == 0) co_await yield_if_due(Priority::compaction);
  }
  co_return packs;
}

Task<std::vector<PackId>> Compactor::find_victims(double max_garbage_ratio) {
  std::vector<CompactionCandidate> packs =
      co_await list_closed_packs(table_.get_garbage_ratio() <= max_garbage_ratio);
  if (packs.empty()) co_return std::vector<PackId>();
  co_return co_await run_in_worker([packs = std::move(packs), max_garbage_ratio]() mutable {
    std::erase_if(packs, [](const CompactionCandidate& pack) { return pack.live_count == 0; });
    return select_victims(std::move(packs), max_garbage_ratio);
  });
}

Task<Status> Compactor::delete_dead_packs(CompactionResult& result) {
  const Semaphore::Permit step = co_await step_mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await close_pack_with_garbage()));
  std::vector<PackId> pack_ids;
  for (const CompactionCandidate& pack : co_await list_closed_packs(/*lists_only_sparse=*/true)) {
    if (pack.live_count == 0) pack_ids.push_back(pack.pack_id);
  }
  co_return co_await delete_packs(std::move(pack_ids), result);
}

Task<Status> Compactor::close_pack_with_garbage() {
  if (!writer_.has_open_garbage()) co_return Status();
  co_return co_await writer_.rotate_pack();
}

Task<Status> Compactor::compact_group(std::span<const PackId> pack_ids, CompactionResult& result) {
  Status first_error;
  std::vector<PackId> emptied_packs;
  for (const PackId pack_id : pack_ids) {
    const Semaphore::Permit step = co_await step_mutex_.acquire();
    Status status = co_await copy_live_objects(pack_id, result);
    if (absl::IsResourceExhausted(status)) {
      VARVE_CO_RETURN_IF_ERROR(co_await space_.release_reserve_file());
      status = co_await copy_live_objects(pack_id, result);
    }
    // An unreadable pack does not keep the others from being compacted.
    if (status.ok()) emptied_packs.push_back(pack_id);
    first_error.Update(status);
  }
  const Semaphore::Permit step = co_await step_mutex_.acquire();
  // No write mark covers the survivors' pack, so until it is closed and saved, damage to its last
  // extent would pass for a torn write and go unreported.
  if (writer_.has_survivor_pack() &&
      is_rule_enforced("store.delete_pack_after_copies_are_durable")) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await writer_.rotate_pack()));
  }
  first_error.Update(co_await delete_packs(std::move(emptied_packs), result));
  co_return first_error;
}

Task<Status> Compactor::copy_live_objects(PackId pack_id, CompactionResult& result) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader_.read_live_entries(pack_id));
  for (std::span<const IndexEntry> rest = entries; !rest.empty();) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await index_.wait_for_capacity()));
    const std::span<const IndexEntry> batch =
        take_entry_batch(rest, std::min(options_.max_commit_size, max_relocation_size));
    CommitSet commits;
    Status status = co_await relocate_objects(batch, adjust_share(result), commits);
    // Until the copies are durable, the victim holds the only ones.
    if (!is_rule_enforced("store.delete_pack_after_copies_are_durable")) continue;
    // Also after a failed read, since no object may move once step_mutex_ is released.
    status.Update(co_await commits.wait_until_durable());
    VARVE_CO_RETURN_IF_ERROR(status);
    result.copied_bytes += sum_record_sizes(batch);
    copied_bytes_.Increment(static_cast<double>(sum_record_sizes(batch)));
  }
  co_return Status();
}

// The garbage stays bounded if each compaction frees more than is put while it runs.
Priority Compactor::adjust_share(const CompactionResult& result) {
  const StoreUsage usage = space_.get_usage();
  const uint64_t freed_bytes = subtract_saturating(result.deleted_bytes, result.copied_bytes);
  const uint64_t growth_bytes =
      subtract_saturating(usage.live_bytes, initial_live_bytes_ + freed_bytes / allowance_divisor);
  const uint64_t boost = 1 + growth_bytes / (initial_live_bytes_ / growth_divisor_per_boost + 1);
  // An urgent compaction would still share the commits of folds, which yield.
  if (boost > max_boost || usage.is_nearly_full) return Priority::client;
  device_.set_boost(Priority::compaction, boost);
  return Priority::compaction;
}

Task<Status> Compactor::relocate_objects(std::span<const IndexEntry> entries, Priority priority,
                                         CommitSet& commits) {
  while (!entries.empty()) {
    const std::span<const IndexEntry> step =
        take_entry_batch(entries, device_.get_step_size(priority, UINT64_MAX) / 2);
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto objects, co_await reader_.read_objects(step, Verification::checksum, priority));
    for (size_t index = 0; index < step.size(); ++index) {
      const Location& source = step[index].location;
      if (table_.is_live(source)) writer_.relocate(*objects[index], source, priority, commits);
    }
  }
  co_return Status();
}

Task<Status> Compactor::delete_packs(std::vector<PackId> pack_ids, CompactionResult& result) {
  // A restart reports a loss if a pack is missing whose saved state has live objects.
  const Status save_status = co_await table_.save();
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(save_status));
  // The packs are the only record of the loss, so a later compaction deletes them.
  if (!save_status.ok() && table_.has_volatile_loss()) co_return Status();
  if (const PackId newest_id = writer_.get_newest_pack();
      std::ranges::count(pack_ids, newest_id) > 0) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await writer_.rotate_pack()));
  }
  const PackId highest_id = pack_ids.empty() ? PackId{} : std::ranges::max(pack_ids);
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await pack_list_.remove_dead_packs(highest_id)));
  for (const PackId pack_id : pack_ids) {
    if (pack_id == writer_.get_newest_pack()) {
      // A full device has refused the first rotation, and the other deletions may have freed space.
      const Status status = co_await writer_.rotate_pack();
      if (absl::IsResourceExhausted(status)) continue;
      VARVE_CO_RETURN_IF_ERROR(status);
    }
    const size_t directory_index = table_.find_pack(pack_id)->directory_index;
    VARVE_CO_RETURN_IF_ERROR(
        co_await files_.remove_file(FileKind::pack, get_value(pack_id), directory_index));
    VARVE_CO_RETURN_IF_ERROR(co_await files_.sync_directory(directory_index));
    ++result.deleted_pack_count;
    result.deleted_bytes += table_.find_pack(pack_id)->file_size;
    table_.erase_pack(pack_id);
    reader_.close_file(pack_id);
  }
  co_return Status();
}

}  // namespace varve::store
