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

// Identifies the contents of a disk of the target. The sequence is zero until the disk is written,
// resized or rewound. After an accepted loss, another disk can have its name and its labels.
struct DiskPosition {
  uint64_t id = 0;
  uint64_t last_sequence = 0;
};

// What a standby's disk records besides its tag.
struct StandbyProgress {
  // Of the point whose blocks are being written. It equals that of the tag once they all are.
  uint64_t pending_generation = 0;
  DiskPosition position;  // The follower has sent every entry up to it.
};

struct TargetDisk {
  uint64_t size_bytes = 0;
  std::optional<RestoreTag> tag;
  uint64_t id = 0;
  bool is_tag_trusted = true;  // False if a token can have written it.
  std::optional<StandbyProgress> progress = {};
  uint64_t last_sequence = 0;  // Not set in a listing.
};

// Calls may be concurrent.
class DiskWriter {
 public:
  virtual ~DiskWriter() = default;

  virtual Task<Status> write_bytes(uint64_t offset, Buffer bytes) = 0;
  virtual Task<Status> write_zeros(ByteRange range) = 0;
  virtual Task<> close_disk() = 0;
};

// A restore writes to staging disks, which no client is granted, no token reaches and no quota
// limits, and then clones them.
class Target {
 public:
  virtual ~Target() = default;

  // Returns the live disks and images of all projects, by name, without the temporary ones.
  virtual Task<Result<std::map<std::string, TargetDisk>>> list_disks() = 0;
  virtual Task<Result<TargetDisk>> read_disk(std::string name) = 0;
  // Returns a new name for the temporary staging disk of a disk with disk_name.
  virtual std::string make_temporary_name(std::string_view disk_name) const = 0;
  // The cluster hides a temporary disk, and purges it when it has been abandoned.
  virtual Task<Status> create_staging_disk(std::string name, uint64_t size_bytes,
                                           bool is_temporary) = 0;
  // Creates a temporary staging disk from an image of at most size_bytes.
  virtual Task<Status> clone_image(std::string image_name, std::string name,
                                   uint64_t size_bytes) = 0;
  virtual Task<Status> grow_disk(std::string name, uint64_t size_bytes) = 0;
  virtual Task<Status> set_tag(std::string name, RestoreTag tag, StandbyProgress progress) = 0;
  virtual Task<Status> delete_disk(std::string name) = 0;
  // The writer increments sent_write_count for each request that may take a sequence number, also
  // for a repeated one.
  virtual Task<Result<std::unique_ptr<DiskWriter>>> open_disk(std::string name,
                                                              uint64_t& sent_write_count) = 0;

  // Atomically creates disk, with its settings and tag, from the contents of the staging disk,
  // whatever its project's quota. image_id is the target's id of its image, or zero. Without
  // position, it uses the latest contents.
  virtual Task<Status> publish_disk(std::string staging_name, std::optional<DiskPosition> position,
                                    format::Disk disk, RestoreTag tag, uint64_t image_id) = 0;
  // Each succeeds if its result already exists.
  virtual Task<Status> create_project(std::string name) = 0;
  // Completes a group that has only some of the disks.
  virtual Task<Status> create_group(std::string name, std::vector<std::string> disk_names) = 0;
  // Keeps a quota that the project already has.
  virtual Task<Status> set_quota(format::Project project) = 0;
};

}  // namespace varve::backup
