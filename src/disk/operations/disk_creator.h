#pragma once

#include "disk/server/disk_server.h"
#include "meta/commit_batcher.h"
#include "meta/operation_guard.h"

namespace varve::disk {

// Of a disk that a backup's restore creates. It gets exactly its settings, and no quota refuses it.
struct Restoration {
  std::string tag;
  DiskId source_image_id{};
};

struct NewDisk {
  std::string name;
  DiskSettings settings;
  bool is_image = false;
  bool is_temporary = false;
  // A size in bytes for an empty disk, or the state to clone.
  std::variant<uint64_t, DiskVersion> source;
  DiskId id{};                    // Zero selects a random one.
  bool replaces_source = false;   // Then it does not count against its project's quota once more.
  uint64_t clone_size_bytes = 0;  // Zero selects the size of the source.
  std::optional<Restoration> restoration = {};
  // If not zero, the clone's first sequence exceeds that of its source by this, instead of being 0.
  uint64_t sequence_offset = 0;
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
  // These two run concurrently.
  Task<Status> apply_quota(Creation& creation, bool is_retry);
  Task<Status> write_head(Creation& creation, history::Checkpoint checkpoint,
                          store::ObjectWriter& writer);
  Task<Status> try_create_disk(Creation& creation, bool is_retry);

  DiskServer& server_;
  ServerContext& context_;
  meta::CommitBatcher creations_{context_.meta};
};

}  // namespace varve::disk
