#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace varve {

// On whose behalf work is done, highest priority first. client is any work that a client or an
// administrator awaits. The values are part of the store protocol.
enum class Priority : uint8_t { client, fold, repair, compaction, marking, scrub };

// The classes that compete for an event loop or a device divide its time in these proportions.
inline constexpr std::array<int, 6> priority_weights{100, 50, 30, 20, 15, 10};
inline constexpr size_t priority_count = priority_weights.size();

}  // namespace varve
