#include "gateway/local_tcp_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "runtime/socket_address.h"

namespace varve::gateway {
namespace {

// host has space for an IPv6 address.
void store_endpoint(const SocketAddress& address, void* host, __be16& port) {
  if (address.get_family() == AF_INET) {
    const auto& endpoint = reinterpret_cast<const sockaddr_in&>(address.storage);
    std::memcpy(host, &endpoint.sin_addr, sizeof(endpoint.sin_addr));
    port = endpoint.sin_port;
  } else {
    const auto& endpoint = reinterpret_cast<const sockaddr_in6&>(address.storage);
    std::memcpy(host, &endpoint.sin6_addr, sizeof(endpoint.sin6_addr));
    port = endpoint.sin6_port;
  }
}

}  // namespace

bool is_local_tcp_peer_open(const FileDescriptor& socket) {
  SocketAddress own_address;
  SocketAddress peer_address;
  if (::getsockname(socket.get_number(), own_address.get_pointer(), &own_address.size) != 0 ||
      ::getpeername(socket.get_number(), peer_address.get_pointer(), &peer_address.size) != 0 ||
      own_address.get_family() == AF_UNIX)
    return false;
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(own_address.get_family()),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& id = request.body.id;
  store_endpoint(peer_address, id.idiag_src, id.idiag_sport);
  store_endpoint(own_address, id.idiag_dst, id.idiag_dport);

  // The kernel queues its response before send returns, and recv drops the attributes that follow.
  const FileDescriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  return ::send(kernel.get_number(), &request, sizeof(request), 0) == sizeof(request) &&
         ::recv(kernel.get_number(), &response, sizeof(response), MSG_DONTWAIT) ==
             sizeof(response) &&
         response.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
         response.body.idiag_state == TCP_ESTABLISHED;
}

}  // namespace varve::gateway
