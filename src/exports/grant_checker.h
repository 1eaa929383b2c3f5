#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"

namespace varve::exports {

// One connection's use of a grant. A revocation completes only once every GrantUse of that grant is
// destroyed, so it must outlive everything that can acknowledge a request of the connection.
class GrantUse {
 public:
  virtual ~GrantUse() = default;

  virtual bool is_revoked() const = 0;
  virtual Task<> wait_until_revoked() = 0;
};

// Tells which disks a client credential may use. No result precedes a completed revocation.
// A grant that exists but is suspended gives kFailedPrecondition. Thread: one event loop.
class GrantChecker {
 public:
  virtual ~GrantChecker() = default;

  // Returns the id of the disk or image that has disk_name, or zero unless it exists and is
  // granted.
  virtual Task<Result<DiskId>> find_granted_disk(std::string client_name,
                                                 std::string disk_name) = 0;
  virtual Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) = 0;
  // Like is_granted, but needs no etcd if this node has read the grant before.
  virtual Task<Result<bool>> may_resume(std::string client_name, DiskId disk_id) {
    return is_granted(std::move(client_name), disk_id);
  }
  // Returns the names for which find_granted_disk would return an id.
  virtual Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) = 0;
  // Follows a successful check. The result is revoked already if the grant has been since.
  virtual std::unique_ptr<GrantUse> use_grant(std::string client_name, DiskId disk_id) = 0;
};

}  // namespace varve::exports
