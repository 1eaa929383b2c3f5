#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <vector>

#include "runtime/deferred_input.h"
#include "runtime/file_descriptor.h"

namespace varve {

// Finds the readable sockets with an epoll instance on which no thread sleeps, so that the arrival
// of input wakes nothing. Thread: one event loop.
class EpollDeferredInput final : public DeferredInput {
 public:
  // Returns false if the kernel refuses. The registration ends when socket is closed.
  bool register_socket(const FileDescriptor& socket);
  // Resumes when reap finds input on socket, which is registered, or when deferral ends.
  Task<> wait_until_reaped(const FileDescriptor& socket);

 private:
  void wake_readable_sockets() override;

  FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  absl::flat_hash_map<int, Waiter*> waiters_;  // By descriptor number.
  std::vector<epoll_event> events_{64};
};

}  // namespace varve
