#pragma once

#include "backup/cluster/cluster_access.h"
#include "backup/target.h"

namespace varve::backup {

// Restores with the admin API and NBD. The RestoreTag of a standby's disk is its label
// "restored-from", and that of any other disk is in its record.
class ClusterTarget : public Target {
 public:
  explicit ClusterTarget(ClusterAccess cluster) : cluster_(std::move(cluster)) {}

  Task<Result<std::map<std::string, TargetDisk>>> list_disks() override;
  Task<Result<TargetDisk>> read_disk(std::string name) override;
  std::string make_temporary_name(std::string_view disk_name) const override;
  Task<Status> create_staging_disk(std::string name, uint64_t size_bytes,
                                   bool is_temporary) override;
  Task<Status> clone_image(std::string image_name, std::string name, uint64_t size_bytes) override;
  Task<Status> grow_disk(std::string name, uint64_t size_bytes) override;
  Task<Status> set_tag(std::string name, RestoreTag tag, StandbyProgress progress) override;
  Task<Status> delete_disk(std::string name) override;
  Task<Result<std::unique_ptr<DiskWriter>>> open_disk(std::string name,
                                                      uint64_t& sent_write_count) override;
  Task<Status> publish_disk(std::string staging_name, std::optional<DiskPosition> position,
                            format::Disk disk, RestoreTag tag, uint64_t image_id) override;
  Task<Status> create_project(std::string name) override;
  Task<Status> create_group(std::string name, std::vector<std::string> disk_names) override;
  Task<Status> set_quota(format::Project project) override;

 private:
  Task<Status> apply_change(admin::Change change);

  ClusterAccess cluster_;
  bool has_version_4_ = false;  // As of the last listing of disks.
};

}  // namespace varve::backup
