#pragma once

#include "disk/protocol/owner_protocol.h"
#include "disk/protocol/owner_relay.pb.h"
#include "disk/state/server_context.h"

namespace varve::disk {

inline constexpr rpc::Method owner_relay_method{0x0411};

// Sends the request exactly once: directly, or through a successor of owner_id if only that
// reaches the owner.
Task<Result<OwnerResponse>> send_owner_request(ServerContext& context, NodeId owner_id,
                                               OwnerRequest request);

Task<Result<OwnerResponse>> relay_owner_request(ServerContext& context, OwnerRelayRequest request);

}  // namespace varve::disk
