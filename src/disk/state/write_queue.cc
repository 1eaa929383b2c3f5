#include "disk/state/write_queue.h"

#include "base/safety_rule.h"

namespace varve::disk {
namespace {

constexpr Duration overdue_delay = 500ms;
// Disks that have been idle share one start tag. Up to this much of its cost is added to a write's
// key, so that the small writes among them go first.
constexpr uint64_t max_key_offset = 16 * kibibyte;

}  // namespace

WriteQueue::Entry::Entry(WriteQueue& queue, DiskAdmission& disk, uint64_t cost)
    : queue_(queue),
      disk_(disk),
      cost_(cost),
      start_tag_(std::max(disk.finish_tag, queue.virtual_time_)),
      arrival_time_(queue.scheduler_.get_monotonic_time()),
      position_(queue.entries_by_key_.emplace(start_tag_ + std::min(cost, max_key_offset), this)) {
  disk.finish_tag = start_tag_ + cost;
  queue.entries_by_arrival_.push_back(*this);
  queue.select_next();
}

WriteQueue::Entry::~Entry() {
  if (!is_admitted_) disk_.finish_tag = subtract_saturating(disk_.finish_tag, cost_);
  queue_.entries_by_key_.erase(position_);
  unlink();
  queue_.select_next();
}

void WriteQueue::Entry::record_admission() {
  is_admitted_ = true;
  if (position_ == queue_.entries_by_key_.begin()) {
    queue_.virtual_time_ = std::max(queue_.virtual_time_, start_tag_);
    queue_.overdue_debt_ = subtract_saturating(queue_.overdue_debt_, cost_);
    return;
  }
  queue_.overdue_debt_ = cost_;
  // Otherwise the disk's tags would run ahead without bound, and delay it long after the overload.
  disk_.finish_tag =
      subtract_saturating(disk_.finish_tag, subtract_saturating(start_tag_, queue_.virtual_time_));
}

void WriteQueue::select_next() {
  Entry* next = nullptr;
  if (!entries_by_key_.empty()) {
    Entry& oldest = entries_by_arrival_.front();
    const bool is_overdue =
        scheduler_.get_monotonic_time() - oldest.arrival_time_ >= overdue_delay &&
        is_rule_enforced("disk.overdue_writes_pass");
    next = is_overdue && overdue_debt_ == 0 ? &oldest : entries_by_key_.begin()->second;
  }
  if (std::exchange(next_, next) != next) notify_next();
}

}  // namespace varve::disk
