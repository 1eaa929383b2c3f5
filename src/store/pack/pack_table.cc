#include "store/pack/pack_table.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

constexpr uint32_t packs_per_group = 256;
// The table file of this number exists while a saved state hides a loss that is not confirmed.
constexpr uint32_t loss_marker_number = UINT32_MAX;
constexpr size_t max_reported_loss_count = 64 * 1024;

struct SavedPack {
  PackId pack_id;
  uint32_t object_count;
  uint32_t live_count;
  uint32_t word_count;
  uint64_t file_size;
  uint64_t live_bytes;
};

void encode_pack_state(PackId pack_id, const PackState& pack, ByteWriter& writer) {
  writer.write(SavedPack{.pack_id = pack_id,
                         .object_count = pack.object_count,
                         .live_count = pack.live_count,
                         .word_count = static_cast<uint32_t>(pack.deleted.words.size()),
                         .file_size = pack.file_size,
                         .live_bytes = pack.live_bytes});
  writer.write_bytes(std::as_bytes(std::span(pack.deleted.words)));
}

}  // namespace

Buffer encode_pack_states(const PackStates& packs) {
  ByteWriter writer;
  for (const auto& [pack_id, pack] : packs) encode_pack_state(pack_id, pack, writer);
  return writer.to_buffer();
}

Result<PackStates> decode_pack_states(ByteSpan payload) {
  PackStates packs;
  for (ByteReader reader(payload); reader.get_remaining_size() > 0;) {
    const auto saved = reader.read<SavedPack>();
    const ByteSpan words = reader.read_bytes(saved.word_count * sizeof(uint64_t));
    if (!reader.is_valid() || saved.object_count > max_pack_object_count ||
        saved.live_count > saved.object_count) {
      return make_error(StatusCode::kDataLoss, "the state of pack_id={} is malformed",
                        saved.pack_id);
    }
    PackState pack{.object_count = saved.object_count,
                   .live_count = saved.live_count,
                   .file_size = saved.file_size,
                   .live_bytes = saved.live_bytes};
    pack.deleted.words.resize(saved.word_count);
    std::ranges::copy(words, std::as_writable_bytes(std::span(pack.deleted.words)).begin());
    packs[saved.pack_id] = std::move(pack);
  }
  return packs;
}

Task<Result<absl::btree_set<PackId>>> PackTable::load(const FileDirectories& pack_files) {
  absl::btree_set<PackId> saved_ids;
  VARVE_CO_ASSIGN_OR_RETURN(const auto groups, co_await files_.list_files(FileKind::table));
  for (const auto& [group_number, directory_index] : groups) {
    if (group_number == loss_marker_number) {
      has_loss_marker_ = true;
      report_unknown_loss();
      continue;
    }
    const Result<Buffer> payload = co_await files_.load_envelope(FileKind::table, group_number);
    Result<PackStates> packs = payload.ok() ? decode_pack_states(*payload) : payload.status();
    if (absl::IsDataLoss(packs.status())) {
      spdlog::warn("ignoring a pack table: number={} error={}", group_number, packs.status());
      dirty_groups_.insert(group_number);
      continue;
    }
    VARVE_CO_RETURN_IF_ERROR(packs.status());
    for (auto& [pack_id, pack] : *packs) {
      saved_ids.insert(pack_id);
      const auto file = pack_files.find(get_value(pack_id));
      if (file == pack_files.end()) {
        if (pack.live_count > 0) report_unknown_loss();
        set_dirty(pack_id);
        continue;
      }
      pack.directory_index = file->second;
      if (find_pack(pack_id) == nullptr) insert_pack(pack_id, std::move(pack));
    }
  }
  co_return saved_ids;
}

Task<Status> PackTable::save() {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(co_await update_loss_marker());
  const std::set<uint32_t> group_numbers = dirty_groups_;
  for (const uint32_t group_number : group_numbers) {
    VARVE_CO_RETURN_IF_ERROR(co_await update_loss_marker());
    dirty_groups_.erase(group_number);
    // Also if this task is cancelled.
    absl::Cleanup restore_dirty_flag = [&] { dirty_groups_.insert(group_number); };
    VARVE_CO_RETURN_IF_ERROR(co_await save_group(group_number));
    std::move(restore_dirty_flag).Cancel();
  }
  co_return Status();
}

