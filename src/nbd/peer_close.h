#pragma once

#include "runtime/socket.h"

namespace varve::nbd {

// True if status is that of a SocketReader whose peer has ended its output.
bool is_end_of_stream(const Status& status);

// True if status, of a transfer on socket, says that the peer itself has ended its output or closed
// its socket. False after a timeout, and for a channel that ended without an end_of_output frame:
// the client may then still be running, and reconnect.
bool is_closed_by_peer(const Socket& socket, const Status& status);
// True if a send on socket has failed for a cause other than the peer's close. The sender then
// shuts the socket down, so the end of its input proves no close either.
bool is_local_send_failure(const Socket& socket, const Status& send_status);

}  // namespace varve::nbd
