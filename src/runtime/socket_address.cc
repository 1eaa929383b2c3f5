#include "runtime/socket_address.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace varve {
namespace {

Result<std::vector<SocketAddress>> parse_unix_address(const std::string& path) {
  sockaddr_un unix_address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(unix_address.sun_path)) {
    return make_error(StatusCode::kInvalidArgument, "Unix socket path={} is longer than {} bytes",
                      path, sizeof(unix_address.sun_path) - 1);
  }
  path.copy(unix_address.sun_path, path.size());
  SocketAddress address{.size = sizeof(unix_address)};
  std::memcpy(&address.storage, &unix_address, sizeof(unix_address));
  return std::vector{address};
}

}  // namespace

bool SocketAddress::is_loopback() const {
  if (get_family() == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const in_addr address = reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr;
  return get_family() == AF_INET && ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup) {
  if (address.find('/') != std::string::npos) return parse_unix_address(address);
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port > UINT16_MAX) {
    return make_error(StatusCode::kInvalidArgument,
                      "address='{}' is not HOST:PORT, [IPV6]:PORT or a path with a slash", address);
  }
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | (lookup == NameLookup::allowed ? 0 : AI_NUMERICHOST),
      .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error = ::getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &list);
  if (error != 0) {
    return make_error(StatusCode::kUnavailable, "cannot resolve host={}: {}", host,
                      ::gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(list);
  return addresses;
}

std::string format_address(const SocketAddress& address) {
  if (address.get_family() == AF_UNIX) {
    const char* path = reinterpret_cast<const sockaddr_un*>(&address.storage)->sun_path;
    return *path == '\0' ? "unix" : path;
  }
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
                port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  if (address.get_family() == AF_INET6) return fmt::format("[{}]:{}", host.data(), port.data());
  return fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace varve
