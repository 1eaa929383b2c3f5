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
  DiskId id{};  // Zero selects a random one.
};

Status check_disk_size(uint64_t size_bytes);

// Creates empty disks, clones and images. Concurrent creations share etcd transactions.
// Thread: the event loop of server.
class DiskCreator {
 public:
  explicit DiskCreator(DiskServer& server) : server_(server), context_(server.get_context()) {}

  Task<Result<DiskRecord>> create_disk(NewDisk disk, meta::OperationGuard guard);

 private:
  Task<Result<history::Checkpoint>> write_initial_checkpoint(NewDisk& disk,
                                                             store::ObjectWriter& writer);
  Task<Status> try_create_disk(NewDisk& disk, DiskRecord& record,
                               const meta::OperationGuard& guard);

  DiskServer& server_;
  ServerContext& context_;
  meta::CommitBatcher creations_{context_.meta};
};

}  // namespace varve::disk
