#include "gateway/client_socket.h"

#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace varve::gateway {
namespace {

constexpr uint64_t any_cookie = UINT64_MAX;

struct DiagRequest {
  nlmsghdr header;
  unix_diag_req body;
};

struct DiagReply {
  nlmsghdr header;
  union {
    int negated_errno;  // If the type is NLMSG_ERROR.
    unix_diag_msg body;
  };
  nlattr first_attribute;
  uint32_t peer_inode;  // If that attribute is UNIX_DIAG_PEER.
};

// Returns zero or an errno. The kernel queues the reply before send returns.
int query_socket(uint32_t inode, uint64_t cookie, DiagReply& reply) {
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const DiagRequest request{.header = {.nlmsg_len = sizeof(DiagRequest),
                                       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                       .nlmsg_flags = NLM_F_REQUEST},
                            .body = {.sdiag_family = AF_UNIX,
                                     .udiag_ino = inode,
                                     .udiag_show = UDIAG_SHOW_PEER,
                                     .udiag_cookie = {static_cast<uint32_t>(cookie),
                                                      static_cast<uint32_t>(cookie >> 32)}}};
  if (!netlink.is_valid() || ::send(netlink.get_number(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get_number(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    return errno;
  }
  return reply.header.nlmsg_type == NLMSG_ERROR ? -reply.negated_errno : 0;
}

}  // namespace

ClientSocket identify_client_socket(const FileDescriptor& accepted_socket) {
  ClientSocket socket;
  struct stat status{};
  DiagReply reply{};
  if (::fstat(accepted_socket.get_number(), &status) != 0 ||
      query_socket(static_cast<uint32_t>(status.st_ino), any_cookie, reply) != 0 ||
      reply.first_attribute.nla_type != UNIX_DIAG_PEER ||
      query_socket(reply.peer_inode, any_cookie, reply) != 0) {
    return socket;
  }
  socket.set_inode(reply.body.udiag_ino);
  socket.set_cookie(uint64_t{reply.body.udiag_cookie[1]} << 32 | reply.body.udiag_cookie[0]);
  return socket;
}

bool is_socket_open(const ClientSocket& socket) {
  if (socket.inode() == 0) return false;
  DiagReply reply{};
  const int error = query_socket(socket.inode(), socket.cookie(), reply);
  return error != ENOENT && error != ESTALE;  // Another error does not show a close.
}

ClientSocket send_proxy_socket(const FileDescriptor& accepted_socket, char byte) {
  std::array<int, 2> numbers{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, numbers.data()) != 0) return {};
  const FileDescriptor proxy(numbers[0]);
  const FileDescriptor proxy_peer(numbers[1]);
  const ClientSocket socket = identify_client_socket(proxy_peer);
  // With an unbound socket, the client could bind any abstract name of this network namespace. An
  // address without a path requests an unused name; see "Autobind feature" in unix(7).
  const sockaddr address{.sa_family = AF_UNIX};
  if (socket.inode() == 0 || ::bind(proxy.get_number(), &address, sizeof(sa_family_t)) != 0)
    return {};
  iovec vector{&byte, sizeof(byte)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  rights->cmsg_len = CMSG_LEN(sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof(int));
  const bool is_sent =
      ::sendmsg(accepted_socket.get_number(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  return is_sent ? socket : ClientSocket();
}

}  // namespace varve::gateway
