#include "disk/io/client_confirmation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

// A probe of an unresponsive client blocks others for this long.
constexpr Duration max_blocking_duration = 1s;

MonotonicTime get_current_time() { return Runtime::get_current().get_monotonic_time(); }

bool do_ranges_overlap(ByteRange first, ByteRange second) {
  return first.begin < second.end && second.begin < first.end;
}

// Returns the deadline of a probe that satisfies predicate and still blocks.
template <typename Predicate>
std::optional<MonotonicTime> find_probe_deadline(OwnedDisk& disk, Predicate predicate) {
  for (const RunningProbe& probe : disk.attachments.get_running_probes()) {
    if (predicate(probe) && get_current_time() < probe.deadline) return probe.deadline;
  }
  return std::nullopt;
}

}  // namespace

ClientConfirmation::ClientConfirmation(OwnedDisk& disk, SessionRank rank, bool is_resumption)
    : disk_(disk),
      rank_(rank),
      confirmed_sequence_(is_resumption ? SequenceNumber{} : disk.unfolded.get_last_sequence()) {}

std::optional<MonotonicTime> ClientConfirmation::find_blocking_probe() const {
  if (!disk_.get_settings().is_shared()) return std::nullopt;
  return find_probe_deadline(
      disk_, [&](const RunningProbe& probe) { return do_ranges_overlap(probe.range, range_); });
}

bool ClientConfirmation::needs_probe() const {
  const bool has_newer_session = disk_.attachments.get_newest_id() > confirmed_id_;
  const bool needs_proof =
      disk_.get_settings().is_shared()
          ? (has_newer_session || has_unconfirmed_overlap()) &&
                is_rule_enforced("disk.shared_write_needs_connected_client")
          : has_newer_session && is_rule_enforced("disk.older_write_needs_connected_client");
  return needs_proof && probe_client_ && !disk_.attachments.is_fenced(rank_);
}

bool ClientConfirmation::has_unconfirmed_overlap() const {
  if (disk_.attachments.get_last_sequence_of_others(id_) <= confirmed_sequence_) return false;
  UnfoldedEntries& entries = disk_.unfolded;
  if (entries.get_folded_sequence() > confirmed_sequence_) return true;  // Their ranges are gone.
  const auto is_conflict = [&](SequenceNumber sequence) {
    const UnfoldedEntry& entry = entries.get_entry(sequence);
    return sequence > confirmed_sequence_ && entry.header.session_id != id_ &&
           do_ranges_overlap(entry.get_range(), range_);
  };
  for (SequenceNumber sequence = get_next(entries.get_visible_sequence());
       sequence <= entries.get_last_sequence(); sequence = get_next(sequence)) {
    if (is_conflict(sequence)) return true;
  }
  return std::ranges::any_of(entries.find_patches(range_, SIZE_MAX), is_conflict, &Patch::sequence);
}

Task<Result<bool>> ClientConfirmation::run_probe() {
  RunningProbe probe;
  probe.range = range_;
  probe.newest_id = disk_.attachments.get_newest_id();
  probe.deadline = get_current_time() + max_blocking_duration;
  const SequenceNumber last_sequence = disk_.unfolded.get_last_sequence();
  disk_.attachments.get_running_probes().push_back(probe);
  const absl::Cleanup wake_waiters = [this] { disk_.changed.notify_all(); };
  VARVE_CO_RETURN_IF_ERROR(co_await probe_client_());
  confirmed_id_ = probe.newest_id;
  confirmed_sequence_ = last_sequence;
  co_return get_current_time() < probe.deadline;
}

Task<> ClientConfirmation::wait_for_earlier_probes() const {
  const auto is_earlier = [this](const RunningProbe& probe) { return probe.newest_id < id_; };
  while (const auto deadline = find_probe_deadline(disk_, is_earlier))
    co_await disk_.changed.wait_until(*deadline);
}

}  // namespace varve::disk
