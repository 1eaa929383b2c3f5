#pragma once

#include "gc/gc_messages.pb.h"
#include "rpc/method.h"

// The methods that a GcService answers on its node's store address. All are idempotent.
namespace varve {

inline constexpr Method gc_get_usage_method{0x0501};  // GcEmpty -> GcUsage
inline constexpr Method gc_subscribe_method{0x0502};  // GcSubscribeRequest -> GcSubscription
inline constexpr Method gc_walk_mark_task_method{
    0x0503};                                          // GcMarkTaskRequest -> GcMarkTaskResponse
inline constexpr Method gc_add_marks_method{0x0504};  // GcMarkBatch -> GcEmpty
inline constexpr Method gc_finish_mark_task_method{0x0505};  // GcEndMarker -> GcEmpty
inline constexpr Method gc_sweep_method{0x0506};             // GcSweepRequest -> GcSweepResponse

}  // namespace varve
