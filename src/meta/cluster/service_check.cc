#include "meta/cluster/service_check.h"

#include "runtime/combinators.h"

namespace varve::meta {
namespace {

using health::ServiceProbeRequest;
using health::ServiceProbeResponse;
using ReportTask = Task<Result<ServiceProbeResponse>>;
using Reports = std::vector<ServiceProbeResponse>;

// It exceeds a jumbo frame, so at least one packet has the full size of the link's MTU.
constexpr size_t probe_size = 10 * kibibyte;
// Most checks end with the screening, which involves neither the node itself nor references.
constexpr Duration screening_timeout = 150ms;
constexpr Duration confirmation_timeout = 1s;
// For the request to an observer and its response.
constexpr Duration transit_timeout = 300ms;

Task<bool> probe_service(NodeContext context, health::Service service, std::string address,
                         Duration timeout) {
  if (address.empty()) co_return true;
  if (service == health::SERVICE_NBD)
    co_return (co_await run_with_timeout(timeout, context.runtime.connect(address))).ok();
  // A dropped packet would hold up the connection that carries the checks and the verdict.
  const std::vector<std::byte> padding(service == health::SERVICE_CONTROL ? 0 : probe_size);
  BufferChain body{Buffer::copy_from(padding)};
  co_return (co_await context.rpc.call(address, rpc::ping_method, std::move(body), timeout)).ok();
}

ReportTask probe_node(NodeContext context, NodeId node_id, Duration timeout) {
  ServiceProbeResponse report;
  const NodeRecord* const node = context.membership.find_node(node_id);
  if (node == nullptr)
    co_return make_error(StatusCode::kUnavailable, "node_id={} is unknown", node_id);
  std::vector<Task<bool>> probes;
  probes.reserve(health::all_services.size());
  for (const health::Service service : health::all_services)
    probes.push_back(probe_service(context, service, get_service_address(*node, service), timeout));
  const std::vector<bool> results = co_await wait_for_all(std::move(probes));
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) report.add_working_services(health::all_services[index]);
  }
  co_return report;
}

bool are_all_services_working(const ServiceProbeResponse& report) {
  return std::cmp_equal(report.working_services_size(), health::all_services.size());
}

ReportTask request_report(NodeContext context, NodeId observer_id, ServiceProbeRequest request) {
  const NodeRecord* const observer = context.membership.find_node(observer_id);
  if (observer == nullptr)
    co_return make_error(StatusCode::kUnavailable, "node_id={} is unknown", observer_id);
  const Duration timeout = Duration(request.timeout_ns()) + transit_timeout;
  co_return co_await context.rpc.call_with_message<ServiceProbeResponse>(
      observer->control_address(), probe_services_method, std::move(request), timeout);
}

ReportTask delay_report(Duration delay, ReportTask report) {
  co_await sleep_for(delay);
  co_return co_await report;
}

// Awaits all probes, or only until one finds that all services work. It omits errors.
Task<Reports> collect_reports(std::vector<ReportTask> probes) {
  Reports reports;
  size_t pending_count = probes.size();
  Condition has_report;
  const auto add_report = [&](ReportTask probe) -> Task<> {
    Result<ServiceProbeResponse> report = co_await probe;
    if (report.ok()) reports.push_back(*std::move(report));
    --pending_count;
    has_report.notify_all();
  };
  TaskGroup tasks;
  for (ReportTask& probe : probes) tasks.spawn(add_report(std::move(probe)));
  while (pending_count > 0 && std::ranges::none_of(reports, are_all_services_working))
    co_await has_report.wait();
  co_return reports;
}

Task<Reports> query_observers(NodeContext context, const std::vector<NodeId>& observer_ids,
                              const ServiceProbeRequest& request, bool has_references,
                              Duration hedge_delay = {}) {
  std::vector<ReportTask> calls;
  for (const NodeId observer_id : observer_ids) {
    ServiceProbeRequest observer_request = request;
    for (const NodeId other_id : observer_ids) {
      if (has_references && other_id != observer_id)
        observer_request.add_reference_node_ids(get_value(other_id));
    }
    ReportTask call = request_report(context, observer_id, std::move(observer_request));
    const bool is_hedge = !calls.empty() && hedge_delay > 0s;
    calls.push_back(is_hedge ? delay_report(hedge_delay, std::move(call)) : std::move(call));
  }
  return collect_reports(std::move(calls));
}

}  // namespace

const std::string& get_service_address(const NodeRecord& node, health::Service service) {
  switch (service) {
    case health::SERVICE_LOG:
      return node.log_address();
    case health::SERVICE_STORE:
      return node.store_address();
    case health::SERVICE_SERVER:
      return node.server_address();
    case health::SERVICE_NBD:
      return node.nbd_address();
    default:
      return node.control_address();
  }
}

Task<health::ServiceVerdict> check_services(NodeContext context, NodeId node_id,
                                            Duration hedge_delay) {
  std::vector<NodeId> candidate_ids;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (node.state() == NODE_STATE_UP && !context.health.is_slow(id)) candidate_ids.push_back(id);
  }
  const std::vector<NodeId> observer_ids =
      health::select_observers(std::move(candidate_ids), node_id);
  ServiceProbeRequest request;
  request.set_node_id(get_value(node_id));
  request.set_timeout_ns(screening_timeout.count());
  Reports reports = co_await query_observers(context, observer_ids, request, false, hedge_delay);
  std::optional<Result<ServiceProbeResponse>> own_report;
  const auto are_all_verified = [&] {
    return health::decide_service_verdict({}, reports).working_services.size() ==
           health::all_services.size();
  };
  if (!reports.empty() && !are_all_verified()) {
    request.set_timeout_ns(confirmation_timeout.count());
    Condition has_own_report;
    TaskGroup own_check;
    own_check.spawn(
        store_result(request_report(context, node_id, request), own_report, has_own_report));
    reports = co_await query_observers(context, observer_ids, request, true);
    if (!are_all_verified()) co_await own_check.wait_until_empty();
  }
  co_return health::decide_service_verdict(
      own_report && own_report->ok() ? **own_report : ServiceProbeResponse(), reports);
}

Task<Result<ServiceProbeResponse>> probe_services(NodeContext context,
                                                  ServiceProbeRequest request) {
  const Duration timeout(request.timeout_ns());
  std::vector<ReportTask> reference_probes;
  for (const uint32_t node_id : request.reference_node_ids())
    reference_probes.push_back(probe_node(context, NodeId{node_id}, timeout));
  std::optional<Reports> references;
  Condition has_references;
  TaskGroup tasks;
  tasks.spawn(
      store_result(collect_reports(std::move(reference_probes)), references, has_references));
  VARVE_CO_ASSIGN_OR_RETURN(ServiceProbeResponse report,
                            co_await probe_node(context, NodeId{request.node_id()}, timeout));
  if (are_all_services_working(report)) co_return report;
  while (!references) co_await has_references.wait();
  report.set_reaches_reference(std::ranges::any_of(*references, are_all_services_working));
  co_return report;
}

}  // namespace varve::meta
