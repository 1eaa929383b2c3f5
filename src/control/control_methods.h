#pragma once

#include "base/units.h"
#include "rpc/method.h"

namespace varve::control {

// Served on NodeRecord::control_address, with the messages of control/admin.proto.
inline constexpr rpc::Method hello_method{0x0601};                // HelloRequest, HelloResponse
inline constexpr rpc::Method query_method{0x0602};                // Query, QueryResponse
inline constexpr rpc::Method change_method{0x0603};               // ChangeRequest, ChangeResponse
inline constexpr rpc::Method change_progress_method{0x0604};      // ChangeId, Activity
inline constexpr rpc::Method node_report_method{0x0605};          // Empty, NodeReport
inline constexpr rpc::Method controller_activity_method{0x0606};  // Empty, Activity
inline constexpr rpc::Method large_catalog_method{0x0620};        // Empty, ClusterStatus

// RevokeGrantsRequest, RevokeGrantsResponse. The previous release uses 0x0607.
inline constexpr rpc::Method revoke_grants_method{0x060f};

// The outcome, with kCancelled, of a prepared change that never began.
inline constexpr const char* unconfirmed_change_message =
    "the change was cancelled before it began, because its command did not confirm it in time";

// A hello reports lacks_etcd if the node's poll of etcd takes longer.
inline constexpr Duration etcd_probe_timeout = 500ms;

// These have the messages of health/health.proto.
inline constexpr rpc::Method exchange_health_method{0x0610};  // ExchangeRequest, ExchangeResponse
inline constexpr rpc::Method compare_latency_method{0x0611};  // CompareRequest, CompareResponse

}  // namespace varve::control
