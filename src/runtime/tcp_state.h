#pragma once

#include "runtime/file_descriptor.h"

// Its definition is in <linux/tcp.h>, which conflicts with <netinet/tcp.h>.
struct tcp_info;

namespace varve {

// All fields are zero for a Unix socket.
tcp_info get_tcp_info(const FileDescriptor& descriptor);

// Linux reports a timeout to only one call. The others see the end of the stream (error_number=0)
// or EPIPE, as if the peer had closed its socket. Returns ETIMEDOUT for those if the connection has
// ended with an unanswered retransmission or probe, and otherwise error_number.
int resolve_socket_error(const FileDescriptor& descriptor, int error_number);

}  // namespace varve
