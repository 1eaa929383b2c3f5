#pragma once

#include <array>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "health/health.pb.h"

// Which services of a node its peers cannot use. These functions perform no I/O
// (journal/control/decisions/blocked-services.md).

namespace varve::health {

using ServiceSet = std::set<Service>;
inline constexpr std::array all_services{SERVICE_CONTROL, SERVICE_LOG, SERVICE_STORE,
                                         SERVICE_SERVER, SERVICE_NBD};

// A service in neither set has no conclusive evidence.
struct ServiceVerdict {
  // An observer has used the service.
  ServiceSet working_services = {};
  // The service's loop runs promptly, yet no observer can use it, two of which reach another node.
  ServiceSet blocked_services = {};

  bool operator==(const ServiceVerdict&) const = default;
};

// own_report is the node's report on its own loops, for the period of observer_reports.
ServiceVerdict decide_service_verdict(const ServiceProbeResponse& own_report,
                                      std::span<const ServiceProbeResponse> observer_reports);

// Returns up to three of the sorted candidate_ids. They follow node_id in the order of ids, so that
// each node connects to few others.
std::vector<NodeId> select_observers(std::vector<NodeId> candidate_ids, NodeId node_id);

std::string_view get_service_name(Service service);

}  // namespace varve::health
