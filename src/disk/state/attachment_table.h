#pragma once

#include <functional>
#include <map>

#include "disk/state/attachment_rules.h"
#include "disk/state/block_range.h"
#include "runtime/condition.h"
#include "runtime/semaphore.h"

namespace varve::disk {

// What a disk knows of one client connection.
struct OpenSession {
  AttachmentId attachment_id{};
  Status close_reason;  // Not ok once the connection must close.
  Condition is_closed;
  bool has_written = false;
  bool is_resumable = false;  // The client is a gateway.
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

// A writer that has disconnected, and that the head or an unfolded entry still names.
struct DetachedWriter {
  uint64_t last_request_number = 0;
  SequenceNumber last_sequence{};  // No later entry is the writer's.
  BatchNumber batch{};             // Of the owner's stream; zero until the detachment is logged.
};

// The sessions of one owned disk: which are open, which are fenced, and which have detached.
// Invariants: ids only increase, an id has at most one open connection, and no fence is lifted.
// Thread: the stream's event loop. Reads no clock.
class AttachmentTable {
 public:
  // disk_changed is notified whenever a session is closed.
  AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                  Condition& disk_changed);

  // Adopts a record whose epoch is that of the table, or newer.
  void apply_record(const DiskRecord& record);

  // Returns an id that is newer than that of every attachment and session so far.
  SessionId allocate_id() { return make_session_id(epoch_, allocated_count_++); }
  // No id so far is newer.
  SessionId get_newest_id() const {
    return SessionId{get_value(make_session_id(epoch_, allocated_count_)) - 2};
  }
  bool has_allocated_id() const { return allocated_count_ > 0; }

  // Closes the earlier connection of id, if any. The caller calls remove before it destroys
  // session.
  void add(SessionId id, OpenSession& session);
  void remove(SessionId id, const OpenSession& session, MonotonicTime now);
  void close_all(const Status& reason);
  // Closes the open sessions of an attachment, and detaches all of its writers.
  void end_sessions(AttachmentId id, const Status& reason);
  const std::map<SessionId, OpenSession*>& get_open() const { return open_; }
  bool empty() const { return open_.empty(); }
  // True if no client would notice a change of owner.
  bool are_all_resumable() const;
  // Of the newest session; zero if that is no gateway's.
  uint64_t get_gateway_id() const { return open_.empty() ? 0 : open_.rbegin()->second->gateway_id; }

  // As of the last entry, durable or not.
  const history::AttachmentState& get_state() const { return state_; }
  bool is_fenced(SessionRank rank) const { return is_session_fenced(state_, rank); }
  bool is_revoked(AttachmentId id) const { return is_attachment_revoked(state_, id); }
  void raise_fence(SessionRank fence) { disk::raise_fence(state_, fence); }
  // Returns the state for a head that revokes every attachment so far, once it is installed.
  // Precondition: writes are blocked until then.
  history::AttachmentState prepare_revocation();
  void record_entry(const log::EntryHeader& entry, bool is_disk_shared);

  // The client will not resume id.
  void detach(SessionId id);
  void detach_unnumbered_writers();
  // Adds a detachment of a former owner. Call it before record_entry for the recovered entries.
  void add_recovered_detachment(SessionId id, uint64_t last_request_number);
  // handler is called for each later detachment of a writer.
  void set_detachment_handler(std::function<void(SessionId)> handler) {
    handle_detachment_ = std::move(handler);
  }
  const std::map<SessionId, DetachedWriter>& get_detachments() const { return detachments_; }
  void set_detachment_batch(SessionId id, BatchNumber batch) { detachments_.at(id).batch = batch; }
  // Removes the writer id from head_state if it has detached after its last entry in that state.
  void apply_detachment(history::AttachmentState& head_state, SessionId id) const;
  void drop_folded_detachments(const history::DiskHead& head);

  const HandshakeRefusal& get_last_refusal() const { return last_refusal_; }
  void set_last_refusal(HandshakeRefusal refusal) { last_refusal_ = std::move(refusal); }

  // Of the entries that this owner has sequenced or recovered; zero if there is none.
  SequenceNumber get_last_sequence_of_others(SessionId id) const {
    return id == last_writer_ ? previous_writer_sequence_ : last_writer_sequence_;
  }
  IntrusiveList<RunningProbe>& get_running_probes() { return running_probes_; }
  // True if a session has written, under any owner, and is neither fenced nor detached.
  bool has_writer() const;
  bool has_writer_in(AttachmentId id) const { return !list_writers_in(id).empty(); }

  // True while `disk attach` commits the record.
  bool is_attaching() const { return is_attaching_; }
  void set_attaching(bool is_attaching) { is_attaching_ = is_attaching; }
  // Orders the handshakes of clients without a gateway.
  Semaphore& get_handshake_mutex() { return handshake_mutex_; }

  // The idle duration counts from here, or from the last remove.
  void reset_idle_duration(MonotonicTime now) { last_use_time_ = now; }
  Duration get_idle_duration(MonotonicTime now) const { return now - last_use_time_; }
  // A gateway has lost a session, and will probably resume it before deadline.
  void expect_resumption(MonotonicTime deadline) { resumption_deadline_ = deadline; }
  bool expects_resumption(MonotonicTime now) const { return now < resumption_deadline_; }

 private:
  std::vector<SessionId> list_writers_in(AttachmentId id) const;
  void close(OpenSession& session, const Status& reason);

  DiskEpoch epoch_;
  DiskEpoch first_tracked_epoch_;
  // Only the first entry of a session names the attachment that it has joined. The record's fence
  // can hide that from state_ while the session's later entries are recovered.
  SessionRank last_joined_rank_;
  history::AttachmentState state_;
  Condition& disk_changed_;
  std::map<SessionId, OpenSession*> open_;
  uint32_t allocated_count_ = 0;
  SessionId last_writer_{};
  SequenceNumber previous_writer_sequence_{};
  IntrusiveList<RunningProbe> running_probes_;
  std::map<SessionId, DetachedWriter> detachments_;
  HandshakeRefusal last_refusal_;
  bool is_attaching_ = false;
  Semaphore handshake_mutex_{1};
  std::function<void(SessionId)> handle_detachment_;
  SequenceNumber last_writer_sequence_{};
  MonotonicTime last_use_time_;
  MonotonicTime resumption_deadline_ = MonotonicTime::min();
};

}  // namespace varve::disk
