#pragma once

#include "base/ids.h"
#include "base/safety_rule.h"
#include "meta/meta_store.h"

namespace varve::meta {

// The garbage collection epoch is the revision of this key: zero before the first cycle, and larger
// with every write to it. The roots of a cycle are those in etcd at exactly that revision.
inline constexpr const char* gc_epoch_key = "gc/epoch";

// A fold writes this key with a root that refers to a block that no store node has, and the
// controller with a suspected loss that no ledger records. It requests a check of references, and
// the health is degraded until that has ended.
inline constexpr const char* lost_block_key = "gc/requests/lost_block";

// Read this before the source of any root that is to be published. A stale value is safe: it only
// makes the publishing transaction fail.
inline Task<Result<GcEpoch>> read_gc_epoch(MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await meta.get(gc_epoch_key));
  co_return static_cast<GcEpoch>(entry.revision);
}

// Every transaction that publishes a root calls this with the epoch under which its work began.
inline void require_gc_epoch(Transaction& transaction, GcEpoch epoch) {
  // A later cycle has roots that lack the work's objects, and has not seen them put.
  if (!is_rule_enforced("gc.publish_requires_epoch")) return;
  transaction.require_revision(gc_epoch_key, static_cast<Revision>(epoch));
}

}  // namespace varve::meta