bool PackTable::confirm_losses(uint64_t loss_count) {
  confirmed_loss_count_ = std::max(confirmed_loss_count_, loss_count);
  return has_loss_marker_ && confirmed_loss_count_ == losses_.loss_count;
}

// Once a damaged copy is saved as deleted, no scrub finds it again. If the process then ended
// before the loss was published, the object would stay at two copies with the health reported ok.
Task<Status> PackTable::update_loss_marker() {
  if (has_loss_marker_ && confirmed_loss_count_ == losses_.loss_count) {
    has_loss_marker_ = false;
    VARVE_CO_RETURN_IF_ERROR(co_await files_.remove_file(FileKind::table, loss_marker_number));
  }
  if (has_volatile_loss()) {
    if (is_rule_enforced("store.loss_outlives_process")) {
      VARVE_CO_RETURN_IF_ERROR(co_await files_.save_envelope(FileKind::table, loss_marker_number,
                                                             encode_pack_states({})));
    }
    has_loss_marker_ = true;
  }
  co_return Status();
}

Task<Status> PackTable::save_group(uint32_t group_number) {
  ByteWriter writer;
  for (auto pack_id = pack_ids_.lower_bound(PackId{group_number * packs_per_group});
       pack_id != pack_ids_.end() && get_value(*pack_id) / packs_per_group == group_number;
       ++pack_id) {
    PackState& pack = get_pack(*pack_id);
    pack.is_dirty = false;
    if (!pack.is_open) encode_pack_state(*pack_id, pack, writer);
  }
  if (writer.size() == 0) return files_.remove_file(FileKind::table, group_number);
  return files_.save_envelope(FileKind::table, group_number, writer.to_buffer());
}

void PackTable::insert_pack(PackId pack_id, PackState pack) {
  VARVE_CHECK(pack_ids_.insert(pack_id).second, "pack_id={} exists", pack_id);
  update_totals(pack, 1);
  if (pack.is_sparse()) sparse_packs_.insert(pack_id);
  changed_packs_.insert(pack_id);
  const std::lock_guard lock(layout_mutex_);
  pack_maps_[get_map_index(pack_id)][pack_id] = std::move(pack);
}

template <typename Function>
void PackTable::update_pack(PackId pack_id, PackState& pack, Function change) {
  const bool was_sparse = pack.is_sparse();
  update_totals(pack, -1);
  change(pack);
  update_totals(pack, 1);
  if (was_sparse && !pack.is_sparse()) sparse_packs_.erase(pack_id);
  if (!was_sparse && pack.is_sparse()) sparse_packs_.insert(pack_id);
  if (!pack.is_open && !std::exchange(pack.is_dirty, true)) set_dirty(pack_id);
}

void PackTable::open_pack(PackId pack_id, size_t directory_index) {
  insert_pack(pack_id, {.directory_index = directory_index, .is_open = true});
}

void PackTable::extend_pack(PackId pack_id, std::span<const PackEntry> entries,
                            uint64_t file_size) {
  update_pack(pack_id, get_pack(pack_id), [&](PackState& pack) {
    std::atomic_ref(pack.object_count).fetch_add(entries.size(), std::memory_order_relaxed);
    pack.live_count += entries.size();
    for (const PackEntry& entry : entries) pack.live_bytes += get_packed_size(entry.stored_size);
    pack.file_size = pack.length = file_size;
  });
  changed_packs_.insert(pack_id);
}

void PackTable::close_pack(PackId pack_id) {
  update_pack(pack_id, get_pack(pack_id), [](PackState& pack) { pack.is_open = false; });
  changed_packs_.insert(pack_id);
}

void PackTable::shrink_pack(PackId pack_id, uint64_t hole_size) {
  update_pack(pack_id, get_pack(pack_id), [&](PackState& pack) { pack.file_size -= hole_size; });
}

void PackTable::erase_pack(PackId pack_id) {
  update_totals(get_pack(pack_id), -1);
  {
    const std::lock_guard lock(layout_mutex_);
    pack_maps_[get_map_index(pack_id)].erase(pack_id);
  }
  pack_ids_.erase(pack_id);
  sparse_packs_.erase(pack_id);
  changed_packs_.insert(pack_id);
  set_dirty(pack_id);
}

std::optional<PackId> PackTable::find_next_pack(PackId pack_id) const {
  const auto next = pack_ids_.upper_bound(pack_id);
  return next == pack_ids_.end() ? std::nullopt : std::optional(*next);
}

