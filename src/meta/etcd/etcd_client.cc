#include "meta/etcd/etcd_client.h"

#include <absl/strings/strip.h>

#include <random>

#include "base/metrics.h"
#include "runtime/aligned_time.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::meta {
namespace {

// A larger response is parsed on a worker thread.
constexpr size_t max_inline_parse_size = 16 * kibibyte;

// Without this header, a member that is cut off from the leader keeps a watch open without events.
constexpr const char* leader_requirement_header = "Grpc-Metadata-hasleader: true";

constexpr int hedge_latency_multiple = 4;
constexpr Duration early_hedge_interval = 3s;
constexpr int latency_smoothing_divisor = 4;

MonotonicTime get_current_time() { return Runtime::get_current().get_monotonic_time(); }

void count_request(const char* kind) {
  get_counter("varve_etcd_requests_total", "Requests sent to etcd members", {{"kind", kind}})
      .Increment();
}

}  // namespace

// Shared by a request and the tasks that work on it.
struct EtcdClient::Outcome {
  void set_result(Result<EtcdResponse> new_result) {
    if (!result) result = std::move(new_result);
    has_changed.notify_all();
  }
  Result<EtcdResponse> take_result() {
    if (result) return std::move(*result);
    return make_error(StatusCode::kUnavailable, "no etcd member responded: {}", last_error);
  }

  EtcdProgress floor;
  std::optional<Result<EtcdResponse>> result;
  Status last_error = absl::UnavailableError("timed out");
  size_t member_index = 0;  // That was sent a commit, or that responded to a read first.
  Condition has_changed;
};

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(EtcdOptions options) {
  if (options.endpoints.empty() || options.key_prefix.empty()) {
    return absl::InvalidArgumentError("etcd needs at least one endpoint and a key_prefix");
  }
  for (const std::string& endpoint : options.endpoints) {
    if (endpoint.starts_with(options.tls ? "http://" : "https://")) {
      return make_error(StatusCode::kInvalidArgument,
                        "etcd endpoint={} does not match a configuration {} TLS credentials",
                        endpoint, options.tls ? "with" : "without");
    }
  }
  if (options.tls) VARVE_RETURN_IF_ERROR(rpc::TlsContext::load(*options.tls).status());
  return std::unique_ptr<EtcdClient>(new EtcdClient(std::move(options)));
}

EtcdClient::EtcdClient(EtcdOptions options)
    : options_(std::move(options)),
      member_healths_(options_.endpoints.size()),
      http_(options_.tls) {
  const std::string scheme = options_.tls ? "https://" : "http://";
  for (const std::string& endpoint : options_.endpoints) {
    member_urls_.push_back(scheme + std::string(absl::StripPrefix(endpoint, scheme)));
  }
  preferred_index_ = std::random_device()() % member_urls_.size();
}

Revision EtcdClient::convert_to_etcd_revision(Revision revision) const {
  if (revision == Revision{}) return revision;
  return std::max(get_next(revision, -get_revision_offset(options_.recovery_count)), Revision{1});
}

void EtcdClient::add_revision_offset(Revision& revision) const {
  revision = get_next(revision, get_revision_offset(options_.recovery_count));
}

Duration EtcdClient::get_hedge_delay() const {
  return std::max(options_.hedge_delay, std::min(hedge_latency_multiple * mean_latency_.load(),
                                                 options_.request_timeout / 2));
}

// The hedge delay grows with the latency of the preferred member, so without early hedges a process
// would never leave a member that is much slower than the others.
bool EtcdClient::take_early_hedge() {
  const MonotonicTime now = get_current_time();
  if (now - last_early_hedge_time_.load() < early_hedge_interval) return false;
  last_early_hedge_time_ = now;
  return true;
}

Task<HttpResponse> EtcdClient::post_transaction(size_t member_index, std::string body,
                                                bool is_idempotent) {
  const MonotonicTime start_time = get_current_time();
  HttpResponse response = co_await http_.post_request(
      {.url = member_urls_[member_index] + "/v3/kv/txn",
       .body = std::move(body),
       .header = options_.uses_local_reads ? leader_requirement_header : "",
       .is_idempotent = is_idempotent,
       .drain_timeout = 2 * options_.request_timeout});
  if (response.status.ok()) {
    // The bound keeps one election or pause from delaying later hedges for long.
    const Duration latency = std::min(get_current_time() - start_time, 2 * get_hedge_delay());
    const Duration mean_latency = mean_latency_;
    mean_latency_ = mean_latency + (latency - mean_latency) / latency_smoothing_divisor;
  }
  co_return response;
}

