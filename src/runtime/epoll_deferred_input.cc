#include "runtime/epoll_deferred_input.h"

#include <absl/cleanup/cleanup.h>

namespace varve {

bool EpollDeferredInput::register_socket(const FileDescriptor& socket) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = socket.get_number()}};
  return ::epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, socket.get_number(), &event) == 0 ||
         errno == EEXIST;
}

Task<> EpollDeferredInput::wait_until_reaped(const FileDescriptor& socket) {
  const int number = socket.get_number();
  Waiter waiter = wait_for_reaping();
  waiters_[number] = &waiter;
  const absl::Cleanup remove_waiter = [&] { waiters_.erase(number); };
  co_await waiter;
}

void EpollDeferredInput::wake_readable_sockets() {
  int event_count = 0;
  while (true) {
    const int capacity = static_cast<int>(events_.size());
    event_count = ::epoll_wait(epoll_.get_number(), events_.data(), capacity, 0);
    if (event_count < capacity) break;
    events_.resize(2 * events_.size());  // Level-triggered events are reported again.
  }
  for (int index = 0; index < event_count; ++index) {
    const int number = events_[index].data.fd;
    if (const auto entry = waiters_.find(number); entry != waiters_.end()) entry->second->wake();
  }
}

}  // namespace varve
