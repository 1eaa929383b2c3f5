#include "gateway/gateway_router.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "exports/snapshot_session_id.h"
#include "health/successors.h"

namespace varve::gateway {
namespace {

constexpr int max_redirect_count = 4;
// After this many failed attempts in a row, each further one is delayed.
constexpr size_t undelayed_attempt_count = 2;
// One of this many nodes works. If each of them is slow, the others are too, and asking those would
// only add connections. The search therefore starts over, and widens by one node per round.
constexpr size_t initial_search_width = 3;
constexpr size_t max_total_timeout_doubling_count = 2;
// After a restart nothing suggests that the former server has failed, and all gateways may be
// connecting to it.
constexpr Duration former_server_response_timeout = 1s;
constexpr int polls_per_timeout = 10;
constexpr Duration server_list_retry_delay = 1s;
constexpr Duration idle_ping_interval = 1s;
constexpr Duration former_server_poll_interval = 1s;
constexpr Duration detachment_retry_interval = 1s;
// For this long after a successor has found an owner healthy, only so many disks check it at once.
constexpr Duration owner_confirmation_duration = 5s;
constexpr size_t max_confirmed_check_count = 2;
constexpr size_t home_candidate_count = 8;

// A refusal is the cluster's response; any other error is one node's.
bool is_refusal(const Status& status) {
  return absl::IsNotFound(status) || absl::IsPermissionDenied(status);
}

// connection may be null. A lost detachment would leave a writer that counts as crashed, or keep a
// past state pinned.
Task<> detach_until_confirmed(GatewayRouter& router, std::unique_ptr<OwnerConnection> connection,
                              nbd::ExportChoice resumption,
                              std::function<void()> handle_completion) {
  const Duration timeout = router.get_options().attempt_timeout;
  for (bool is_repeated = false;; is_repeated = true) {
    if (connection != nullptr && (co_await run_with_timeout(timeout, connection->detach())).ok())
      break;
    connection.reset();
    if (resumption.extension->resumed_session_id.value() == 0) break;
    if (is_repeated) co_await sleep_for(detachment_retry_interval);
    Result<nbd::OpenedExport> opened = co_await router.open_export(resumption, true);
    if (!opened.ok()) break;
    connection = std::make_unique<OwnerConnection>(*std::move(opened));
  }
  connection.reset();
  handle_completion();
}

}  // namespace

GatewayRouter::GatewayRouter(Runtime& runtime, GatewayOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      gateway_id_(std::max<uint64_t>(runtime.get_random(), 1)),
      ticks_(runtime),
      servers_(runtime, options_.tls, options_.cluster_id, options_.owner_watch, gateway_id_,
               std::bind_front(&TickFollower::handle_server_tick, &ticks_),
               options_.choose_helper) {
  VARVE_CHECK(!options_.seed_addresses.empty(), "seed_addresses is empty");
  tasks_.spawn(refresh_server_list());
  tasks_.spawn(watch_routes());
}

// Only two nodes may fail, so a third failure means overload. An attempt that ends early then
// discards the work of its server, and the next one needs a connection to a further server.
GatewayRouter::AttemptTimeouts GatewayRouter::get_timeouts(size_t failed_attempt_count,
                                                           size_t timed_out_count) const {
  const auto get_factor = [](size_t count, size_t max_doubling_count) {
    return 1 << std::min(subtract_saturating(count, undelayed_attempt_count), max_doubling_count);
  };
  const Duration total =
      options_.attempt_timeout * get_factor(timed_out_count, max_total_timeout_doubling_count);
  const Duration response =
      options_.owner_watch.stall_timeout * get_factor(failed_attempt_count, 8);
  return {std::min(response, total), total};
}

bool GatewayRouter::is_responsive(const std::string& address) {
  const nbd::RemoteServer& server = get_server(address);
  return server.get_unresponsive_duration() <
         std::max(options_.owner_watch.response_timeout / 2, 2 * server.get_response_time());
}

bool GatewayRouter::has_outage(const nbd::RemoteServer& server) const {
  const Duration duration = server.get_unresponsive_duration();
  return duration >= options_.relay_delay && duration >= 4 * server.get_response_time();
}

// The cluster does not list a draining node.
bool GatewayRouter::can_take_disks(const std::string& address) {
  return is_responsive(address) &&
         (discovered_addresses_.empty() || std::ranges::count(discovered_addresses_, address) > 0);
}

// Seeds that the cluster does not list follow, then the servers that are unresponsive.
std::vector<std::string> GatewayRouter::order_candidates(
    std::vector<std::string> listed_addresses) {
  for (const std::string& seed : options_.seed_addresses) {
    if (std::ranges::count(listed_addresses, seed) == 0) listed_addresses.push_back(seed);
  }
  std::vector<std::string> addresses;
  std::vector<std::string> unresponsive_addresses;
  for (std::string& address : listed_addresses) {
    (is_responsive(address) ? addresses : unresponsive_addresses).push_back(std::move(address));
  }
  std::ranges::move(unresponsive_addresses, std::back_inserter(addresses));
  return addresses;
}

std::vector<std::string> GatewayRouter::list_random_candidates() {
  std::vector<std::string> addresses =
      discovered_addresses_.empty() ? options_.seed_addresses : discovered_addresses_;
  for (size_t count = addresses.size(); count > 1; --count) {
    std::swap(addresses[count - 1], addresses[runtime_.get_random() % count]);
  }
  return order_candidates(std::move(addresses));
}

// Gateways start at different successors, so that a failed node's load spreads. The last element is
// failed_address.
std::vector<std::string> GatewayRouter::list_successors(const std::string& failed_address) {
  std::vector<std::string> addresses = health::rank_successors(
      failed_address,
      discovered_addresses_.empty() ? options_.seed_addresses : discovered_addresses_);
  const auto successors =
      std::span(addresses).first(std::min(addresses.size(), health::successor_count));
  if (!successors.empty()) {
    std::ranges::rotate(successors, successors.subspan(gateway_id_ % successors.size()).begin());
  }
  addresses = order_candidates(std::move(addresses));
  std::erase(addresses, failed_address);
  addresses.push_back(failed_address);
  return addresses;
}

Task<std::string> GatewayRouter::choose_home() {
  if (!options_.preferred_address.empty()) co_return options_.preferred_address;
  std::map<std::string_view, size_t> disk_counts;
  for (const AttachmentRoute& route : routes_) {
    if (route.server != nullptr) ++disk_counts[route.server->get_address()];
  }
  const auto get_disk_count = [&](const std::string& address) {
    const auto count = disk_counts.find(address);
    return count == disk_counts.end() ? 0 : count->second;
  };
  std::vector<std::string> addresses = list_random_candidates();
  const std::string random_address = addresses.front();
  std::erase_if(addresses, [&](const std::string& address) {
    return get_disk_count(address) >= options_.max_disks_per_home || !can_take_disks(address);
  });
  if (addresses.empty()) co_return random_address;
  const std::string& most_used_address = *std::ranges::max_element(addresses, {}, get_disk_count);
  if (get_disk_count(most_used_address) > 0) co_return most_used_address;
  addresses.resize(std::min(addresses.size(), home_candidate_count));
  co_return co_await claim_least_used_server(std::move(addresses));
}

// A claim succeeds only while the server has as few gateways as expected, so gateways that start
// together spread as evenly as those that start one by one.
Task<std::string> GatewayRouter::claim_least_used_server(std::vector<std::string> addresses) {
  std::multimap<uint32_t, std::string> addresses_by_count;
  for (const std::string& address : addresses) addresses_by_count.emplace(0, address);
  while (!addresses_by_count.empty()) {
    auto entry = addresses_by_count.extract(addresses_by_count.begin());
    const Result<uint32_t> count = co_await query_server<uint32_t>(
        entry.mapped(),
        [&](nbd::ClientHandshake& handshake) { return handshake.claim_home(entry.key()); });
    if (!count.ok()) continue;
    if (*count <= entry.key()) co_return entry.mapped();
    addresses_by_count.emplace(*count, entry.mapped());
  }
  co_return addresses.front();
}

// Awaits task until address has opened no export for get_timeout(). Leaving a server that works
// through its queue would only repeat that work elsewhere. This counts polls, so the time in which
// this process is starved does not count.
template <typename T, typename GetTimeout>
Task<T> GatewayRouter::run_while_opening(std::string address, GetTimeout get_timeout,
                                         Task<T> task) {
  std::optional<T> result;
  Condition is_done;
  TaskGroup group;
  group.spawn(store_result(std::move(task), result, is_done));
  for (Duration waited_duration{}; !result;) {
    const Duration timeout = get_timeout();
    if (waited_duration >= timeout) {
      co_return make_error(StatusCode::kDeadlineExceeded,
                           "address={} has opened no export for {} ms", address, timeout / 1ms);
    }
    const Duration interval = std::min(timeout / polls_per_timeout, timeout - waited_duration);
    const uint64_t initial_count = open_counts_[address];
    co_await is_done.wait_for(interval);
    waited_duration = open_counts_[address] > initial_count ? 0s : waited_duration + interval;
  }
  co_return *std::move(result);
}

template <typename T>
Task<T> GatewayRouter::run_attempt(std::string address, AttemptTimeouts timeouts, Task<T> task) {
  nbd::RemoteServer& server = get_server(address);
  return run_while_opening(
      std::move(address), [timeouts] { return timeouts.total; },
      server.run_while_responsive(timeouts.response, std::move(task)));
}

// Of two concurrent resumptions, the later would close the connection of the earlier.
Task<Result<nbd::OpenResult>> GatewayRouter::open_on_server(std::string address,
                                                            nbd::ExportChoice choice,
                                                            AttemptTimeouts timeouts) {
  const uint64_t session_id = choice.extension->resumed_session_id;
  const Resumption resumption{address, choice.extension->resumed_disk_id.value(), session_id};
  if (session_id != 0 && !pending_resumptions_.insert(resumption).second)
    co_return make_error(StatusCode::kUnavailable, "a resumption at address={} is pending",
                         address);
  const absl::Cleanup erase_resumption = [&] { pending_resumptions_.erase(resumption); };
  Result<nbd::OpenResult> result =
      co_await run_attempt(address, timeouts, get_server(address).open_export(std::move(choice)));
  if (result.ok() && std::holds_alternative<nbd::OpenedExport>(*result)) ++open_counts_[address];
  co_return result;
}

Task<Result<std::optional<nbd::OpenedExport>>> GatewayRouter::follow_redirects(
    std::string address, nbd::ExportChoice choice, AttemptTimeouts timeouts,
    std::string known_owner_address) {
  for (int redirect_count = 0; redirect_count <= max_redirect_count; ++redirect_count) {
    VARVE_CO_ASSIGN_OR_RETURN(nbd::OpenResult result,
                              co_await open_on_server(address, choice, timeouts));
    if (auto* opened = std::get_if<nbd::OpenedExport>(&result)) {
      opened->may_be_relayed = choice.has_extension_flag(nbd::nbd_attach_flag_relay);
      co_return std::move(*opened);
    }
    const std::string& owner_address = std::get<nbd::Redirect>(result).owner_address;
    if (has_outage(get_server(owner_address))) {
      get_server(owner_address).request_ping();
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

Task<Result<nbd::OpenedExport>> GatewayRouter::open_export(nbd::ExportChoice choice,
                                                           bool has_running_client) {
  AttachmentRoute route;  // Counts the disk while others choose their home.
  {
    const Semaphore::Permit lock = co_await home_mutex_.acquire();
    route.server = &get_server(co_await choose_home());
    add_route(route);
  }
  co_return co_await open_on_any_server(
      std::move(choice), route.server->get_address(),
      has_running_client ? OpenReason::gateway_restart : OpenReason::new_client);
}

Task<Result<nbd::OpenedExport>> GatewayRouter::resume_export(nbd::ExportChoice choice,
                                                             std::string failed_address) {
  return hedge_at_former_server(
      open_on_any_server(choice, failed_address, OpenReason::lost_connection), choice,
      failed_address);
}

// A search costs other nodes connections and reads of etcd. If all disks of all gateways searched
// while their servers are busy with the restart, none would ever finish. So few search at once, and
// the others wait at the server that those have found.
Task<Result<nbd::OpenedExport>> GatewayRouter::resume_after_restart(nbd::ExportChoice choice,
                                                                    std::string former_address) {
  if (former_address.empty()) co_return co_await open_export(std::move(choice), true);
  RestartGroup& group = restart_groups_.try_emplace(former_address, former_address).first->second;
  ++group.disk_count;
  const absl::Cleanup leave_group = [&group] { --group.disk_count; };
  for (size_t attempt_count = 1;; ++attempt_count) {
    if (const std::optional<Semaphore::Permit> slot = group.search_slots.try_acquire()) {
      Result<nbd::OpenedExport> opened = co_await search_for_group(choice, group);
      if (!absl::IsDeadlineExceeded(opened.status())) co_return opened;
      // The slot goes to another disk, if there is one.
      if (group.disk_count <= group.max_search_count) continue;
    }
    std::optional<Result<nbd::OpenedExport>> result;
    const std::string address = group.address;
    TaskGroup attempt;
    attempt.spawn(
        store_result(open_or_wait(choice, address, attempt_count), result, group.has_changed));
    while (!result && group.address == address) co_await group.has_changed.wait();
    if (result && (result->ok() || is_refusal(result->status()))) co_return *std::move(result);
  }
}

bool GatewayRouter::has_restarting_disks() const {
  return std::ranges::any_of(restart_groups_,
                             [](const auto& entry) { return entry.second.disk_count > 0; });
}

// A server that has sent nothing has probably failed. One that has is probably busy with the
// restart of other gateways.
Task<Result<nbd::OpenedExport>> GatewayRouter::open_at_former_server(nbd::ExportChoice choice,
                                                                     std::string address) {
  const nbd::RemoteServer& server = get_server(address);
  const auto get_timeout = [this, &server, start_time = runtime_.get_monotonic_time()] {
    const bool has_responded =
        std::max(server.get_last_greeting_time(), server.get_last_input_time()) >= start_time;
    return has_responded ? options_.attempt_timeout : former_server_response_timeout;
  };
  return run_while_opening(address, get_timeout, open_or_wait(std::move(choice), address, 1));
}

// The disk may be one that no node can serve, so this ends with kDeadlineExceeded.
Task<Result<nbd::OpenedExport>> GatewayRouter::search_for_group(nbd::ExportChoice choice,
                                                                RestartGroup& group) {
  const std::string address = group.address;
  Result<nbd::OpenedExport> opened = co_await open_at_former_server(choice, address);
  if (!opened.ok() && !is_refusal(opened.status())) {
    opened = co_await run_with_timeout(get_timeouts(0, SIZE_MAX).total,
                                       resume_export(std::move(choice), address));
  }
  if (opened.ok() && group.address == address &&
      !get_server(address).has_recent_reply(former_server_response_timeout)) {
    group.address = opened->address;
    group.has_changed.notify_all();
  }
  co_return opened;
}

// Makes one attempt with the longest timeout. A failure is returned after the delay of a retry.
Task<Result<nbd::OpenedExport>> GatewayRouter::open_or_wait(nbd::ExportChoice choice,
                                                            std::string address,
                                                            size_t attempt_count) {
  const Duration timeout = get_timeouts(0, SIZE_MAX).total;
  auto result =
      co_await follow_redirects(std::move(address), std::move(choice), {timeout, timeout}, {});
  if (result.ok()) {
    retries_.record_success();
    co_return std::move(**result);
  }
  if (!is_refusal(result.status())) co_await retries_.wait_before_retry(attempt_count);
  co_return result.status();
}

// Only the owner can resume an attachment without etcd; every other node takes attempt_timeout to
// fail. After a lost connection it is not asked first, because a failed owner that responds to
// pings takes as long.
Task<Result<nbd::OpenedExport>> GatewayRouter::hedge_at_former_server(
    Task<Result<nbd::OpenedExport>> search, nbd::ExportChoice choice, std::string address) {
  std::optional<Result<nbd::OpenedExport>> result;
  Condition is_done;
  TaskGroup group;
  group.spawn(store_result(std::move(search), result, is_done));
  group.spawn(
      store_result(poll_former_server(std::move(choice), std::move(address)), result, is_done));
  while (!result) co_await is_done.wait();
  co_return *std::move(result);
}

// Returns only if address itself serves the export. The search goes on meanwhile, so an attempt has
// the longest timeout at once.
Task<Result<nbd::OpenedExport>> GatewayRouter::poll_former_server(nbd::ExportChoice choice,
                                                                  std::string address) {
  for (size_t attempt_count = 0;; ++attempt_count) {
    co_await sleep_for(former_server_poll_interval);
    if (attempt_count > 0) co_await retries_.wait_before_retry(attempt_count);
    Result<nbd::OpenResult> result =
        co_await open_on_server(address, choice, get_timeouts(attempt_count, SIZE_MAX));
    if (!result.ok()) continue;
    if (auto* opened = std::get_if<nbd::OpenedExport>(&*result)) co_return std::move(*opened);
  }
}

// Tries address first, or last if its connection was lost.
Task<Result<nbd::OpenedExport>> GatewayRouter::open_on_any_server(nbd::ExportChoice choice,
                                                                  std::string address,
                                                                  OpenReason reason) {
  const bool has_failed = reason == OpenReason::lost_connection;
  is_server_list_suspect_ |= has_failed;
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  for (size_t attempt_count = 0, timed_out_count = 0, width = initial_search_width;; ++width) {
    std::vector<std::string> candidates = list_successors(address);
    if (!has_failed && can_take_disks(address))
      std::ranges::rotate(candidates, candidates.end() - 1);
    Status last_error;
    size_t slow_count = 0;
    for (const std::string& candidate : candidates) {
      if (slow_count == width) break;
      const MonotonicTime attempt_time = runtime_.get_monotonic_time();
      // An owner that responds to pings must not be fenced sooner because this search is slow.
      if (has_failed) {
        get_server(address).request_ping();
        choice.extension->owner_unresponsive_duration_ms =
            std::min(attempt_time - start_time, get_server(address).get_unresponsive_duration()) /
            1ms;
      }
      AttemptTimeouts timeouts = get_timeouts(attempt_count, timed_out_count);
      if (reason == OpenReason::gateway_restart && candidate == address)
        timeouts.response = std::max(timeouts.response, former_server_response_timeout);
      // A failed node may respond to pings and open nothing. poll_former_server waits longer.
      if (has_failed && candidate == address && candidates.size() > 1)
        timeouts.total = former_server_response_timeout;
      auto result = co_await follow_redirects(candidate, choice, timeouts, {});
      if (result.ok()) {
        retries_.record_success();
        co_return std::move(**result);
      }
      last_error = result.status();
      if (is_refusal(last_error) ||
          (reason == OpenReason::new_client && absl::IsUnauthenticated(last_error))) {
        co_return last_error;
      }
      if (runtime_.get_monotonic_time() - attempt_time >= timeouts.response) ++slow_count;
      if (absl::IsDeadlineExceeded(last_error)) ++timed_out_count;
      if (++attempt_count > undelayed_attempt_count)
        co_await retries_.wait_before_retry(attempt_count);
    }
    spdlog::warn("no node serves export={} attempt_count={} last_error=\"{}\"", choice.export_name,
                 attempt_count, last_error);
  }
}

Task<Result<std::optional<nbd::OpenedExport>>> GatewayRouter::check_owner(nbd::ExportChoice choice,
                                                                          std::string owner_address,
                                                                          size_t successor_index) {
  OwnerChecks& checks = owner_checks_[owner_address];
  if (checks.pending_count >= max_confirmed_check_count &&
      runtime_.get_monotonic_time() < checks.confirmation_time + owner_confirmation_duration)
    co_return std::nullopt;
  ++checks.pending_count;
  const absl::Cleanup end_check = [&checks] { --checks.pending_count; };
  const std::vector<std::string> addresses = list_successors(owner_address);
  if (addresses.size() == 1) co_return std::nullopt;
  size_t index = successor_index;
  for (size_t width = initial_search_width; index >= width; ++width) index -= width;
  const std::string& address = addresses[index % (addresses.size() - 1)];
  auto result = co_await follow_redirects(address, std::move(choice), get_timeouts(successor_index),
                                          owner_address);
  if (result.ok())
    checks.confirmation_time = *result ? MonotonicTime::min() : runtime_.get_monotonic_time();
  if (result.ok() || is_refusal(result.status())) co_return result;
  co_return absl::UnavailableError(result.status().message());
}

// query is called as Task<Result<T>>(nbd::ClientHandshake&).
template <typename T, typename Query>
Task<Result<T>> GatewayRouter::query_server(std::string address, Query query,
                                            size_t failed_attempt_count) {
  const auto connect_and_query = [&]() -> Task<Result<T>> {
    VARVE_CO_ASSIGN_OR_RETURN(nbd::ClientHandshake handshake,
                              co_await get_server(address).start_handshake());
    co_return co_await query(handshake);
  };
  AttemptTimeouts timeouts = get_timeouts(failed_attempt_count);
  timeouts.response = std::min(2 * timeouts.response, timeouts.total);
  co_return co_await run_attempt(address, timeouts, connect_and_query());
}

template <typename T, typename Query>
Task<Result<T>> GatewayRouter::query_any_server(Query query) {
  Status error;
  // A further server would cost both sides a TLS handshake, and a connection for a minute.
  std::vector<std::string> addresses = list_random_candidates();
  const auto connected = std::ranges::find_if(addresses, [this](const std::string& address) {
    return get_server(address).get_last_input_time() >
           runtime_.get_monotonic_time() - 2 * idle_ping_interval;
  });
  if (connected != addresses.end() && !is_server_list_suspect_)
    std::rotate(addresses.begin(), connected, connected + 1);
  for (size_t attempt_count = 0; const std::string& address : addresses) {
    Result<T> result = co_await query_server<T>(address, query, attempt_count++);
    if (result.ok() || is_refusal(result.status())) co_return result;
    if (!absl::IsUnauthenticated(error)) error = result.status();
  }
  if (absl::IsUnauthenticated(error)) co_return error;
  co_return make_error(StatusCode::kUnavailable, "no node responds: {}", error);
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

void GatewayRouter::detach(std::unique_ptr<OwnerConnection> connection,
                           nbd::ExportChoice resumption, std::function<void()> handle_completion) {
  tasks_.spawn(detach_until_confirmed(*this, std::move(connection), std::move(resumption),
                                      std::move(handle_completion)));
}

// A wake-up costs as much as a request. So watch_routes runs a little early if the loop is awake
// anyway, and its timer ends with the reply to a request that came alone.
void GatewayRouter::set_pending(AttachmentRoute& route, bool has_pending_requests,
                                MonotonicTime now) {
  bool needs_watch = is_scan_due(now);
  if (std::exchange(route.has_pending_requests, has_pending_requests) != has_pending_requests) {
    if (has_pending_requests) {
      route.last_progress_time = now;
      route.pending_entry.route = &route;
      pending_routes_.push_back(route.pending_entry);
      const MonotonicTime scan_time = now + options_.owner_watch.ping_interval;
      if (scan_time < next_scan_time_.value_or(MonotonicTime::max())) {
        next_scan_time_ = scan_time;
        needs_watch = true;
      }
    } else {
      route.pending_entry.unlink();
      needs_watch |= pending_routes_.empty() && now - std::exchange(last_idle_time_, now) >=
                                                    options_.owner_watch.ping_interval / 2;
    }
  }
  if (needs_watch) needs_watch_.notify_all();
}

bool GatewayRouter::is_scan_due(MonotonicTime now) const {
  return next_scan_time_ && now >= *next_scan_time_ - options_.owner_watch.ping_interval / 4;
}

Task<> GatewayRouter::watch_routes() {
  for (MonotonicTime ping_time = runtime_.get_monotonic_time();;) {
    const MonotonicTime due_time = std::min(ping_time, next_scan_time_.value_or(ping_time));
    co_await needs_watch_.wait_until(due_time);
    const MonotonicTime now = runtime_.get_monotonic_time();
    // Replies have probably waited for this process. Checks of their owners would take more of the
    // CPU time that it lacks, and could fence a healthy owner.
    if (now - due_time >= options_.owner_watch.response_timeout) {
      for (AttachmentRoute& route : routes_)
        route.last_progress_time = std::min(route.last_progress_time + (now - due_time), now);
      co_await runtime_.wait_for_end_of_iteration();
    }
    const bool is_ping_due = now >= ping_time;
    if (is_ping_due) {
      ping_time = get_aligned_time(now, idle_ping_interval);
      ping_servers_and_update_metrics();
    }
    if (is_ping_due || is_scan_due(now)) next_scan_time_ = scan_routes(now);
    if (pending_routes_.empty() && !has_unresponsive_server_) next_scan_time_.reset();
  }
}

std::optional<MonotonicTime> GatewayRouter::scan_routes(MonotonicTime now) {
  const Duration interval = options_.owner_watch.ping_interval;
  std::optional<MonotonicTime> next_time;
  has_unresponsive_server_ = false;
  std::set<std::string> stalled_addresses;
  const auto scan_route = [&](AttachmentRoute& route) {
    if (route.server == nullptr) return;
    const Duration unresponsive_duration = route.server->get_unresponsive_duration();
    has_unresponsive_server_ |= unresponsive_duration > Duration::zero();
    if (!route.has_pending_requests && unresponsive_duration == Duration::zero()) return;
    const Duration wait =
        route.has_pending_requests ? now - route.last_progress_time : unresponsive_duration;
    next_time =
        std::min(route.server->get_next_poll_time(wait), next_time.value_or(MonotonicTime::max()));
    if ((route.has_pending_requests && wait >= interval) || has_outage(*route.server)) {
      route.needs_check.notify_all();
      if (!route.server->has_recent_reply(interval))
        stalled_addresses.insert(route.server->get_address());
    }
  };
  if (servers_.has_unresponsive_server()) {
    std::ranges::for_each(routes_, scan_route);
  } else {
    for (const AttachmentRoute::PendingEntry& entry : pending_routes_) scan_route(*entry.route);
  }
  // The first successor may have failed with the owner, and is then skipped without a delay.
  for (const std::string& address : stalled_addresses)
    get_server(list_successors(address).front()).request_ping();
  return next_time;
}

// An idle attachment must follow a takeover too, or the new owner would not know of its client. The
// ping of the successor keeps that connection open.
void GatewayRouter::ping_servers_and_update_metrics() {
  std::set<std::string> addresses;
  const MonotonicTime now = runtime_.get_monotonic_time();
  Duration longest_stall{};
  nbd::RemoteServer* stalled_server = nullptr;
  for (const AttachmentRoute& route : routes_) {
    if (route.server != nullptr) addresses.insert(route.server->get_address());
    if (route.has_pending_requests && now - route.last_progress_time > longest_stall) {
      longest_stall = now - route.last_progress_time;
      stalled_server = route.server;
    }
  }
  if (longest_stall >= 1s && stalled_server != nullptr) {
    spdlog::warn("event=disk_stalled address={} duration_ms={} unresponsive_ms={}",
                 stalled_server->get_address(), longest_stall / 1ms,
                 stalled_server->get_unresponsive_duration() / 1ms);
  }
  metrics_.attachment_count.Set(static_cast<double>(routes_.size()));
  metrics_.server_count.Set(static_cast<double>(addresses.size()));
  metrics_.longest_stall.Set(std::chrono::duration<double>(longest_stall).count());
  for (const std::string& address : addresses) {
    get_server(address).request_ping();
    if (!has_restarting_disks()) get_server(list_successors(address).front()).request_ping();
  }
}

Task<> GatewayRouter::refresh_server_list() {
  co_await runtime_.wait_for_end_of_iteration();
  for (bool is_waiting = expects_resumptions_; is_waiting;
       is_waiting = has_restarting_disks() && !is_server_list_suspect_)
    co_await sleep_for(server_list_retry_delay);
  while (true) {
    auto addresses = co_await query_any_server<std::vector<std::string>>(
        [](nbd::ClientHandshake& handshake) { return handshake.list_servers(); });
    const bool is_refused = absl::IsUnauthenticated(addresses.status());
    if (is_refused)
      spdlog::error("the cluster refuses this gateway's credential: {}", addresses.status());
    metrics_.is_credential_refused.Set(is_refused ? 1 : 0);
    const bool has_addresses = addresses.ok() && !addresses->empty();
    if (has_addresses && *addresses != discovered_addresses_) {
      discovered_addresses_ = *std::move(addresses);
      if (options_.save_server_list) options_.save_server_list(discovered_addresses_);
    }
    is_server_list_suspect_ = !has_addresses && !is_refused;
    const MonotonicTime refresh_time =
        runtime_.get_monotonic_time() + options_.server_list_refresh_interval;
    do {
      co_await sleep_until(
          get_aligned_time(runtime_.get_monotonic_time(), server_list_retry_delay));
    } while (!is_server_list_suspect_ && runtime_.get_monotonic_time() < refresh_time);
  }
}

}  // namespace varve::gateway