Task<Result<EtcdResponse>> EtcdClient::decode_http_response(size_t member_index,
                                                            HttpResponse response) {
  Result<EtcdResponse> result;
  if (!response.status.ok()) {
    result = response.status;
  } else if (response.body.size() <= max_inline_parse_size) {
    result = decode_response(options_.key_prefix, response.body);
  } else {
    result =
        co_await run_in_worker([key_prefix = options_.key_prefix, body = std::move(response.body)] {
          return decode_response(key_prefix, body);
        });
  }
  if (!result.ok()) {
    co_return make_error(result.status().code(), "etcd member={}: {}", member_urls_[member_index],
                         result.status());
  }
  add_revision_offset(result->revision);
  for (RangeResponse& range : result->ranges) {
    for (KeyValue& entry : range.entries) add_revision_offset(entry.revision);
  }
  co_return result;
}

void EtcdClient::record_response(size_t member_index, const EtcdResponse& response) {
  raft_term_ = response.raft_term;
  member_healths_[member_index].last_probe_time = get_current_time();
}

Status EtcdClient::make_missing_key_error(size_t member_index, EtcdProgress floor) const {
  const Revision revision = floor.identity_revision;
  return make_error(
      StatusCode::kUnavailable,
      "etcd member={} lacks key={}{}{}; it belongs to another cluster or has lost its "
      "data",
      member_urls_[member_index], options_.key_prefix, options_.required_key,
      revision == Revision{} ? "" : fmt::format(" at revision={}", revision));
}

Status EtcdClient::check_revision(size_t member_index, const EtcdResponse& response,
                                  EtcdProgress floor) const {
  if (response.revision >= floor.revision) return {};
  return make_error(StatusCode::kUnavailable,
                    "etcd member={} is at revision={}, but this node has seen revision={}",
                    member_urls_[member_index], response.revision, floor.revision);
}

Task<Result<EtcdResponse>> EtcdClient::post_read(size_t member_index, std::string body,
                                                 EtcdProgress floor) {
  count_request("read");
  const bool has_comparison = !options_.required_key.empty();
  if (has_comparison) {
    body = add_required_key(
        options_.key_prefix, body,
        {options_.required_key, convert_to_etcd_revision(floor.identity_revision)});
  }
  HttpResponse response = co_await post_transaction(member_index, std::move(body), true);
  VARVE_CO_ASSIGN_OR_RETURN(EtcdResponse result,
                            co_await decode_http_response(member_index, std::move(response)));
  if (has_comparison && !result.has_succeeded)
    co_return make_missing_key_error(member_index, floor);
  VARVE_CO_RETURN_IF_ERROR(check_revision(member_index, result, floor));
  record_response(member_index, result);
  co_return result;
}

Task<Result<EtcdResponse>> EtcdClient::send_read(std::string body, MonotonicTime deadline,
                                                 EtcdProgress floor, int64_t hedge_factor) {
  if (options_.uses_local_reads) body = convert_to_local_read(body);
  Outcome outcome;
  outcome.floor = floor;
  TaskGroup attempts;
  const size_t member_count = member_urls_.size();
  const size_t first_index = preferred_index_;
  Duration delay = std::min(hedge_factor * get_hedge_delay(),
                            std::max(get_hedge_delay(), options_.request_timeout / 2));
  const Duration max_delay = 4 * delay;
  const MonotonicTime logged_read_time = get_current_time() + max_delay;
  bool is_logged = false;
  for (size_t attempt_index = 0; !outcome.result && get_current_time() < deadline;
       ++attempt_index) {
    attempts.spawn(read_from_member((first_index + attempt_index) % member_count, body, outcome));
    const bool is_early = attempt_index == 0 && hedge_factor == 1 && take_early_hedge();
    const MonotonicTime next_time =
        std::min(deadline, get_current_time() + (is_early ? options_.hedge_delay : delay));
    // A failure starts the next attempt at once, except after the last member of a round.
    const bool is_end_of_round = (attempt_index + 1) % member_count == 0;
    while (co_await outcome.has_changed.wait_until(next_time) && !outcome.result &&
           is_end_of_round) {
    }
    if (outcome.result || !is_end_of_round) continue;
    delay = std::min(2 * delay, max_delay);
    // After an election, a member whose read index request was dropped completes no plain read for
    // 7 s. Its proposals are not affected.
    if (!is_logged && get_current_time() >= logged_read_time) {
      body = convert_to_logged_read(body);
      is_logged = true;
    }
  }
  if (outcome.result) preferred_index_ = outcome.member_index;
  co_return outcome.take_result();
}

