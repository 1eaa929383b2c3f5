#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/task.h"

namespace varve::exports {

// Tells which disks a client credential may use. No result is stale. Thread: one event loop.
class GrantChecker {
 public:
  virtual ~GrantChecker() = default;

  // Returns the id of the disk or image that has disk_name, or zero unless it exists and is
  // granted.
  virtual Task<Result<DiskId>> find_granted_disk(std::string client_name,
                                                 std::string disk_name) = 0;
  virtual Task<Result<bool>> is_granted(std::string client_name, DiskId disk_id) = 0;
  // Like is_granted, but it may be as stale as wait_until_revoked is for an open connection.
  virtual Task<Result<bool>> may_resume(std::string client_name, DiskId disk_id) {
    return is_granted(std::move(client_name), disk_id);
  }
  // Returns the names for which find_granted_disk would return an id.
  virtual Task<Result<std::vector<std::string>>> list_granted_names(std::string client_name) = 0;
  // Also returns if the grant was revoked before the call.
  virtual Task<> wait_until_revoked(std::string client_name, DiskId disk_id) = 0;
};

}  // namespace varve::exports
