#include "nbd/connection_pool.h"

#include <spdlog/spdlog.h>

#include "runtime/combinators.h"

namespace varve::nbd {
namespace {

constexpr Duration connect_timeout = 2500ms;
// Once the server's kernel has accepted the connection, a new one would only queue behind it.
constexpr Duration handshake_timeout = 20s;
constexpr Duration min_retry_delay = 10ms;
constexpr int max_retry_doubling_count = 5;
// A silence may last this many times as long as the last response took.
constexpr int silence_factor = 4;
// An idle connection is probed only if nothing else has pinged it, as a gateway does every second.
constexpr Duration max_idle_silence = 1250ms;
// A search of a gateway may come back within this time. The server waits for a minute.
constexpr Duration idle_timeout = 40s;
constexpr int max_thread_redirect_count = 4;
constexpr Duration probe_interval = 500ms;
// Covers two retransmissions at TCP's minimum timeout.
constexpr Duration retransmission_timeout = 700ms;
constexpr Duration max_retransmission_interval = 120s;  // Linux's TCP_RTO_MAX.

Task<> send_ping(ClientHandshake handshake) { (co_await handshake.ping_server()).IgnoreError(); }

}  // namespace

Task<Result<ClientHandshake>> ConnectionPool::start_handshake(uint32_t thread_index) {
  std::shared_ptr<Entry> entry = entries_[thread_index];
  if (entry == nullptr || needs_replacement(*entry)) {
    entry = entries_[thread_index] = std::make_shared<Entry>();
    tasks_.spawn(run_connection(thread_index, entry));
  }
  const Status status = co_await entry->connect_status.wait_for_value();
  VARVE_CO_RETURN_IF_ERROR(status);
  if (!entry->connection || !entry->connection->get_status().ok())
    co_return make_error(StatusCode::kUnavailable, "address={} closed the connection", address_);
  co_return ClientHandshake(entry->connection->open_channel());
}

bool ConnectionPool::needs_replacement(const Entry& entry) const {
  if (!entry.connect_status.is_ready()) return false;
  if (!entry.connection) return context_.runtime.get_monotonic_time() >= entry.retry_time;
  return !entry.connection->get_status().ok() ||
         entry.connection->get_unresponsive_duration() >
             std::max(connect_timeout, get_tolerated_silence());
}

void ConnectionPool::record_response_time(MonotonicTime start_time) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  response_time_.record_response(start_time, now);
  context_.response_time.record_response(start_time, now);
}

Duration ConnectionPool::get_response_time() const {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  return response_time_.get_estimate(now).value_or(
      context_.response_time.get_estimate(now).value_or(Duration::zero()));
}

Duration ConnectionPool::get_tolerated_silence() const {
  return std::min(silence_factor * get_response_time(), handshake_timeout);
}

Duration ConnectionPool::draw_retry_delay() {
  const Duration delay = min_retry_delay * (1 << failure_count_);
  failure_count_ = std::min(failure_count_ + 1, max_retry_doubling_count);
  return delay - Duration(context_.runtime.get_random() % (delay.count() / 2));
}

Task<Result<OpenResult>> ConnectionPool::open_export(ExportChoice choice) {
  uint32_t thread_index = last_thread_index_;
  for (int redirect_count = 0; redirect_count <= max_thread_redirect_count; ++redirect_count) {
    VARVE_CO_ASSIGN_OR_RETURN(ClientHandshake handshake, co_await start_handshake(thread_index));
    VARVE_CO_ASSIGN_OR_RETURN(OpenResult result,
                              co_await handshake.enter_transmission(choice, address_));
    const auto* redirect = std::get_if<Redirect>(&result);
    if (redirect == nullptr || !redirect->thread_index) co_return result;
    last_thread_index_ = thread_index = *redirect->thread_index;
  }
  co_return make_error(StatusCode::kUnavailable, "address={} keeps moving the disk between threads",
                       address_);
}

void ConnectionPool::retire_connections() {
  const MonotonicTime time = context_.runtime.get_monotonic_time() - get_tolerated_silence();
  std::erase_if(entries_, [&](const auto& entry) {
    const std::optional<MultiplexedConnection>& connection = entry.second->connection;
    return connection && connection->get_last_input_time() <= time;
  });
}

