#pragma once

#include "backup/cluster/cluster_access.h"
#include "backup/target.h"

namespace varve::backup {

// Restores with the admin API and NBD. A disk's RestoreTag is its label "restored-from".
class ClusterTarget : public Target {
 public:
  explicit ClusterTarget(ClusterAccess cluster) : cluster_(std::move(cluster)) {}

  Task<Result<std::map<std::string, TargetDisk>>> list_disks() override;
  Task<Result<bool>> has_disk_changed(std::string name) override;
  Task<Status> create_staging_disk(std::string name, uint64_t size_bytes, RestoreTag tag,
                                   bool is_temporary) override;
  Task<Status> clone_image(std::string image_name, std::string name, uint64_t size_bytes) override;
  Task<Status> grow_disk(std::string name, uint64_t size_bytes) override;
  Task<Status> set_tag(std::string name, RestoreTag tag) override;
  Task<Status> delete_disk(std::string name) override;
  Task<Result<std::unique_ptr<DiskWriter>>> open_disk(std::string name) override;
  Task<Status> publish_disk(std::string staging_name, format::Disk disk, RestoreTag tag) override;
  Task<Status> create_project(std::string name) override;
  Task<Status> create_group(std::string name, std::vector<std::string> disk_names) override;
  Task<Status> set_quota(format::Project project) override;

 private:
  Task<Status> apply_change(admin::Change change);

  ClusterAccess cluster_;
};

}  // namespace varve::backup
