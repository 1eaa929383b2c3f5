#pragma once

#include "backup/cluster/cluster_access.h"
#include "backup/source.h"

namespace varve::backup {

// Finds changes with the admin API, and reads them from past states over NBD.
class ClusterSource : public Source {
 public:
  explicit ClusterSource(ClusterAccess cluster) : cluster_(std::move(cluster)) {}

  std::string get_cluster_id() const override { return cluster_.cluster_id; }
  Task<Result<WallTime>> read_cluster_time() override;
  Task<Result<SourceCatalog>> read_catalog() override;
  Task<Result<bool>> record_manifest(format::Header last_header, uint64_t number) override;
  Task<Result<bool>> has_existed_at(WallTime time) override;
  Task<Result<bool>> has_disk(format::Disk disk) override;
  Task<Result<uint64_t>> read_last_sequence(format::Disk disk) override;
  Task<Status> fold_writes(format::Disk disk, uint64_t sequence) override;
  Task<Result<std::vector<uint64_t>>> select_cut(std::vector<format::Disk> disks) override;
  Task<Result<WallTime>> read_entry_time(format::Disk disk, uint64_t sequence) override;
  Task<Result<std::unique_ptr<SourceState>>> open_state(format::Point point,
                                                        std::optional<format::Point> base) override;

 private:
  ClusterAccess cluster_;
  bool has_version_4_ = false;  // As of the last catalog.
};

}  // namespace varve::backup