Task<> EtcdClient::read_from_member(size_t member_index, std::string body, Outcome& outcome) {
  Result<EtcdResponse> result = co_await post_read(member_index, std::move(body), outcome.floor);
  if (absl::IsUnavailable(result.status())) {
    outcome.last_error = result.status();
    outcome.has_changed.notify_all();
  } else {
    if (!outcome.result) outcome.member_index = member_index;
    outcome.set_result(std::move(result));
  }
}

Task<Status> EtcdClient::probe_members(EtcdProgress floor) {
  last_probe_time_ = get_current_time();
  co_return (co_await send_read(encode_get_request(options_.key_prefix, {""}),
                                get_current_time() + options_.request_timeout, floor))
      .status();
}

Task<Result<EtcdResponse>> EtcdClient::send_commit(const Transaction& transaction,
                                                   MonotonicTime deadline, EtcdProgress floor) {
  Outcome outcome;
  outcome.floor = floor;
  TaskGroup tasks;
  if (get_current_time() >= deadline) co_return outcome.take_result();
  tasks.spawn(commit_on_member(transaction, outcome));
  tasks.spawn(abandon_stalled_commit(outcome));
  co_await outcome.has_changed.wait_until(deadline);
  co_return outcome.take_result();
}

Task<> EtcdClient::commit_on_member(const Transaction& transaction, Outcome& outcome) {
  const bool has_comparison = !options_.required_key.empty() &&
                              transaction.comparisons.size() < max_transaction_operation_count;
  Transaction etcd_transaction = transaction;
  for (Transaction::Comparison& comparison : etcd_transaction.comparisons)
    comparison.expected_revision = convert_to_etcd_revision(comparison.expected_revision);
  const std::string body =
      encode_commit_request(options_.key_prefix, etcd_transaction,
                            {has_comparison ? options_.required_key : "",
                             convert_to_etcd_revision(outcome.floor.identity_revision)});
  HttpResponse response;
  // Without a connection nothing has been sent, so the next member may get the transaction.
  for (size_t attempt_count = 0; attempt_count < member_urls_.size() && !response.was_request_sent;
       ++attempt_count) {
    count_request("commit");
    size_t member_index = outcome.member_index = preferred_index_;
    response = co_await post_transaction(member_index, body, false);
    if (!response.status.ok()) prefer_next_member(member_index);
  }
  Result<EtcdResponse> result =
      co_await decode_http_response(outcome.member_index, std::move(response));
  if (result.ok()) {
    const Status status = co_await verify_commit_response(outcome.member_index, has_comparison,
                                                          outcome.floor, *result);
    if (!status.ok()) {
      prefer_next_member(outcome.member_index);
      result = status;
    }
  }
  outcome.set_result(std::move(result));
}

Task<Status> EtcdClient::verify_commit_response(size_t member_index, bool has_comparison,
                                                EtcdProgress floor, EtcdResponse& response) {
  if (has_comparison && !response.has_succeeded) {
    if (response.ranges.empty() || response.ranges.back().entries.empty() ||
        response.ranges.back().entries.front().revision < floor.identity_revision) {
      co_return make_missing_key_error(member_index, floor);
    }
    response.ranges.pop_back();
  } else if (!has_comparison && !options_.required_key.empty()) {
    // The transaction was at etcd's limit of comparisons.
    const std::string probe = convert_to_logged_read(encode_get_request(options_.key_prefix, {""}));
    VARVE_CO_RETURN_IF_ERROR((co_await post_read(member_index, probe, floor)).status());
  }
  VARVE_CO_RETURN_IF_ERROR(check_revision(member_index, response, floor));
  record_response(member_index, response);
  co_return Status();
}

void EtcdClient::prefer_next_member(size_t failed_index) {
  preferred_index_.compare_exchange_strong(failed_index, (failed_index + 1) % member_urls_.size());
}

