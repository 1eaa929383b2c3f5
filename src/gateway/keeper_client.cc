#include "gateway/keeper_client.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <set>

#include "gateway/keeper.h"
#include "runtime/uring_socket.h"

namespace varve::gateway {
namespace {

constexpr Duration retry_delay = 1s;
constexpr Duration memory_release_interval = 10s;
// A page fault costs more than forwarding the page, so each area of a buffer keeps this much unused
// memory, unless all buffers together have more than max_idle_memory_size.
constexpr uint64_t max_idle_area_size = mebibyte;
constexpr uint64_t max_idle_memory_size = 128 * mebibyte;

Status make_keeper_error(std::string_view action, int error_number = errno) {
  return make_error(StatusCode::kUnavailable, "cannot {} the keeper: {}", action,
                    format_errno(error_number));
}

SocketAddress make_abstract_address(const std::string& name) {
  SocketAddress address{.storage = {.ss_family = AF_UNIX}};
  auto& path = reinterpret_cast<sockaddr_un&>(address.storage).sun_path;
  // The leading zero byte makes it abstract.
  address.size = offsetof(sockaddr_un, sun_path) + 1 + name.copy(path + 1, sizeof(path) - 1);
  return address;
}

// Returns kNotFound if nothing listens.
Result<SharedDescriptor> connect_to_name(const std::string& name) {
  const SocketAddress address = make_abstract_address(name);
  SharedDescriptor keeper =
      adopt_descriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(keeper->get_number(), address.get_pointer(), address.size) != 0) {
    if (errno != ECONNREFUSED) return make_keeper_error("connect to");
    return make_error(StatusCode::kNotFound, "no keeper listens on @{}", name);
  }
  if (has_same_user(*keeper)) return keeper;
  return make_error(StatusCode::kPermissionDenied, "another user has bound the socket @{}", name);
}

// Returns null with errno.
SharedDescriptor listen_on_name(const std::string& name) {
  const SocketAddress address = make_abstract_address(name);
  SharedDescriptor listener = adopt_descriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const bool is_listening =
      ::bind(listener->get_number(), address.get_pointer(), address.size) == 0 &&
      ::listen(listener->get_number(), SOMAXCONN) == 0;
  return is_listening ? listener : nullptr;
}

// The same for every descriptor of a socket, and never reused.
uint64_t get_socket_cookie(const FileDescriptor& socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  VARVE_CHECK(::getsockopt(socket.get_number(), SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0,
              "cannot read SO_COOKIE: {}", format_errno(errno));
  return cookie;
}

}  // namespace

KeeperClient::KeeperClient(UringRuntime& runtime, std::string name,
                           ConnectionHandler resume_connection, DeviceHandler resume_device,
                           std::function<void()> end_resumption)
    : runtime_(runtime),
      name_(std::move(name)),
      resume_connection_(std::move(resume_connection)),
      resume_device_(std::move(resume_device)),
      end_resumption_(std::move(end_resumption)) {
  tasks_.spawn(maintain_keeper());
  tasks_.spawn(release_unused_memory());
}

std::unique_ptr<KeptLink> KeeperClient::keep_connection(Socket& socket,
                                                        std::unique_ptr<ReplayBuffer> buffer) {
  auto link = std::make_unique<KeptLink>(runtime_, socket, std::move(buffer));
  keep_socket(link->get_kept_socket());
  return link;
}

void KeeperClient::keep_socket(KeptSocket& socket) {
  unsent_sockets_.push_back(socket);
  has_unsent_socket_.notify_all();
}

Task<> KeeperClient::wait_until_connections_are_kept() {
  const MonotonicTime deadline = runtime_.get_monotonic_time() + 2 * retry_delay;
  while (!unsent_sockets_.empty() && co_await has_sent_socket_.wait_until(deadline)) {
  }
}

Result<SharedDescriptor> KeeperClient::connect_to_keeper() {
  if (auto keeper = connect_to_name(name_); !absl::IsNotFound(keeper.status())) return keeper;
  const SharedDescriptor listener = listen_on_name(name_);
  if (listener == nullptr) return make_keeper_error("listen for");
  VARVE_ASSIGN_OR_RETURN(SharedDescriptor keeper, connect_to_name(name_));
  VARVE_RETURN_IF_ERROR(start_keeper(*listener));
  return keeper;
}

// The keeper gets a session of its own, and none of the files on whose end another process may
// wait.
Status KeeperClient::start_keeper(const FileDescriptor& listener) {
  std::erase_if(started_pids_, [](pid_t pid) { return ::waitpid(pid, nullptr, WNOHANG) != 0; });
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, listener.get_number(), STDIN_FILENO);
  for (const int number : {STDOUT_FILENO, STDERR_FILENO})
    ::posix_spawn_file_actions_addopen(&actions, number, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::string program_name = "varve";
  std::string command = keeper_command;
  const std::array<char*, 3> arguments{program_name.data(), command.data(), nullptr};
  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_keeper_error("start", error_number);
  started_pids_.push_back(pid);
  spdlog::info("started a keeper pid={}", pid);
  return {};
}

// No connection is used before the list is complete, so an attempt that fails can be repeated.
Task<Status> KeeperClient::resume_kept_connections(SharedDescriptor keeper) {
  // Suspends also if the keeper has already replied, so that the constructor calls no handler.
  co_await poll_descriptor(runtime_, keeper, POLLIN);
  std::vector<KeptConnection> connections;
  while (true) {
    if (KeptConnection connection; receive_kept_connection(*keeper, connection)) {
      if (connection.socket == nullptr) break;
      connections.push_back(std::move(connection));
    } else if (errno == EAGAIN) {
      co_await poll_descriptor(runtime_, keeper, POLLIN);
    } else {
      co_return make_keeper_error("receive from");
    }
  }
  // Each failed attempt may have given the keeper this gateway's own connections.
  std::set<uint64_t> served_cookies;
  for (const auto* sockets : {&kept_sockets_, &unsent_sockets_}) {
    for (const KeptSocket& socket : *sockets)
      served_cookies.insert(get_socket_cookie(*socket.connection.socket));
  }
  for (KeptConnection& connection : connections) {
    if (!served_cookies.insert(get_socket_cookie(*connection.socket)).second) continue;
    std::unique_ptr<Socket> transport = adopt_socket(runtime_, std::move(connection.socket));
    if (std::optional<DeviceRecord> device = read_device_file(*connection.memory_file)) {
      if (device->is_stopped)
        resume_device_(std::move(transport), device->name, std::move(connection.memory_file));
      continue;
    }
    // Its end would pass for a close by the client, which may still reconnect.
    if (ReplayBuffer::read_session_state(*connection.memory_file) == SessionState::ended) continue;
    auto buffer = ReplayBuffer::reopen(std::move(connection.memory_file));
    if (!buffer.ok()) {
      spdlog::error("closing a connection of the previous gateway reason=\"{}\"", buffer.status());
      continue;
    }
    auto link = std::make_unique<KeptLink>(runtime_, *transport, *std::move(buffer));
    track_kept_socket(link->get_kept_socket());
    resume_connection_(std::move(transport), std::move(link));
  }
  end_resumption_();
  co_return Status();
}

// Never stops waiting for a running keeper.
Task<> KeeperClient::send_connections(SharedDescriptor keeper) {
  while (true) {
    while (unsent_sockets_.empty()) co_await has_unsent_socket_.wait();
    if (send_kept_connection(*keeper, unsent_sockets_.front().connection)) {
      kept_sockets_.splice(kept_sockets_.end(), unsent_sockets_, unsent_sockets_.begin());
      has_sent_socket_.notify_all();
    } else {
      co_await sleep_for(10ms);
    }
  }
}

Task<Status> KeeperClient::wait_until_ended(SharedDescriptor keeper) {
  for (KeptConnection unused; receive_kept_connection(*keeper, unused) || errno == EAGAIN;) {
    co_await poll_descriptor(runtime_, keeper, POLLIN);
  }
  co_return absl::UnavailableError("the keeper has ended");
}

Task<Status> KeeperClient::use_keeper() {
  unsent_sockets_.splice(unsent_sockets_.end(), kept_sockets_);
  VARVE_CO_ASSIGN_OR_RETURN(const SharedDescriptor keeper, connect_to_keeper());
  TaskGroup sender;
  sender.spawn(send_connections(keeper));
  VARVE_CO_RETURN_IF_ERROR(co_await resume_kept_connections(keeper));
  co_return co_await wait_until_ended(keeper);
}

Task<> KeeperClient::maintain_keeper() {
  while (true) {
    const Status status = co_await use_keeper();
    spdlog::error("a restart would close the connections now reason=\"{}\"", status);
    co_await sleep_for(retry_delay);
  }
}

std::vector<ReplayBuffer*> KeeperClient::list_buffers() const {
  std::vector<ReplayBuffer*> buffers;
  for (const auto* sockets : {&kept_sockets_, &unsent_sockets_}) {
    for (const KeptSocket& socket : *sockets) {
      if (socket.buffer != nullptr) buffers.push_back(socket.buffer);
    }
  }
  return buffers;
}

// Returns true if memory remains to be released.
bool KeeperClient::release_memory_until(MonotonicTime deadline) {
  uint64_t allocated_size = 0;
  const std::vector<ReplayBuffer*> buffers = list_buffers();
  for (const ReplayBuffer* buffer : buffers) allocated_size += buffer->get_allocated_size();
  const uint64_t retained_size = allocated_size > max_idle_memory_size ? 0 : max_idle_area_size;
  for (ReplayBuffer* buffer : buffers) {
    while (buffer->release_unused_memory(retained_size)) {
      if (runtime_.get_monotonic_time() >= deadline) return true;
    }
  }
  return false;
}

// Freeing the buffers of a burst on 100 disks takes 100 ms, for which no client may wait.
Task<> KeeperClient::release_unused_memory() {
  while (true) {
    co_await sleep_for(memory_release_interval);
    for (ReplayBuffer* buffer : list_buffers()) buffer->end_usage_period();
    while (release_memory_until(runtime_.get_monotonic_time() + 200us)) co_await sleep_for(2ms);
  }
}

}  // namespace varve::gateway
