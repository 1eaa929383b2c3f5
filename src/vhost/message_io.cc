#include "vhost/message_io.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/encoding.h"
#include "runtime/socket_error.h"
#include "runtime/uring_socket.h"

namespace varve::vhost {
namespace {

constexpr size_t max_message_payload_size = 4096;

struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(max_region_count * sizeof(int))> bytes{};
};

// Returns the number of received bytes, or -1 with errno.
ssize_t receive_with_descriptors(const FileDescriptor& socket, MutableByteSpan destination,
                                 std::vector<SharedDescriptor>& descriptors) {
  ControlBuffer control;
  iovec vector{destination.data(), destination.size()};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = control.bytes.size()};
  const ssize_t size = ::recvmsg(socket.get_number(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* rights = size > 0 ? CMSG_FIRSTHDR(&header) : nullptr;
  if (rights == nullptr) return size;
  ByteReader numbers(
      {reinterpret_cast<const std::byte*>(CMSG_DATA(rights)), rights->cmsg_len - CMSG_LEN(0)});
  while (numbers.get_remaining_size() > 0)
    descriptors.push_back(adopt_descriptor(numbers.read<int>()));
  errno = EMFILE;
  return (header.msg_flags & MSG_CTRUNC) != 0 || descriptors.size() > max_region_count ? -1 : size;
}

Task<Status> receive_bytes(UringRuntime& runtime, SharedDescriptor socket,
                           MutableByteSpan destination, Message& message) {
  while (!destination.empty()) {
    co_await poll_descriptor(runtime, socket, POLLIN);
    const ssize_t size = receive_with_descriptors(*socket, destination, message.descriptors);
    if (size == 0) co_return make_end_of_stream_error();
    if (size > 0) {
      destination = destination.subspan(size);
    } else if (errno != EAGAIN) {
      co_return make_socket_error("cannot receive a vhost-user message", errno);
    }
  }
  co_return Status();
}

}  // namespace

Task<Result<Message>> receive_message(UringRuntime& runtime, SharedDescriptor socket) {
  Message message;
  const MessageHeader& header = message.header;
  VARVE_CO_RETURN_IF_ERROR(co_await receive_bytes(
      runtime, socket, std::as_writable_bytes(std::span(&message.header, 1)), message));
  if ((header.flags & version_mask) != version_flags || header.size > max_message_payload_size) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "the peer does not speak vhost-user: a header has flags={:#x} size={}",
                         header.flags, header.size);
  }
  message.payload.resize(header.size);
  VARVE_CO_RETURN_IF_ERROR(co_await receive_bytes(
      runtime, socket, std::as_writable_bytes(std::span(message.payload)), message));
  co_return message;
}

Status send_message(const FileDescriptor& socket, MessageHeader header, ByteSpan payload,
                    std::span<const SharedDescriptor> descriptors) {
  VARVE_CHECK(descriptors.size() <= max_region_count, "descriptor_count={}", descriptors.size());
  header.size = payload.size();
  std::array vectors{iovec{&header, sizeof(header)},
                     iovec{const_cast<std::byte*>(payload.data()), payload.size()}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  ControlBuffer control;
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size() * sizeof(int));
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(descriptors.size() * sizeof(int));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    auto* end = reinterpret_cast<std::byte*>(CMSG_DATA(rights));
    for (const SharedDescriptor& descriptor : descriptors)
      end = copy_bytes(get_object_bytes(descriptor->get_number()), end);
  }
  errno = EAGAIN;
  const ssize_t size = ::sendmsg(socket.get_number(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_equal(size, sizeof(header) + payload.size())) return {};
  return make_socket_error("cannot send a vhost-user message", errno);
}

}  // namespace varve::vhost
