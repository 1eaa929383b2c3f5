#pragma once

// The keys through which recoveries and nodes agree on the recovery count. They have a key prefix
// of their own, outside that of every count. In these functions, store has that prefix.

#include "meta/recovery_count.h"

namespace varve::meta {

// Returns a count above known_count and above every earlier result in this etcd.
Task<Result<RecoveryCount>> reserve_recovery_count(MetaStore& store, RecoveryCount known_count);
// Tells the nodes that etcd has all keys of count.
Task<Status> publish_recovery_count(MetaStore& store, RecoveryCount count);
// Returns the highest published count.
Task<Result<RecoveryCount>> read_recovery_count(MetaStore& store);
// Returns the published count once etcd responds with min_count or a higher one.
Task<RecoveryCount> wait_for_recovery_count(MetaStore& store, RecoveryCount min_count,
                                            bool logs_wait = true);

}  // namespace varve::meta
