#include "nbd/peer_close.h"

#include "base/safety_rule.h"
#include "nbd/channel.h"
#include "runtime/socket_error.h"

namespace varve::nbd {

bool is_end_of_stream(const Status& status) { return is_end_of_stream_error(status); }

bool is_closed_by_peer(const Socket& socket, const Status& status) {
  return is_end_of_stream(status) ||
         (dynamic_cast<const Channel*>(&socket) == nullptr && is_connection_reset_error(status));
}

bool is_local_send_failure(const Socket& socket, const Status& send_status) {
  // The input of a channel ends only with the peer's end_of_output frame.
  return !send_status.ok() && dynamic_cast<const Channel*>(&socket) == nullptr &&
         !is_connection_reset_error(send_status) && is_rule_enforced("nbd.failed_send_is_no_close");
}

}  // namespace varve::nbd
