#include "simulator/event_queue.h"

namespace varve::simulator {

void EventQueue::schedule_after(Duration delay, Callback callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t callback_index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[callback_index] = std::move(callback);
  events_.push({time_ + delay, event_count_++, callback_index});
}

bool EventQueue::run_next_event(Duration deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  Callback callback = std::move(callbacks_[event.callback_index]);
  free_callback_indexes_.push_back(event.callback_index);
  time_ = event.time;
  add_to_trace(time_.count());
  callback();
  return true;
}

}  // namespace varve::simulator
