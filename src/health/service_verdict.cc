#include "health/service_verdict.h"

#include <algorithm>

namespace varve::health {
namespace {

constexpr size_t observer_count = 3;
constexpr int min_failed_observer_count = 2;

bool is_working(const ServiceProbeResponse& report, Service service) {
  return std::ranges::count(report.working_services(), service) > 0;
}

}  // namespace

ServiceVerdict decide_service_verdict(const ServiceProbeResponse& own_report,
                                      std::span<const ServiceProbeResponse> observer_reports) {
  const auto credible_count =
      std::ranges::count_if(observer_reports, &ServiceProbeResponse::reaches_reference);
  ServiceVerdict verdict;
  for (const Service service : all_services) {
    const auto has_used_service = [&](const auto& report) { return is_working(report, service); };
    if (std::ranges::any_of(observer_reports, has_used_service)) {
      verdict.working_services.insert(service);
    } else if (credible_count >= min_failed_observer_count && is_working(own_report, service)) {
      verdict.blocked_services.insert(service);
    }
  }
  return verdict;
}

std::vector<NodeId> select_observers(std::vector<NodeId> candidate_ids, NodeId node_id) {
  std::erase(candidate_ids, node_id);
  std::ranges::rotate(candidate_ids, std::ranges::upper_bound(candidate_ids, node_id));
  candidate_ids.resize(std::min(candidate_ids.size(), observer_count));
  return candidate_ids;
}

std::string_view get_service_name(Service service) {
  switch (service) {
    case SERVICE_LOG:
      return "log";
    case SERVICE_STORE:
      return "store";
    case SERVICE_SERVER:
      return "disk server";
    case SERVICE_NBD:
      return "NBD";
    default:
      return "control";
  }
}

}  // namespace varve::health
