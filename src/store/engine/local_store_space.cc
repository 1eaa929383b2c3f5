#include "store/engine/local_store_space.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

// The index is about 1/80 of the capacity, and a merge needs space for one more shard.
constexpr uint64_t capacity_per_index_byte = 64;

uint64_t compute_reserve_size(const SpaceReserve& reserve, uint64_t capacity_bytes) {
  return std::min(static_cast<uint64_t>(reserve.fraction * capacity_bytes), reserve.max_bytes);
}

// Steps of a quarter of the smallest pack keep resizing rare.
uint64_t get_reserve_file_step(const LocalStoreOptions& options) {
  return align_up(options.min_pack_size / 4, io_alignment);
}

// Returns the sixths of the metadata reserve that a put must leave. The last two are for folds and
// expiry, two for the compaction of stripes and one for merges, since only these free space.
uint64_t count_reserved_sixths(ObjectClass object_class, Priority priority) {
  if (object_class != ObjectClass::metadata) return 6;
  if (priority == Priority::fold) return 0;
  if (priority == Priority::compaction) return 2;
  return priority == Priority::marking ? 4 : 5;
}

bool is_stripe_compaction(ObjectClass object_class, Priority priority) {
  return object_class == ObjectClass::metadata && priority == Priority::compaction;
}

}  // namespace

uint64_t SpaceManager::get_target_reserve_file_size() const {
  return get_full_reserve_file_size() - (stripe_allowance_bytes_ ? get_loan_size() : 0);
}

uint64_t SpaceManager::get_loan_size() const {
  return align_down(get_full_reserve_file_size() / 3, io_alignment);
}

uint64_t SpaceManager::get_full_reserve_file_size() const {
  const uint64_t file_bytes = std::max(table_.get_file_bytes(), expected_file_bytes_);
  const uint64_t size = std::min(file_bytes, writer_.get_target_pack_size()) * 3 / 2;
  return align_up(size, get_reserve_file_step(options_));
}

uint64_t SpaceManager::get_expiry_part_size() const {
  const uint64_t reserve_size =
      compute_reserve_size(options_.metadata_reserve, get_usage().capacity_bytes);
  return align_up(std::min(get_full_reserve_file_size(), reserve_size) / 3, io_alignment);
}

uint64_t SpaceManager::get_reserved_bytes(ObjectClass object_class, Priority priority,
                                          uint64_t capacity_bytes) const {
  return compute_reserve_size(options_.compaction_reserve, capacity_bytes) +
         capacity_bytes / capacity_per_index_byte / options_.index_shard_count +
         compute_reserve_size(options_.metadata_reserve, capacity_bytes) *
             count_reserved_sixths(object_class, priority) / 6;
}

StoreUsage SpaceManager::get_usage() const {
  const SpaceUsage space = files_.get_total_space();
  const uint64_t reserve_file_size = get_target_reserve_file_size();
  StoreUsage usage{.object_count = table_.get_live_count(),
                   .live_bytes = table_.get_live_bytes(),
                   .stored_bytes = table_.get_file_bytes() + index_.get_run_size().file_bytes,
                   .capacity_bytes = space.capacity_bytes,
                   .available_bytes = subtract_saturating(
                       space.available_bytes + reserve_file_size_.value_or(0), reserve_file_size),
                   .index_memory_bytes = index_.get_memory_bytes() + table_.get_memory_bytes()};
  if (const uint64_t limit = options_.capacity_limit_bytes; limit != 0) {
    usage.capacity_bytes = std::min(usage.capacity_bytes, limit);
    usage.available_bytes = std::min(
        usage.available_bytes, subtract_saturating(limit, usage.stored_bytes + reserve_file_size));
  }
  usage.available_bytes = subtract_saturating(usage.available_bytes, writer_.get_queued_bytes());
  usage.headroom_bytes = subtract_saturating(
      usage.available_bytes,
      get_reserved_bytes(ObjectClass::block, Priority::client, usage.capacity_bytes));
  usage.fold_reserve_bytes = compute_reserve_size(options_.fold_reserve, usage.capacity_bytes);
  usage.is_full = usage.headroom_bytes <= usage.fold_reserve_bytes;
  usage.is_nearly_full = usage.headroom_bytes <= 4 * usage.fold_reserve_bytes;
  return usage;
}

Status SpaceManager::check_admission(ObjectClass object_class, Priority priority,
                                     uint64_t byte_count) const {
  const StoreUsage usage = get_usage();
  const uint64_t reserved_bytes = get_reserved_bytes(object_class, priority, usage.capacity_bytes);
  if (usage.available_bytes >= reserved_bytes + byte_count) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the store is full: byte_count={} available_bytes={} reserved_bytes={}",
                    byte_count, usage.available_bytes, reserved_bytes);
}

