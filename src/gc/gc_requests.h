#pragma once

#include <functional>

#include "gc/gc_records.pb.h"
#include "meta/cluster/node_context.h"

// An administrator's requests for a cycle. They are keys in etcd, so any node can accept one, and
// it outlives the controller that serves it.
namespace varve::gc {

inline constexpr const char* request_key_prefix = "gc/requests/";

enum class RequestKind {
  collection,  // Expire, mark and sweep.
  check,       // Check that every referenced object exists.
};

// Each write of this key requests a cycle.
std::string get_request_key(RequestKind kind);

// entries are the keys with request_key_prefix.
GcRequests parse_requests(const std::vector<meta::KeyValue>& entries);

// True if requests has one that no cycle or failed attempt of record has seen.
bool has_new_request(const GcRequests& requests, const GcCycleRecord& record);

// Waits for a whole cycle that starts after this call, or for a failed attempt at it, and returns
// the record that has the outcome: it has a failure only in the second case. Returns kUnavailable
// if is_controller_active is false for many seconds.
// A call that repeats the last nonce, unless that is zero, waits for the same cycle.
Task<Result<GcCycleRecord>> request_cycle(meta::MetaStore& meta, RequestKind kind, uint64_t nonce,
                                          std::function<Task<bool>()> is_controller_active);

// Waits until the nodes have reclaimed nearly all of the garbage that the cycle of summary has
// swept, and returns its bytes. It adds to the warnings. Later cycles do not wait for it.
Task<Result<uint64_t>> compact_nodes(meta::NodeContext context, GcSummary& summary);

inline Status get_failure(const GcCycleRecord& record) {
  return {static_cast<StatusCode>(record.failure().code()), record.failure().message()};
}

}  // namespace varve::gc
