#include "runtime/uring_socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <climits>
#include <filesystem>

#include "runtime/borrowing_sender.h"
#include "runtime/chain_cursor.h"
#include "runtime/descriptor_reserve.h"
#include "runtime/network_traffic.h"
#include "runtime/nonblocking_sender.h"
#include "runtime/socket_error.h"
#include "runtime/tcp_state.h"
#include "runtime/unix_peer.h"
#include "runtime/uring_runtime.h"

namespace varve {
namespace {

// An idle connection to a dead host fails after about a minute.
constexpr int keepalive_idle_seconds = 30;
constexpr int keepalive_interval_seconds = 10;
constexpr int keepalive_probe_count = 3;
// A deep queue then moves through gateway, server and log in pieces whose stages overlap.
constexpr size_t max_client_receive_size = 64 * kibibyte;
constexpr size_t min_low_water_mark = 128 * kibibyte;
constexpr size_t max_low_water_mark = mebibyte;
constexpr Duration accept_retry_delay = 50ms;

Status make_socket_error(std::string_view operation, std::string_view address, int error_number) {
  return varve::make_socket_error(fmt::format("{} address={} failed", operation, address),
                                  error_number);
}

void set_option(const FileDescriptor& descriptor, int level, int name, int value) {
  ::setsockopt(descriptor.get_number(), level, name, &value, sizeof(value));
}

// Accepted sockets inherit the options of their listener.
void set_tcp_options(const SharedDescriptor& descriptor, const SocketAddress& address) {
  set_option(*descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(*descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(*descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(*descriptor, IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_seconds);
  set_option(*descriptor, IPPROTO_TCP, TCP_KEEPINTVL, keepalive_interval_seconds);
  set_option(*descriptor, IPPROTO_TCP, TCP_KEEPCNT, keepalive_probe_count);
  // Loopback has no congestion, and BBR would pace it with a timer per segment. Linux permits Reno
  // to every user.
  if (constexpr std::string_view algorithm = "reno"; address.is_loopback()) {
    ::setsockopt(descriptor->get_number(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
                 algorithm.size());
  }
}

Result<SharedDescriptor> create_socket(const SocketAddress& address) {
  const int number = ::socket(address.get_family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (const int error_number = errno; number < 0) {
    return make_socket_error("socket for", format_address(address), error_number);
  }
  SharedDescriptor descriptor = adopt_descriptor(number);
  if (address.get_family() != AF_UNIX) set_tcp_options(descriptor, address);
  return descriptor;
}

std::string get_local_address(const FileDescriptor& descriptor) {
  SocketAddress address;
  ::getsockname(descriptor.get_number(), address.get_pointer(), &address.size);
  return format_address(address);
}

std::string format_accepted_peer(const FileDescriptor& descriptor, const SocketAddress& peer) {
  if (peer.get_family() != AF_UNIX) return format_address(peer);
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  ::getsockopt(descriptor.get_number(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return fmt::format("{}{}", unix_peer_prefix, credentials.pid);
}

// The bytes that were sent on a TCP socket and are not acknowledged.
uint64_t get_queued_size(const FileDescriptor& descriptor) {
  int size = 0;
  ::ioctl(descriptor.get_number(), SIOCOUTQ, &size);
  return size;
}

struct SendRequest : UringQueue::Request {
  // Points message at the next unsent bytes of chain; returns false if there are none.
  bool prepare_message(size_t sent_size) {
    const std::span<iovec> vectors = cursor.advance(chain, sent_size);
    message = {.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    return !vectors.empty();
  }

  SharedDescriptor descriptor;
  BufferChain chain;
  ChainCursor cursor;
  msghdr message{};
};

struct AddressRequest : UringQueue::Request {
  SharedDescriptor descriptor;
  SocketAddress address;
};

struct ConnectRequest : AddressRequest {
  // It runs once the kernel has completed the request, even if that was cancelled.
  ~ConnectRequest() override {
    if (holds_spare_socket) return_spare_socket(address.get_family(), std::move(descriptor));
  }

  Status open_socket() {
    const int family = address.get_family();
    Result<SharedDescriptor> new_descriptor = create_socket(address);
    if (new_descriptor.ok()) {
      descriptor = *std::move(new_descriptor);
      if (family != AF_UNIX) add_spare_socket(family);
      return {};
    }
    descriptor = take_spare_socket(family);
    if (descriptor == nullptr) return new_descriptor.status();
    holds_spare_socket = true;
    set_tcp_options(descriptor, address);
    return {};
  }

  bool holds_spare_socket = false;
};

struct AcceptRequest : AddressRequest {
  void discard_result() override {
    if (result >= 0) ::close(result);
  }
};

class UringSocket final : public Socket, public NonblockingSender, public BorrowingSender {
 public:
  UringSocket(UringRuntime& runtime, SharedDescriptor descriptor, std::string peer_address)
      : runtime_(&runtime),
        descriptor_(std::move(descriptor)),
        peer_address_(std::move(peer_address)) {}
  // A cancelled operation may keep the descriptor open until the loop's next loop iteration.
  ~UringSocket() override { shutdown(); }

  Task<Result<size_t>> receive(Buffer destination) override {
    if (should_defer_receive()) {
      co_await runtime_->get_deferred_input().wait_until_reaped(*descriptor_);
      has_unread_input_ = true;
    }
    UringOperation<BufferRequest> operation(runtime_->get_queue());
    operation->descriptor = descriptor_;
    if (allows_deferred_input_ && low_water_mark_ == 1 &&
        destination.size() > max_client_receive_size) {
      destination = destination.slice(0, max_client_receive_size);
    }
    io_uring_sqe entry{};
    io_uring_prep_recv(&entry, descriptor_->get_number(), destination.data(), destination.size(),
                       0);
    // Skips an attempt that would most likely find the socket empty.
    if (!has_unread_input_) entry.ioprio = IORING_RECVSEND_POLL_FIRST;
    operation->buffer = std::move(destination);
    do {
      co_await operation.execute(entry);
    } while (operation.should_retry());
    if (operation->result <= 0) {
      if (const int error_number = resolve_socket_error(*descriptor_, -operation->result))
        co_return make_socket_error("receive from", peer_address_, error_number);
    }
    process_traffic.received_bytes += operation->result;
    has_unread_input_ = (operation->flags & IORING_CQE_F_SOCK_NONEMPTY) != 0;
    if (has_unread_input_ && allows_deferred_input_)
      runtime_->get_deferred_input().record_unread_input();
    co_return static_cast<size_t>(operation->result);
  }

  void allow_deferred_input() override { allows_deferred_input_ = true; }

  // A large message otherwise wakes the loop for every few segments.
  void expect_input(size_t size) override {
    const size_t low_water_mark =
        size < min_low_water_mark ? 1 : std::min(size, max_low_water_mark);
    if (std::exchange(low_water_mark_, low_water_mark) == low_water_mark) return;
    set_option(*descriptor_, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(low_water_mark));
  }

  // A send to a closed Unix socket fails at once. TCP has no event for an acknowledgement.
  Task<Status> confirm_peer() override {
    SocketAddress address;
    ::getsockname(descriptor_->get_number(), address.get_pointer(), &address.size);
    uint64_t end_position = address.get_family() == AF_UNIX ? 0 : get_queued_size(*descriptor_);
    end_position += get_tcp_info(*descriptor_).tcpi_bytes_acked;
    for (Duration delay = 100us;; delay = std::min<Duration>(2 * delay, 10ms)) {
      pollfd state{.fd = descriptor_->get_number()};
      if (::poll(&state, 1, 0) > 0) co_return make_send_error(EPIPE);
      // end_position is too high if an acknowledgement arrived while it was computed.
      if (get_tcp_info(*descriptor_).tcpi_bytes_acked >= end_position ||
          get_queued_size(*descriptor_) == 0)
        co_return Status();
      co_await sleep_for(delay);
    }
  }

  Task<Status> send(BufferChain chain) override {
    UringOperation<SendRequest> operation(runtime_->get_queue());
    operation->descriptor = descriptor_;
    operation->chain = std::move(chain);
    for (size_t sent_size = 0; operation->prepare_message(sent_size);
         sent_size = std::max(operation->result, 0)) {
      io_uring_sqe entry{};
      io_uring_prep_sendmsg(&entry, descriptor_->get_number(), &operation->message, MSG_NOSIGNAL);
      co_await operation.execute(entry);
      if (operation->result < 0 && !operation.should_retry()) {
        co_return make_send_error(-operation->result);
      }
      count_sent_bytes(operation->result);
    }
    co_return Status();
  }

  std::optional<Task<Status>> start_send(std::span<const ByteSpan> pieces) override {
    std::array<iovec, 256> vectors;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    while (!pieces.empty()) {
      const size_t count = std::min(pieces.size(), vectors.size());
      size_t size = 0;
      for (size_t index = 0; index < count; ++index) {
        vectors[index] = {const_cast<std::byte*>(pieces[index].data()), pieces[index].size()};
        size += pieces[index].size();
      }
      const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
      const ssize_t result =
          ::sendmsg(descriptor_->get_number(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (result < 0 && errno != EAGAIN) return fail_send(errno);
      count_sent_bytes(result);
      if (std::cmp_less(result, size))
        return send({gather_pieces(pieces, std::max<ssize_t>(result, 0))});
      pieces = pieces.subspan(count);
    }
    return std::nullopt;
  }

  size_t send_without_blocking(ByteSpan bytes) override {
    return count_sent_bytes(
        ::send(descriptor_->get_number(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  }

  void shutdown() override { ::shutdown(descriptor_->get_number(), SHUT_RDWR); }
  Task<> shutdown_output() override {
    ::shutdown(descriptor_->get_number(), SHUT_WR);
    co_return;
  }
  void move_to(Runtime& runtime) override {
    runtime_ = &static_cast<UringRuntime&>(runtime);
    is_registered_ = false;
  }
  std::string get_peer_address() const override { return peer_address_; }
  Duration get_round_trip_time() const override {
    return get_tcp_info(*descriptor_).tcpi_min_rtt * 1us;
  }
  const SharedDescriptor& get_descriptor() const { return descriptor_; }

 private:
  // Returns the size that a send with this result has transferred.
  size_t count_sent_bytes(ssize_t result) {
    const size_t size = std::max<ssize_t>(result, 0);
    process_traffic.sent_bytes += size;
    return size;
  }

  Status make_send_error(int error_number) const {
    return make_socket_error("send to", peer_address_,
                             resolve_socket_error(*descriptor_, error_number));
  }

  Task<Status> fail_send(int error_number) const { co_return make_send_error(error_number); }

  bool should_defer_receive() {
    EpollDeferredInput& deferred_input = runtime_->get_deferred_input();
    if (!allows_deferred_input_ || has_unread_input_ || !deferred_input.is_active()) return false;
    if (!is_registered_) is_registered_ = deferred_input.register_socket(*descriptor_);
    return is_registered_;
  }

  UringRuntime* runtime_;
  SharedDescriptor descriptor_;
  std::string peer_address_;
  bool has_unread_input_ = false;
  bool allows_deferred_input_ = false;
  bool is_registered_ = false;  // With the EpollDeferredInput of runtime_.
  size_t low_water_mark_ = 1;
};

class UringListener final : public Listener {
 public:
  UringListener(UringRuntime& runtime, SharedDescriptor descriptor)
      : runtime_(runtime),
        descriptor_(std::move(descriptor)),
        address_(get_local_address(*descriptor_)) {}
  // Frees the address now, although a cancelled accept may still hold the descriptor.
  ~UringListener() override { ::shutdown(descriptor_->get_number(), SHUT_RDWR); }

  Task<Result<std::unique_ptr<Socket>>> accept() override {
    UringOperation<AcceptRequest> operation(runtime_.get_queue());
    operation->descriptor = descriptor_;
    co_await wait_for_unreserved_descriptor();
    for (bool has_warned = false;; has_warned = true) {
      SocketAddress& peer = operation->address = {};
      io_uring_sqe entry{};
      io_uring_prep_accept(&entry, descriptor_->get_number(), peer.get_pointer(), &peer.size,
                           SOCK_CLOEXEC);
      co_await operation.execute(entry);
      if (operation->result >= 0) break;
      if (operation.should_retry() || operation->result == -ECONNABORTED) continue;
      // The remaining errors, such as EMFILE, end when resources are released.
      if (!has_warned)
        spdlog::warn("{}", make_socket_error("accept on", address_, -operation->result));
      co_await sleep_for(accept_retry_delay);
    }
    const SharedDescriptor accepted = adopt_descriptor(std::exchange(operation->result, -1));
    co_return std::make_unique<UringSocket>(runtime_, accepted,
                                            format_accepted_peer(*accepted, operation->address));
  }

  std::string get_address() const override { return address_; }

 private:
  // New connections wait in the backlog meanwhile.
  Task<> wait_for_unreserved_descriptor() {
    for (bool has_warned = false; !has_unreserved_descriptor(); has_warned = true) {
      if (!has_warned) spdlog::warn("{}", make_socket_error("accept on", address_, EMFILE));
      co_await sleep_for(accept_retry_delay);
    }
  }

  UringRuntime& runtime_;
  SharedDescriptor descriptor_;
  std::string address_;
};

void remove_stale_socket_file(const SocketAddress& address) {
  const std::string path = format_address(address);
  std::error_code error;
  if (!std::filesystem::is_socket(path, error)) return;
  const FileDescriptor probe(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(probe.get_number(), address.get_pointer(), address.size) != 0 &&
      errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

}  // namespace

Task<Result<std::unique_ptr<Socket>>> connect_socket(UringRuntime& runtime, SocketAddress address) {
  UringOperation<ConnectRequest> operation(runtime.get_queue());
  operation->address = address;
  VARVE_CO_RETURN_IF_ERROR(operation->open_socket());
  io_uring_sqe entry{};
  io_uring_prep_connect(&entry, operation->descriptor->get_number(),
                        operation->address.get_pointer(), address.size);
  co_await operation.execute(entry);
  std::string peer_address = format_address(address);
  // Without a listener, TCP connects a socket to itself if its ephemeral port is the destination.
  if (operation->result == 0 && get_local_address(*operation->descriptor) == peer_address) {
    operation->result = -ECONNREFUSED;
  }
  if (operation->result < 0)
    co_return make_socket_error("connect to", peer_address, -operation->result);
  operation->holds_spare_socket = false;
  co_return std::make_unique<UringSocket>(runtime, operation->descriptor, std::move(peer_address));
}

std::unique_ptr<Socket> adopt_socket(UringRuntime& runtime, SharedDescriptor descriptor) {
  SocketAddress peer;
  ::getpeername(descriptor->get_number(), peer.get_pointer(), &peer.size);
  return std::make_unique<UringSocket>(runtime, descriptor,
                                       format_accepted_peer(*descriptor, peer));
}

SharedDescriptor get_socket_descriptor(const Socket& socket) {
  return dynamic_cast<const UringSocket&>(socket).get_descriptor();
}

Task<> poll_descriptor(UringRuntime& runtime, SharedDescriptor descriptor, uint32_t events) {
  UringOperation<BufferRequest> operation(runtime.get_queue());
  operation->descriptor = std::move(descriptor);
  io_uring_sqe entry{};
  io_uring_prep_poll_add(&entry, operation->descriptor->get_number(), events);
  co_await operation.execute(entry);
}

Result<std::unique_ptr<Listener>> create_listener(UringRuntime& runtime,
                                                  const SocketAddress& address) {
  VARVE_ASSIGN_OR_RETURN(SharedDescriptor descriptor, create_socket(address));
  if (address.get_family() == AF_UNIX) remove_stale_socket_file(address);
  // The kernel caps the backlog at net.core.somaxconn.
  if (::bind(descriptor->get_number(), address.get_pointer(), address.size) != 0 ||
      ::listen(descriptor->get_number(), INT_MAX) != 0) {
    const int error_number = errno;
    return make_socket_error("listen on", format_address(address), error_number);
  }
  return std::make_unique<UringListener>(runtime, std::move(descriptor));
}

}  // namespace varve