Status SpaceManager::admit_put(ObjectClass object_class, Priority priority, uint64_t byte_count) {
  Status status = check_admission(object_class, priority, byte_count);
  if (stripe_allowance_bytes_ && is_stripe_compaction(object_class, priority)) {
    const uint64_t allowance_bytes = *stripe_allowance_bytes_;
    if (!status.ok() && byte_count > std::min(allowance_bytes, get_usage().available_bytes))
      return status;
    stripe_allowance_bytes_ = subtract_saturating(allowance_bytes, byte_count);
    return {};
  }
  if (status.ok() || count_reserved_sixths(object_class, priority) > 0 ||
      byte_count > std::min(expiry_allowance_bytes_.value_or(0), get_usage().available_bytes)) {
    return status;
  }
  expiry_allowance_bytes_ = expiry_allowance_bytes_.value_or(0) - byte_count;
  return {};
}

Task<Status> SpaceManager::prepare_put(ObjectClass object_class, Priority priority,
                                       uint64_t byte_count) {
  const bool is_first_pack = table_.get_file_bytes() < options_.min_pack_size;
  // Later the target grows by 3/64 of the written bytes, for which the polls are frequent enough.
  if (is_first_pack && check_admission(object_class, priority, byte_count).ok()) {
    expected_file_bytes_ = table_.get_file_bytes() + writer_.get_queued_bytes() + byte_count;
    // The start allocates the first step. If a compaction of an empty store has freed it, a poll
    // restores it, since a small put on a slow device must not wait for that.
    const uint64_t target_size = get_target_reserve_file_size();
    if (!is_reserve_file_released_ && reserve_file_size_ < target_size &&
        target_size > get_reserve_file_step(options_)) {
      VARVE_CO_RETURN_IF_ERROR(co_await refresh());
    }
  }
  // The dead blocks of a stripe are no garbage of its packs, so only such puts can free them.
  if (is_stripe_compaction(object_class, priority) && !stripe_allowance_bytes_ &&
      !check_admission(object_class, priority, byte_count).ok() &&
      is_rule_enforced("store.stripes_borrow_reserve_file")) {
    stripe_allowance_bytes_ = get_loan_size();
    co_return co_await refresh();
  }
  if (count_reserved_sixths(object_class, priority) > 0 ||
      check_admission(object_class, priority, byte_count).ok()) {
    co_return Status();
  }
  if (!expiry_allowance_bytes_) expiry_allowance_bytes_ = get_expiry_part_size();
  co_return co_await refresh();
}

Task<Status> SpaceManager::refresh() {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  VARVE_CO_RETURN_IF_ERROR(co_await files_.refresh_space());
  if (stripe_allowance_bytes_ &&
      check_admission(ObjectClass::metadata, Priority::compaction, 2 * get_loan_size()).ok()) {
    stripe_allowance_bytes_.reset();
  }
  const auto can_allocate = [&](uint64_t file_size) {
    return !reserve_file_size_ ||
           file_size <= *reserve_file_size_ + files_.get_total_space().available_bytes;
  };
  uint64_t size = is_reserve_file_released_ ? 0 : get_target_reserve_file_size();
  if (!is_reserve_file_released_ && !expiry_allowance_bytes_) {
    const uint64_t full_size = size + get_expiry_part_size();
    size = can_allocate(full_size) ? full_size : std::max(size, reserve_file_size_.value_or(0));
  }
  if (reserve_file_size_ == size || !can_allocate(size)) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await resize_reserve_file(size)));
  co_return co_await files_.refresh_space();
}

Task<Status> SpaceManager::release_reserve_file() {
  is_reserve_file_released_ = true;
  co_return co_await refresh();
}

Task<Status> SpaceManager::write_with_reserve(uint64_t byte_count, Task<Status> write) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (reserve_file_size_.value_or(0) > 0) {
    VARVE_CO_RETURN_IF_ERROR(co_await resize_reserve_file(
        subtract_saturating(reserve_file_size_.value_or(0), byte_count)));
  }
  co_return co_await write;
}

Task<Status> SpaceManager::resize_reserve_file(uint64_t size) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await files_.create_file(FileKind::reserve_file, 0));
  VARVE_CO_ASSIGN_OR_RETURN(reserve_file_size_, co_await file->get_size());
  if (size == *reserve_file_size_) co_return Status();
  Task<Status> resize = size < *reserve_file_size_ ? file->truncate(size) : file->allocate(size);
  VARVE_CO_RETURN_IF_ERROR(files_.check_write(co_await resize));
  reserve_file_size_ = size;
  // A journalling file system reuses freed blocks only after a commit.
  co_return files_.check_write(co_await file->sync());
}

}  // namespace varve::store
