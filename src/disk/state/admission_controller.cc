#include "disk/state/admission_controller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/numeric/int128.h>

#include "base/safety_rule.h"

namespace varve::disk {

namespace {

// Costs are in bytes of aligned writes. A partial block is read, verified and stored whole.
constexpr uint64_t partial_block_cost = 2 * block_size;
constexpr uint64_t guaranteed_cost_per_second = 8 * mebibyte;
constexpr Duration guaranteed_burst = 50ms;
// This fraction of the bound on unfolded bytes is reserved for disks within their guarantee.
constexpr uint64_t reserve_divisor = 16;
constexpr Duration pacing_period = 8s;
// A large write waits no longer than this for its turn while backlog space is free.
constexpr Duration max_pacing_interval = 250ms;
// Paced writes catch up by this much, so that a late timer costs no throughput.
constexpr Duration pacing_burst = 10ms;
constexpr Duration min_pacing_sleep = 1ms;
constexpr Duration space_poll_interval = 100ms;
// A backlog may always reach this size, so that trims proceed.
constexpr uint64_t min_unfolded_bytes = 64 * kibibyte;

uint64_t compute_write_cost(uint64_t payload_size) {
  return Backlog::entry_overhead_bytes + std::max(payload_size, block_size);
}

uint64_t count_recovered_bytes(OwnedDisk& disk) {
  uint64_t bytes = 0;
  for (auto sequence = get_next(disk.unfolded.get_folded_sequence());
       sequence <= disk.recovered.get_last_sequence(); sequence = get_next(sequence)) {
    bytes += Backlog::compute_entry_bytes(disk.unfolded.get_entry(sequence).header);
  }
  return bytes;
}

// Returns bytes * numerator / denominator, but at most bytes.
uint64_t scale_bytes(uint64_t bytes, uint64_t numerator, uint64_t denominator) {
  if (numerator >= denominator) return bytes;
  return absl::Uint128Low64(absl::uint128(bytes) * numerator / denominator);
}

}  // namespace

bool AdmissionController::try_admit_write(DiskAdmission& disk, uint64_t payload_size) {
  const uint64_t cost = compute_write_cost(payload_size);
  const bool is_guaranteed = charge_guarantee(disk, cost);
  if (!has_disk_capacity(disk) || (payload_size == 0 && must_trims_wait())) return false;
  if (context_.store.awaits_nodes_with_space() || exceeds_thread_headroom(payload_size))
    return false;
  if (queue_.empty() && !is_pacing() &&
      backlog_.get_in_flight_bytes() < context_.options.max_in_flight_bytes) {
    if (std::exchange(used_reserve_bytes_, 0) > 0)
      reserve_clock_ += get_max_unfolded_bytes() / reserve_divisor;
    return true;
  }
  if (!queue_.empty() || !has_capacity(cost)) return is_guaranteed && try_use_reserve(disk, cost);
  record_admission(cost);
  return true;
}

Task<> AdmissionController::admit_write(OwnedDisk& disk, uint64_t payload_size) {
  if (waiting_count_++ == 0) progress_time_ = context_.runtime.get_monotonic_time();
  const absl::Cleanup end_wait = [this] { --waiting_count_; };
  while (context_.store.awaits_nodes_with_space() && !disk.is_closed()) {
    co_await sleep_for(space_poll_interval);
  }
  while (!has_disk_capacity(disk.admission) && !disk.is_closed()) co_await disk.changed.wait();
  while (payload_size == 0 && must_trims_wait()) co_await may_trims_proceed_.wait();
  const uint64_t cost = compute_write_cost(payload_size);
  const Duration guarantee_debt =
      disk.admission.guarantee_used_until - context_.runtime.get_monotonic_time();
  std::optional<WriteQueue::Entry> entry(std::in_place, queue_, disk.admission, cost);
  while (!entry->is_next() || !has_capacity(cost)) {
    if (!entry->is_next() || !has_backlog_capacity()) {
      co_await entry->may_proceed.wait();
    } else {
      co_await entry->may_proceed.wait_until(
          std::max(last_paced_time_ + compute_pacing_interval(cost),
                   context_.get_deadline(min_pacing_sleep)));
    }
  }
  const uint64_t previous_virtual_time = queue_.get_virtual_time();
  entry->record_admission();
  reserve_clock_ += queue_.get_virtual_time() - previous_virtual_time;
  progress_time_ = context_.runtime.get_monotonic_time();
  record_admission(cost);
  // The wait pays off no debt, or pacing would make every disk look like one within its guarantee.
  disk.admission.guarantee_used_until =
      std::max(disk.admission.guarantee_used_until, context_.get_deadline(guarantee_debt));
  if (!exceeds_thread_headroom(payload_size)) co_return;
  entry.reset();
  co_await reserve_headroom(disk, payload_size);
}

bool AdmissionController::exceeds_thread_headroom(uint64_t payload_size) const {
  return payload_size > min_unfolded_bytes && payload_size > estimate_thread_headroom();
}

// The reservations of a node's threads get the half of its headroom that their backlogs leave.
Task<> AdmissionController::reserve_headroom(const OwnedDisk& disk, uint64_t payload_size) {
  // One full or draining node among the first samples gives an estimate near zero. A write is
  // refused only once a whole set of samples has confirmed the estimate.
  constexpr Duration sampling_duration = 10s;
  MonotonicTime refusal_time = context_.get_deadline(sampling_duration);
  while (!disk.is_closed() && !writer_.is_fenced() && exceeds_thread_headroom(payload_size)) {
    if (context_.store.awaits_nodes_with_space()) {
      refusal_time = context_.get_deadline(sampling_duration);
    } else if (!has_space_for(Operation::write, ByteRange::from_length(0, payload_size))) {
      if (context_.store.is_full() || context_.runtime.get_monotonic_time() >= refusal_time)
        co_return;
    } else if (context_.thread_assignment.try_reserve_headroom(
                   payload_size, context_.store.estimate_headroom_per_node() / 2)) {
      reserved_headroom_bytes_ += payload_size;
      co_return;
    }
    co_await sleep_for(space_poll_interval);
  }
}

void AdmissionController::release_headroom() {
  if (reserved_headroom_bytes_ > 0)
    context_.thread_assignment.release_headroom(std::exchange(reserved_headroom_bytes_, 0));
}

void AdmissionController::charge_partial_blocks(DiskAdmission& disk, ByteRange range) {
  const uint64_t cost = range.get_partial_blocks().size() * partial_block_cost;
  if (cost == 0) return;
  const bool is_guaranteed = charge_guarantee(disk, cost);
  if (queue_.empty() && !is_pacing() && has_capacity(cost)) return;
  if (is_guaranteed && try_use_reserve(disk, cost)) return;
  disk.finish_tag += cost;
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

// A disk may hold as much of the reserve as is still free, so the disks that have used much of it
// always leave some for the others.
bool AdmissionController::try_use_reserve(DiskAdmission& disk, uint64_t cost) {
  // The log is first in, first out, so the bytes in flight delay every later write.
  if (backlog_.get_in_flight_bytes() >= 2 * context_.options.max_in_flight_bytes &&
      is_rule_enforced("disk.reserve_keeps_in_flight_bound")) {
    return false;
  }
  const uint64_t free_bytes =
      subtract_saturating(get_max_unfolded_bytes() / reserve_divisor, used_reserve_bytes_);
  const uint64_t held_bytes = is_rule_enforced("disk.reserve_is_shared")
                                  ? subtract_saturating(disk.reserve_tag, reserve_clock_)
                                  : 0;
  if (held_bytes + cost > free_bytes) return false;
  disk.reserve_tag = reserve_clock_ + held_bytes + cost;
  used_reserve_bytes_ += cost;
  return true;
}

void AdmissionController::record_admission(uint64_t cost) {
  used_reserve_bytes_ = subtract_saturating(used_reserve_bytes_, cost);
  if (!is_pacing()) return;
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  last_paced_time_ =
      std::clamp(last_paced_time_ + compute_pacing_interval(cost), now - pacing_burst, now);
}

void AdmissionController::add_recovered_entries(OwnedDisk& disk) {
  const uint64_t bytes = count_recovered_bytes(disk);
  const uint64_t available_bytes =
      subtract_saturating(get_free_bytes(), get_pacing_threshold() / 2);
  recovered_bytes_ += bytes;
  if (is_rule_enforced("disk.takeover_leaves_backlog_space"))
    overdraft_bytes_ += subtract_saturating(bytes, available_bytes);
}

void AdmissionController::notify_capacity() {
  if (writer_.is_fenced()) release_headroom();
  may_trims_proceed_.notify_all();
  queue_.notify_next();
}

// Recovered entries repay their own share of the overdraft, which therefore never exceeds
// recovered_bytes_. The stream's own entries repay it with half of their bytes.
void AdmissionController::begin_fold(const FoldCut& cut) {
  const uint64_t recovered_share =
      scale_bytes(overdraft_bytes_, cut.recovered_bytes, recovered_bytes_);
  fold_ = {.total_bytes = cut.bytes + cut.recovered_bytes,
           .repaid_bytes = std::min(overdraft_bytes_, recovered_share + cut.bytes / 2)};
}

void AdmissionController::add_fold_progress(uint64_t bytes) {
  fold_.stored_bytes += bytes;
  fold_.freed_bytes = scale_bytes(subtract_saturating(fold_.total_bytes, fold_.repaid_bytes),
                                  fold_.stored_bytes, fold_.total_bytes);
  notify_capacity();
}

void AdmissionController::end_fold(const std::map<DiskId, std::shared_ptr<OwnedDisk>>& disks,
                                   bool is_committed) {
  if (std::exchange(recovered_bytes_, 0) > 0) {
    for (const auto& [disk_id, disk] : disks) {
      // The entries of a disk that cannot be folded must not stop the writes of the others.
      if (!disk->is_closed() && !disk->admission.awaits_missing_object)
        recovered_bytes_ += count_recovered_bytes(*disk);
    }
  }
  if (is_committed) overdraft_bytes_ -= fold_.repaid_bytes;
  overdraft_bytes_ = std::min(overdraft_bytes_, recovered_bytes_);
  if (backlog_.get_total_bytes() <= get_max_unfolded_bytes()) release_headroom();
  fold_ = {};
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
  if (!context_.store.is_full()) {
    // Every server may acknowledge such a write at the same time.
    return operation != Operation::write || range.size() <= min_unfolded_bytes ||
           range.size() <= context_.store.estimate_headroom_per_node();
  }
  if (operation == Operation::write) return false;
  if (range.size() > 0 && !range.get_partial_blocks().empty()) {
    return estimate_thread_headroom() >= min_unfolded_bytes;
  }
  return context_.store.estimate_headroom_per_node() > 0;
}

bool AdmissionController::must_trims_wait() const {
  return context_.store.is_full() && has_space_for(Operation::trim) && !has_backlog_capacity();
}

// The space of one fold stays unused, since the fold's progress frees no memory before its commit.
uint64_t AdmissionController::get_free_bytes() const {
  const uint64_t max_bytes = get_max_unfolded_bytes();
  const uint64_t unavailable_bytes =
      max_bytes / reserve_divisor + subtract_saturating(get_max_fold_bytes(), fold_.freed_bytes);
  return subtract_saturating(max_bytes - unavailable_bytes,
                             backlog_.get_total_bytes() + recovered_bytes_ - overdraft_bytes_);
}

// Pacing begins when one and a half folds of entries are not yet stored, so it never starves a
// fold.
uint64_t AdmissionController::get_pacing_threshold() const {
  return get_max_unfolded_bytes() * 5 / 16;
}

bool AdmissionController::is_pacing() const { return get_free_bytes() < get_pacing_threshold(); }

// The rate is unlimited at the threshold, and tends to free_bytes per pacing_period as they run
// out. So it settles at the fold's rate, and decays exponentially while the fold makes no progress.
Duration AdmissionController::compute_pacing_interval(uint64_t cost) const {
  if (!is_pacing() || writer_.is_fenced() || !is_rule_enforced("disk.writes_are_paced")) return {};
  const double free_bytes = std::max(static_cast<double>(get_free_bytes()), 1.0);
  const auto interval = pacing_period * static_cast<double>(cost) *
                        (1 / free_bytes - 1 / static_cast<double>(get_pacing_threshold()));
  return interval < max_pacing_interval ? std::chrono::duration_cast<Duration>(interval)
                                        : max_pacing_interval;
}

// A write that will be refused needs no backlog space.
bool AdmissionController::has_capacity(uint64_t cost) const {
  return (has_backlog_capacity() && last_paced_time_ + compute_pacing_interval(cost) <=
                                        context_.runtime.get_monotonic_time()) ||
         context_.store.is_full();
}

// The writes that have passed the queue raise its bound on bytes in flight, or they could fill it.
bool AdmissionController::has_backlog_capacity() const {
  const uint64_t max_bytes = context_.options.max_in_flight_bytes;
  return (get_free_bytes() > 0 &&
          backlog_.get_in_flight_bytes() < max_bytes + std::min(used_reserve_bytes_, max_bytes)) ||
         writer_.is_fenced();
}

bool AdmissionController::is_congested() const {
  return backlog_.get_in_flight_bytes() > context_.options.max_in_flight_bytes / 2 ||
         has_paced_writes();
}

bool AdmissionController::has_paced_writes() const {
  return is_pacing() || last_paced_time_ + 1s > context_.runtime.get_monotonic_time();
}

}  // namespace varve::disk
