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
  // From the client's request for the export until its session starts. It is not stored.
  bool is_resuming() const { return is_resuming_; }
  void set_resuming(bool is_resuming) { is_resuming_ = is_resuming; }
  // The connection that uses the attachment, or null.
  GatewayAttachment* get_holder() const { return holder_; }
  void set_holder(GatewayAttachment* holder) { holder_ = holder; }

  // Precedes the first request of a connection.
  void save_resumption(const exports::ExportInfo& info, const RequestNumberBounds& bounds,
                       bool has_failed);
  void save_number_bounds(const RequestNumberBounds& bounds);
  void mark_written();
  void set_awaits_writer(bool awaits_writer);
  void mark_retained();
  void set_writer(AttachmentId writer_attachment_id);
  // Even if it has failed, since another attachment has taken its place.
  void mark_replaced();
  // Returns false if the attachment has failed: its process must not get a new one by closing its
  // connection and connecting again.
  bool try_mark_closed();
  void remove();

 private:
  void write_record() const;

  const std::filesystem::path path_;
  AttachmentRecord record_;
  const std::shared_ptr<FileJobQueue> jobs_;
  bool is_removed_ = false;
  bool is_resuming_ = false;
  GatewayAttachment* holder_ = nullptr;
};

}  // namespace varve::gateway
