#pragma once

#include "nbd/multiplexed_connection.h"
#include "runtime/runtime.h"

namespace varve::gateway {

// Ticks just before the servers do. The writes that would wait for a server's tick wait here
// instead and share one send. While no client reads, their sockets are read only at the ticks, so
// the gateway wakes twice per period instead of twice per write. See
// journal/gateway/decisions/multiplexing.md. Thread: one event loop.
class TickFollower {
 public:
  // Holds writes until the next tick.
  struct Holder : ListHook {
    std::function<void()> send_writes;
  };

  explicit TickFollower(Runtime& runtime) : runtime_(runtime) {}

  void handle_server_tick(const nbd::ServerTick& tick);
  bool is_ticking() const { return !tasks_.empty(); }
  // Calls holder.send_writes once, at the next tick. Precondition: is_ticking().
  void add_holder(Holder& holder) {
    if (!holder.is_linked()) holders_.push_back(holder);
  }
  // For each write that may wait.
  void record_write() { ++write_count_; }

 private:
  void update_write_rate(MonotonicTime now);
  Task<> run_ticks();
  void send_held_writes();

  Runtime& runtime_;
  Duration period_ = Duration::max();
  Duration sampled_period_ = Duration::max();
  MonotonicTime send_deadline_;  // Of the next tick.
  // How long before send_deadline_ the loop must wake, to be rarely late.
  Duration margin_ = 200us;
  MonotonicTime last_announcement_time_;
  MonotonicTime sample_start_time_;
  uint64_t write_count_ = 0;
  bool has_enough_writes_ = false;
  IntrusiveList<Holder> holders_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
