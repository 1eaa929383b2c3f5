#include "nbd/server_monitor.h"

namespace varve::nbd {
namespace {

constexpr int busy_owner_timeout_factor = 4;

}  // namespace

bool ServerMonitor::has_recent_ping(const Server& server) const {
  return server.last_ping_time &&
         runtime_.get_monotonic_time() - *server.last_ping_time < 2 * options_.ping_timeout;
}

// When hundreds of servers are slow at once, pings to all of them would outnumber the requests.
bool ServerMonitor::try_spend_ping_budget(MonotonicTime now) {
  constexpr size_t max_ping_count_per_interval = 16;
  if (now >= budget_end_time_) {
    const bool is_consecutive = now < budget_end_time_ + options_.ping_interval;
    previous_demand_ = is_consecutive ? demand_ : 0;
    demand_ = 0;
    budget_end_time_ = now + options_.ping_interval;
  }
  ++demand_;
  // A random choice starves no server, whatever the order of the requests.
  return previous_demand_ <= max_ping_count_per_interval ||
         runtime_.get_random() % previous_demand_ < max_ping_count_per_interval;
}

void ServerMonitor::record_reply(const std::string& address) {
  Server& server = servers_[address];
  server.last_reply_time = runtime_.get_monotonic_time();
  server.first_pending_time.reset();
}

bool ServerMonitor::has_recent_reply(const std::string& address, Duration period) const {
  const auto entry = servers_.find(address);
  return entry != servers_.end() &&
         entry->second.last_reply_time > runtime_.get_monotonic_time() - period;
}

void ServerMonitor::request_ping(const std::string& address) {
  Server& server = servers_[address];
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (has_recent_reply(address, options_.ping_interval)) return;
  if (server.is_ping_pending) {
    // A reply may have overtaken the pending ping, and then the silence starts anew.
    if (!server.first_pending_time) server.first_pending_time = now;
    return;
  }
  if (server.last_ping_time && now - *server.last_ping_time < options_.ping_interval) return;
  if (!server.first_pending_time && !try_spend_ping_budget(now)) return;
  if (!server.first_pending_time || !has_recent_ping(server)) server.first_pending_time = now;
  server.last_ping_time = now;
  server.is_ping_pending = true;
  tasks_.spawn(run_ping(address, server));
}

Duration ServerMonitor::get_unresponsive_duration(const std::string& address) const {
  const auto entry = servers_.find(address);
  if (entry == servers_.end()) return {};
  const Server& server = entry->second;
  if (!server.first_pending_time || !has_recent_ping(server)) return {};
  return runtime_.get_monotonic_time() - *server.first_pending_time;
}

Task<> ServerMonitor::run_ping(std::string address, Server& server) {
  const Status status =
      co_await run_with_timeout(options_.ping_timeout, exchange_ping(std::move(address), server));
  if (status.ok()) {
    server.first_pending_time.reset();
  } else {
    server.connection.reset();
  }
  server.is_ping_pending = false;
}

Task<Status> ServerMonitor::exchange_ping(std::string address, Server& server) {
  // The server closes a ping connection at its handshake timeout, so one failure proves nothing.
  if (server.connection && (co_await server.connection->ping_server()).ok()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(server.connection,
                            co_await ClientHandshake::connect(runtime_, std::move(address), tls_));
  co_return Status();
}

std::optional<Duration> OwnerCheckSchedule::poll_owner(const std::string& address, Duration stall,
                                                       bool is_reply_expected) {
  const OwnerWatchOptions& options = monitor_.get_options();
  if (stall < options.ping_interval) return std::nullopt;
  monitor_.request_ping(address);
  if (stall < options.stall_timeout) return std::nullopt;
  // An owner that answers other disks is probably overloaded, and a check would add to that.
  if (stall < busy_owner_timeout_factor * options.stall_timeout &&
      monitor_.has_recent_reply(address, options.stall_timeout)) {
    return std::nullopt;
  }

  const Duration ping_unresponsive_duration = monitor_.get_unresponsive_duration(address);
  const bool is_unresponsive = ping_unresponsive_duration >= options.stall_timeout / 2;
  if (!is_unresponsive && !is_reply_expected) return std::nullopt;
  const MonotonicTime now = monitor_.get_runtime().get_monotonic_time();
  const Duration elapsed_time = last_check_time_ ? now - *last_check_time_ : Duration::max();
  if (elapsed_time < (is_unresponsive ? 2 * options.ping_interval : check_interval_))
    return std::nullopt;

  last_check_time_ = now;
  const bool is_new_stall = elapsed_time > 2 * options.max_check_interval;
  check_interval_ = is_new_stall || is_unresponsive
                        ? options.stall_timeout
                        : std::min(2 * check_interval_, options.max_check_interval);
  // The first ping left one interval after the stall began.
  return is_unresponsive ? std::min(stall, ping_unresponsive_duration + options.ping_interval)
                         : Duration::zero();
}

}  // namespace varve::nbd
