#pragma once

#include <map>

#include "backup/backup_clock.h"
#include "backup/bucket.h"
#include "backup/encryption.h"
#include "backup/locations.h"
#include "base/hash.h"
#include "runtime/semaphore.h"

namespace varve::backup {

inline constexpr size_t max_concurrent_request_count = 16;

struct StoredManifest {
  format::Manifest message;
  Hash hash;
};

// What the versions of one manifest's key have for this backup. If both members are empty, they all
// belong to other backups or shards.
struct ManifestVersions {
  uint64_t number = 0;
  std::vector<StoredManifest> manifests;  // Distinct, in the server's order from the oldest.
  Status damage;                          // Of a version that is not authentic.
};

struct ObjectListing {
  // In the server's order from the oldest, without delete markers. No element is empty.
  std::map<std::string, std::vector<ObjectVersion>> versions_by_key;
  WallTime server_time;
};

// True for an object that is missing, damaged or forged.
bool is_invalid_object_error(const Status& status);
Status make_missing_object_error(std::string_view key);

// Selects the genuine versions of a shard's objects by their contents. The bucket's credential can
// add versions to any key, at any position of a listing, and copy authentic objects from other
// prefixes. Thread: one event loop.
class VersionResolver {
 public:
  // Returns true to end the visit.
  using ManifestVisitor = std::function<bool(ManifestVersions)>;

  VersionResolver(Bucket& bucket, const Key& master_key, uint32_t shard_index, BackupClock& clock)
      : bucket_(bucket), master_key_(master_key), shard_index_(shard_index), clock_(clock) {}

  Task<Result<ObjectListing>> list_objects(std::string prefix, std::string after_key = {});
  // Returns the numbers above after_number that have any version, in ascending order.
  Task<Result<std::vector<uint64_t>>> list_manifests(uint64_t after_number);
  // The result may be cached, and is not empty.
  Task<Result<std::vector<std::string>>> find_version_ids(std::string key);

  // Selects the backup whose manifests were written to this location. If there is none, it reads
  // all manifests, and fails unless they belong to one backup.
  Task<Status> identify_backup();

  // These two ignore the manifests of other shards and, once it is identified, of other backups.
  Task<Result<ManifestVersions>> read_manifest_versions(uint64_t number);
  // Visits numbers from the last to the first.
  Task<Status> visit_backwards(std::span<const uint64_t> numbers, ManifestVisitor visit);

  // frames are ascending and in one pack. One request reads them, with the gaps between them.
  Task<Result<std::vector<Buffer>>> read_frames(std::vector<FrameLocation> frames);
  Task<Result<Buffer>> read_version(ObjectId id, std::optional<ByteRange> range = {});

 private:
  Task<Result<StoredManifest>> read_manifest_version(ObjectId id);
  std::vector<std::string> cache_versions(const std::vector<ObjectVersion>& versions);

  Bucket& bucket_;
  Key master_key_;
  uint32_t shard_index_;
  BackupClock& clock_;
  std::optional<uint64_t> backup_id_;
  std::optional<uint32_t> foreign_shard_index_;  // Of a manifest that has been ignored.
  Semaphore identification_mutex_{1};
  // Both caches are bounded.
  std::map<std::string, std::vector<std::string>> version_ids_;
  std::set<std::pair<uint64_t, std::string>> foreign_versions_;  // Manifest number and version id.
};

}  // namespace varve::backup
