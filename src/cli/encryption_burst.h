#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "control/admin.pb.h"
#include "runtime/task.h"

// Finds bursts of incompressible writes, which is what encryption looks like in a timeline.
namespace varve::cli {

using Timeline = std::vector<admin::TimelineBucket>;
using TimelineReader =
    std::function<Task<Result<Timeline>>(int64_t from_time_ns, int64_t to_time_ns)>;

// The share of the written bytes that compression saves.
double compute_compressibility(const admin::TimelineBucket& bucket);
// Returns, for each bucket, whether it is part of a burst.
std::vector<bool> find_bursts(const Timeline& timeline);
// Returns the sequence at which the burst in timeline[bucket_index] starts, to the resolution of
// one millisecond, by reading ever shorter timelines around its start.
Task<Result<uint64_t>> find_burst_start(Timeline timeline, size_t bucket_index,
                                        TimelineReader read_timeline);

}  // namespace varve::cli
