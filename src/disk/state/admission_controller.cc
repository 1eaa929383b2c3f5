#include "disk/state/admission_controller.h"

#include <absl/cleanup/cleanup.h>

namespace varve::disk {

namespace {

// Costs are in bytes of aligned writes. A partial block is read, verified and stored whole.
constexpr uint64_t partial_block_cost = 2 * block_size;
constexpr uint64_t guaranteed_cost_per_second = 8 * mebibyte;
constexpr Duration guaranteed_burst = 50ms;
// This fraction of the bound on unfolded bytes is reserved for disks within their guarantee.
constexpr uint64_t reserve_divisor = 16;
constexpr Duration space_poll_interval = 100ms;
// A backlog may always reach this size, so that trims proceed.
constexpr uint64_t min_unfolded_bytes = 64 * kibibyte;

uint64_t compute_write_cost(uint64_t payload_size) {
  return Backlog::entry_overhead_bytes + std::max(payload_size, block_size);
}

}  // namespace

bool AdmissionController::try_admit_write(DiskAdmission& disk, uint64_t payload_size) {
  const uint64_t cost = compute_write_cost(payload_size);
  const bool is_guaranteed = charge_guarantee(disk, cost);
  if (!has_disk_capacity(disk) || (payload_size == 0 && must_trims_wait())) return false;
  if (context_.store.awaits_nodes_with_space()) return false;
  if (waiters_.empty() && has_capacity()) {
    used_reserve_bytes_ = 0;
    return true;
  }
  if (!is_guaranteed || used_reserve_bytes_ + cost > get_max_unfolded_bytes() / reserve_divisor) {
    return false;
  }
  used_reserve_bytes_ += cost;
  return true;
}

Task<> AdmissionController::admit_write(OwnedDisk& disk, uint64_t payload_size) {
  while (context_.store.awaits_nodes_with_space() && !disk.is_closed()) {
    co_await sleep_for(space_poll_interval);
  }
  while (!has_disk_capacity(disk.admission) && !disk.is_closed()) co_await disk.changed.wait();
  while (payload_size == 0 && must_trims_wait()) co_await may_trims_proceed_.wait();
  const uint64_t cost = compute_write_cost(payload_size);
  const uint64_t start_tag = std::max(disk.admission.finish_tag, virtual_time_);
  disk.admission.finish_tag = start_tag + cost;
  // A gateway withdraws and resends its waiting writes whenever it restarts or reconnects.
  absl::Cleanup refund_cost = [&] { disk.admission.finish_tag -= cost; };
  Condition may_proceed;
  const auto position = waiters_.emplace(start_tag, &may_proceed);
  const absl::Cleanup leave_queue = [&] {
    waiters_.erase(position);
    notify_capacity();
  };
  while (position != waiters_.begin() || !has_capacity()) co_await may_proceed.wait();
  std::move(refund_cost).Cancel();
  virtual_time_ = start_tag;
  used_reserve_bytes_ = subtract_saturating(used_reserve_bytes_, cost);
}

void AdmissionController::charge_partial_blocks(DiskAdmission& disk, ByteRange range) {
  const uint64_t cost = range.get_partial_blocks().size() * partial_block_cost;
  if (cost == 0) return;
  const bool is_guaranteed = charge_guarantee(disk, cost);
  if (waiters_.empty() && has_capacity()) return;
  (is_guaranteed ? used_reserve_bytes_ : disk.finish_tag) += cost;
}

bool AdmissionController::charge_guarantee(DiskAdmission& disk, uint64_t cost) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const MonotonicTime used_until = std::max(disk.guarantee_used_until, now) +
                                   Duration(cost * std::nano::den / guaranteed_cost_per_second);
  // The bound on its debt returns the guarantee to a disk soon after its load has ended.
  disk.guarantee_used_until = std::min(used_until, now + 10 * guaranteed_burst);
  if (used_until > now + guaranteed_burst) return false;
  last_guaranteed_time_ = now;
  return true;
}

void AdmissionController::add_recovered_entries(OwnedDisk& disk) {
  for (auto sequence = get_next(disk.unfolded.get_folded_sequence());
       sequence <= disk.recovered.get_last_sequence(); sequence = get_next(sequence)) {
    recovered_bytes_ += Backlog::compute_entry_bytes(disk.unfolded.get_entry(sequence).header);
  }
}

void AdmissionController::recount_recovered_entries(
    const std::map<DiskId, std::shared_ptr<OwnedDisk>>& disks) {
  if (std::exchange(recovered_bytes_, 0) == 0) return;
  for (const auto& [disk_id, disk] : disks) {
    // The entries of a disk that cannot be folded must not stop the writes of the others.
    if (!disk->is_closed() && !disk->admission.awaits_missing_object) add_recovered_entries(*disk);
  }
}

void AdmissionController::notify_capacity() {
  may_trims_proceed_.notify_all();
  if (!waiters_.empty()) waiters_.begin()->second->notify_all();
}

void AdmissionController::add_fold_progress(uint64_t bytes) {
  fold_progress_bytes_ += bytes;
  notify_capacity();
}

void AdmissionController::reset_fold_progress() {
  fold_progress_bytes_ = 0;
  notify_capacity();
}

// As the store fills, the backlogs of a node's threads shrink to half of its headroom in total, so
// that every acknowledged write can still be folded once the cluster is full.
uint64_t AdmissionController::estimate_thread_headroom() const {
  return context_.store.estimate_headroom_per_node() / 2 /
         context_.thread_assignment.get_thread_count();
}

uint64_t AdmissionController::get_max_unfolded_bytes() const {
  return std::min(context_.scale_fold_size(context_.options.max_unfolded_bytes),
                  std::max(estimate_thread_headroom(), min_unfolded_bytes));
}

// A trim lets a guest free space, so it may use the reserve of folds, but not that of expiry. Each
// block that it covers in part becomes a new block, for which the whole backlog must have space.
bool AdmissionController::has_space_for(Operation operation, ByteRange range) const {
  if (!context_.store.is_full()) return true;
  if (operation == Operation::write) return false;
  if (range.size() > 0 && !range.get_partial_blocks().empty()) {
    return estimate_thread_headroom() >= min_unfolded_bytes;
  }
  return context_.store.estimate_headroom_per_node() > 0;
}

bool AdmissionController::must_trims_wait() const {
  return context_.store.is_full() && has_space_for(Operation::trim) && !has_backlog_capacity();
}

// A write that will be refused needs no backlog space.
bool AdmissionController::has_capacity() const {
  return has_backlog_capacity() || context_.store.is_full();
}

bool AdmissionController::has_backlog_capacity() const {
  const uint64_t max_bytes = get_max_unfolded_bytes();
  const uint64_t unavailable_bytes =
      max_bytes / reserve_divisor + subtract_saturating(get_max_fold_bytes(), fold_progress_bytes_);
  return (backlog_.get_total_bytes() + recovered_bytes_ < max_bytes - unavailable_bytes &&
          backlog_.get_in_flight_bytes() < context_.options.max_in_flight_bytes) ||
         writer_.is_fenced();
}

bool AdmissionController::is_congested() const {
  return backlog_.get_in_flight_bytes() > context_.options.max_in_flight_bytes / 2 ||
         backlog_.get_total_bytes() > get_max_unfolded_bytes() * 5 / 8;
}

}  // namespace varve::disk
