#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace varve {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  int get_family() const { return storage.ss_family; }
  bool is_loopback() const;
  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

enum class NameLookup { forbidden, allowed };

// Parses an address as Runtime::connect takes it. A malformed address is kInvalidArgument, and an
// unresolved host kUnavailable. NameLookup::allowed may block.
Result<std::vector<SocketAddress>> resolve_address(const std::string& address, NameLookup lookup);
std::string format_address(const SocketAddress& address);

}  // namespace varve
