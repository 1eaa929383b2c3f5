#include "control/admin_client.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "control/change_effects.h"
#include "control/control_methods.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr Duration hello_hedge_delay = 25ms;
constexpr Duration liveness_interval = 250ms;
constexpr Duration unlimited_timeout = 24h * 365;
constexpr int max_attempt_count = 8;

}  // namespace

AdminClient::AdminClient(Runtime& runtime, const rpc::TlsContext* tls, AdminClientOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      rpc_(runtime, tls),
      first_address_index_(options_.first_address_index.value_or(runtime.get_random()) %
                           options_.control_addresses.size()) {}

void AdminClient::add_address(const std::string& control_address) {
  if (std::ranges::count(options_.control_addresses, control_address) == 0)
    options_.control_addresses.push_back(control_address);
}

Task<Result<AdminClient::Peer>> AdminClient::send_hello(std::string address, Duration timeout,
                                                        bool probes_etcd) {
  admin::HelloRequest request;
  request.set_probes_etcd(probes_etcd);
  VARVE_CO_ASSIGN_OR_RETURN(const auto hello, co_await rpc_.call_with_message<admin::HelloResponse>(
                                                  address, hello_method, request, timeout));
  if (hello.cluster_id() != options_.cluster_id) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the node belongs to cluster_id={}, not to cluster_id={}",
                         hello.cluster_id(), options_.cluster_id);
  }
  const meta::ClusterVersion version{std::max(
      {hello.supported_version(), hello.cluster_version(), get_value(meta::ClusterVersion::v2)})};
  co_return Peer{std::move(address),   hello.cluster_time_ns(), hello.lacks_etcd(),
                 hello.etcd_refusal(), hello.is_down(),         version};
}

Task<Result<AdminClient::Peer>> AdminClient::select_peer(RequiredRelease release) {
  const size_t address_count = options_.control_addresses.size();
  std::optional<Peer> selected_peer;
  std::optional<Peer> impaired_peer;
  std::vector<std::string> outdated_addresses;
  Status error;
  Condition has_response;
  const auto try_address = [&](size_t address_index) -> Task<> {
    const std::string address = options_.control_addresses[address_index];  // The list can grow.
    Result<Peer> peer =
        co_await send_hello(address, options_.connect_timeout, /*probes_etcd=*/true);
    if (peer.ok()) peer->required_release = release;
    if (!peer.ok()) {
      // A refusal, or the phase of a node that is starting, says more than a failed connection.
      const bool is_starting = absl::StartsWith(peer.status().message(), "node ");
      if (error.ok() || !is_transient_error(peer.status()) ||
          (is_starting && is_transient_error(error)))
        error = peer.status();
    } else if (peer->known_version < release.version) {
      outdated_addresses.push_back(address);
    } else if (peer->lacks_etcd || peer->is_down) {
      if (!impaired_peer || !peer->lacks_etcd) impaired_peer = *std::move(peer);
    } else if (!selected_peer) {
      selected_peer = *std::move(peer);
      first_address_index_ = address_index;
    }
    has_response.notify_all();
  };

  TaskGroup attempts;
  const size_t first_index = first_address_index_;
  for (size_t count = 0; count < address_count && !selected_peer; ++count) {
    attempts.spawn(try_address((first_index + count) % address_count));
    if (!attempts.empty()) co_await has_response.wait_for(hello_hedge_delay);
  }
  while (!selected_peer && !impaired_peer && !attempts.empty()) co_await has_response.wait();
  const MonotonicTime deadline = runtime_.get_monotonic_time() + etcd_probe_timeout;
  while (!selected_peer && !attempts.empty() && co_await has_response.wait_until(deadline)) {
  }
  if (selected_peer) co_return *std::move(selected_peer);
  if (impaired_peer) co_return *std::move(impaired_peer);
  if (!outdated_addresses.empty()) {
    std::ranges::sort(outdated_addresses);
    co_return make_error(StatusCode::kUnimplemented,
                         "a request with '{}' is not possible yet: it needs cluster version {}, so "
                         "upgrade the nodes at {}",
                         release.field_name, release.version, fmt::join(outdated_addresses, ", "));
  }
  if (absl::IsPermissionDenied(error)) {
    co_return make_error(error.code(), "this command needs an administrator's credential: {}",
                         error);
  }
  if (!is_transient_error(error)) co_return error;
  co_return make_error(StatusCode::kUnavailable,
                       "the cluster is unavailable: none of its {} nodes responded ({})",
                       address_count, error);
}

