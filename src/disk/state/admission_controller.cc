#include "disk/state/admission_controller.h"

#include <absl/cleanup/cleanup.h>
#include <absl/numeric/int128.h>

#include "base/safety_rule.h"
#include "store/placement/partition_table.h"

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
// Writes are paced below this much free space per store node, and below half of its capacity.
constexpr uint64_t store_pacing_threshold = gibibyte;
constexpr Duration max_store_pacing_interval = 750ms;
constexpr Duration max_awaited_retention = 1min;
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

// The rate is unlimited at threshold_bytes, and tends to free_bytes per pacing_period as they run
// out. So it settles at the rate at which space is freed, and decays exponentially without any.
double compute_seconds_per_byte(uint64_t free_bytes, uint64_t threshold_bytes) {
  if (free_bytes >= threshold_bytes) return 0;
  return pacing_period / 1.0s *
         (1 / (static_cast<double>(free_bytes) + 0.5) - 1 / static_cast<double>(threshold_bytes));
}

bool is_history_expiring(const OwnedDisk& disk) {
  return Duration(disk.get_settings().retention_ns()) <= max_awaited_retention ||
         disk.history->get_head().oldest_sequence > SequenceNumber{};
}

}  // namespace

bool AdmissionController::try_admit_write(DiskAdmission& disk, uint64_t payload_size) {
  const uint64_t cost = compute_write_cost(payload_size);
  const bool is_guaranteed = charge_guarantee(disk, cost);
  report_backlog();
  if (!has_disk_capacity(disk) || (payload_size == 0 && must_trims_wait())) return false;
  if (exceeds_thread_headroom(payload_size)) return false;
  // Nothing replenishes the reserve during this wait, and it fits into the reserve of folds.
  if (context_.store.awaits_nodes_with_space()) {
    return is_guaranteed && context_.store.estimate_client_space().may_collection_free_space &&
           is_rule_enforced("disk.quiet_disk_passes_wait_for_space") && try_use_reserve(disk, cost);
  }
  if (queue_.empty() && !is_pacing() && backlog_.get_in_flight_bytes() < get_in_flight_bound()) {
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

// Bytes in flight have left the fair queue, so the increase ends at the latency of a saturated log.
uint64_t AdmissionController::get_in_flight_bound() const {
  constexpr Duration saturated_latency = 48ms;
  const uint64_t max_bytes = context_.options.max_in_flight_bytes;
  const Duration latency =
      std::clamp<Duration>(writer_.get_smoothed_latency(), 1ms, saturated_latency);
  return std::min<uint64_t>({log_window_.get_size(), scale_by_log_latency(max_bytes),
                             max_bytes * saturated_latency / latency});
}

bool AdmissionController::has_disk_capacity(const DiskAdmission& disk) const {
  return disk.in_flight_bytes < scale_by_log_latency(context_.options.max_disk_in_flight_bytes) &&
         !disk.awaits_missing_object;
}

// A fixed bound would limit the rate on a distant or busy log that has bandwidth to spare
// (journal/log/decisions/in-flight-bounds.md).
uint64_t AdmissionController::scale_by_log_latency(uint64_t in_flight_bound) const {
  constexpr Duration base_latency = 6ms;
  const Duration latency = writer_.get_smoothed_latency();
  return in_flight_bound * std::clamp(latency, base_latency, max_in_flight_factor * base_latency) /
         base_latency;
}

bool AdmissionController::exceeds_thread_headroom(uint64_t payload_size) const {
  return payload_size > min_unfolded_bytes && payload_size > estimate_thread_headroom();
}

// The reservations of a node's threads get the part of its headroom that their backlogs leave.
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
                   payload_size, subtract_saturating(context_.store.estimate_headroom_per_node(),
                                                     estimate_node_backlog_headroom()))) {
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
  // The log is first in, first out, so the bytes in flight delay every later write. One small write
  // per disk adds little to that, and would otherwise wait for a large one of every other disk.
  const bool is_lone_small_write =
      disk.in_flight_bytes == 0 && cost <= compute_write_cost(2 * block_size);
  const uint64_t max_bytes = std::max(
      get_in_flight_bound(), is_lone_small_write ? context_.options.max_in_flight_bytes : 0);
  if (backlog_.get_in_flight_bytes() >= 2 * max_bytes &&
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
  report_backlog();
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
  expects_garbage_ = std::ranges::any_of(
      disks, [](const auto& entry) { return is_history_expiring(*entry.second); });
  if (is_committed) overdraft_bytes_ -= fold_.repaid_bytes;
  overdraft_bytes_ = std::min(overdraft_bytes_, recovered_bytes_);
  if (backlog_.get_total_bytes() <= get_max_unfolded_bytes()) release_headroom();
  fold_ = {};
  notify_capacity();
}

// Each thread of a node can take this much at any moment, whatever the others do.
uint64_t AdmissionController::estimate_thread_headroom() const {
  return context_.store.estimate_headroom_per_node() / 2 /
         context_.thread_assignment.get_thread_count();
}

// As the store fills, the backlogs shrink so that every acknowledged write can still be folded,
// even as three uncompressed copies, into the free space and half of the reserve of folds.
uint64_t AdmissionController::estimate_node_backlog_headroom() const {
  const uint64_t headroom_bytes = context_.store.estimate_headroom_per_node();
  return headroom_bytes / 2 +
         std::min(headroom_bytes,
                  context_.store.estimate_client_space().free_bytes / store::copy_count) /
             2;
}

// A thread takes what the others do not use, but leaves each a quarter of an equal share.
uint64_t AdmissionController::estimate_backlog_headroom() const {
  const ThreadAssignment& threads = context_.thread_assignment;
  const uint64_t node_bytes = estimate_node_backlog_headroom();
  const uint64_t min_bytes = node_bytes / threads.get_thread_count() / 4;
  const uint64_t unavailable_bytes = threads.get_backlog_bytes() - reported_backlog_bytes_ +
                                     (threads.get_thread_count() - 1) * min_bytes;
  return std::max(min_bytes, subtract_saturating(node_bytes, unavailable_bytes));
}

// Only a change that matters is reported, so the threads of a store with space share no writes.
void AdmissionController::report_backlog() {
  constexpr uint64_t precision_divisor = 256;
  const uint64_t bytes = writer_.is_fenced() ? 0 : backlog_.get_total_bytes();
  const auto [min_bytes, max_bytes] = std::minmax(bytes, reported_backlog_bytes_);
  if (max_bytes == min_bytes ||
      (bytes > 0 &&
       max_bytes - min_bytes < context_.store.estimate_headroom_per_node() / precision_divisor)) {
    return;
  }
  context_.thread_assignment.report_backlog(std::exchange(reported_backlog_bytes_, bytes), bytes);
}

uint64_t AdmissionController::get_max_unfolded_bytes() const {
  return std::min(context_.scale_fold_size(context_.options.max_unfolded_bytes),
                  std::max(estimate_backlog_headroom(), min_unfolded_bytes));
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

double AdmissionController::compute_backlog_pace() const {
  return compute_seconds_per_byte(get_free_bytes(), get_pacing_threshold());
}

// At the limit, all writes stop until a collection cycle has freed space. Without garbage, a delay
// would only postpone their ENOSPC.
double AdmissionController::compute_store_pace() const {
  if (!expects_garbage_) return 0;
  const store::ClientSpace space = context_.store.estimate_client_space();
  if (!space.may_collection_free_space || !is_rule_enforced("disk.writes_are_paced_by_free_space"))
    return 0;
  return compute_seconds_per_byte(subtract_saturating(space.free_bytes, backlog_.get_total_bytes()),
                                  std::min(store_pacing_threshold, space.capacity_bytes / 2));
}

bool AdmissionController::is_pacing() const {
  return compute_backlog_pace() > 0 || compute_store_pace() > 0;
}

Duration AdmissionController::compute_pacing_interval(uint64_t cost) const {
  if (writer_.is_fenced() || !is_rule_enforced("disk.writes_are_paced")) return {};
  const auto compute_interval = [&](double seconds_per_byte, Duration max_interval) {
    const auto interval = 1.0s * seconds_per_byte * static_cast<double>(cost);
    return interval < max_interval ? std::chrono::duration_cast<Duration>(interval) : max_interval;
  };
  return std::max(compute_interval(compute_backlog_pace(), max_pacing_interval),
                  compute_interval(compute_store_pace(), max_store_pacing_interval));
}

// A write that will be refused needs no backlog space.
bool AdmissionController::has_capacity(uint64_t cost) const {
  return (has_backlog_capacity() && last_paced_time_ + compute_pacing_interval(cost) <=
                                        context_.runtime.get_monotonic_time()) ||
         context_.store.is_full();
}

// The writes that have passed the queue raise its bound on bytes in flight, or they could fill it.
bool AdmissionController::has_backlog_capacity() const {
  const uint64_t max_bytes = get_in_flight_bound();
  return (get_free_bytes() > 0 &&
          backlog_.get_in_flight_bytes() < max_bytes + std::min(used_reserve_bytes_, max_bytes)) ||
         writer_.is_fenced();
}

bool AdmissionController::is_congested() const {
  return backlog_.get_in_flight_bytes() >
             std::min(get_in_flight_bound(),
                      scale_by_log_latency(context_.options.max_in_flight_bytes / 2)) ||
         has_paced_writes();
}

bool AdmissionController::has_paced_writes() const {
  return is_pacing() || last_paced_time_ + 1s > context_.runtime.get_monotonic_time();
}

}  // namespace varve::disk
