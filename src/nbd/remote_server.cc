#include "nbd/remote_server.h"

#include <bit>

namespace varve::nbd {
namespace {

constexpr int busy_owner_timeout_factor = 4;
// A poll adds at most this share to a wait.
constexpr int poll_divisor = 8;
constexpr int max_poll_interval_factor = 16;

}  // namespace

bool RemoteServer::has_recent_ping() const {
  return last_ping_time_ > runtime_.get_monotonic_time() - 2 * options_.ping_timeout;
}

MonotonicTime RemoteServer::get_next_poll_time(Duration elapsed_time) const {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration max_interval = std::max(elapsed_time / poll_divisor, get_response_time());
  const auto factor = std::bit_floor(
      std::clamp<uint64_t>(max_interval / options_.ping_interval, 1, max_poll_interval_factor));
  // The first interval is whole, since a ping that outlasts it counts as a failure.
  if (elapsed_time < options_.ping_interval) return now + options_.ping_interval * factor;
  return get_aligned_time(now, options_.ping_interval * factor);
}

void RemoteServer::request_ping() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (!pending_ping_.empty() ||
      std::max(last_ping_time_, last_reply_time_) >
          now - std::clamp(get_response_time(), options_.ping_interval, options_.ping_timeout / 2))
    return;
  if (!has_recent_ping()) first_ping_time_ = now;
  last_ping_time_ = now;
  pending_ping_.spawn(run_ping());
}

// A server that is no longer pinged may have recovered.
Duration RemoteServer::get_unresponsive_duration() const {
  if (!is_suspected_ || !has_recent_ping()) return {};
  return std::min(health_.get_unresponsive_duration(health_id_, health::RequestKind::ping),
                  runtime_.get_monotonic_time() - first_ping_time_);
}

void RemoteServer::record_response(MonotonicTime send_time) {
  health_.record_response(health_id_, health::RequestKind::ping, send_time);
  is_suspected_ = false;
}

void RemoteServer::record_failure() {
  health_.record_failure(health_id_, health::RequestKind::ping,
                         std::max(last_ping_time_, last_reply_time_));
  is_suspected_ = true;
}

// The time by which this process wakes late says nothing about the server, so it does not count.
Task<> RemoteServer::run_ping() {
  std::optional<Status> status;
  Condition is_done;
  TaskGroup group;
  group.spawn(store_result(exchange_ping(), status, is_done));
  for (MonotonicTime deadline = last_ping_time_ + options_.ping_timeout; !status;) {
    const Duration elapsed_time =
        options_.ping_timeout - (deadline - runtime_.get_monotonic_time());
    const MonotonicTime poll_time = std::min(get_next_poll_time(elapsed_time), deadline);
    if (co_await is_done.wait_until(poll_time) || status) continue;
    if (poll_time == deadline) {
      group.cancel_all();
      status = absl::DeadlineExceededError("the ping has timed out");
      break;
    }
    const MonotonicTime now = runtime_.get_monotonic_time();
    const Duration delay = now - poll_time;
    const MonotonicTime silence_time = is_suspected_ ? now - get_unresponsive_duration()
                                                     : std::max(last_ping_time_, last_reply_time_);
    first_ping_time_ = std::min(silence_time + delay, now);
    deadline += delay;
    // On a slow link the ping waits behind data.
    const MonotonicTime input_time = get_last_input_time();
    input_time > std::max(last_ping_time_, last_reply_time_) ? record_reply(input_time)
                                                             : record_failure();
  }
  if (status->ok()) {
    record_response_time(last_ping_time_);
    co_return record_response(last_ping_time_);
  }
  if (!absl::IsDeadlineExceeded(*status) || !has_recent_reply(options_.response_timeout))
    record_failure();
  ping_handshake_.reset();
  if (!has_recent_reply(options_.ping_timeout)) retire_connections();
}

Task<Status> RemoteServer::exchange_ping() {
  // The server closes the handshake at its timeout, so one failure proves nothing.
  if (ping_handshake_ && (co_await ping_handshake_->ping_server()).ok()) co_return Status();
  ping_handshake_.reset();
  VARVE_CO_ASSIGN_OR_RETURN(ClientHandshake handshake, co_await start_handshake());
  co_return co_await ping_handshake_.emplace(std::move(handshake)).ping_server();
}

std::optional<Duration> OwnerCheckSchedule::poll_owner(RemoteServer& owner, Duration stall,
                                                       bool is_reply_expected) {
  const OwnerWatchOptions& options = owner.get_options();
  if (stall >= options.ping_interval) owner.request_ping();
  // The first ping left at least one interval after the last response.
  const Duration unresponsive_duration = owner.get_unresponsive_duration() + options.ping_interval;
  const bool is_unresponsive =
      unresponsive_duration >=
      std::clamp(2 * owner.get_response_time(), options.response_timeout, options.ping_timeout);
  // An owner that serves other disks is probably overloaded, and a check would add to that.
  const int timeout_factor =
      owner.has_recent_reply(options.stall_timeout) ? busy_owner_timeout_factor : 1;
  if (!is_unresponsive && (!is_reply_expected || stall < timeout_factor * options.stall_timeout)) {
    return std::nullopt;
  }
  const MonotonicTime now = owner.get_runtime().get_monotonic_time();
  const Duration elapsed_time = last_check_time_ ? now - *last_check_time_ : Duration::max();
  // The longer the checks have changed nothing, the likelier it is that the nodes are overloaded.
  const Duration unresponsive_interval =
      std::clamp(unresponsive_duration / 4, options.response_timeout, options.ping_timeout / 2);
  if (elapsed_time < (is_unresponsive ? unresponsive_interval : check_interval_))
    return std::nullopt;

  last_check_time_ = now;
  const bool is_new_stall = elapsed_time > 2 * options.max_check_interval;
  check_interval_ = is_new_stall || is_unresponsive
                        ? options.stall_timeout
                        : std::min(2 * check_interval_, options.max_check_interval);
  return is_unresponsive ? unresponsive_duration : Duration::zero();
}

}  // namespace varve::nbd