Task<AdminClient::Attempt> AdminClient::call_while_responsive(std::string address,
                                                              rpc::Method method, Buffer body) {
  std::optional<Result<Buffer>> response;
  Status hello_status;
  Condition is_done;
  const auto watch_liveness = [&]() -> Task<> {
    while (hello_status.ok()) {
      co_await sleep_for(liveness_interval);
      hello_status =
          (co_await send_hello(address, options_.response_timeout, /*probes_etcd=*/false)).status();
    }
    is_done.notify_all();
  };
  TaskGroup tasks;
  tasks.spawn(watch_liveness());
  tasks.spawn(store_result(rpc_.call(address, method, {std::move(body)}, unlimited_timeout),
                           response, is_done));
  while (!response && hello_status.ok()) co_await is_done.wait();
  if (!response) co_return Attempt{.was_node_unresponsive = true, .response = hello_status};
  co_return Attempt{.response = *std::move(response)};
}

Task<Result<Buffer>> AdminClient::call_with_failover(Peer& peer, rpc::Method method, Buffer body) {
  const MonotonicTime deadline = runtime_.get_monotonic_time() + options_.connect_timeout;
  for (int attempt_count = 1;; ++attempt_count) {
    Attempt attempt = co_await call_while_responsive(peer.address, method, body);
    if (!attempt.was_node_unresponsive && !absl::IsUnavailable(attempt.response.status()))
      co_return std::move(attempt.response);
    const Status error = make_error(StatusCode::kUnavailable, "the cluster is unavailable: {}",
                                    attempt.response.status());
    if (attempt_count == max_attempt_count) co_return error;
    // kUnavailable is retried only until the deadline if it is the cluster's state: if it comes
    // from a node that still reaches etcd, or if no node does.
    const bool is_overdue =
        !attempt.was_node_unresponsive && runtime_.get_monotonic_time() > deadline;
    if (is_overdue) {
      const Result<Peer> current =
          co_await send_hello(peer.address, options_.response_timeout, /*probes_etcd=*/true);
      if (current.ok() && !current->lacks_etcd) co_return error;
    }
    co_await sleep_for(hello_hedge_delay * attempt_count);
    ++first_address_index_;
    Result<Peer> next_peer = co_await select_peer(peer.required_release);
    // The request has been sent, so no error of the selection may pass for its refusal.
    if (!next_peer.ok()) co_return absl::UnavailableError(next_peer.status().message());
    peer = *std::move(next_peer);
    if (is_overdue && peer.lacks_etcd) co_return error;
  }
}

Task<Result<admin::QueryResponse>> AdminClient::run_query(admin::Query query) {
  VARVE_CO_ASSIGN_OR_RETURN(Peer peer, co_await select_peer(find_required_release(query)));
  if (!peer.etcd_refusal.empty() && !query.has_get_status())
    co_return absl::UnavailableError(peer.etcd_refusal);
  query.set_nonce(runtime_.get_random());
  VARVE_CO_ASSIGN_OR_RETURN(
      const Buffer response,
      co_await call_with_failover(peer, query_method, serialize_message(query)));
  co_return parse_message<admin::QueryResponse>(response);
}

Task<Result<admin::ChangeResponse>> AdminClient::apply_change(admin::Change change) {
  return apply_change_issued_at(std::move(change), std::nullopt);
}

Task<Result<admin::ChangeResponse>> AdminClient::apply_change_issued_at(
    admin::Change change, std::optional<int64_t> issued_at_ns) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<admin::ChangeResponse> response =
        co_await prepare_and_apply_change(change, issued_at_ns);
    // This process or its node was paused between the two requests.
    const bool is_unconfirmed =
        response.status() == absl::CancelledError(unconfirmed_change_message);
    // Another attempt would wait as long again for an unavailable part of the cluster.
    const bool is_interrupted =
        is_unapplied(response.status()) && absl::IsCancelled(response.status());
    if (!(is_unconfirmed || is_interrupted) || attempt_count == max_attempt_count)
      co_return response;
  }
}

Task<Result<int64_t>> AdminClient::read_cluster_time_ns() {
  VARVE_CO_ASSIGN_OR_RETURN(const Peer peer, co_await select_peer());
  co_return peer.cluster_time_ns;
}

