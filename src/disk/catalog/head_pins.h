#pragma once

#include <deque>
#include <map>

#include "base/session_id.h"
#include "disk/catalog/catalog.h"
#include "meta/operation_guard.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace varve::disk {

// A gateway that is cut off cannot be told from a dead one, so its pin stays until `client forget`,
// or while the disk has a record, and for at least this much cluster uptime.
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
    // Returns if this is a copy whose sources were all removed before it was published.
    Task<> wait_until_lost();
    bool is_lost() const { return is_lost_; }

   private:
    friend class HeadPins;

    HeadPins& pins_;
    PinRecord record_;
    std::string key_;
    bool is_published_ = false;
    bool has_attachment_ended_ = false;
    // A copy of the transaction that creates the key may still reach etcd.
    bool has_unanswered_commit_ = false;
    bool is_lost_ = false;
    Condition became_lost_;
    TaskGroup tasks_;
  };

  explicit HeadPins(meta::MetaStore& meta) : meta_(meta) {}

  // record.head() was a root after gc_epoch was read. kAborted means that a collection cycle has
  // begun since.
  Task<Result<std::unique_ptr<Pin>>> create_pin(PinRecord record, GcEpoch gc_epoch);
  // Gives holder a pin of the state that the attachment has pinned, or fails with kNotFound. The
  // copy is published in the background, so the rate of resumptions does not depend on that of
  // etcd's commits. Until then the source protects the state.
  Task<Result<std::unique_ptr<Pin>>> copy_pin(DiskId disk_id, SessionId session_id, StreamId holder,
                                              std::string gateway_name);
  // Needs no etcd. Returns null unless holder has abandoned a pin of the attachment, and etcd has
  // not confirmed that yet.
  std::unique_ptr<Pin> reclaim_pin(DiskId disk_id, SessionId session_id, StreamId holder);

 private:
  static constexpr size_t max_concurrent_copy_count = 4;

  Task<Status> publish_pin(Pin& pin, meta::Transaction transaction);
  Task<Result<meta::KeyValue>> find_pin(DiskId disk_id, SessionId session_id, ReadMode mode);
  Task<> publish_copy(Pin& pin, Result<meta::KeyValue> source);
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
  Semaphore copy_slots_{max_concurrent_copy_count};
  TaskGroup tasks_;
};

// The controller's removal of the pins whose holder is fenced or gone.
Task<Status> remove_abandoned_pins(meta::MetaStore& meta, meta::ClusterTime now);
// Removes the pins of gateway_name that no server holds, and returns how many attachments had one.
Task<Result<size_t>> remove_pins_of_gateway(meta::MetaStore& meta, std::string gateway_name,
                                            meta::OperationGuard guard);

}  // namespace varve::disk
