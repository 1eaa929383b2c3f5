#pragma once

#include <map>
#include <set>

#include "disk/state/attachment_rules.h"
#include "disk/state/block_range.h"
#include "runtime/condition.h"

namespace varve::disk {

// What a disk knows of one client connection.
struct OpenAttachment {
  Status close_reason;  // Not ok once the connection must close.
  Condition is_closed;
  bool has_written = false;
  bool is_resumable = false;          // The client is a gateway.
  bool may_be_fenced_writer = false;  // See has_lost_fenced_writer. It must not write.
  std::string client_name;
  std::string client_address;
  uint64_t gateway_id = 0;
};

// A check that the client of a pending write to range is still connected.
struct RunningProbe : ListHook {
  ByteRange range;
  SessionId newest_id{};   // When it began.
  MonotonicTime deadline;  // Nobody waits for it afterwards.
};

// The attachments of one owned disk: which are open, which are fenced, and which have detached.
// Invariants: ids only increase, an id has at most one open connection, and no fence is lifted.
// Thread: the stream's event loop. Reads no clock.
class AttachmentTable {
 public:
  // disk_changed is notified whenever an attachment is closed.
  AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                  Condition& disk_changed);

  // record has begun a later epoch under the same owner, and may have a new fence.
  void begin_epoch(const DiskRecord& record);

  // Returns an id that is newer than that of every attachment so far.
  SessionId allocate_id(bool has_secret = false);
  SessionId get_newest_id() const { return make_session_id(epoch_, allocated_count_); }
  bool has_allocated_id() const { return allocated_count_ > 0; }

  // Closes the earlier connection of id, if any. The caller calls remove before it destroys
  // attachment.
  void add(SessionId id, OpenAttachment& attachment);
  void remove(SessionId id, const OpenAttachment& attachment, MonotonicTime now);
  void close_all(const Status& reason);
  const std::map<SessionId, OpenAttachment*>& get_open() const { return open_; }
  bool empty() const { return open_.empty(); }
  // True if no client would notice a change of owner.
  bool are_all_resumable() const;
  // Of the newest attachment; zero if that is no gateway's.
  uint64_t get_gateway_id() const { return open_.empty() ? 0 : open_.rbegin()->second->gateway_id; }

  // As of the last entry, durable or not.
  const history::AttachmentState& get_state() const { return state_; }
  bool is_fenced(SessionId id) const { return is_attachment_fenced(state_, id); }
  void fence_below(SessionId id) { fence_attachments_below(state_, id); }
  void record_entry(const log::EntryHeader& entry, bool is_disk_shared);

  // The client will not resume id. The log has no entry for that, so the disk's record carries the
  // detachment until a head omits the attachment.
  void detach(SessionId id);
  void detach_unnumbered_writers();
  // condition is notified of each detachment of a writer.
  void set_detachment_condition(Condition& condition) { writer_detached_ = &condition; }
  void drop_folded_detachments(const history::DiskHead& head);
  size_t get_detachment_count() const { return detachments_.size(); }
  // True if the record cannot carry every detachment, so that the disk needs a new head.
  bool has_excess_detachments() const { return detachments_.size() > max_detachment_count; }
  // These cover the max_detachment_count oldest attachments.
  bool has_detachments_missing_from(const DiskRecord& record) const;
  void copy_detachments_to(DiskRecord& record) const;

  // Precedes the commit of record, after which the disk ends at last_sequence, and every open
  // attachment is fenced.
  void copy_direct_writers_to(DiskRecord& record, SequenceNumber last_sequence) const;
  // True if a writer without a gateway was fenced by a restore or replay, and has since lost its
  // connection without closing it. Any new client without a gateway may then be its reconnection.
  bool has_lost_fenced_writer(const DiskRecord& record, SequenceNumber last_sequence) const;

  // Of the entries that this owner has sequenced or recovered; zero if there is none.
  SequenceNumber get_last_sequence_of_others(SessionId id) const {
    return id == last_writer_ ? previous_writer_sequence_ : last_writer_sequence_;
  }
  IntrusiveList<RunningProbe>& get_running_probes() { return running_probes_; }
  // True if an attachment has written, under any owner, and is neither fenced nor detached.
  bool has_writer() const;

  // The idle duration counts from here, or from the last remove.
  void reset_idle_duration(MonotonicTime now) { last_use_time_ = now; }
  Duration get_idle_duration(MonotonicTime now) const { return now - last_use_time_; }

 private:
  struct DetachedWriter {
    uint64_t last_request_number = 0;
    SequenceNumber last_sequence{};  // No later entry is the writer's.
  };

  void close(OpenAttachment& attachment, const Status& reason);

  DiskEpoch epoch_;
  DiskEpoch first_tracked_epoch_;
  history::AttachmentState state_;
  Condition& disk_changed_;
  std::map<SessionId, OpenAttachment*> open_;
  uint32_t allocated_count_ = 0;
  SessionId last_writer_{};
  SequenceNumber previous_writer_sequence_{};
  IntrusiveList<RunningProbe> running_probes_;
  std::map<SessionId, DetachedWriter> detachments_;
  std::set<uint64_t> closed_direct_ids_;  // The latest writers without a gateway that have closed.
  Condition* writer_detached_ = nullptr;
  SequenceNumber last_writer_sequence_{};
  MonotonicTime last_use_time_;
};

}  // namespace varve::disk
