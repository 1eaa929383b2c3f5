#pragma once

#include "health/peer_health.h"
#include "nbd/connection_pool.h"
#include "nbd/nbd_options.h"
#include "runtime/combinators.h"

namespace varve::nbd {

// An NBD server as a gateway or a relay sees it: its connections, and the pings from which
// PeerHealth tells a slow server from an unresponsive one. Thread: that of the context.
class RemoteServer : public ConnectionPool {
 public:
  RemoteServer(ConnectionContext& context, const std::string& address,
               const OwnerWatchOptions& options, health::PeerHealth& health, NodeId health_id)
      : ConnectionPool(context, address),
        runtime_(context.runtime),
        options_(options),
        health_(health),
        health_id_(health_id) {}

  // A reply to any request proves as much as one to a ping.
  void record_reply(MonotonicTime now) {
    last_reply_time_ = now;
    if (is_suspected_) record_response(now);
  }
  bool has_recent_reply(Duration period) const {
    return last_reply_time_ > runtime_.get_monotonic_time() - period;
  }
  // Starts a ping, unless one is pending, or one started or a reply arrived within ping_interval.
  void request_ping();
  // For how long pings have had no response.
  Duration get_unresponsive_duration() const;

  // When to look again at something that has waited for this server for elapsed_time. That is less
  // often the longer it has, or the polls of thousands of disks would themselves be an overload.
  MonotonicTime get_next_poll_time(Duration elapsed_time) const;

  // Awaits task, a Task of a Result that talks to the server. Returns kUnavailable instead once the
  // server has been unresponsive for timeout, and for longer than its last response explains. The
  // time by which this process wakes late does not count, since it could not have made progress.
  template <typename T>
  Task<T> run_while_responsive(Duration timeout, Task<T> task) {
    std::optional<T> result;
    Condition is_done;
    TaskGroup group;
    group.spawn(store_result(std::move(task), result, is_done));
    for (Duration elapsed_time{}; !result;) {
      const MonotonicTime poll_time = get_next_poll_time(elapsed_time);
      elapsed_time += poll_time - runtime_.get_monotonic_time();
      if (co_await is_done.wait_until(poll_time)) continue;
      request_ping();
      const Duration limit = std::max(timeout, response_time_factor * get_response_time());
      if (!result && elapsed_time >= limit && get_unresponsive_duration() >= limit / 2) {
        co_return make_error(StatusCode::kUnavailable, "address={} does not respond",
                             get_address());
      }
    }
    if (result->ok()) record_reply(runtime_.get_monotonic_time());
    if (absl::IsUnavailable(result->status())) request_ping();
    co_return std::move(*result);
  }

  Runtime& get_runtime() const { return runtime_; }
  const OwnerWatchOptions& get_options() const { return options_; }

 private:
  static constexpr int response_time_factor = 4;

  bool has_recent_ping() const;
  void record_response(MonotonicTime send_time);
  void record_failure();
  Task<> run_ping();
  Task<Status> exchange_ping();

  Runtime& runtime_;
  const OwnerWatchOptions& options_;
  health::PeerHealth& health_;
  const NodeId health_id_;
  MonotonicTime last_reply_time_ = MonotonicTime::min();
  // PeerHealth has a failure that no response has followed. It saves a call per reply.
  bool is_suspected_ = false;
  // The first and the latest of the pings that have followed each other closely.
  MonotonicTime first_ping_time_;
  MonotonicTime last_ping_time_ = MonotonicTime::min();
  std::optional<ClientHandshake> ping_handshake_;
  TaskGroup pending_ping_;
};

// The servers that one event loop has used, by address.
class RemoteServers {
 public:
  RemoteServers(Runtime& runtime, const rpc::TlsContext* tls, std::string cluster_id,
                const OwnerWatchOptions& options, uint64_t gateway_id = 0,
                MultiplexedConnection::TickHandler handle_tick = {},
                HelperChooser choose_helper = {})
      : context_{.runtime = runtime,
                 .tls = tls,
                 .cluster_id = std::move(cluster_id),
                 .gateway_id = gateway_id,
                 .handle_tick = std::move(handle_tick),
                 .choose_helper = std::move(choose_helper)},
        options_(options),
        health_(runtime) {}

  // The reference stays valid.
  RemoteServer& get_server(const std::string& address) {
    const NodeId health_id{static_cast<uint32_t>(servers_.size() + 1)};
    return servers_.try_emplace(address, context_, address, options_, health_, health_id)
        .first->second;
  }
  bool has_unresponsive_server() const {
    return std::ranges::any_of(servers_, [](const auto& entry) {
      return entry.second.get_unresponsive_duration() > Duration::zero();
    });
  }

 private:
  ConnectionContext context_;
  const OwnerWatchOptions options_;
  health::PeerHealth health_;
  std::map<std::string, RemoteServer> servers_;
};

// Decides when the user of one connection asks another node who owns the disk. An unresponsive
// owner is checked often; one that responds to pings less and less often, since it is probably just
// slow.
class OwnerCheckSchedule {
 public:
  // stall is the time since the connection to owner last made progress. If a check is due, returns
  // the value for AttachRequest::owner_unresponsive_duration.
  std::optional<Duration> poll_owner(RemoteServer& owner, Duration stall, bool is_reply_expected);

 private:
  std::optional<MonotonicTime> last_check_time_;
  Duration check_interval_{};
};

}  // namespace varve::nbd
