#include "gateway/kept_link.h"

#include <poll.h>

#include "gateway/local_tcp_peer.h"
#include "nbd/client_probe.h"
#include "runtime/socket_error.h"
#include "runtime/tcp_state.h"
#include "runtime/uring_socket.h"

namespace varve::gateway {
namespace {

// error_number is zero for the end of the stream.
Status make_transfer_error(const FileDescriptor& socket, int error_number) {
  error_number = resolve_socket_error(socket, error_number);
  return error_number == 0 ? make_end_of_stream_error()
                           : make_socket_error("the client's socket failed", error_number);
}

}  // namespace

KeptLink::KeptLink(UringRuntime& runtime, Socket& socket, std::unique_ptr<ReplayBuffer> buffer)
    : ClientLink(socket, std::move(buffer)),
      runtime_(runtime),
      descriptor_(get_socket_descriptor(socket)) {
  // The default of a Unix socket takes a fifth of a 1 MiB reply. The kernel caps the size.
  constexpr int send_buffer_size = mebibyte;
  ::setsockopt(socket_number_, SOL_SOCKET, SO_SNDBUF, &send_buffer_size, sizeof(send_buffer_size));
  get_buffer().set_session_state(SessionState::open);
}

Task<Status> KeptLink::receive_input(InputHandler& handler) {
  EpollDeferredInput& deferred_input = runtime_.get_deferred_input();
  UringOperation<BufferRequest> poll(runtime_.get_queue());
  poll->descriptor = descriptor_;
  while (true) {
    // A large request would otherwise take one period per socket buffer.
    if (allows_deferred_input_ && deferred_input.is_active() && handler.may_defer_input() &&
        !get_buffer().may_have_more_input()) {
      co_await deferred_input.wait_until_reaped(*descriptor_);
    } else {
      io_uring_sqe entry{};
      io_uring_prep_poll_add(&entry, socket_number_, POLLIN);
      co_await poll.execute(entry);
    }
    if (get_buffer().receive_input(socket_number_)) {
      if (!handler.handle_input()) co_return Status();
    } else if (errno != EAGAIN) {
      co_return make_transfer_error(*descriptor_, errno);
    }
  }
}

Task<Status> KeptLink::send_output() {
  co_await poll_descriptor(runtime_, descriptor_, POLLOUT);
  if (get_buffer().send_output(socket_number_) || errno == EAGAIN) co_return Status();
  co_return make_transfer_error(*descriptor_, errno);
}

// The end of a TCP stream can wait behind unsent data, so only the peer's own socket shows it.
bool KeptLink::is_client_end_open() const {
  return (!nbd::does_probe_need_output(get_socket()) || is_local_tcp_peer_open(*descriptor_)) &&
         !has_event(POLLRDHUP);
}

bool KeptLink::has_event(short events) const {
  pollfd entry{.fd = socket_number_, .events = events};
  return ::poll(&entry, 1, 0) > 0;
}

}  // namespace varve::gateway
