#pragma once

#include "gc/gc_messages.pb.h"
#include "rpc/method.h"
#include "store/partition.h"

// The methods that a GcService serves on its node's store address. All are idempotent.
// 0x0501 to 0x0506 belong to cluster version 1, whose cycles this release does not join.
namespace varve::gc {

inline constexpr rpc::Method get_usage_method{0x0510};       // GcUsageRequest -> GcUsage
inline constexpr rpc::Method subscribe_method{0x0511};       // GcSubscribeRequest -> GcSubscription
inline constexpr rpc::Method run_task_method{0x0512};        // GcTaskRequest -> GcTaskResponse
inline constexpr rpc::Method add_marks_method{0x0513};       // GcMarkBatch -> GcEmpty
inline constexpr rpc::Method finish_task_method{0x0514};     // GcEndMarker -> GcEmpty
inline constexpr rpc::Method complete_marks_method{0x0515};  // GcCompletion -> GcEmpty
inline constexpr rpc::Method sweep_method{0x0516};           // GcJobRequest -> GcSweepResponse
inline constexpr rpc::Method compact_method{0x0519};         // GcJobRequest -> GcCompactResponse
inline constexpr rpc::Method find_stored_method{0x0517};     // GcLookup -> GcLookupResponse
inline constexpr rpc::Method find_unmarked_method{0x0518};   // GcLookup -> GcLookupResponse
// GcJobRequest -> GcStripeResponse
inline constexpr rpc::Method collect_stripes_method{0x0530};
inline constexpr rpc::Method read_filters_method{0x0531};  // GcFilterRequest -> GcFilterPage
// ErasureService serves these, with the messages of erasure_messages.proto.
inline constexpr rpc::Method begin_erasure_method{0x0540};
inline constexpr rpc::Method end_erasure_method{0x0541};
inline constexpr rpc::Method erase_packs_method{0x0542};
// UnusedDirectoriesRequest -> UnusedDirectoriesResponse. Every node of cluster version 4 serves it,
// on its control address.
inline constexpr rpc::Method unused_directories_method{0x0543};

using PartitionList = google::protobuf::RepeatedField<uint32_t>;

// Ignores the elements that are not partitions.
inline store::PartitionSet to_partition_set(const PartitionList& list) {
  store::PartitionSet partitions;
  for (const uint32_t partition : list) {
    if (partition < store::partition_count) partitions.set(partition);
  }
  return partitions;
}

inline PartitionList to_partition_list(const store::PartitionSet& partitions) {
  PartitionList list;
  for (store::PartitionIndex partition = 0; partition < store::partition_count; ++partition) {
    if (partitions[partition]) list.Add(partition);
  }
  return list;
}

// True if the object is missing or malformed, so that reading it again is unlikely to succeed.
inline bool is_damage(const Status& read_error) {
  return absl::IsNotFound(read_error) || absl::IsDataLoss(read_error);
}

}  // namespace varve::gc
