#include "gateway/tick_follower.h"

namespace varve::gateway {
namespace {

constexpr Duration sample_duration = 100ms;
// Ticks stop at half of this.
constexpr double min_writes_per_period = 1.5;
// An announcement is delayed and never early, so the phase follows the earliest fifth of them.
constexpr Duration max_phase_advance = 20us;
constexpr Duration max_phase_delay = 5us;
// A late send costs its writes a period, but the margin delays every write. It settles where a
// further margin_probe would save only one tick in 100, so that long stalls do not raise it.
constexpr Duration margin_probe = 100us;
constexpr Duration margin_increase = 20us;
constexpr Duration margin_decrease = margin_increase / 100;
// Encrypting and sending, and the delay of the earliest announcements.
constexpr Duration send_duration = 120us;

// The margin also grows if a fifth of the sends are late, by however much.
Duration get_margin_change(Duration lateness) {
  if (lateness <= Duration::zero()) return -margin_decrease;
  return lateness <= margin_probe ? margin_increase : 4 * margin_decrease;
}

}  // namespace

void TickFollower::handle_server_tick(const nbd::ServerTick& tick) {
  if (tick.period == Duration::zero()) return;
  last_announcement_time_ = runtime_.get_monotonic_time();
  // Each period divides the longer ones, so the shortest serves all servers.
  sampled_period_ = std::min(sampled_period_, tick.period);
  period_ = std::min(period_, tick.period);
  update_write_rate(last_announcement_time_);
  if (is_ticking()) {
    const Duration phase = ((tick.send_deadline - send_deadline_) % period_ + period_) % period_;
    send_deadline_ += std::clamp(phase < period_ / 2 ? phase : phase - period_, -max_phase_advance,
                                 max_phase_delay);
  } else if (has_enough_writes_) {
    send_deadline_ = tick.send_deadline;
    tasks_.spawn(run_ticks());
  }
}

void TickFollower::update_write_rate(MonotonicTime now) {
  if (now - sample_start_time_ < sample_duration) return;
  period_ = std::exchange(sampled_period_, Duration::max());
  const double period_count = 1.0 * (now - std::exchange(sample_start_time_, now)) / period_;
  has_enough_writes_ = static_cast<double>(std::exchange(write_count_, 0)) >=
                       period_count * min_writes_per_period / (is_ticking() ? 2 : 1);
}

Task<> TickFollower::run_ticks() {
  DeferredInput& input = runtime_.get_deferred_input();
  std::optional<MonotonicTime> deadline;
  for (MonotonicTime now = runtime_.get_monotonic_time();
       has_enough_writes_ && now - last_announcement_time_ < sample_duration;
       now = runtime_.get_monotonic_time()) {
    if (deadline) send_deadline_ += period_;
    while (send_deadline_ - margin_ <= now) send_deadline_ += period_;
    input.reap(now, send_deadline_ - margin_);
    co_await runtime_.wait_for_end_of_iteration();
    if (deadline && !holders_.empty()) {
      const Duration lateness = runtime_.get_monotonic_time() + send_duration - *deadline;
      margin_ = std::min(margin_ + get_margin_change(lateness), period_ / 4);
    }
    send_held_writes();
    deadline = send_deadline_;
    co_await sleep_until(send_deadline_ - margin_);
  }
  input.stop();
  send_held_writes();
}

void TickFollower::send_held_writes() {
  holders_.clear_and_dispose([](Holder* holder) { holder->send_writes(); });
}

}  // namespace varve::gateway
