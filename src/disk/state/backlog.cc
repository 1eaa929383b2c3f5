#include "disk/state/backlog.h"

#include "base/metrics.h"

namespace varve::disk {

uint64_t Backlog::compute_entry_bytes(const log::EntryHeader& entry) {
  const auto range = ByteRange::from_length(entry.offset, entry.length);
  if (entry.has_locators) return entry_overhead_bytes + range.size() / striped_bytes_divisor;
  // A reference needs memory only for its hashes, in the log entry and in the history.
  if (entry.has_reference) return entry_overhead_bytes * (1 + range.get_block_count());
  const uint64_t block_count = entry.operation == Operation::write
                                   ? range.get_block_count()
                                   : range.get_partial_blocks().size();
  return entry_overhead_bytes + block_count * block_size;
}

void Backlog::add_entry(OwnedDisk& disk, const log::EntryHeader& entry, BatchNumber batch,
                        MonotonicTime now) {
  if (runs_.empty() || runs_.back().disk != &disk || runs_.back().batch != batch) {
    runs_.push_back({.disk = &disk, .batch = batch, .submit_time = now});
  }
  const uint64_t bytes = compute_entry_bytes(entry);
  runs_.back().last_sequence = entry.sequence;
  runs_.back().bytes += bytes;
  total_bytes_ += bytes;
  disk.admission.in_flight_bytes += bytes;
  last_batch_ = batch;
}

void Backlog::add_detachment(BatchNumber batch, MonotonicTime now) {
  runs_.push_back({.batch = batch, .bytes = entry_overhead_bytes, .submit_time = now});
  total_bytes_ += entry_overhead_bytes;
  last_batch_ = batch;
}

void Backlog::mark_durable(BatchNumber batch, MonotonicTime now) {
  static auto& write_count = get_counter("varve_writes_total", "Acknowledged write requests.");

  uint64_t entry_count = 0;
  for (; durable_run_count_ < runs_.size(); ++durable_run_count_) {
    const Run& run = runs_[durable_run_count_];
    if (run.batch > batch) break;
    durable_bytes_ += run.bytes;
    if (run.disk == nullptr) continue;
    if (entry_count == 0) write_latency_.Observe((now - run.submit_time) / 1.0s);
    UnfoldedEntries& entries = run.disk->unfolded;
    entry_count += get_value(run.last_sequence) - get_value(entries.get_visible_sequence());
    entries.make_visible(run.last_sequence);
    run.disk->changed.notify_all();
    run.disk->admission.in_flight_bytes -= run.bytes;
  }
  write_count.Increment(static_cast<double>(entry_count));
}

FoldCut Backlog::select_cut(uint64_t max_bytes, const std::set<DiskId>& blocked_disk_ids) const {
  // The id of a closed disk may belong to a later epoch, whose entries these are not.
  const auto has_open_disk = [](const Run& run) {
    return run.disk != nullptr && !run.disk->is_closed();
  };
  const auto is_batch_blocked = [&](size_t first_index) {
    const BatchNumber batch = runs_[first_index].batch;
    for (size_t index = first_index; index < runs_.size() && runs_[index].batch == batch; ++index) {
      const Run& run = runs_[index];
      if (has_open_disk(run) && blocked_disk_ids.contains(run.disk->get_id())) return true;
    }
    return false;
  };
  FoldCut cut{.last_batch = folded_batch_};
  for (; cut.run_count < durable_run_count_; ++cut.run_count) {
    const Run& run = runs_[cut.run_count];
    if (run.batch != cut.last_batch && (cut.bytes >= max_bytes || is_batch_blocked(cut.run_count)))
      break;
    cut.last_batch = run.batch;
    if (has_open_disk(run)) cut.disks[run.disk->get_id()] = {run.disk, run.last_sequence};
    cut.bytes += run.bytes;
  }
  return cut;
}

void Backlog::drop_folded(const FoldCut& cut) {
  runs_.erase(runs_.begin(), runs_.begin() + static_cast<ptrdiff_t>(cut.run_count));
  durable_run_count_ -= cut.run_count;
  durable_bytes_ -= cut.bytes;
  total_bytes_ -= cut.bytes;
  folded_batch_ = cut.last_batch;
}

}  // namespace varve::disk
