#include "gateway/keeper_protocol.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace varve::gateway {
namespace {

using DescriptorNumbers = std::array<int, 2>;

struct Message {
  Message() = default;
  Message(const Message&) = delete;

  char version = 1;
  iovec vector{&version, sizeof(version)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(DescriptorNumbers))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

bool send_kept_connection(const FileDescriptor& peer, const KeptConnection& connection) {
  Message message;
  if (connection.socket == nullptr) {
    message.header.msg_controllen = 0;
  } else {
    const DescriptorNumbers numbers{connection.socket->get_number(),
                                    connection.memory_file->get_number()};
    cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
    rights->cmsg_len = CMSG_LEN(sizeof(numbers));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), numbers.data(), sizeof(numbers));
  }
  return ::sendmsg(peer.get_number(), &message.header, MSG_NOSIGNAL) > 0;
}

bool receive_kept_connection(const FileDescriptor& peer, KeptConnection& connection) {
  Message message;
  errno = EPIPE;
  if (::recvmsg(peer.get_number(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return false;
  connection = {};
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header)) {
    DescriptorNumbers numbers{-1, -1};
    std::memcpy(numbers.data(), CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0));
    connection = {adopt_descriptor(numbers[0]), adopt_descriptor(numbers[1])};
  }
  errno = EMFILE;
  return (message.header.msg_flags & MSG_CTRUNC) == 0;
}

bool has_same_user(const FileDescriptor& peer) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(peer.get_number(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

}  // namespace varve::gateway