std::optional<PackId> PackTable::take_changed_pack() {
  if (changed_packs_.empty()) return std::nullopt;
  return changed_packs_.extract(changed_packs_.begin()).value();
}

PackState* PackTable::find_live_pack(const Location& location) {
  PackMap& packs = pack_maps_[get_map_index(location.pack_id)];
  const auto iterator = packs.find(location.pack_id);
  if (iterator == packs.end()) return nullptr;
  PackState& pack = iterator->second;
  const bool is_live =
      location.ordinal < pack.object_count && !pack.deleted.contains(location.ordinal);
  return is_live ? &pack : nullptr;
}

void PackTable::mark_deleted(const Location& location) {
  PackState* const live_pack = find_live_pack(location);
  if (live_pack == nullptr) return;
  if (std::vector<uint64_t>& words = live_pack->deleted.words;
      location.ordinal / 64 >= words.size()) {
    const std::lock_guard lock(layout_mutex_);
    words.resize(divide_rounding_up(live_pack->object_count, 64));
  }
  update_pack(location.pack_id, *live_pack, [&](PackState& pack) {
    pack.deleted.insert(location.ordinal, pack.object_count);
    pack.live_bytes -= std::min(pack.live_bytes, get_packed_size(location.stored_size));
    // The size of a damaged object may be unknown, which leaves a remainder.
    if (--pack.live_count == 0) pack.live_bytes = 0;
  });
  if (live_pack->live_count == 0) changed_packs_.insert(location.pack_id);
}

void PackTable::mark_damaged_deleted(const Hash& hash, const Location& location) {
  if (!is_live(location)) return;
  mark_deleted(location);
  if (!has_losses()) {
    spdlog::warn("damaged object: pack_id={} ordinal={}", location.pack_id, location.ordinal);
  }
  if (hash.is_zero() || losses_.hashes.size() == max_reported_loss_count) {
    ++losses_.unlisted_copy_count;
    report_unknown_loss();
  } else {
    losses_.hashes.push_back(hash);
    ++losses_.loss_count;
    damaged_objects_.Increment();
  }
}

void PackTable::supersede(const Location& old_location, const Location& new_location) {
  // Otherwise a sweep would mark as deleted an object that was probed and then moved by compaction.
  if (is_marked(old_location) && is_rule_enforced("store.relocation_keeps_mark")) {
    mark(new_location);
  }
  mark_deleted(old_location);
}

void PackTable::mark(const Location& location) {
  // A root that is published during this epoch is invisible to the epoch's walk, so only this mark
  // protects the objects that it refers to.
  PackState* const pack = find_live_pack(location);
  if (pack == nullptr || !is_rule_enforced("store.mark_on_put_and_probe")) return;
  if (std::exchange(pack->marked_epoch, epoch_) != epoch_) pack->marked = {};
  pack->marked.insert(location.ordinal, pack->object_count);
}

void PackTable::mark_tail(const Location& first) {
  PackState& pack = get_pack(first.pack_id);
  if (first.ordinal >= pack.object_count) return;
  if (std::exchange(pack.marked_epoch, epoch_) != epoch_) pack.marked = {};
  std::vector<uint64_t>& words = pack.marked.words;
  words.resize(divide_rounding_up(pack.object_count, 64));
  words[first.ordinal / 64] |= UINT64_MAX << (first.ordinal % 64);
  std::fill(words.begin() + first.ordinal / 64 + 1, words.end(), UINT64_MAX);
}

bool PackTable::is_marked(const Location& location) const {
  const PackState* pack = find_pack(location.pack_id);
  return pack != nullptr && pack->marked_epoch == epoch_ && pack->marked.contains(location.ordinal);
}

void PackTable::set_dirty(PackId pack_id) {
  dirty_groups_.insert(get_value(pack_id) / packs_per_group);
}

void PackTable::update_totals(const PackState& pack, int64_t sign) {
  ordinal_count_ += sign * pack.object_count;
  live_count_ += sign * pack.live_count;
  live_bytes_ += sign * pack.live_bytes;
  file_bytes_ += sign * pack.file_size;
  if (pack.is_open || pack.live_count == 0) return;
  compactable_bytes_ += sign * pack.file_size;
  garbage_bytes_ += sign * pack.get_garbage_bytes();
}

}  // namespace varve::store
