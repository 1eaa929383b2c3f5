#pragma once

#include "meta/operation_guard.h"
#include "meta/recovery_count.h"

// A forced recovery of etcd can revive a revoked grant or token, and undo a change that kept data,
// such as a longer retention. So grants, tokens, expiry and collection wait until an administrator
// has confirmed the recovered state.
namespace varve::meta {

// Only the import of a forced recovery creates it, before any node uses that recovery count.
inline constexpr const char* unconfirmed_recovery_key = "unconfirmed_recovery";
// The RecoveryCount of the latest forced recovery, in decimal. Only from cluster version 4 on.
inline constexpr const char* forced_recovery_count_key = "forced_recovery_count";

// Returns kFailedPrecondition while the key exists. It reads nothing if known_revision, any
// revision that meta has returned, shows that etcd has never been recovered.
Task<Status> check_recovery_is_confirmed(MetaStore& meta, Revision known_revision);
// Succeeds also if no recovery awaits its confirmation.
Task<Status> confirm_recovery(MetaStore& meta, OperationGuard guard);

}  // namespace varve::meta
