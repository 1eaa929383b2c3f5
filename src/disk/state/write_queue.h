#pragma once

#include <map>

#include "disk/state/disk_admission.h"
#include "runtime/condition.h"

namespace varve::disk {

// Orders the writes that wait for admission. Start-time fair queueing gives every disk the same
// cost per second, so after a large write a disk would wait until each other disk has written as
// much. To bound that stall, the writes that have waited for overdue_delay get up to half of the
// admitted cost, oldest first. Thread: one event loop. See
// journal/disk/decisions/overdue-writes.md.
class WriteQueue {
 public:
  // A write's position in the queue. Unless record_admission has been called, its destructor
  // refunds the cost: a gateway withdraws and resends its waiting writes whenever it reconnects.
  class Entry : public ListHook {
   public:
    Entry(WriteQueue& queue, DiskAdmission& disk, uint64_t cost);
    Entry(const Entry&) = delete;
    ~Entry();

    bool is_next() const { return queue_.next_ == this; }
    // Precondition: is_next().
    void record_admission();

    // Notified when is_next() becomes true, and by notify_next.
    Condition may_proceed;

   private:
    friend class WriteQueue;

    WriteQueue& queue_;
    DiskAdmission& disk_;
    const uint64_t cost_;
    const uint64_t start_tag_;
    const MonotonicTime arrival_time_;
    std::multimap<uint64_t, Entry*>::iterator position_;
    bool is_admitted_ = false;
  };

  explicit WriteQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool empty() const { return next_ == nullptr; }
  // The cost that each continuously waiting disk has been granted. It never decreases.
  uint64_t get_virtual_time() const { return virtual_time_; }
  void notify_next() {
    if (next_ != nullptr) next_->may_proceed.notify_all();
  }

 private:
  void select_next();

  Scheduler& scheduler_;
  std::multimap<uint64_t, Entry*> entries_by_key_;
  IntrusiveList<Entry> entries_by_arrival_;
  Entry* next_ = nullptr;
  uint64_t virtual_time_ = 0;
  // The cost that must be admitted in key order before the next overdue write may pass.
  uint64_t overdue_debt_ = 0;
};

}  // namespace varve::disk
