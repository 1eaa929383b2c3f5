#pragma once

#include <cstdint>

namespace varve::rpc {

// Identifies a request type on the wire. Each layer declares its constants in its own range:
// rpc 0x00xx, meta 0x01xx, log 0x02xx, store 0x03xx, disk 0x04xx, gc 0x05xx, control 0x06xx.
enum class Method : uint16_t {};

// Every RpcServer responds to this with the request's body, or with none if that exceeds 16 KiB.
inline constexpr Method ping_method{0x0001};
// The first request of a node's connection, with its cluster id as the body. A server of another
// cluster refuses it and closes the connection, before it reads any other request.
inline constexpr Method identify_method{0x0002};
// Precedes a node's other requests too. Both ends state their process: see IncarnationTable.
inline constexpr Method incarnation_method{0x0003};

}  // namespace varve::rpc
