#pragma once

#include <map>

#include "nbd/client_handshake.h"
#include "nbd/multiplexed_connection.h"
#include "runtime/aligned_time.h"

namespace varve::nbd {

// How long recent handshakes and pings have taken, which shows the load of both sides.
class ResponseTime {
 public:
  // A faster response only halves the estimate, since an overloaded server gives some too. It grows
  // only over consecutive round trips, since the responses at the end of a pause show no load.
  void record_response(MonotonicTime start_time, MonotonicTime now) {
    const Duration previous_estimate = get_estimate(now).value_or(Duration::zero());
    if (start_time >= round_time_) {
      round_time_ = now;
      max_estimate_ = 4 * previous_estimate + 100ms;
    }
    estimate_ = std::max(std::min(now - start_time, max_estimate_), previous_estimate / 2);
    expiry_time_ = now + max_age;
  }
  std::optional<Duration> get_estimate(MonotonicTime now) const {
    return now < expiry_time_ ? std::optional(estimate_) : std::nullopt;
  }

 private:
  static constexpr Duration max_age = 1min;

  Duration estimate_{};
  Duration max_estimate_{};  // For the requests that began before round_time_.
  MonotonicTime round_time_ = MonotonicTime::min();
  MonotonicTime expiry_time_ = MonotonicTime::min();
};

// What the ConnectionPools of one event loop share.
struct ConnectionContext {
  Runtime& runtime;
  const rpc::TlsContext* tls = nullptr;
  std::string cluster_id;
  uint64_t gateway_id = 0;
  MultiplexedConnection::TickHandler handle_tick;
  HelperChooser choose_helper;
  ResponseTime response_time;  // Of any server.
  Semaphore window_budget{gibibyte};
};

// The multiplexed connections to one server, one per server thread in use. They open on demand, and
// close when they have no channels or their flow is lost. A TLS handshake is the dearest request
// that a client can make, so an overloaded server is asked for few: one that has begun may finish,
// a failure delays the next, and the slower the server responds, the longer its connection may be
// silent before it is replaced. Thread: that of the context.
class ConnectionPool {
 public:
  ConnectionPool(ConnectionContext& context, std::string address)
      : context_(context), address_(std::move(address)) {}

  const std::string& get_address() const { return address_; }
  // The handshake is that of a new channel.
  Task<Result<ClientHandshake>> start_handshake() { return start_handshake(last_thread_index_); }
  // Follows the disk to its thread, so a Redirect names another node.
  Task<Result<OpenResult>> open_export(ExportChoice choice);
  // Later channels get new connections in place of the silent ones, on which TCP may not retransmit
  // for as long as an outage has lasted.
  void retire_connections();
  // Of the connections that are not retired.
  MonotonicTime get_last_input_time() const;
  // The greeting is the first sign that the server's process runs, and needs no TLS handshake.
  MonotonicTime get_last_greeting_time() const { return last_greeting_time_; }
  // That of the other servers if this one has not responded lately. Otherwise every server that has
  // not been asked would seem the best choice during an overload.
  Duration get_response_time() const;

 protected:
  // Of a handshake or a ping that began at start_time, and has just succeeded.
  void record_response_time(MonotonicTime start_time);

 private:
  struct Entry {
    std::optional<MultiplexedConnection> connection;
    Future<Status> connect_status;
    MonotonicTime retry_time;  // Until then, a failure to connect is the result of each request.
  };

  Task<Result<ClientHandshake>> start_handshake(uint32_t thread_index);
  bool needs_replacement(const Entry& entry) const;
  // How long a silence the load of the server explains.
  Duration get_tolerated_silence() const;
  Duration draw_retry_delay();
  Task<Result<NbdConnection>> run_handshake(std::unique_ptr<Socket> socket, uint32_t thread_index);
  Task<Result<NbdConnection>> connect_multiplexed(uint32_t thread_index);
  Task<> close_when_flow_is_lost(uint32_t thread_index, MultiplexedConnection& connection);
  Task<> run_connection(uint32_t thread_index, std::shared_ptr<Entry> entry);

  ConnectionContext& context_;
  const std::string address_;
  std::map<uint32_t, std::shared_ptr<Entry>> entries_;  // By thread index.
  uint32_t last_thread_index_ = 0;
  int failure_count_ = 0;  // Of consecutive attempts to connect.
  MonotonicTime last_greeting_time_ = MonotonicTime::min();
  ResponseTime response_time_;
  TaskGroup tasks_;
};

}  // namespace varve::nbd
