#include "gateway/keeper.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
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

// Returns null unless the gateway has been given every connection.
SharedDescriptor accept_gateway(int listener, const std::vector<KeptConnection>& connections) {
  SharedDescriptor gateway = adopt_descriptor(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
  const auto send_connection = [&](const KeptConnection& connection) {
    return send_kept_connection(*gateway, connection);
  };
  const bool is_accepted = has_same_user(*gateway) &&
                           std::ranges::all_of(connections, send_connection) && send_connection({});
  return is_accepted ? std::move(gateway) : nullptr;
}

// Waits for an event, and drops the connections that have ended. It drops none before
// half_close_delay, and afterwards the half-closed ones too. Without half_close_delay there is a
// gateway, and a connection stays until that has ended its session, or else the next gateway could
// not detach it. Returns a readable one of sockets.
std::optional<int> wait_for_input(const std::vector<int>& sockets,
                                  std::vector<KeptConnection>& connections,
                                  std::optional<std::chrono::milliseconds> half_close_delay) {
  const bool drops_half_closed = half_close_delay && *half_close_delay <= 0ms;
  const bool drops_closed = !half_close_delay || drops_half_closed;
  std::vector<pollfd> entries;
  entries.reserve(connections.size() + sockets.size());
  for (const KeptConnection& connection : connections)
    entries.push_back({.fd = drops_closed ? connection.socket->get_number() : -1,
                       .events = static_cast<short>(drops_half_closed ? POLLRDHUP : 0)});
  for (const int socket : sockets) entries.push_back({.fd = socket, .events = POLLIN});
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
  const std::span<pollfd> socket_entries = std::span(entries).last(sockets.size());
  if (has_open_session)
    ::poll(socket_entries.data(), socket_entries.size(), session_poll_interval.count());
  std::erase_if(connections,
                [](const KeptConnection& connection) { return connection.socket == nullptr; });
  for (const pollfd& entry : socket_entries) {
    if (entry.revents != 0) return entry.fd;
  }
  return std::nullopt;
}

}  // namespace

// The next gateway is accepted only after the previous one has ended, so that no two processes use
// a connection at once.
Status run_keeper(int listener, int former_listener) {
  if (::listen(listener, SOMAXCONN) != 0) {
    return make_error(StatusCode::kInvalidArgument, "only a gateway starts this command: {}",
                      format_errno(errno));
  }
  std::vector<int> listeners{listener};
  if (::listen(former_listener, SOMAXCONN) == 0) listeners.push_back(former_listener);
  std::vector<KeptConnection> connections;
  SharedDescriptor gateway;
  auto half_close_deadline = std::chrono::steady_clock::now();
  do {
    std::optional<std::chrono::milliseconds> half_close_delay;
    if (gateway == nullptr) {
      half_close_delay = std::chrono::ceil<std::chrono::milliseconds>(
          half_close_deadline - std::chrono::steady_clock::now());
    }
    const std::optional<int> socket =
        wait_for_input(gateway != nullptr ? std::vector{gateway->get_number()} : listeners,
                       connections, half_close_delay);
    if (!socket) continue;
    if (gateway == nullptr) {
      gateway = accept_gateway(*socket, connections);
    } else if (KeptConnection connection; receive_kept_connection(*gateway, connection)) {
      if (connection.socket != nullptr) connections.push_back(std::move(connection));
    } else if (errno != EMFILE) {
      gateway = nullptr;
      half_close_deadline = std::chrono::steady_clock::now() + half_close_timeout;
    }
  } while (gateway != nullptr || !connections.empty());
  return {};
}

}  // namespace varve::gateway