MonotonicTime ConnectionPool::get_last_input_time() const {
  MonotonicTime time = MonotonicTime::min();
  for (const auto& [thread_index, entry] : entries_) {
    if (entry->connection) time = std::max(time, entry->connection->get_last_input_time());
  }
  return time;
}

Task<Result<NbdConnection>> ConnectionPool::run_handshake(std::unique_ptr<Socket> socket,
                                                          uint32_t thread_index) {
  const auto record_greeting = [this] {
    last_greeting_time_ = context_.runtime.get_monotonic_time();
  };
  VARVE_CO_ASSIGN_OR_RETURN(ClientHandshake handshake,
                            co_await ClientHandshake::start(std::move(socket), context_.tls,
                                                            context_.cluster_id, record_greeting));
  co_return co_await handshake.enter_multiplexing(
      {.thread_index = thread_index, .gateway_id = context_.gateway_id});
}

Task<Result<NbdConnection>> ConnectionPool::connect_multiplexed(uint32_t thread_index) {
  Runtime& runtime = context_.runtime;
  VARVE_CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket,
                            co_await run_with_timeout(connect_timeout, runtime.connect(address_)));
  const MonotonicTime start_time = runtime.get_monotonic_time();
  Result<NbdConnection> connection =
      co_await run_with_timeout(handshake_timeout, run_handshake(std::move(socket), thread_index));
  if (connection.ok()) record_response_time(start_time);
  co_return connection;
}

// Silence alone can also mean a paused or overloaded server, whose connection is worth keeping. The
// flow is lost only if the same thread meanwhile responds on a new connection.
Task<> ConnectionPool::close_when_flow_is_lost(uint32_t thread_index,
                                               MultiplexedConnection& connection) {
  while (true) {
    const MonotonicTime input_time = connection.get_last_input_time();
    const auto is_silent = [&] {
      return connection.get_status().ok() && connection.get_last_input_time() == input_time;
    };
    const auto get_silence = [&] { return context_.runtime.get_monotonic_time() - input_time; };
    co_await sleep_until(get_aligned_time(context_.runtime.get_monotonic_time(), probe_interval));
    if (!is_silent() || !connection.has_channels() ||
        get_silence() < (connection.has_unanswered_output() ? probe_interval : max_idle_silence))
      continue;
    TaskGroup ping;
    ping.spawn(send_ping(ClientHandshake(connection.open_channel())));
    for (co_await sleep_for(probe_interval); is_silent(); co_await sleep_for(probe_interval)) {
      if (get_silence() < get_tolerated_silence() ||
          !(co_await connect_multiplexed(thread_index)).ok())
        continue;
      // After a partition, TCP's next retransmission can take as long as the silence has lasted. A
      // gateway resumes sooner on a new connection, but the clients of a relay cannot resume.
      if (context_.gateway_id == 0) {
        const MonotonicTime now = context_.runtime.get_monotonic_time();
        const MonotonicTime deadline =
            now + (now - std::max(input_time, now - max_retransmission_interval));
        while (is_silent() && context_.runtime.get_monotonic_time() < deadline)
          co_await sleep_for(probe_interval / 5);
      }
      co_await sleep_for(std::max(retransmission_timeout, get_tolerated_silence()));
      if (!is_silent()) break;
      spdlog::warn(
          "closing a silent connection to address={} thread_index={}, which responds "
          "on a new one",
          address_, thread_index);
      co_return connection.close(absl::UnavailableError("the connection's flow is lost"));
    }
  }
}

Task<> ConnectionPool::run_connection(uint32_t thread_index, std::shared_ptr<Entry> entry) {
  Result<NbdConnection> transport = co_await connect_multiplexed(thread_index);
  entry->connect_status.set_value(transport.status());
  if (!transport.ok()) {
    entry->retry_time = context_.runtime.get_monotonic_time() + draw_retry_delay();
    co_return;
  }
  failure_count_ = 0;
  MultiplexedConnection& connection = entry->connection.emplace(
      *std::move(transport), context_.window_budget, nullptr, context_.choose_helper);
  connection.set_tick_handler(context_.handle_tick);
  TaskGroup watcher;
  watcher.spawn(close_when_flow_is_lost(thread_index, connection));
  while (connection.get_status().ok()) {
    co_await connection.wait_for_close(context_.runtime.get_monotonic_time() + idle_timeout);
    if (!connection.has_channels()) break;
  }
  watcher.cancel_all();
  entry->connection.reset();
}

}  // namespace varve::nbd
