#pragma once

#include <string_view>

namespace varve::exports {

// Precedes the name of a read-only export whose reads no rate limit delays or counts. Only an
// administrator's direct connection may open one, from cluster version 4 on. No disk's name has it.
inline constexpr std::string_view unlimited_name_prefix = "!";

}  // namespace varve::exports
