#pragma once

#include "disk/catalog/catalog.h"
#include "disk/catalog/recovery_clone.pb.h"
#include "disk/operations/disk_creator.h"

// A disk that has lost acknowledged writes is sealed: it is deleted, and cannot be undeleted, so no
// later write takes the sequence number of a lost one. A clone with another id continues it.
namespace varve::disk {

inline constexpr const char* recovery_clone_key_prefix = "recovery_clones/";
std::string get_recovery_clone_key(DiskId sealed_disk_id);

// Commits disk as sealed, and records its RecoveryClone unless it was deleted or temporary. Its
// owner must be fenced. kAborted means that the record has changed.
Task<Status> seal_disk(ServerContext& context, VersionedDisk disk, StreamId lost_stream_id,
                       meta::OperationGuard guard);

// True while its clone is pending or it has a snapshot. Nobody asked to delete a sealed disk, so it
// must not expire before that.
Task<Result<bool>> is_sealed_disk_needed(meta::MetaStore& meta, DiskId id);

// The result is not stale.
Task<Result<std::vector<RecoveryClone>>> list_recovery_clones(meta::MetaStore& meta);

// Returns the clone, which it creates unless an earlier call has, or nullopt if the sealed disk has
// been purged. The caller removes the RecoveryClone afterwards.
Task<Result<std::optional<DiskRecord>>> create_recovery_clone(ServerContext& context,
                                                              DiskCreator& creator,
                                                              RecoveryClone clone, std::string name,
                                                              meta::OperationGuard guard);

}  // namespace varve::disk
