#pragma once

#include <cstdint>

namespace varve::exports {

// Tells the random id of a read-only attachment from those of live disks, which start with an
// epoch.
inline constexpr uint64_t snapshot_session_bit = uint64_t{1} << 63;

}  // namespace varve::exports
