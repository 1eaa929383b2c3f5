#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "exports/grant_checker.h"
#include "runtime/task_group.h"

namespace varve::control {

// The grants that etcd has confirmed to a node, and that it has watched ever since. Thread: any.
struct HeldGrants {
  using Key = std::pair<std::string, DiskId>;

  std::mutex mutex;
  std::multiset<Key> keys;
};

// Keeps watching a grant for a minute after its last connection has closed, and throughout an
// outage of etcd. Without etcd, a gateway may resume under it, and is then subject to revocation as
// if it had stayed connected.
// Thread: that of checker; the constructor starts no task, and may run on another.
class HoldingGrantChecker final : public exports::GrantChecker {
 public:
  HoldingGrantChecker(std::unique_ptr<exports::GrantChecker> checker,
                      std::shared_ptr<HeldGrants> held_grants, std::function<bool()> lacks_etcd)
      : checker_(std::move(checker)),
        held_grants_(std::move(held_grants)),
        lacks_etcd_(std::move(lacks_etcd)) {}

  Task<Result<DiskId>> find_granted_disk(std::string client_name, std::string disk_name) override {
    return checker_->find_granted_disk(std::move(client_name), std::move(disk_name));
  }
  Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) override {
    return checker_->is_granted(std::move(client_name), disk_id);
  }
  Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) override {
    return checker_->list_granted_names(std::move(client_name));
  }
  Task<Result<bool>> may_resume(std::string client_name, DiskId disk_id) override;
  Task<> wait_until_revoked(std::string client_name, DiskId disk_id) override;

 private:
  // Each connection shares the ownership of its grant's Hold, which is when the last one closed.
  using Hold = std::shared_ptr<MonotonicTime>;

  Task<> hold_grant(HeldGrants::Key key);
  Task<> watch_confirmed_grant(HeldGrants::Key key);

  const std::unique_ptr<exports::GrantChecker> checker_;
  const std::shared_ptr<HeldGrants> held_grants_;
  const std::function<bool()> lacks_etcd_;
  std::map<HeldGrants::Key, Hold> holds_;
  std::set<HeldGrants::Key> unconfirmed_keys_;  // A connection has resumed without etcd.
  TaskGroup tasks_;
};

}  // namespace varve::control
