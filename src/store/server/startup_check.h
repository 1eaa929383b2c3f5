#pragma once

#include <optional>

#include "meta/transactions.h"
#include "store/engine/local_store.h"
#include "store/protocol/durable_offset.h"

namespace varve::store {

// What a comparison of a store with the durable offsets of its previous process has shown.
struct StartupFinding {
  // Set if the store may lack any of its objects and fragments. It completes "since ...".
  std::optional<std::string> loss_cause;
  // Nothing shows a loss, but the previous release has recorded too little to rule one out.
  bool is_loss_precautionary = false;
  // How much of the previous process's work the store has. Empty if it has lost any of that, or of
  // what an earlier start had found.
  std::optional<DurableOffset> recovered_offset;
  // Of the shard's WriteMarkRecord, which the check has written.
  meta::Revision record_revision{};
};

// Keeps clients from recording further offsets of the process that published record, and compares
// store with those that etcd has. Also tells store which of its put marks and pack ids it may use.
// gc_epoch was read with record. After kUnavailable, read both again and repeat the call.
Task<Result<StartupFinding>> check_store_at_startup(meta::MetaStore& meta, ShardId shard_id,
                                                    LocalStore& store,
                                                    meta::Versioned<WriteMarkRecord> record,
                                                    GcEpoch gc_epoch);

}  // namespace varve::store
