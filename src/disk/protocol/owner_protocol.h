#pragma once

#include "disk/protocol/owner_protocol.pb.h"
#include "log/stream_record.pb.h"
#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"

namespace varve::disk {

inline constexpr rpc::Method probe_method{0x0401};
inline constexpr rpc::Method owner_request_method{0x0402};
inline constexpr rpc::Method maintenance_method{0x0403};
inline constexpr rpc::Method load_method{0x0404};
inline constexpr rpc::Method mark_method{0x0405};

OwnerRequest make_owner_request(DiskId disk_id, const meta::OperationGuard& guard = {});
meta::OperationGuard get_guard(const OwnerRequest& request);

// Returns the record of a node that has the server role.
Task<Result<meta::NodeRecord>> find_server_node(meta::NodeContext context, NodeId node_id);

template <typename Response, typename Request>
Task<Result<Response>> call_server_node(meta::NodeContext context, NodeId node_id,
                                        rpc::Method method, Request request, Duration timeout) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::NodeRecord node,
                            co_await find_server_node(context, node_id));
  co_return co_await context.rpc.call_with_message<Response>(node.server_address(), method,
                                                             std::move(request), timeout);
}

// Has node_id acquire the disk. kAborted means that another node owns it.
Task<Status> acquire_disk_on_node(meta::NodeContext context, DiskId disk_id, NodeId node_id,
                                  Duration timeout);

// Returns the healthy servers that take the disks of node_id, in the order that gateways use.
std::vector<NodeId> list_successors(meta::NodeContext context, NodeId node_id);

// Asks the writer of a stream about it.
Task<Result<ProbeResponse>> probe_stream(meta::NodeContext context, StreamId stream_id,
                                         const log::StreamRecord& stream, DiskId disk_id,
                                         Duration timeout);

}  // namespace varve::disk
