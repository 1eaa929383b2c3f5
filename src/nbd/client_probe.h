#pragma once

#include "exports/attachment.h"
#include "runtime/socket.h"

// Proves that a client has not closed its connection (docs/nbd.md). Over TCP that takes a byte of
// output, and the only bytes that NBD lets a server send unsolicited are those of the next reply's
// magic number.
namespace varve::nbd {

inline constexpr size_t max_sent_ahead_size = 4;

// The replies of one connection.
class ReplyStream {
 public:
  // Queues one more byte of the next reply. Precondition: fewer than max_sent_ahead_size are.
  virtual void send_byte_ahead() = 0;
  virtual size_t get_sent_ahead_size() const = 0;
  // Returns when the socket has accepted everything that was queued before the call.
  virtual Task<Status> wait_for_earlier_output() = 0;

 protected:
  ~ReplyStream() = default;
};

// A Unix socket shows its peer's close without any traffic.
bool does_probe_need_output(const Socket& socket);
// Whether the connection's replies must all start with the same magic number.
bool can_send_ahead(const exports::Session& session, const Socket& socket);

// Succeeds only if the client had not closed socket when this was called.
Task<Status> probe_client(ReplyStream& replies, Socket& socket, const exports::ExportInfo& info);
// The probe of exports::TrackedSession::serve_confirmations.
Task<Status> probe_client_for_tracker(ReplyStream& replies, Socket& socket);

}  // namespace varve::nbd
