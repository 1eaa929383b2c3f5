#pragma once

#include <map>
#include <memory>

#include "backup/bucket.h"
#include "backup/format.pb.h"

// What a restore needs from the cluster that it fills. Thread: one event loop.
namespace varve::backup {

// The progress of a restore, which the cluster records with a disk.
struct RestoreTag {
  bool operator==(const RestoreTag&) const = default;

  uint64_t backup_id = 0;
  uint64_t disk_id = 0;     // In the backup.
  uint64_t generation = 0;  // Of the point that the disk has received completely, or zero.
};

struct TargetDisk {
  uint64_t size_bytes = 0;
  std::optional<RestoreTag> tag;
};

// Calls may be concurrent.
class DiskWriter {
 public:
  virtual ~DiskWriter() = default;

  virtual Task<Status> write_bytes(uint64_t offset, Buffer bytes) = 0;
  virtual Task<Status> write_zeros(ByteRange range) = 0;
  virtual Task<> close_disk() = 0;
};

// A restore writes to staging disks, which no client is granted, and then clones them.
class Target {
 public:
  virtual ~Target() = default;

  // Returns the live disks and images of all projects, by name, without the temporary ones.
  virtual Task<Result<std::map<std::string, TargetDisk>>> list_disks() = 0;
  // Returns whether a disk has been written, resized or rewound since its creation.
  virtual Task<Result<bool>> has_disk_changed(std::string name) = 0;
  // The cluster hides a temporary disk, and purges it when it has been abandoned.
  virtual Task<Status> create_staging_disk(std::string name, uint64_t size_bytes, RestoreTag tag,
                                           bool is_temporary) = 0;
  // Creates a temporary staging disk from an image of at most size_bytes.
  virtual Task<Status> clone_image(std::string image_name, std::string name,
                                   uint64_t size_bytes) = 0;
  virtual Task<Status> grow_disk(std::string name, uint64_t size_bytes) = 0;
  virtual Task<Status> set_tag(std::string name, RestoreTag tag) = 0;
  virtual Task<Status> delete_disk(std::string name) = 0;
  virtual Task<Result<std::unique_ptr<DiskWriter>>> open_disk(std::string name) = 0;

  // Atomically creates disk, with its settings and tag, from the contents of the staging disk.
  virtual Task<Status> publish_disk(std::string staging_name, format::Disk disk,
                                    RestoreTag tag) = 0;
  // Each succeeds if its result already exists.
  virtual Task<Status> create_project(std::string name) = 0;
  virtual Task<Status> create_group(std::string name, std::vector<std::string> disk_names) = 0;
  // Keeps a quota that the project already has.
  virtual Task<Status> set_quota(format::Project project) = 0;
};

}  // namespace varve::backup
