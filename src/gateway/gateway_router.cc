#include "gateway/gateway_router.h"

#include <spdlog/spdlog.h>

#include <set>

namespace varve::gateway {
namespace {

constexpr int max_redirect_count = 4;
// After this many failed attempts in a row, each further one is delayed.
constexpr size_t undelayed_attempt_count = 2;
constexpr Duration retry_delay_step = 10ms;
constexpr Duration max_retry_delay = 250ms;
constexpr Duration server_list_retry_delay = 1s;

// A refusal is the cluster's answer; any other error is one node's.
bool is_refusal(const Status& status) {
  return absl::IsNotFound(status) || absl::IsPermissionDenied(status);
}

Task<> disconnect(std::unique_ptr<nbd::NbdClient> client, Duration timeout) {
  client->request_disconnect();
  (co_await run_with_timeout(timeout, client->wait_until_closed())).IgnoreError();
}

}  // namespace

Task<> release_after(Semaphore::Permit permit, Duration timeout) {
  const Semaphore::Permit held_permit = std::move(permit);
  co_await sleep_for(timeout);
}

GatewayRouter::GatewayRouter(Runtime& runtime, GatewayOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      monitor_(runtime, options_.tls, options_.owner_watch) {
  VARVE_CHECK(!options_.seed_addresses.empty(), "seed_addresses is empty");
  tasks_.spawn(refresh_server_list());
}

// The order is random, so that the disks of a failed node spread over the others. Seeds that the
// cluster does not list follow, then the servers that are known to be silent.
std::vector<std::string> GatewayRouter::get_candidates(const std::string& last_address,
                                                       const std::string& first_address) {
  std::set<std::tuple<bool, bool, bool, bool, uint64_t, std::string>> ranked_addresses;
  const auto add_address = [&](const std::string& address, bool is_unlisted_seed) {
    const bool is_unresponsive =
        monitor_.get_unresponsive_duration(address) >= options_.owner_watch.ping_interval;
    ranked_addresses.emplace(address == last_address, is_unresponsive, is_unlisted_seed,
                             address != first_address, runtime_.get_random(), address);
  };
  for (const std::string& address : learned_addresses_) add_address(address, false);
  for (const std::string& seed : options_.seed_addresses) {
    if (std::ranges::count(learned_addresses_, seed) == 0) add_address(seed, true);
  }
  std::vector<std::string> addresses;
  addresses.reserve(ranked_addresses.size());
  for (const auto& entry : ranked_addresses) addresses.push_back(std::get<std::string>(entry));
  return addresses;
}

template <typename T>
Task<T> GatewayRouter::run_attempt(std::string address, Duration response_timeout, Task<T> task) {
  return run_with_timeout(
      options_.attempt_timeout,
      monitor_.run_while_responsive(std::move(address), response_timeout, std::move(task)));
}

Task<Result<std::optional<nbd::OpenedExport>>> GatewayRouter::follow_redirects(
    std::string address, nbd::ExportChoice choice, Duration response_timeout,
    std::string known_owner_address) {
  // All disks of a failed node resume at once, and their handshakes would delay the pings.
  TaskGroup slot_holder;
  slot_holder.spawn(
      release_after(co_await handshake_slots_.acquire(), options_.owner_watch.stall_timeout));
  for (int redirect_count = 0; redirect_count <= max_redirect_count; ++redirect_count) {
    VARVE_CO_ASSIGN_OR_RETURN(nbd::OpenResult result,
                              co_await run_attempt(address, response_timeout,
                                                   nbd::ClientHandshake::open_export(
                                                       runtime_, address, options_.tls, choice)));
    if (auto* opened = std::get_if<nbd::OpenedExport>(&result)) co_return std::move(*opened);
    const std::string& owner_address = std::get<nbd::Redirect>(result).owner_address;
    if (monitor_.get_unresponsive_duration(owner_address) >= options_.relay_delay) {
      monitor_.request_ping(owner_address);
      choice.extension->flags |= nbd::nbd_attach_flag_relay;
    } else if (owner_address == known_owner_address) {
      co_return std::nullopt;
    } else {
      address = owner_address;
    }
  }
  co_return make_error(StatusCode::kUnavailable, "more than max_redirect_count={} redirects",
                       max_redirect_count);
}

Task<Result<nbd::OpenedExport>> GatewayRouter::open_export(
    nbd::ExportChoice choice, std::string failed_address,
    std::optional<MonotonicTime> failure_time) {
  // The disks of a failed node must not all go to one other node.
  const std::string first_address = failure_time ? "" : options_.preferred_address;
  for (size_t attempt_count = 0;;) {
    Status last_error;
    for (const std::string& address : get_candidates(failed_address, first_address)) {
      if (failure_time) {
        choice.extension->owner_unresponsive_duration_ms =
            (runtime_.get_monotonic_time() - *failure_time) / 1ms;
      }
      // Only two nodes may fail, so further silence means overload, which more attempts prolong.
      const Duration response_timeout =
          options_.owner_watch.stall_timeout *
          std::max<int64_t>(1, static_cast<int64_t>(attempt_count) - 1);
      auto result = co_await follow_redirects(address, choice, response_timeout, {});
      if (result.ok()) co_return std::move(**result);
      last_error = result.status();
      // A wrong credential fails a new client at once; a running one waits for its repair.
      if (is_refusal(last_error) || (!failure_time && absl::IsUnauthenticated(last_error))) {
        co_return last_error;
      }
      if (++attempt_count <= undelayed_attempt_count) continue;
      co_await sleep_for(std::min<Duration>(retry_delay_step * attempt_count, max_retry_delay));
    }
    spdlog::warn("no node serves export={} attempt_count={} last_error=\"{}\"", choice.export_name,
                 attempt_count, last_error);
  }
}

Task<Result<std::optional<nbd::OpenedExport>>> GatewayRouter::check_owner(
    nbd::ExportChoice choice, std::string owner_address) {
  const std::string address = get_candidates(owner_address).front();
  if (address == owner_address) co_return std::nullopt;
  auto result = co_await follow_redirects(address, std::move(choice),
                                          options_.owner_watch.stall_timeout, owner_address);
  if (result.ok() || is_refusal(result.status())) co_return result;
  co_return absl::UnavailableError(result.status().message());
}

// query is called as Task<Result<T>>(ClientHandshake&).
template <typename T, typename Query>
Task<Result<T>> GatewayRouter::query_any_server(Query query) {
  const auto connect_and_query = [&](std::string address) -> Task<Result<T>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        nbd::ClientHandshake handshake,
        co_await nbd::ClientHandshake::connect(runtime_, address, options_.tls));
    co_return co_await query(handshake);
  };
  Result<T> result;
  for (const std::string& address : get_candidates({})) {
    result = co_await run_attempt(address, 2 * options_.owner_watch.stall_timeout,
                                  connect_and_query(address));
    if (result.ok() || is_refusal(result.status())) co_return result;
  }
  co_return make_error(StatusCode::kUnavailable, "no node answers: {}", result.status());
}

Task<Result<exports::ExportInfo>> GatewayRouter::describe_export(std::string export_name) {
  return query_any_server<exports::ExportInfo>(
      [export_name = std::move(export_name)](nbd::ClientHandshake& handshake) {
        return handshake.describe_export(export_name);
      });
}

Task<Result<std::vector<std::string>>> GatewayRouter::list_exports() {
  return query_any_server<std::vector<std::string>>(
      [](nbd::ClientHandshake& handshake) { return handshake.list_exports(); });
}

void GatewayRouter::detach(std::unique_ptr<nbd::NbdClient> client) {
  client->discard_handlers();
  tasks_.spawn(disconnect(std::move(client), options_.attempt_timeout));
}

Task<> GatewayRouter::refresh_server_list() {
  while (true) {
    auto addresses = co_await query_any_server<std::vector<std::string>>(
        [](nbd::ClientHandshake& handshake) { return handshake.list_servers(); });
    const bool has_addresses = addresses.ok() && !addresses->empty();
    if (has_addresses) learned_addresses_ = *std::move(addresses);
    co_await sleep_for(has_addresses ? options_.server_list_refresh_interval
                                     : server_list_retry_delay);
  }
}

}  // namespace varve::gateway
