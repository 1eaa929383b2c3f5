#pragma once

#include "disk/server/disk_server.h"
#include "meta/commit_batcher.h"
#include "meta/operation_guard.h"

namespace varve::disk {

struct NewDisk {
  std::string name;
  DiskSettings settings;
  bool is_image = false;
  bool is_temporary = false;
  // A size in bytes for an empty disk, or the state to clone.
  std::variant<uint64_t, DiskVersion> source;
  DiskId id{};                   // Zero selects a random one.
  bool replaces_source = false;  // Then it does not count against its project's quota once more.
};

Status check_disk_size(uint64_t size_bytes);

// Creates empty disks, clones and images. Concurrent creations share etcd transactions.
// Thread: the event loop of server.
class DiskCreator {
 public:
  explicit DiskCreator(DiskServer& server) : server_(server), context_(server.get_context()) {}

  Task<Result<DiskRecord>> create_disk(NewDisk disk, meta::OperationGuard guard);

 private:
  struct Creation;

  Task<Result<history::Checkpoint>> write_initial_checkpoint(Creation& creation,
                                                             store::ObjectWriter& writer);
  // Returns the revision of the project's record.
  Task<Result<meta::Revision>> apply_quota(Creation& creation);
  Task<Status> try_create_disk(Creation& creation);

  DiskServer& server_;
  ServerContext& context_;
  meta::CommitBatcher creations_{context_.meta};
};

}  // namespace varve::disk
