#include "runtime/tcp_state.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <cerrno>

namespace varve {

tcp_info get_tcp_info(const FileDescriptor& descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor.get_number(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

int resolve_socket_error(const FileDescriptor& descriptor, int error_number) {
  if (error_number != 0 && error_number != EPIPE) return error_number;
  constexpr int closed_state = 7;  // TCP_CLOSE of <netinet/tcp.h>, which redefines tcp_info.
  const tcp_info info = get_tcp_info(descriptor);
  const bool has_timed_out =
      info.tcpi_state == closed_state && (info.tcpi_retransmits > 0 || info.tcpi_probes > 0);
  return has_timed_out ? ETIMEDOUT : error_number;
}

}  // namespace varve
