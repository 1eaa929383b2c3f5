#pragma once

#include <map>

#include "nbd/client_handshake.h"
#include "nbd/nbd_options.h"
#include "runtime/combinators.h"

namespace varve::nbd {

// Tells a slow server from a silent one, with one ping connection per server for all disks. It
// sends nothing unless a caller finds a reply late. Thread: one event loop.
class ServerMonitor {
 public:
  ServerMonitor(Runtime& runtime, const rpc::TlsContext* tls, const OwnerWatchOptions& options)
      : runtime_(runtime), tls_(tls), options_(options) {}

  // A reply to any request proves as much as one to a ping.
  void record_reply(const std::string& address);
  // Whether record_reply has been called within period.
  bool has_recent_reply(const std::string& address, Duration period) const;
  // Starts a ping, unless one is pending, or one started or a reply arrived within ping_interval.
  void request_ping(const std::string& address);
  // For how long the recent pings of address have gone unanswered.
  Duration get_unresponsive_duration(const std::string& address) const;

  // Awaits task, a Task of a Result that talks to address. Returns kUnavailable instead once the
  // server has been silent for timeout.
  template <typename T>
  Task<T> run_while_responsive(std::string address, Duration timeout, Task<T> task) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    std::optional<T> result;
    Condition is_done;
    TaskGroup group;
    group.spawn(store_result(std::move(task), result, is_done));
    while (!result) {
      if (co_await is_done.wait_for(options_.ping_interval)) continue;
      request_ping(address);
      const Duration elapsed_time = runtime_.get_monotonic_time() - start_time;
      if (!result && elapsed_time >= timeout && get_unresponsive_duration(address) >= timeout / 2) {
        co_return make_error(StatusCode::kUnavailable, "address={} does not answer", address);
      }
    }
    if (absl::IsUnavailable(result->status())) request_ping(address);
    co_return std::move(*result);
  }

  Runtime& get_runtime() const { return runtime_; }
  const OwnerWatchOptions& get_options() const { return options_; }

 private:
  struct Server {
    std::optional<ClientHandshake> connection;
    std::optional<MonotonicTime> first_pending_time;
    std::optional<MonotonicTime> last_ping_time;
    MonotonicTime last_reply_time = MonotonicTime::min();
    bool is_ping_pending = false;
  };

  bool has_recent_ping(const Server& server) const;
  bool try_spend_ping_budget(MonotonicTime now);
  Task<> run_ping(std::string address, Server& server);
  Task<Status> exchange_ping(std::string address, Server& server);

  Runtime& runtime_;
  const rpc::TlsContext* tls_;
  OwnerWatchOptions options_;
  std::map<std::string, Server> servers_;
  MonotonicTime budget_end_time_;
  // The pings that were due to responsive servers, in this ping_interval and in the previous one.
  size_t demand_ = 0;
  size_t previous_demand_ = 0;
  TaskGroup tasks_;
};

// Decides when the user of one connection asks another node who owns the disk. A silent owner is
// checked often; one that answers pings less and less often, since it is probably just slow.
class OwnerCheckSchedule {
 public:
  explicit OwnerCheckSchedule(ServerMonitor& monitor) : monitor_(monitor) {}

  // stall is the time since the connection to address last made progress. If a check is due,
  // returns the value for AttachRequest::owner_unresponsive_duration.
  std::optional<Duration> poll_owner(const std::string& address, Duration stall,
                                     bool is_reply_expected);

 private:
  ServerMonitor& monitor_;
  std::optional<MonotonicTime> last_check_time_;
  Duration check_interval_{};
};

}  // namespace varve::nbd
