#pragma once

#include "store/protocol/store_protocol.h"

namespace varve::store {

// True if the sender of a put or probe runs the previous release, and takes the response as final.
// It records no durable offsets, so the node publishes its own before it responds.
bool relies_on_unpublished_copies(rpc::Method method, const StoreRequestHeader& header);

}  // namespace varve::store
