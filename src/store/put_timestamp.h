#pragma once

#include <cstdint>

namespace varve::store {

// The logical time at which a client began a put or a retain: the newest etcd revision that store
// nodes had told it of. All requests of that operation carry the same value, so the nodes that hold
// its copies agree on which operations are recent. Zero is older than every other value.
enum class PutTimestamp : uint64_t {};

}  // namespace varve::store
