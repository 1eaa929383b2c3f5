#pragma once

#include <deque>
#include <map>

#include "base/session_id.h"
#include "disk/catalog/catalog.h"
#include "runtime/task_group.h"

namespace varve::disk {

// A gateway that is cut off cannot be told from a dead one, so its pin stays while the disk has a
// record, and for at least this much cluster uptime.
inline constexpr Duration abandoned_pin_lifetime = 1h;

// The keys of an attachment's pins start with the result. Zero selects all pins.
std::string get_pin_prefix(uint64_t session_id);

// Publishes heads as temporary roots of garbage collection, and withdraws them. It outlives its
// pins. Thread: one event loop.
class HeadPins {
 public:
  // Withdraws the pin when it is destroyed. The pin of an attachment is only abandoned, unless
  // end_attachment has been called.
  class Pin {
   public:
    Pin(HeadPins& pins, PinRecord record);
    Pin(HeadPins& pins, PinRecord record, std::string key);
    Pin(const Pin&) = delete;
    ~Pin();

    const std::string& get_key() const { return key_; }
    const PinRecord& get_record() const { return record_; }
    void end_attachment() { has_attachment_ended_ = true; }

   private:
    friend class HeadPins;

    HeadPins& pins_;
    PinRecord record_;
    std::string key_;
    bool is_published_ = false;
    bool has_attachment_ended_ = false;
    // A copy of the transaction that creates the key may still reach etcd.
    bool has_unanswered_commit_ = false;
  };

  explicit HeadPins(meta::MetaStore& meta) : meta_(meta) {}

  // record.head() was a root after gc_epoch was read. kAborted means that a collection cycle has
  // begun since.
  Task<Result<std::unique_ptr<Pin>>> create_pin(PinRecord record, GcEpoch gc_epoch);
  // Gives holder a pin of the state that the attachment has pinned. kNotFound means that it has no
  // pin any more, and kAborted that the call must be repeated.
  Task<Result<std::unique_ptr<Pin>>> copy_pin(DiskId disk_id, SessionId session_id,
                                              StreamId holder);
  // Needs no etcd. Returns null unless holder has abandoned a pin of the attachment, and etcd has
  // not confirmed that yet.
  std::unique_ptr<Pin> reclaim_pin(DiskId disk_id, SessionId session_id, StreamId holder);

 private:
  Task<Result<std::unique_ptr<Pin>>> publish_pin(PinRecord record, meta::Transaction transaction);
  // Removes the key if value is empty. An absent key stays absent. raises_barrier voids every
  // creation that is still in flight.
  Task<> replace_pin(std::string key, std::string value, bool raises_barrier = false);
  Task<> abandon_pin(std::string key, PinRecord record, bool raises_barrier);
  Task<> remove_pins(std::string prefix);
  Task<> run_withdrawals();

  meta::MetaStore& meta_;
  meta::Revision barrier_revision_{};                  // As last seen.
  std::map<std::string, PinRecord> reclaimable_pins_;  // By key.
  std::deque<Task<>> withdrawals_;
  Condition pin_withdrawn_;
  TaskGroup tasks_;
};

// The controller's removal of the pins whose holder is fenced or gone.
Task<Status> remove_abandoned_pins(meta::MetaStore& meta, meta::ClusterTime now);

}  // namespace varve::disk
