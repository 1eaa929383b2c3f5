#pragma once

#include "base/result.h"
#include "runtime/runtime.h"

namespace varve {

// Calls server.listen until address is free, for about four seconds. io_uring releases the
// listeners of a process only after that process has ended.
template <typename Server>
Task<Status> start_listener(Server& server, std::string address) {
  constexpr Duration max_delay = 4s;
  for (Duration delay = 1ms;; delay *= 2) {
    const Status status = get_status(server.listen(address));
    if (!absl::IsUnavailable(status) || delay > max_delay) co_return status;
    co_await sleep_for(delay);
  }
}

}  // namespace varve
