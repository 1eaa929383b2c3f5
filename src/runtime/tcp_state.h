#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>

#include <cerrno>

#include "runtime/file_descriptor.h"

namespace varve {

// All fields are zero for a Unix socket.
inline tcp_info get_tcp_info(const FileDescriptor& descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor.get_number(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Linux reports a timeout to only one call. The others see the end of the stream (error_number=0)
// or EPIPE, as if the peer had closed its socket. Returns ETIMEDOUT for those if the connection has
// ended with an unanswered retransmission or probe, and otherwise error_number.
inline int resolve_socket_error(const FileDescriptor& descriptor, int error_number) {
  if (error_number != 0 && error_number != EPIPE) return error_number;
  constexpr int closed_state = 7;  // TCP_CLOSE of <netinet/tcp.h>, which redefines tcp_info.
  const tcp_info info = get_tcp_info(descriptor);
  const bool has_timed_out =
      info.tcpi_state == closed_state && (info.tcpi_retransmits > 0 || info.tcpi_probes > 0);
  return has_timed_out ? ETIMEDOUT : error_number;
}

}  // namespace varve
