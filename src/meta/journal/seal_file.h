#pragma once

// The file "metadata_journal/seal" of a node's data directories.

#include "meta/recovery_count.h"
#include "runtime/file_system.h"

namespace varve::meta {

struct Seal {
  // The node uses no etcd, and acknowledges no revision, of a lower count.
  RecoveryCount recovery_count{};
  // A revision has been journaled since the node got these directories. Until then it may have
  // lost a copy that another node has relied on.
  bool has_joined = false;

  bool operator==(const Seal&) const = default;
};

std::string get_seal_path(const std::string& data_directory);
// Returns the default for damaged bytes.
Seal parse_seal(ByteSpan bytes);
// Returns the highest count of any directory, and has_joined of the first, which has the journal.
Task<Seal> load_seal(FileSystem& file_system, std::vector<std::string> data_directories);
// Fails unless the first directory has synced seal. The others get a copy if they work.
Task<Status> save_seal(FileSystem& file_system, std::vector<std::string> data_directories,
                       Seal seal);
// Writes only the others. Returns true if any has synced count.
Task<bool> save_seal_copies(FileSystem& file_system, std::vector<std::string> data_directories,
                            RecoveryCount count);

}  // namespace varve::meta
