#include "nbd/peer_close.h"

#include <cerrno>

#include "nbd/channel.h"
#include "runtime/uring_queue.h"

namespace varve::nbd {

// Every error of a Socket has one code, so only the message tells them apart.
bool is_end_of_stream(const Status& status) {
  return status.message() == "connection closed by peer";
}

bool is_closed_by_peer(const Socket& socket, const Status& status) {
  if (is_end_of_stream(status)) return true;
  const std::string message(status.message());
  return dynamic_cast<const Channel*>(&socket) == nullptr &&
         (message.ends_with(format_errno(ECONNRESET)) || message.ends_with(format_errno(EPIPE)));
}

}  // namespace varve::nbd
