#include "runtime/socket_error.h"

#include <cerrno>

#include "runtime/uring_queue.h"

namespace varve {
namespace {

constexpr const char* end_of_stream_payload_type = "varve/end_of_stream";
constexpr const char* connection_reset_payload_type = "varve/connection_reset";

}  // namespace

Status make_end_of_stream_error() {
  Status status = absl::UnavailableError("connection closed by peer");
  status.SetPayload(end_of_stream_payload_type, {});
  return status;
}

bool is_end_of_stream_error(const Status& status) {
  return status.GetPayload(end_of_stream_payload_type).has_value();
}

Status make_socket_error(std::string_view description, int error_number) {
  Status status =
      make_error(StatusCode::kUnavailable, "{}: {}", description, format_errno(error_number));
  if (error_number == ECONNRESET || error_number == EPIPE)
    status.SetPayload(connection_reset_payload_type, {});
  return status;
}

bool is_connection_reset_error(const Status& status) {
  return status.GetPayload(connection_reset_payload_type).has_value();
}

}  // namespace varve
