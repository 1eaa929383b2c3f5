#pragma once

#include <atomic>
#include <cstdint>

namespace varve {

// The bytes that the sockets of one process have transferred. Thread: any.
struct NetworkTraffic {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
};

// Of the real sockets. A simulated host has counters of its own.
inline constinit NetworkTraffic process_traffic;

}  // namespace varve
