#pragma once

#include <optional>
#include <string>

#include "cli/encryption_burst.h"

namespace varve::cli {

// Prints one row per bucket, and marks bursts of incompressible writes. burst_sequence is the first
// entry of the first burst, if there is one.
void print_timeline(const std::string& disk_name, const Timeline& buckets,
                    std::optional<uint64_t> burst_sequence, bool is_json);

}  // namespace varve::cli
