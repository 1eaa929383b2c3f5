#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <set>
#include <shared_mutex>

#include "base/metrics.h"
#include "base/slices.h"
#include "runtime/semaphore.h"
#include "store/pack/local_store_files.h"

namespace varve::store {

inline bool has_ordinal(uint64_t word, uint32_t ordinal) {
  return (word >> (ordinal % 64) & 1) != 0;
}

// Reads a value that the store's loop may be changing.
template <typename T>
T load_relaxed(const T& value) {
  return __atomic_load_n(&value, __ATOMIC_RELAXED);
}

// One bit per ordinal; it takes no memory until a bit is set.
struct OrdinalSet {
  const uint64_t& get_word(uint32_t ordinal) const {
    static constexpr uint64_t empty_word = 0;
    return ordinal / 64 < words.size() ? words[ordinal / 64] : empty_word;
  }
  bool contains(uint32_t ordinal) const { return has_ordinal(get_word(ordinal), ordinal); }
  void insert(uint32_t ordinal, uint32_t object_count) {
    if (ordinal / 64 >= words.size()) words.resize(divide_rounding_up(object_count, 64));
    uint64_t& word = words[ordinal / 64];
    std::atomic_ref(word).store(word | uint64_t{1} << (ordinal % 64), std::memory_order_relaxed);
  }

  std::vector<uint64_t> words;
};

// True if copying the live objects frees four times their bytes, so that waiting saves little.
inline bool is_sparse_pack(uint64_t file_size, uint64_t live_bytes) {
  return file_size >= 5 * live_bytes;
}

struct PackState {
  uint64_t get_garbage_bytes() const { return subtract_saturating(file_size, live_bytes); }
  bool is_sparse() const { return !is_open && is_sparse_pack(file_size, live_bytes); }

  size_t directory_index = 0;
  bool is_open = false;
  bool is_dirty = false;      // Its group is due to be saved.
  uint32_t object_count = 0;  // The ordinals below it are inside the synced length.
  uint32_t live_count = 0;
  uint64_t file_size = 0;  // Without holes.
  uint64_t length = 0;     // With holes. It is not saved in the table.
  uint64_t live_bytes = 0;
  OrdinalSet deleted;
  OrdinalSet marked;  // Put or probed during marked_epoch.
  GcEpoch marked_epoch{};
};

using PackStates = std::map<PackId, PackState>;

// The payload of a table file.
Buffer encode_pack_states(const PackStates& packs);
Result<PackStates> decode_pack_states(ByteSpan payload);

// The authority on which locations are live. The index has no deletions: an entry counts only
// while this table says that its location is live, and a deleted location never becomes live
// again within a process. Closed packs are saved in groups; losing a saved state revives only
// objects whose bytes are still in a pack.
// Thread: owned by the store's loop, except for erase_deleted. A job on a helper loop shares the
// ownership, since it outlives a store that fails to start.
class PackTable : public std::enable_shared_from_this<PackTable> {
 public:
  explicit PackTable(StoreFiles& files) : files_(files) {}

  // Loads the saved states of pack_files. Returns the ids of all saved states, and has reported the
  // loss of those without a file.
  Task<Result<absl::btree_set<PackId>>> load(const FileDirectories& pack_files);
  // Makes every earlier change to a closed pack durable.
  Task<Status> save();

  void open_pack(PackId pack_id, size_t directory_index);
  // Records that the synced length of an open pack has grown to file_size, and holds entries too.
  void extend_pack(PackId pack_id, std::span<const PackEntry> entries, uint64_t file_size);
  void close_pack(PackId pack_id);
  // Completes a state that load has returned.
  void set_pack_length(PackId pack_id, uint64_t length) { get_pack(pack_id).length = length; }
  void shrink_pack(PackId pack_id, uint64_t hole_size);
  void erase_pack(PackId pack_id);
  // The result is valid until the next open_pack or erase_pack.
  const PackState* find_pack(PackId pack_id) const {
    const PackMap& packs = pack_maps_[get_map_index(pack_id)];
    const auto iterator = packs.find(pack_id);
    return iterator == packs.end() ? nullptr : &iterator->second;
  }
  // Returns the lowest id after pack_id, or nullopt. A loop over all packs uses it, and yields.
  std::optional<PackId> find_next_pack(PackId pack_id = {}) const;
  size_t get_pack_count() const { return pack_ids_.size(); }
  // Returns PackId{} if there is no pack.
  PackId get_last_pack_id() const { return pack_ids_.empty() ? PackId{} : *pack_ids_.rbegin(); }
  // The packs for which is_sparse holds, which include the closed ones without a live object.
  const absl::btree_set<PackId>& get_sparse_packs() const { return sparse_packs_; }
  // The share of garbage in the closed packs that have live objects.
  double get_garbage_ratio() const {
    return static_cast<double>(garbage_bytes_) / std::max<double>(compactable_bytes_, 1);
  }
  // Returns, once, a pack that was added, extended, closed or erased, or has lost its last object.
  std::optional<PackId> take_changed_pack();

