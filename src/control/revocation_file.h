#pragma once

// The file "revoked_credentials" of a node's data directories: see docs/formats.md.

#include <set>

#include "meta/recovery_count.h"
#include "runtime/file_system.h"

namespace varve::control {

struct SavedRevocations {
  meta::RecoveryCount recovery_count{};  // Of the etcd from which the names were read.
  std::set<std::string> names;
};

// Returns no names for a missing file, and logs a damaged one.
Task<SavedRevocations> load_revocations(FileSystem& file_system, std::string directory);
// A crash leaves the former file or the new one.
Task<Status> save_revocations(FileSystem& file_system, std::string directory,
                              SavedRevocations revocations);

}  // namespace varve::control
