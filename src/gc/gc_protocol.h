#pragma once

#include "gc/gc_messages.pb.h"
#include "rpc/method.h"

// The methods that a GcService answers on its node's store address. All are idempotent.
namespace varve::gc {

inline constexpr rpc::Method gc_get_usage_method{0x0501};  // GcEmpty -> GcUsage
inline constexpr rpc::Method gc_subscribe_method{0x0502};  // GcSubscribeRequest -> GcSubscription
inline constexpr rpc::Method gc_walk_mark_task_method{
    0x0503};  // GcMarkTaskRequest -> GcMarkTaskResponse
inline constexpr rpc::Method gc_add_marks_method{0x0504};         // GcMarkBatch -> GcEmpty
inline constexpr rpc::Method gc_finish_mark_task_method{0x0505};  // GcEndMarker -> GcEmpty
inline constexpr rpc::Method gc_sweep_method{0x0506};  // GcSweepRequest -> GcSweepResponse

}  // namespace varve::gc
