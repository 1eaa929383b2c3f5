#pragma once

// The metadata journal is a copy of etcd's keys on the nodes: see docs/architecture.md.
// Invariant: a node acts on a revision of etcd only after get_required_copy_count nodes have synced
// it, and a recovery seals all but fewer than that many nodes. So the newest journal among the
// sealed nodes has every change that was acted on, and the former etcd gets no more journaled.

#include "meta/journal/journal_messages.pb.h"
#include "meta/recovery_count.h"
#include "rpc/method.h"

namespace varve::meta {

// Served on NodeRecord::control_address, from before the node uses etcd.
inline constexpr rpc::Method sync_journal_method{0x0120};      // SyncJournalRequest
inline constexpr rpc::Method describe_journal_method{0x0121};  // DescribeJournalRequest
inline constexpr rpc::Method read_journal_method{0x0122};      // ReadJournalRequest
inline constexpr rpc::Method recover_method{0x0123};           // RecoverRequest

// A holder responds to sync_journal_method after this time at the latest.
inline constexpr Duration max_sync_wait = 1s;

// node_count includes removed nodes, so the result never falls.
inline size_t get_required_copy_count(size_t node_count) {
  return std::clamp<size_t>((node_count + 1) / 2, 1, 3);
}

// Orders all states that etcd has had.
struct JournalPosition {
  RecoveryCount recovery_count{};
  Revision revision{};  // Zero if there is no journal.

  auto operator<=>(const JournalPosition&) const = default;
};

}  // namespace varve::meta
