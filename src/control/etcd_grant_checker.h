#pragma once

#include <functional>

#include "control/grant_cache.h"

namespace varve::control {

// Checks the grants in etcd for one server thread. It has no task of its own: revocations reach its
// connections through cache.
// Thread: the event loop of meta, which is that of thread_index.
class EtcdGrantChecker final : public exports::GrantChecker {
 public:
  EtcdGrantChecker(meta::MetaStore& meta, GrantCache& cache, size_t thread_index,
                   std::function<bool()> lacks_etcd)
      : meta_(meta),
        cache_(cache),
        thread_index_(thread_index),
        lacks_etcd_(std::move(lacks_etcd)) {}

  Task<Result<DiskId>> find_granted_disk(std::string client_name, std::string disk_name) override;
  Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) override;
  Task<Result<bool>> may_resume(std::string client_name, DiskId disk_id) override;
  Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) override;
  std::unique_ptr<exports::GrantUse> use_grant(std::string client_name, DiskId disk_id) override {
    return cache_.use_grant(thread_index_, {std::move(client_name), disk_id});
  }

 private:
  meta::MetaStore& meta_;
  GrantCache& cache_;
  const size_t thread_index_;
  const std::function<bool()> lacks_etcd_;
};

}  // namespace varve::control