Task<Result<admin::ChangeResponse>> AdminClient::prepare_and_apply_change(
    admin::Change change, std::optional<int64_t> issued_at_ns) {
  VARVE_CO_ASSIGN_OR_RETURN(Peer peer, co_await select_peer(find_required_release(change)));
  if (!peer.etcd_refusal.empty()) co_return absl::UnavailableError(peer.etcd_refusal);
  admin::ChangeRequest request;
  request.mutable_id()->set_issued_at_ns(issued_at_ns.value_or(peer.cluster_time_ns));
  request.mutable_id()->set_nonce(runtime_.get_random());
  *request.mutable_change() = std::move(change);
  // Without the preparation, the request of a killed command could wait in a paused node, and
  // nothing could end it.
  request.set_is_preparation(true);
  VARVE_CO_ASSIGN_OR_RETURN(admin::ChangeResponse response, co_await send_change(peer, request));
  if (response.prepared_revision() == 0) co_return response;
  request.set_is_preparation(false);
  request.set_prepared_revision(response.prepared_revision());
  co_return co_await send_change(peer, std::move(request));
}

Task<Status> AdminClient::settle_change(std::string id_text) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(id_text, absl::MaxSplits('-', 1));
  int64_t issued_at_ns = 0;
  uint64_t nonce = 0;
  if (!absl::SimpleAtoi(parts.first, &issued_at_ns) || parts.second.size() != 16 ||
      !absl::SimpleHexAtoi(parts.second, &nonce)) {
    co_return make_error(StatusCode::kInvalidArgument, "'{}' is not the id of a change", id_text);
  }
  admin::ChangeRequest request;
  request.mutable_id()->set_issued_at_ns(issued_at_ns);
  request.mutable_id()->set_nonce(nonce);
  request.mutable_change()->mutable_cancel();
  VARVE_CO_ASSIGN_OR_RETURN(Peer peer, co_await select_peer());
  co_return (co_await send_change(peer, std::move(request))).status();
}

Task<Result<admin::ChangeResponse>> AdminClient::send_change(Peer& peer,
                                                             admin::ChangeRequest request) {
  const Result<Buffer> response =
      co_await call_with_failover(peer, change_method, serialize_message(request));
  if (absl::IsUnavailable(response.status())) {
    co_return make_error(
        StatusCode::kUnknown,
        "{}; the change may or may not take effect, now or later; before checking the result or "
        "repeating the command, run `varve cluster audit --settle {}-{:016x}`",
        response.status(), request.id().issued_at_ns(), request.id().nonce());
  }
  VARVE_CO_RETURN_IF_ERROR(response.status());
  co_return parse_message<admin::ChangeResponse>(*response);
}

Task<Result<admin::ClusterStatus>> AdminClient::get_status() {
  admin::Query query;
  query.mutable_get_status();
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await run_query(std::move(query)));
  co_return std::move(*response.mutable_status());
}

Task<Result<admin::DiskDetails>> AdminClient::describe_disk(std::string name) {
  admin::Query query;
  query.set_describe_disk(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(auto response, co_await run_query(std::move(query)));
  co_return std::move(*response.mutable_details());
}

Task<Status> AdminClient::check_name_is_free(std::string name) {
  const Result<admin::DiskDetails> existing = co_await describe_disk(name);
  if (existing.ok() && !existing->disk().has_deleted_at_ns()) {
    co_return make_error(StatusCode::kAlreadyExists, "a disk or image named '{}' already exists",
                         name);
  }
  co_return absl::IsNotFound(existing.status()) ? Status() : existing.status();
}

Task<Result<std::vector<admin::Disk>>> AdminClient::list_disks(admin::ListDisks filter) {
  std::vector<admin::Disk> disks;
  while (true) {
    admin::Query query;
    *query.mutable_list_disks() = filter;
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await run_query(std::move(query)));
    disks.insert(disks.end(), page.disks().begin(), page.disks().end());
    if (!page.has_more_disks() || disks.empty()) break;
    filter.set_after_name(disks.back().name());
    filter.set_after_id(disks.back().id());
  }
  std::ranges::sort(disks, {}, [](const admin::Disk& disk) {
    return std::pair<std::string_view, uint64_t>(disk.name(), disk.id());
  });
  co_return disks;
}

}  // namespace varve::control
