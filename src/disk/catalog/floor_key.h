#pragma once

#include "base/checksum.h"
#include "meta/meta_store.h"

namespace varve::disk {

// Returns the cluster's key for the checksums of floors, which the first caller creates and which
// never changes. Waits until etcd responds.
Task<ChecksumKey> read_or_create_floor_key(meta::MetaStore& meta);

}  // namespace varve::disk
