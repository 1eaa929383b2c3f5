#pragma once

#include <map>

#include "disk/io/attachment_rules.h"
#include "runtime/condition.h"

namespace varve::disk {

// What a disk knows of one client connection.
struct OpenAttachment {
  Status close_reason;  // Not ok once the connection must close.
  Condition is_closed;
  bool has_written = false;
  bool is_resumable = false;  // The client is a gateway.
  std::string client_name;
  std::string client_address;
  uint64_t gateway_id = 0;
};

// The attachments of one owned disk: which are open, which are fenced, and which may still resume.
// Invariants: ids only increase, an id has at most one open connection, and no fence is lifted.
// Thread: the stream's event loop. Reads no clock.
class AttachmentTable {
 public:
  // disk_changed is notified whenever an attachment is closed.
  AttachmentTable(DiskEpoch epoch, history::AttachmentState state, Condition& disk_changed);

  // Returns an id that is newer than that of every attachment so far.
  AttachmentId allocate_id();
  AttachmentId get_newest_id() const { return make_attachment_id(epoch_, allocated_count_); }
  bool has_allocated_id() const { return allocated_count_ > 0; }

  // Closes the earlier connection of id, if any. The caller calls remove before it destroys
  // attachment.
  void add(AttachmentId id, OpenAttachment& attachment);
  void remove(AttachmentId id, const OpenAttachment& attachment, MonotonicTime now);
  void close_all(const Status& reason);
  const std::map<AttachmentId, OpenAttachment*>& get_open() const { return open_; }
  bool empty() const { return open_.empty(); }
  // True if no client would notice a change of owner.
  bool are_all_resumable() const;
  // Of the newest attachment; zero if that is no gateway's.
  uint64_t get_gateway_id() const { return open_.empty() ? 0 : open_.rbegin()->second->gateway_id; }

  // As of the last entry, durable or not.
  const history::AttachmentState& get_state() const { return state_; }
  bool is_fenced(AttachmentId id) const { return is_attachment_fenced(state_, id); }
  void fence_below(AttachmentId id) { fence_attachments_below(state_, id); }
  void record_entry(const log::EntryHeader& entry, bool is_disk_shared);
  // The client will not resume id.
  void detach(AttachmentId id) { state_.last_request_numbers.erase(id); }

  void record_writer(AttachmentId id) { newest_writer_ = std::max(newest_writer_, id); }
  // No newer attachment has written. Those of earlier epochs are unknown, so all of them count.
  AttachmentId get_newest_writer() const { return newest_writer_; }
  // True if an open attachment has written and is not fenced.
  bool has_writer() const;
  // Gives the gateways that have lost their connection resumption_timeout to resume.
  void expect_resumption(MonotonicTime now) { resumption_deadline_ = now + resumption_timeout; }
  bool may_writer_resume(MonotonicTime now) const;

  // The idle duration counts from here, or from the last remove.
  void reset_idle_duration(MonotonicTime now) { last_use_time_ = now; }
  Duration get_idle_duration(MonotonicTime now) const { return now - last_use_time_; }

 private:
  void close(OpenAttachment& attachment, const Status& reason);

  DiskEpoch epoch_;
  history::AttachmentState state_;
  Condition& disk_changed_;
  std::map<AttachmentId, OpenAttachment*> open_;
  uint32_t allocated_count_ = 0;
  AttachmentId newest_writer_ = get_newest_id();
  MonotonicTime resumption_deadline_ = MonotonicTime::min();
  MonotonicTime last_use_time_;
};

}  // namespace varve::disk
