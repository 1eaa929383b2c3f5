#pragma once

#include <atomic>

#include "meta/cluster/node_context.h"
#include "runtime/semaphore.h"
#include "store/object_store.h"
#include "store/protocol/durable_offset.h"

namespace varve::store {

// Keeps the newest durable offset that each store process has acknowledged to one client, and
// records those in etcd. Concurrent callers share a transaction.
// Invariant: an observed offset is forgotten only if its store has preserved it, or together with
// the end of the PutSession.
// Thread: get_session on any; everything else on the owning event loop.
class OffsetRecorder {
 public:
  // Clients of one node that share a client_index retry each other's conflicts.
  OffsetRecorder(meta::NodeContext context, uint32_t client_index);

  void observe_offset(ShardId shard_id, const ProcessOffset& process);
  // ObjectStore documents these.
  PutSession get_session() const { return session_; }
  Task<Result<PutSession>> record_offsets();
  Task<Result<PutSession>> check_offsets();

 private:
  struct Observation {
    DurableOffset offset;
    // The revision of last_start_key under which its process was OffsetState::current.
    std::optional<meta::Revision> checked_revision;
  };

  bool has_unchecked_observation() const;
  // Evaluates each observation against the record of its shard.
  Task<Status> check_observations();
  // Returns recorded_ with the observations, which are all checked, and without removed nodes.
  RecordedOffsets merge_observations() const;
  // Returns false after a conflict.
  Task<Result<bool>> commit_offsets(RecordedOffsets offsets);
  void observe_last_start(meta::Revision revision);
  void begin_session();

  meta::NodeContext context_;
  const std::string key_;
  std::atomic<PutSession> session_;
  std::map<std::pair<ShardId, ProcessId>, Observation> observations_;
  // Counts the calls of observe_offset, and those whose offsets need no further transaction.
  uint64_t observation_count_ = 0;
  uint64_t recorded_observation_count_ = 0;
  meta::Revision last_start_revision_{};
  RecordedOffsets recorded_;  // The value of key_ at recorded_revision_.
  meta::Revision recorded_revision_{};
  Semaphore commit_mutex_{1};
};

}  // namespace varve::store
