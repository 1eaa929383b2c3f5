#include "gateway/attachment_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "gateway/client_socket.h"
#include "runtime/uring_queue.h"

namespace varve::gateway {

Result<AttachmentRecord> AttachmentFile::read_record(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  AttachmentRecord record;
  if (input && record.ParseFromIstream(&input)) return record;
  return make_error(StatusCode::kDataLoss, "path={} has no attachment record", path.string());
}

exports::ExportInfo AttachmentFile::get_info() const {
  return {.disk_id = DiskId{record_.disk_id()},
          .session_id = SessionId{record_.session_id()},
          .size_bytes = record_.size_bytes(),
          .is_read_only = record_.is_read_only(),
          .allows_multiple_connections = record_.allows_multiple_connections(),
          .canonical_name = record_.canonical_name(),
          .resumption_secret = record_.resumption_secret()};
}

RequestNumberBounds AttachmentFile::get_number_bounds() const {
  return {.last_acknowledged = record_.last_acknowledged_number(),
          .last_sent = record_.last_sent_number(),
          .is_violated = record_.are_numbers_violated()};
}

void AttachmentFile::save_resumption(const exports::ExportInfo& info,
                                     const RequestNumberBounds& bounds, bool has_failed) {
  record_.set_disk_id(get_value(info.disk_id));
  record_.set_session_id(get_value(info.session_id));
  record_.set_size_bytes(info.size_bytes);
  record_.set_is_read_only(info.is_read_only);
  record_.set_allows_multiple_connections(info.allows_multiple_connections);
  record_.set_canonical_name(info.canonical_name);
  record_.set_resumption_secret(info.resumption_secret);
  record_.set_has_failed(has_failed);
  save_number_bounds(bounds);
}

void AttachmentFile::save_number_bounds(const RequestNumberBounds& bounds) {
  record_.set_last_acknowledged_number(bounds.last_acknowledged);
  record_.set_last_sent_number(bounds.last_sent);
  record_.set_are_numbers_violated(bounds.is_violated);
  write_record();
}

void AttachmentFile::mark_written() {
  clear_retry_deadline();
  set_close_deferred(false);
  if (record_.has_written() && !record_.awaits_writer() && !record_.has_writer_closed()) return;
  record_.set_has_written(true);
  record_.set_awaits_writer(false);
  record_.set_has_writer_closed(false);
  write_record();
}

void AttachmentFile::reserve_for_return() {
  is_reserved_ = true;
  detachment_time.reset();
  record_.set_is_detached(false);  // The resumption can take effect without a session.
  record_.set_awaits_writer(true);
  record_.set_is_retained(true);
  write_record();
}

void AttachmentFile::start_session(const ClientSocket& socket) {
  is_reserved_ = false;
  // A restart must not wait for a write per connection.
  if (!record_.is_retained() && record_.has_client_socket() &&
      record_.client_socket().cookie() == socket.cookie())
    return;
  *record_.mutable_client_socket() = socket;
  record_.set_is_detached(false);
  record_.set_is_retained(false);
  write_record();
}

void AttachmentFile::save_client_socket(const ClientSocket& socket) {
  *record_.mutable_client_socket() = socket;
  write_record();
}

void AttachmentFile::mark_retained(bool is_lost) {
  is_reserved_ = false;
  if (is_lost) *record_.add_lost_sockets() = record_.client_socket();
  if (!is_lost && record_.has_written() && !record_.awaits_writer())
    record_.set_has_writer_closed(true);
  record_.set_is_retained(true);
  next_check_time = MonotonicTime::min();
  detachment_time = is_lost ? std::nullopt : std::optional(MonotonicTime::min());
  write_record();
}

bool AttachmentFile::try_remove_lost_socket() {
  const auto socket = std::ranges::find_if_not(record_.lost_sockets(), is_socket_open);
  if (socket == record_.lost_sockets().end()) return false;
  record_.mutable_lost_sockets()->erase(socket);
  write_record();
  return true;
}

void AttachmentFile::clear_acknowledged_number() {
  record_.set_last_acknowledged_number(0);
  write_record();
}

void AttachmentFile::mark_detached() {
  record_.set_is_detached(true);
  write_record();
}

void AttachmentFile::set_close_deferred(bool is_deferred) {
  if (record_.is_close_deferred() == is_deferred) return;
  record_.set_is_close_deferred(is_deferred);
  write_record();
}

void AttachmentFile::set_retry_deadline(MonotonicTime deadline) {
  retry_deadline_ = deadline;
  const bool is_pending = deadline != MonotonicTime::min();
  if (record_.is_retry_pending() == is_pending || is_removed_) return;
  record_.set_is_retry_pending(is_pending);
  write_record();
}

void AttachmentFile::mark_closed() {
  if (record_.is_closed()) return;
  record_.set_is_closed(true);
  write_record();
}

void AttachmentFile::remove() {
  jobs_->run_job([path = path_] {
    std::error_code error;  // The next gateway would only repeat the detachment.
    std::filesystem::remove(path, error);
  });
  is_removed_ = true;
}

void AttachmentFile::write_record() const {
  jobs_->run_job([path = path_, record = record_] {
    const std::filesystem::path temporary_path =
        std::filesystem::path(path).replace_extension("new");
    std::ofstream output(temporary_path, std::ios::binary);
    output << record.SerializeAsString();
    output.close();
    if (output && std::rename(temporary_path.c_str(), path.c_str()) == 0) return;
    spdlog::error(
        "the next gateway cannot recognize a client of export={} that reconnects; check "
        "--state-dir: cannot write path={}: {}",
        record.canonical_name(), path.string(), format_errno(errno));
  });
}

}  // namespace varve::gateway
