#pragma once

#include "meta/revision_floor.h"
#include "runtime/runtime.h"

// Keeps a node's EtcdProgress across its restarts, in the file "etcd_progress" of a data directory.
namespace varve::meta {

inline constexpr const char* progress_file_name = "etcd_progress";

// Returns zeros if the file is missing, unreadable or damaged. The node's peers then stand in.
Task<EtcdProgress> load_progress(FileSystem& file_system, std::string directory);

// Syncs each change of floor within a fraction of a second, and never returns. No transaction waits
// for it, so that a node with a failed or stalled device can still change etcd.
Task<> save_progress_continually(FileSystem& file_system, std::string directory,
                                 const RevisionFloor& floor);

}  // namespace varve::meta