Task<> EtcdClient::abandon_stalled_commit(Outcome& outcome) {
  const int64_t initial_raft_term = raft_term_;
  bool is_stalled = false;
  // The commit gets one more hedge_delay after the probe that finds it stalled.
  for (co_await sleep_for(get_hedge_delay()); !is_stalled; co_await sleep_for(get_hedge_delay())) {
    // Commits that stall together share a probe.
    const bool is_probe_due = get_current_time() - last_probe_time_.load() >= get_hedge_delay();
    if (is_probe_due && !(co_await probe_members(outcome.floor)).ok()) continue;
    is_stalled = preferred_index_ != outcome.member_index ||
                 (initial_raft_term != 0 && raft_term_ != initial_raft_term);
  }
  outcome.set_result(make_error(StatusCode::kUnavailable,
                                "etcd member={} is unresponsive or has changed its leader",
                                member_urls_[outcome.member_index]));
}

// A watch stays on its member for as long as that responds, whichever member is preferred: under
// load the preference changes often, and each new watch costs etcd a read and a TLS handshake.
Task<> EtcdClient::watch_prefix(std::string prefix, Revision revision,
                                ChangeHandler handle_changes) {
  const size_t member_index = preferred_index_;
  const MemberHealth& health = member_healths_[member_index];
  const uint64_t initial_failure_count = health.failed_probe_count;
  std::optional<Status> error;
  Condition has_failed;
  TaskGroup watch;
  watch.spawn(store_result(
      watch_on_member(member_index, std::move(prefix), revision, std::move(handle_changes)), error,
      has_failed));
  while (!error && health.failed_probe_count == initial_failure_count) {
    if (co_await has_failed.wait_until(
            get_aligned_time(get_current_time(), options_.watch_probe_interval)))
      break;
    co_await probe_member_if_due(member_index);
  }
  if (error && !absl::IsOutOfRange(*error)) co_await sleep_for(options_.hedge_delay);
}

Task<Status> EtcdClient::follow_changes(Revision revision, EtcdProgress floor,
                                        ChangeHandler handle_changes) {
  VARVE_CO_RETURN_IF_ERROR(co_await probe_members(floor));
  // A watch has no comparison, and a failed commit may have moved the preference since the probe.
  const size_t member_index = preferred_index_;
  const std::string probe = convert_to_logged_read(encode_get_request(options_.key_prefix, {""}));
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_timeout(options_.request_timeout, post_read(member_index, probe, floor)));
  co_return co_await watch_on_member(member_index, "", revision, std::move(handle_changes));
}

Task<Status> EtcdClient::watch_on_member(size_t member_index, std::string prefix, Revision revision,
                                         ChangeHandler handle_changes) {
  count_request("watch");
  Status error;
  Condition has_ended;
  HttpRequest request{
      .url = member_urls_[member_index] + "/v3/watch",
      .body = encode_watch_request(options_.key_prefix, prefix, convert_to_etcd_revision(revision)),
      .header = leader_requirement_header,
      .is_idempotent = false};
  request.handle_lines = [&](std::string_view lines) {
    Result<std::vector<Change>> changes = decode_watch_lines(options_.key_prefix, lines);
    error.Update(changes.status());
    if (!error.ok()) return has_ended.notify_all();
    for (Change& change : *changes) add_revision_offset(change.revision);
    if (!changes->empty()) handle_changes(*std::move(changes));
  };
  std::optional<HttpResponse> response;
  TaskGroup watch;
  watch.spawn(store_result(http_.post_request(std::move(request)), response, has_ended));
  while (error.ok() && !response) co_await has_ended.wait();
  VARVE_CO_RETURN_IF_ERROR(error);
  co_return make_error(StatusCode::kUnavailable, "the watch on etcd member={} has ended: {}",
                       member_urls_[member_index], response->status);
}

Task<Result<std::vector<std::string>>> EtcdClient::list_member_urls() {
  count_request("read");
  const HttpResponse response = co_await http_.post_request(
      {.url = member_urls_.front() + "/v3/cluster/member/list", .body = "{}"});
  VARVE_CO_RETURN_IF_ERROR(response.status);
  co_return decode_member_urls(response.body);
}

Task<> EtcdClient::probe_member_if_due(size_t member_index) {
  MemberHealth& health = member_healths_[member_index];
  if (get_current_time() - health.last_probe_time.load() < options_.watch_probe_interval) co_return;
  health.last_probe_time = get_current_time();
  Outcome outcome;
  TaskGroup probe;
  probe.spawn(
      read_from_member(member_index, encode_get_request(options_.key_prefix, {""}), outcome));
  co_await outcome.has_changed.wait_for(options_.watch_probe_interval + get_hedge_delay());
  if (!outcome.result) ++health.failed_probe_count;
}

}  // namespace varve::meta
