#include "gateway/replaying_socket.h"

#include <poll.h>

#include "runtime/socket_error.h"
#include "runtime/tcp_state.h"
#include "runtime/uring_socket.h"

namespace varve::gateway {
namespace {

constexpr uint64_t permit_size = 256 * kibibyte;

Status make_transfer_error(const FileDescriptor& socket, int error_number) {
  return make_socket_error("the client's socket failed",
                           resolve_socket_error(socket, error_number));
}

Result<size_t> get_end_of_input_result(const FileDescriptor& socket) {
  if (const int error_number = resolve_socket_error(socket, 0))
    return make_transfer_error(socket, error_number);
  return 0;
}

}  // namespace

ReplayingSocket::ReplayingSocket(UringRuntime& runtime, std::unique_ptr<Socket> transport,
                                 std::unique_ptr<ReplayBuffer> buffer,
                                 std::shared_ptr<Semaphore> blocked_input_budget)
    : runtime_(runtime),
      transport_(std::move(transport)),
      descriptor_(get_socket_descriptor(*transport_)),
      buffer_(std::move(buffer)),
      blocked_input_budget_(std::move(blocked_input_budget)) {
  // The default of a Unix socket takes a fifth of a 1 MiB reply. The kernel caps the size.
  constexpr int send_buffer_size = mebibyte;
  ::setsockopt(descriptor_->get_number(), SOL_SOCKET, SO_SNDBUF, &send_buffer_size,
               sizeof(send_buffer_size));
  buffer_->set_session_state(SessionState::open);
  earlier_output_.spawn(finish_earlier_output());
}

Task<Result<size_t>> ReplayingSocket::receive(Buffer destination) {
  const auto start_request = [this](const nbd::NbdRequestHeader& header, ByteSpan payload) {
    return session_->try_start_request(header, payload);
  };
  while (true) {
    if (buffer_->offer_requests(start_request))
      co_return buffer_->take_input(destination.get_span());
    while (!try_reserve_input_space() && !is_shut_down_) co_await has_input_space_.wait();
    if (is_shut_down_) co_return get_end_of_input_result(*descriptor_);
    EpollDeferredInput& deferred_input = runtime_.get_deferred_input();
    // A large request would otherwise take one period per socket buffer.
    if (allows_deferred_input_ && deferred_input.is_active() && session_->do_writes_wait() &&
        !buffer_->may_have_more_input()) {
      co_await deferred_input.wait_until_reaped(*descriptor_);
    } else {
      co_await poll_descriptor(runtime_, descriptor_, POLLIN);
    }
    if (buffer_->receive_input(descriptor_->get_number())) continue;
    if (errno == 0) co_return get_end_of_input_result(*descriptor_);
    if (errno != EAGAIN) co_return make_transfer_error(*descriptor_, errno);
  }
}

bool ReplayingSocket::try_reserve_input_space() {
  if (!buffer_->has_input_space()) return false;
  while (buffer_->has_output() &&
         buffer_->get_pending_size() / permit_size > blocked_input_permits_.size()) {
    std::optional<Semaphore::Permit> permit = blocked_input_budget_->try_acquire(permit_size);
    if (!permit) return false;
    blocked_input_permits_.push_back(*std::move(permit));
  }
  return true;
}

Task<Status> ReplayingSocket::send(BufferChain chain) {
  if (!earlier_output_.empty()) co_await earlier_output_.wait_until_empty();
  if (is_shut_down_) co_return make_transfer_error(*descriptor_, EPIPE);
  VARVE_CO_RETURN_IF_ERROR(buffer_->add_output(chain));
  has_input_space_.notify_all();
  co_return co_await flush_output();
}

Task<Status> ReplayingSocket::flush_output() {
  while (buffer_->has_output()) {
    if (!buffer_->send_output(descriptor_->get_number()) && errno != EAGAIN)
      co_return make_transfer_error(*descriptor_, errno);
    if (buffer_->has_output()) co_await poll_descriptor(runtime_, descriptor_, POLLOUT);
  }
  blocked_input_permits_.clear();
  has_input_space_.notify_all();
  co_return Status();
}

Task<> ReplayingSocket::finish_earlier_output() {
  if (!(co_await flush_output()).ok()) shutdown();
}

void ReplayingSocket::shutdown() {
  buffer_->set_session_state(SessionState::ended);
  transport_->shutdown();
  is_shut_down_ = true;
  has_input_space_.notify_all();
}

Task<> ReplayingSocket::shutdown_output() {
  co_await earlier_output_.wait_until_empty();
  buffer_->set_session_state(SessionState::ended);
  co_await transport_->shutdown_output();
}

void ReplayingSocket::move_to(Runtime& runtime) {
  VARVE_CHECK(&runtime == &runtime_, "a gateway has only one event loop");
}

}  // namespace varve::gateway
