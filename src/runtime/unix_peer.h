#pragma once

#include <string_view>

namespace varve {

// The peer address of an accepted Unix socket is this and the id of the connecting process. That is
// 0 for a process of an unrelated PID namespace.
inline constexpr std::string_view unix_peer_prefix = "unix:pid=";

}  // namespace varve
