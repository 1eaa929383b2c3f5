#pragma once

#include <string>

#include "api/service/timelines.h"

namespace varve::cli {

// Prints one row per bucket, and then each burst with its restore point.
void print_timeline(const std::string& disk_name, const api::TimelineReport& report, bool is_json);

}  // namespace varve::cli
