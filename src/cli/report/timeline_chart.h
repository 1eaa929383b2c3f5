#pragma once

#include <string>

#include "cli/report/encryption_burst.h"

namespace varve::cli {

// Prints one row per bucket, and then each burst with its restore point.
void print_timeline(const std::string& disk_name, const Timeline& buckets,
                    const std::vector<Burst>& bursts, bool is_json);

}  // namespace varve::cli
