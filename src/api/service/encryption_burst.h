#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "control/admin.pb.h"
#include "runtime/task.h"

// Finds bursts of incompressible writes, which is what encryption looks like in a timeline.
namespace varve::api {

// Linux writes a page back once it has been dirty for 30 s, and checks every 5 s. The journal can
// commit the deletion of a file that long before the data of its encrypted copy is written.
inline constexpr Duration guest_write_back_delay = 35s;
// A burst that reaches into a range is followed back for at most this long before that range.
inline constexpr Duration burst_lookback = 1min;

using Timeline = std::vector<admin::TimelineBucket>;
using TimelineReader = std::function<Task<Result<Timeline>>(
    int64_t from_time_ns, int64_t to_time_ns, uint32_t bucket_count)>;

struct Burst {
  // Whether writes at or before time_ns could be part of it.
  bool may_continue_from(int64_t time_ns) const;

  int64_t start_time_ns = 0;
  int64_t end_time_ns = 0;
  uint64_t first_sequence = 0;
  uint64_t incompressible_bytes = 0;
  // For the caller to set: a state up to guest_write_back_delay before start_time_ns, or the reason
  // why none is known to precede the burst.
  std::optional<uint64_t> restore_sequence = {};
  std::optional<int64_t> restore_time_ns = {};
  std::string no_restore_reason = {};
  std::string disk_name = {};
};

// The share of the written bytes that compression saves.
double compute_compressibility(const admin::TimelineBucket& bucket);
// Returns the bursts that reach into the time that overview spans, in order. The largest ones start
// at their first write, to one millisecond; the others up to 0.75 s earlier.
Task<Result<std::vector<Burst>>> find_bursts(Timeline overview, TimelineReader read_timeline);

}  // namespace varve::api
