#include "gateway/keeper.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/units.h"
#include "gateway/device_file.h"
#include "gateway/keeper_protocol.h"
#include "gateway/replay_buffer.h"
#include "runtime/uring_queue.h"

namespace varve::gateway {
namespace {

// A client may end its output after NBD_CMD_DISC and await its replies. TCP does not tell it from
// one that has closed, so such a connection waits only this long for the next gateway. So does a
// closed one, whose attachment that gateway detaches.
constexpr std::chrono::milliseconds half_close_timeout = 10s;
constexpr std::chrono::milliseconds session_poll_interval = 100ms;

// Returns null for another user's process. A gateway that has not been given every connection may
// have been killed after it sent its own, so the result then ends after those.
SharedDescriptor accept_gateway(int listener, const std::vector<KeptConnection>& connections) {
  SharedDescriptor gateway = adopt_descriptor(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  if (!has_same_user(*gateway)) return nullptr;
  const auto send_connection = [&](const KeptConnection& connection) {
    return send_kept_connection(*gateway, connection);
  };
  if (!std::ranges::all_of(connections, send_connection) || !send_connection({}))
    ::shutdown(gateway->get_number(), SHUT_RDWR);
  return gateway;
}

bool has_waiting_gateway(int listener) {
  pollfd entry{.fd = listener, .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

// Its hypervisor must reconnect, and pass the guest's memory to the next gateway.
bool is_running_device(const KeptConnection& connection) {
  const std::optional<DeviceRecord> device = read_device_file(*connection.memory_file);
  return device && !device->is_stopped;
}

// Waits for an event, and drops the connections that have ended. It drops none before
// half_close_delay, and afterwards the half-closed ones too. Without half_close_delay there is a
// gateway, and a connection stays until that has ended its session, or else the next gateway could
// not detach it. Returns whether socket is readable.
bool wait_for_input(int socket, std::vector<KeptConnection>& connections,
                    std::optional<std::chrono::milliseconds> half_close_delay) {
  const bool drops_half_closed = half_close_delay && *half_close_delay <= 0ms;
  const bool drops_closed = !half_close_delay || drops_half_closed;
  std::vector<pollfd> entries;
  entries.reserve(connections.size() + 1);
  for (const KeptConnection& connection : connections)
    entries.push_back({.fd = drops_closed ? connection.socket->get_number() : -1,
                       .events = static_cast<short>(drops_half_closed ? POLLRDHUP : 0)});
  entries.push_back({.fd = socket, .events = POLLIN});
  ::poll(entries.data(), entries.size(),
         drops_closed ? -1 : static_cast<int>(half_close_delay->count()));
  bool has_open_session = false;
  for (size_t index = 0; index < connections.size(); ++index) {
    if (entries[index].revents == 0) continue;
    const FileDescriptor& memory_file = *connections[index].memory_file;
    if (half_close_delay || ReplayBuffer::read_session_state(memory_file) != SessionState::open) {
      connections[index] = {};
    } else {
      has_open_session = true;
    }
  }
  if (has_open_session) ::poll(&entries.back(), 1, session_poll_interval.count());
  std::erase_if(connections,
                [](const KeptConnection& connection) { return connection.socket == nullptr; });
  return entries.back().revents != 0;
}

}  // namespace

// The next gateway is accepted only after the previous one has ended, so that no two processes use
// a connection at once.
Status run_keeper(int listener) {
  if (::listen(listener, SOMAXCONN) != 0) {
    return make_error(StatusCode::kInvalidArgument, "only a gateway starts this command: {}",
                      format_errno(errno));
  }
  std::vector<KeptConnection> connections;
  SharedDescriptor gateway;
  auto half_close_deadline = std::chrono::steady_clock::now();
  do {
    std::optional<std::chrono::milliseconds> half_close_delay;
    if (gateway == nullptr) {
      half_close_delay = std::chrono::ceil<std::chrono::milliseconds>(
          half_close_deadline - std::chrono::steady_clock::now());
    }
    const int socket = gateway != nullptr ? gateway->get_number() : listener;
    if (!wait_for_input(socket, connections, half_close_delay)) continue;
    if (gateway == nullptr) {
      gateway = accept_gateway(listener, connections);
    } else if (KeptConnection connection; receive_kept_connection(*gateway, connection)) {
      if (connection.socket != nullptr) connections.push_back(std::move(connection));
    } else if (errno != EMFILE && errno != ECONNRESET) {
      // ECONNRESET says that the gateway has left a message unread, and precedes its last ones.
      gateway = nullptr;
      std::erase_if(connections, is_running_device);
      half_close_deadline = std::chrono::steady_clock::now() + half_close_timeout;
    }
  } while (gateway != nullptr || !connections.empty() || has_waiting_gateway(listener));
  return {};
}

}  // namespace varve::gateway
