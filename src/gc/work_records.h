#pragma once

#include "base/ids.h"
#include "gc/gc_records.pb.h"
#include "meta/meta_store.h"

// The roots and findings of a cycle in etcd: a set of records that only grows while the cycle is
// open.
namespace varve::gc {

// Returns kAborted if a newer epoch has begun. After any error a part of work may be saved.
Task<Status> save_work(meta::MetaStore& meta, GcEpoch epoch, GcWorkRecord work);
// Returns everything that was saved for epoch until revision, possibly with duplicates.
Task<Result<GcWorkRecord>> load_work(meta::MetaStore& meta, GcEpoch epoch, meta::Revision revision);
// Removes the records of ended_epoch and all earlier ones.
Task<Status> remove_work(meta::MetaStore& meta, GcEpoch ended_epoch);

}  // namespace varve::gc
