#pragma once

#include <map>

#include "backup/bucket.h"
#include "backup/encryption.h"
#include "backup/locations.h"
#include "base/hash.h"

namespace varve::backup {

inline constexpr size_t max_concurrent_request_count = 16;

struct StoredManifest {
  format::Manifest message;
  Hash hash;
};

// What the manifests from an index through header.number() yield.
struct BackupState {
  // Returns kDataLoss, and changes nothing, unless manifest is an index or follows this state.
  Status apply_manifest(const StoredManifest& manifest);
  // Returns the header of a successor that is not an index.
  format::Header make_next_header(WallTime now) const;
  uint64_t get_next_number() const { return header.number() + 1; }

  format::Header header;
  Hash hash;
  format::Index index;
  WallTime index_time;
  std::map<uint64_t, format::Point> points;  // By disk id.
  format::ProjectList project_list;
  std::map<PackId, format::PackEntry> packs;
};

// A manifest as it is stored. A retry sends the same bytes, so that it recognizes its own.
struct EncodedManifest {
  StoredManifest manifest;
  Buffer bytes;
};

// Returns the end of a lock that begins at now, unless settings use no locks.
std::optional<WallTime> compute_lock_end_time(const format::Settings& settings, WallTime now);
// Returns the oldest version of each key, which an overwrite or a delete marker cannot replace.
std::map<std::string, ObjectVersion> select_original_versions(const VersionListing& listing);

// Reads and appends the chain of manifests in a bucket, and reads frames. An object that is missing
// or damaged is kDataLoss. Thread: one event loop.
class Repository {
 public:
  Repository(Bucket& bucket, const Key& master_key) : bucket_(bucket), master_key_(master_key) {}

  Bucket& get_bucket() const { return bucket_; }
  const Key& get_master_key() const { return master_key_; }

  // Writes the first manifest. Returns kAlreadyExists if the bucket has a backup.
  Task<Status> initialize(format::Settings settings);

  // Returns the numbers above after_number, in ascending order.
  Task<Result<std::vector<uint64_t>>> list_manifests(uint64_t after_number);
  // Returns those of the newest valid manifest.
  Task<Result<format::Settings>> read_settings();
  // Advances state, which may be empty, to the newest manifest.
  Task<Status> update_state(BackupState& state);
  // Returns the state of the newest manifest at or before time, or kOutOfRange. Unlike
  // update_state, it skips the invalid manifests that the result does not depend on.
  Task<Result<BackupState>> read_state_at(WallTime time);
  // Calls visit for each number from first through last, in order.
  Task<Status> visit_manifests(uint64_t first, uint64_t last,
                               std::function<Status(const StoredManifest&)> visit);
  Task<Result<StoredManifest>> read_manifest(uint64_t number);

  EncodedManifest encode_manifest(format::Manifest message) const;
  // Returns kAborted if another writer has taken the number, or a later one. After any other error,
  // the manifest may be committed.
  Task<Status> commit_manifest(EncodedManifest encoded);
  // Appends the final manifest, unless it exists, and advances state to it.
  Task<Status> commit_final_manifest(BackupState& state);

  Task<Result<ObjectId>> find_object(std::string key);
  // frames are ascending and in one pack. One request reads them, with the gaps between them.
  Task<Result<std::vector<Buffer>>> read_frames(std::vector<FrameLocation> frames);

 private:
  Task<Result<Buffer>> read_object(std::string key, std::optional<ByteRange> range);
  // numbers is not empty.
  Task<Result<format::Header>> read_last_valid_header(std::span<const uint64_t> numbers);
  Task<Status> advance_state(BackupState& state, uint64_t number);
  void cache_version(ObjectId id);

  Bucket& bucket_;
  Key master_key_;
  std::map<std::string, std::string> version_ids_;  // A bounded cache of original versions.
};

}  // namespace varve::backup
