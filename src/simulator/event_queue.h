#pragma once

#include <absl/functional/any_invocable.h>

#include <queue>
#include <vector>

#include "simulator/random.h"

namespace varve::simulator {

// Virtual time and the only source of randomness of a simulation. Events run in order of time,
// then of scheduling, outside every event loop.
class EventQueue {
 public:
  using Callback = absl::AnyInvocable<void()>;

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  // The true time since the simulation began. No host can read it.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }

  void schedule_after(Duration delay, Callback callback);
  void schedule_after(DurationRange delay, Callback callback) {
    schedule_after(random_.draw_duration(delay), std::move(callback));
  }
  // Runs the next event if it is due by deadline. Otherwise advances to deadline and returns false.
  bool run_next_event(Duration deadline);

  // Summarizes the time of every event and the bytes sent and written. Equal runs have equal
  // digests.
  uint64_t get_trace_digest() const { return trace_digest_; }
  void add_to_trace(uint64_t value) {
    trace_digest_ = (std::rotl(trace_digest_, 23) ^ value) * 0x9e3779b97f4a7c15;
  }
  uint64_t get_event_count() const { return event_count_; }

 private:
  struct Event {
    Duration time;
    uint64_t number;
    size_t callback_index;
    auto operator<=>(const Event&) const = default;
  };

  Random random_;
  Duration time_{};
  uint64_t event_count_ = 0;
  uint64_t trace_digest_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_callback_indexes_;
};

}  // namespace varve::simulator