  bool is_live(const Location& location) const {
    return !has_ordinal(get_deletion_word(location), location.ordinal);
  }
  // Erases the entries whose location is not live. Unlike those of is_live, its cache misses
  // overlap. On another event loop it may keep an entry that is deleted meanwhile.
  template <typename Entry>
  void erase_deleted(std::vector<Entry>& entries) const {
    std::array<const uint64_t*, 32> words{};
    size_t live_count = 0;
    std::shared_lock lock(layout_mutex_);
    size_t slice_count = 0;
    for (const std::span<Entry> slice : split_into_slices(std::span(entries), words.size())) {
      if (++slice_count % slices_per_lock == 0) {
        lock.unlock();
        lock.lock();
      }
      for (size_t index = 0; index < slice.size(); ++index) {
        words[index] = &get_deletion_word(slice[index].location);
        __builtin_prefetch(words[index]);
      }
      for (size_t index = 0; index < slice.size(); ++index) {
        const bool is_deleted =
            has_ordinal(load_relaxed(*words[index]), slice[index].location.ordinal);
        entries[live_count] = slice[index];
        live_count += is_deleted ? 0 : 1;
      }
    }
    entries.resize(live_count);
  }
  // These ignore a location that is not live.
  void mark_deleted(const Location& location);
  // Marks as deleted a damaged copy and reports it. hash is zero if it is unknown.
  void mark_damaged_deleted(const Hash& hash, const Location& location);
  // Marks as deleted one of two copies of an object; the other inherits its mark.
  void supersede(const Location& old_location, const Location& new_location);
  void mark(const Location& location);
  // Marks the pack's objects from first.ordinal on.
  void mark_tail(const Location& first);
  bool is_marked(const Location& location) const;

  // A newer epoch clears all marks.
  void observe_epoch(GcEpoch epoch) { epoch_ = std::max(epoch_, epoch); }
  GcEpoch get_epoch() const { return epoch_; }

  void report_unknown_loss() {
    losses_.has_unknown_losses = true;
    ++losses_.loss_count;
    damaged_objects_.Increment();
  }
  uint64_t get_loss_count() const { return losses_.loss_count; }
  bool has_losses() const { return losses_.has_unknown_losses || !losses_.hashes.empty(); }
  LossReport take_loss_report() {
    return std::exchange(losses_, {.loss_count = losses_.loss_count});
  }
  // Returns whether the next save can remove the loss marker.
  bool confirm_losses(uint64_t loss_count);
  // True if only this process knows of some loss, so that its record must stay on disk.
  bool has_volatile_loss() const {
    return confirmed_loss_count_ < losses_.loss_count && !has_loss_marker_;
  }

  uint64_t get_live_count() const { return live_count_; }
  uint64_t get_live_bytes() const { return live_bytes_; }
  uint64_t get_file_bytes() const { return file_bytes_; }
  // An upper bound: two bits per object.
  uint64_t get_memory_bytes() const {
    return pack_ids_.size() * sizeof(PackState) + ordinal_count_ / 4;
  }

 private:
  using PackMap = absl::flat_hash_map<PackId, PackState>;

  // One map of a million packs would occupy the event loop for 50 ms whenever it is rehashed.
  static constexpr size_t pack_map_count = 61;
  // Bounds the wait of the store's loop for another loop to about ten microseconds.
  static constexpr size_t slices_per_lock = 16;

  static size_t get_map_index(PackId pack_id) { return get_value(pack_id) % pack_map_count; }
  PackState& get_pack(PackId pack_id) { return pack_maps_[get_map_index(pack_id)].at(pack_id); }
  // Returns null unless location is live.
  PackState* find_live_pack(const Location& location);
  void insert_pack(PackId pack_id, PackState pack);
  // Applies change(pack), and updates everything that is derived from it.
  template <typename Function>
  void update_pack(PackId pack_id, PackState& pack, Function change);
  // Returns a word in which the bit of location's ordinal is set unless it is live.
  const uint64_t& get_deletion_word(const Location& location) const {
    static constexpr uint64_t full_word = UINT64_MAX;
    const PackState* pack = find_pack(location.pack_id);
    if (pack == nullptr || location.ordinal >= load_relaxed(pack->object_count)) return full_word;
    return pack->deleted.get_word(location.ordinal);
  }
  Task<Status> update_loss_marker();
  Task<Status> save_group(uint32_t group_number);
  void set_dirty(PackId pack_id);
  // Adds pack to the totals, or subtracts it if sign is -1.
  void update_totals(const PackState& pack, int64_t sign);

  StoreFiles& files_;
  // Held exclusively while a PackState or its deleted.words may move.
  mutable std::shared_mutex layout_mutex_;
  std::array<PackMap, pack_map_count> pack_maps_;
  absl::btree_set<PackId> pack_ids_;
  absl::btree_set<PackId> sparse_packs_;
  absl::btree_set<PackId> changed_packs_;
  std::set<uint32_t> dirty_groups_;
  Semaphore save_mutex_{1};
  GcEpoch epoch_{};
  LossReport losses_;
  prometheus::Counter& damaged_objects_ =
      get_counter("varve_store_damaged_objects_total",
                  "Stored copies that were found damaged; a loss of unknown size counts as one.");
  uint64_t confirmed_loss_count_ = 0;
  bool has_loss_marker_ = false;
  uint64_t ordinal_count_ = 0;
  uint64_t live_count_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t compactable_bytes_ = 0;  // The divisor of get_garbage_ratio.
  uint64_t garbage_bytes_ = 0;
};

}  // namespace varve::store
