#pragma once

#include "control/status.pb.h"
#include "meta/transactions.h"

namespace varve::control {

inline constexpr const char* mount_key_prefix = "mounts/";
inline std::string get_mount_key(NodeId id) { return fmt::format("{}{}", mount_key_prefix, id); }

}  // namespace varve::control
