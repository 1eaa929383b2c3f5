#pragma once

#include "meta/cluster_clock.h"
#include "meta/meta_store.h"

namespace varve::meta {

inline constexpr const char* uptime_key = "clock/uptime";

// Precedes the commit of entries that bypass the log. A starting node compares its time with the
// timestamps in its log and with this one, to notice that the clocks have been set back.
Task<Status> persist_change_time(MetaStore& meta, ClusterTime now);

}  // namespace varve::meta
