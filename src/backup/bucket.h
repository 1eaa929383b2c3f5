#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace varve::backup {

// The id of every version in a bucket without versioning.
inline constexpr const char* unversioned_id = "null";

// An empty version_id selects the newest version of key.
struct ObjectId {
  std::string key;
  std::string version_id = {};
};

struct ObjectVersion {
  ObjectId id;
  uint64_t size_bytes = 0;
  WallTime modified_time;  // By the server's clock.
  bool is_delete_marker = false;
};

struct VersionListing {
  // By key. The versions of one key that are not delete markers are in order, newest first.
  std::vector<ObjectVersion> versions;
  WallTime server_time;
};

struct PutOptions {
  // Fails with kAlreadyExists if the key's newest version exists and is not a delete marker.
  bool requires_absent_key = false;
  // Until then nobody can delete the version. The key can still get newer versions.
  std::optional<WallTime> lock_end_time;
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// The subset of S3 that a backup uses. A failed change may have been applied, or be applied later.
// Thread: one event loop.
class Bucket {
 public:
  virtual ~Bucket() = default;

  // Names the bucket and the prefix.
  virtual std::string get_location() const = 0;
  // Returns the id of the new version.
  virtual Task<Result<std::string>> put_object(std::string key, Buffer contents,
                                               PutOptions options) = 0;
  // The result is shorter than range if the object ends within it.
  virtual Task<Result<Buffer>> get_object(ObjectId id, std::optional<ByteRange> range) = 0;
  // Lists all keys that start with prefix and are above after_key.
  virtual Task<Result<VersionListing>> list_versions(std::string prefix, std::string after_key) = 0;
  virtual Task<Status> delete_version(ObjectId id) = 0;
  // Returns the Unix epoch for a version without a lock in compliance mode.
  virtual Task<Result<WallTime>> get_lock_end_time(ObjectId id) = 0;
  virtual Task<Status> extend_lock(ObjectId id, WallTime end_time) = 0;
};

}  // namespace varve::backup
