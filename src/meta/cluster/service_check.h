#pragma once

#include "health/service_verdict.h"
#include "meta/cluster/node_context.h"

// Tests whether a node's peers can exchange data with each of its ports. No safety depends on the
// result. Thread: any loop.

namespace varve::meta {

// Served on NodeRecord::control_address: ServiceProbeRequest, ServiceProbeResponse. A node of an
// older release lacks it, and so neither is found blocked nor counts as an observer.
inline constexpr rpc::Method probe_services_method{0x0612};

// Empty if the node lacks the role.
const std::string& get_service_address(const NodeRecord& node, health::Service service);

// Has three observers use the node's services. It returns as soon as one has used them all, and
// otherwise within 2 s.
// If hedge_delay is not zero, the first observer gets that long to find all services working alone.
Task<health::ServiceVerdict> check_services(NodeContext context, NodeId node_id,
                                            Duration hedge_delay = {});

// An observer's part of check_services.
Task<Result<health::ServiceProbeResponse>> probe_services(NodeContext context,
                                                          health::ServiceProbeRequest request);

}  // namespace varve::meta
