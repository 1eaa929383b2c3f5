#pragma once

#include <filesystem>

#include "gateway/attachment_record.pb.h"
#include "gateway/file_job_queue.h"
#include "gateway/replay_buffer.h"

namespace varve::gateway {

class GatewayAttachment;

// What later gateways must know of an attachment if its connection is not kept. Each change
// replaces the file atomically, without a sync, since no client outlasts the host. While the file
// system stalls, and after a failed write, which is logged, only this process has the change.
// Thread: one event loop.
class AttachmentFile {
 public:
  AttachmentFile(std::filesystem::path path, AttachmentRecord record,
                 std::shared_ptr<FileJobQueue> jobs)
      : path_(std::move(path)), record_(std::move(record)), jobs_(std::move(jobs)) {}
  static Result<AttachmentRecord> read_record(const std::filesystem::path& path);

  const AttachmentRecord& get_record() const { return record_; }
  exports::ExportInfo get_info() const;
  RequestNumberBounds get_number_bounds() const;
  bool is_removed() const { return is_removed_; }
  // The connection that uses the attachment, or null.
  GatewayAttachment* get_holder() const { return holder_; }
  void set_holder(GatewayAttachment* holder) { holder_ = holder; }

  // Precedes the first request of a connection.
  void save_resumption(const exports::ExportInfo& info, const RequestNumberBounds& bounds,
                       bool has_failed);
  void save_number_bounds(const RequestNumberBounds& bounds);
  // start_session stores it.
  void set_requested_name(const std::string& name) { record_.set_requested_name(name); }
  // The first write of its session follows.
  void mark_written();
  // A handshake that may be a return takes the attachment.
  void reserve_for_return();
  void start_session(const ClientSocket& socket);
  void save_client_socket(const ClientSocket& socket);
  // The session has ended. If is_lost, its client has not closed the connection.
  void mark_retained(bool is_lost);
  // Removes one lost socket that is not open. Returns false if there is none.
  bool try_remove_lost_socket();
  // Precedes the detachment of a retained writer, at which the owner forgets its request number.
  void clear_acknowledged_number();
  // Follows the detachment.
  void mark_detached();
  void set_close_deferred(bool is_deferred);
  // Until deadline, its process may be between two attempts to reconnect. Only that of a group's
  // fence counts. The file stores only whether there is one.
  void set_retry_deadline(MonotonicTime deadline);
  void clear_retry_deadline() { set_retry_deadline(MonotonicTime::min()); }
  MonotonicTime get_retry_deadline() const { return retry_deadline_; }
  // A handshake that may be a return holds this token of its fence.
  std::shared_ptr<const void> get_handshake_token() const { return handshake_token_; }
  bool has_pending_handshake() const { return handshake_token_.use_count() > 1; }
  // No session has begun or ended since reserve_for_return. It is not stored.
  bool is_reserved() const { return is_reserved_; }
  void mark_closed();
  void remove();

  // When the registry next examines a retained writer, and may detach it. Neither is stored.
  MonotonicTime next_check_time = MonotonicTime::min();
  std::optional<MonotonicTime> detachment_time;

 private:
  void write_record() const;

  const std::filesystem::path path_;
  AttachmentRecord record_;
  const std::shared_ptr<FileJobQueue> jobs_;
  const std::shared_ptr<const void> handshake_token_ = std::make_shared<bool>();
  MonotonicTime retry_deadline_ = MonotonicTime::min();
  bool is_reserved_ = false;
  bool is_removed_ = false;
  GatewayAttachment* holder_ = nullptr;
};

}  // namespace varve::gateway
