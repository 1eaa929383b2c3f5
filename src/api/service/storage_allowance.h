#pragma once

#include <map>

#include "base/units.h"
#include "meta/cluster/node_context.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace varve::api {

// Bounds the bytes that the changes of a project's tokens leave in etcd, on all nodes together.
// Each project has a token bucket in etcd, from which a node withdraws small amounts in advance.
// The size of a response is known only afterwards, so a bucket can become negative.
// Thread: the event loop of context.
class StorageAllowance {
 public:
  static constexpr int64_t bytes_per_second = 32 * kibibyte;
  static constexpr int64_t max_burst_bytes = 16 * mebibyte;
  // For the audit record of a step, or an operation's records of one disk.
  static constexpr int64_t bytes_per_changed_disk = kibibyte;

  explicit StorageAllowance(meta::NodeContext context) : context_(context) {}

  // The refusal has the HTTP status 429.
  Task<Status> admit_change(std::string project_name);
  void charge_bytes(const std::string& project_name, size_t byte_count);
  // Removes the keys of the buckets that are full.
  Task<Status> remove_full_buckets();

 private:
  struct Account {
    int64_t balance_bytes = 0;  // Withdrawn, less charged.
    MonotonicTime refill_time;  // Until then the bucket is empty.
    Semaphore mutex{1};
  };

  // Pays the debt of the account, and makes its balance positive unless the bucket is empty.
  Task<Status> withdraw_bytes(std::string project_name);
  Task<> pay_debt(std::string project_name);

  meta::NodeContext context_;
  std::map<std::string, Account> accounts_;  // By project name.
  TaskGroup tasks_;
};

}  // namespace varve::api
