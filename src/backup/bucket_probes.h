#pragma once

#include "backup/bucket.h"

namespace varve::backup {

// Checks that the server honors If-None-Match and, if uses_locks, object lock, and that the
// credential may delete versions. HTTP lets a server ignore the headers that it does not know.
Task<Status> probe_bucket(Bucket& bucket, bool uses_locks);

}  // namespace varve::backup
