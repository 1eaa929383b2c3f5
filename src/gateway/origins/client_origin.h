#pragma once

#include <cstdint>
#include <string>

namespace varve::gateway {

// What a client's reconnection to a gateway cannot change.
struct ClientOrigin {
  static ClientOrigin identify_peer(std::string_view peer_address);

  // A start time that /proc hides equals any.
  bool is_same(const ClientOrigin& other) const {
    return process_id == other.process_id &&
           (start_time == other.start_time || start_time == 0 || other.start_time == 0);
  }
  bool has_exited() const;
  // "pid:N", or "any" for all clients of the gateway's address.
  std::string format() const;

  // Zero for a TCP client, and for a process that the gateway's PID namespace does not show.
  int32_t process_id = 0;
  uint64_t start_time = 0;  // In clock ticks since the boot.
};

}  // namespace varve::gateway
