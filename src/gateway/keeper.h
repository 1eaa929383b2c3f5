#pragma once

#include "base/result.h"

namespace varve::gateway {

// The command that runs a keeper, which prints nothing. Its standard input is the listener.
inline constexpr const char* keeper_command = "keep-connections";

// Holds the descriptors of a gateway's client connections, so that they stay open when the gateway
// ends, and gives them to the next one. It never reads or writes them. Returns once it has neither
// a gateway nor an open connection. Thread: blocks the main thread of a process of its own.
Status run_keeper(int listener);

}  // namespace varve::gateway
