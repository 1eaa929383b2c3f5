#pragma once

#include "meta/cluster/node_record.pb.h"
#include "meta/meta_store.h"

namespace varve::control {

// Fails if record lacks the store role although its node may hold objects, since no read or repair
// would ask it for them, or the log role although a recovery may need its batches. It waits through
// an etcd outage.
Task<Status> check_role_change(meta::MetaStore& meta, meta::NodeRecord record);

}  // namespace varve::control
