#pragma once

#include <memory>

#include "base/units.h"
#include "http/http_message.h"
#include "runtime/socket.h"
#include "runtime/socket_reader.h"

namespace varve::http {

// Of the request line and the headers together, and of each chunk's header or trailer.
inline constexpr size_t max_header_size = 16 * kibibyte;

// Parses the HTTP/1.1 requests of one connection with Boost.Beast, which no header includes.
class RequestReader final : public RequestBody {
 public:
  // body_timeout bounds each call of read_bytes.
  RequestReader(Socket& socket, Duration body_timeout);
  ~RequestReader() override;

  // Returns once the first byte of the next request has arrived.
  Task<Status> wait_for_request() { return input_.fill(1); }
  // A malformed header is kInvalidArgument, and one that exceeds max_header_size kOutOfRange.
  // Precondition: the previous request allows another.
  Task<Result<Request>> read_header();
  Task<Result<Buffer>> read_bytes(size_t max_size) override;

  bool has_unread_body() const;
  bool allows_next_request() const;
  // If true, the socket may only be destroyed.
  bool has_timed_out() const { return has_timed_out_; }

 private:
  struct Parser;

  // Feeds the parser until it has consumed some input.
  Task<Status> advance_parser();
  Task<Result<Buffer>> read_body_bytes(size_t max_size);

  Socket& socket_;
  const Duration body_timeout_;
  SocketReader input_;
  std::unique_ptr<Parser> parser_;
  uint64_t unread_size_ = 0;  // Of a body that is not chunked.
  bool awaits_continue_ = false;
  bool has_timed_out_ = false;
};

}  // namespace varve::http
