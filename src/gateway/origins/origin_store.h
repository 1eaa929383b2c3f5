#pragma once

#include "base/result.h"
#include "gateway/origins/origin_record.pb.h"
#include "runtime/task.h"

namespace varve::gateway {

// Keeps origin records for the next gateway of the same address. Thread: one event loop.
class OriginStore {
 public:
  virtual ~OriginStore() = default;

  // Replaces the record of that id, or deletes it if record has no attachment. The caller neither
  // cancels a call, nor overlaps two for one id.
  virtual Task<Status> save_record(OriginRecord record) = 0;
};

}  // namespace varve::gateway
