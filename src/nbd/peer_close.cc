#include "nbd/peer_close.h"

#include "nbd/channel.h"
#include "runtime/socket_error.h"

namespace varve::nbd {

bool is_end_of_stream(const Status& status) { return is_end_of_stream_error(status); }

bool is_closed_by_peer(const Socket& socket, const Status& status) {
  return is_end_of_stream(status) ||
         (dynamic_cast<const Channel*>(&socket) == nullptr && is_connection_reset_error(status));
}

}  // namespace varve::nbd
