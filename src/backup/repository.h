#pragma once

#include "backup/version_resolver.h"

namespace varve::backup {

// What the manifests from an index through header.number() yield.
struct BackupState {
  // Returns kDataLoss, and changes nothing, unless manifest is an index or follows this state.
  Status apply_manifest(const StoredManifest& manifest);
  // Returns the header of a successor that is not an index.
  format::Header make_next_header(WallTime now) const;
  uint64_t get_next_number() const { return header.number() + 1; }
  bool is_moving_disk(uint64_t disk_id) const {
    return std::ranges::binary_search(header.moving_disk_ids(), disk_id);
  }

  format::Header header;
  Hash hash;
  format::Index index;
  WallTime index_time;
  WallTime catalog_time;                     // When the source had project_list.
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

// The newest state that valid manifests yield.
struct ValidState {
  BackupState state;
  // Unless it is OK, an invalid manifest may hide a newer state. It names the time of state.
  Status damage;
};

// Reads and appends the chain of manifests of one shard. An object that is missing or damaged is
// kDataLoss. Thread: one event loop.
class Repository {
 public:
  using ManifestObserver = std::function<void(const format::Manifest&)>;

  Repository(Bucket& bucket, const Key& master_key, uint32_t shard_index = 0)
      : bucket_(bucket),
        master_key_(master_key),
        resolver_(bucket, master_key, shard_index, clock_) {}

  Bucket& get_bucket() const { return bucket_; }
  const Key& get_master_key() const { return master_key_; }
  BackupClock& get_clock() { return clock_; }
  VersionResolver& get_resolver() { return resolver_; }

  // Writes the first manifest. Returns kAlreadyExists if the bucket has a backup.
  Task<Status> initialize(format::Settings settings);

  // Returns that of the newest valid manifest.
  Task<Result<format::Header>> read_last_header();
  // Advances state, which may be empty, to the newest manifest, or as far as it can. observe gets
  // each manifest that is applied.
  Task<Status> update_state(BackupState& state, ManifestObserver observe = {});
  // Selects the newest manifest at or before time, or returns kOutOfRange. Unlike update_state, it
  // skips the invalid manifests that the result does not depend on.
  Task<Result<ValidState>> read_valid_state_at(WallTime time);
  // Like read_valid_state_at, but damage is an error.
  Task<Result<BackupState>> read_state_at(WallTime time);
  // Returns the header of the last valid one of numbers at or before time, or kOutOfRange.
  Task<Result<format::Header>> find_header_at(std::span<const uint64_t> numbers, WallTime time);
  // Calls visit for each number from first through last, in order.
  Task<Status> visit_manifests(uint64_t first, uint64_t last,
                               std::function<Status(const StoredManifest&)> visit);
  Task<Result<StoredManifest>> read_manifest(uint64_t number);

  EncodedManifest encode_manifest(format::Manifest message) const;
  // Returns kAborted if another writer has taken the number, or a later one. An invalid manifest
  // counts as one of another writer, unless ignores_damage. After any other error, the manifest may
  // be committed.
  Task<Status> commit_manifest(EncodedManifest encoded, bool ignores_damage = false);
  // Ends the chain after its newest valid manifest, unless it has ended. Unless accepts_damage, it
  // fails if an invalid one follows that, since the final manifest would replace it for good.
  Task<Status> commit_final_manifest(bool accepts_damage = false);

  Task<Result<std::vector<Buffer>>> read_frames(std::vector<FrameLocation> frames) {
    return resolver_.read_frames(std::move(frames));
  }

 private:
  struct ChainEnd {
    std::optional<StoredManifest> last;  // The last valid manifest.
    Status damage;                       // Of the first invalid one after it.
  };
  enum class CommitState { absent, occupied, committed };

  Task<Result<ChainEnd>> read_chain_end(std::span<const uint64_t> numbers);
  // Replaces numbers by those of all manifests. The result has a valid one.
  Task<Result<ChainEnd>> list_chain(std::vector<uint64_t>& numbers);
  Task<Status> advance_state(BackupState& state, uint64_t number, ManifestObserver observe = {});
  // occupied means that the key has only versions that readers ignore. version_id is that of a put
  // of manifest, or empty.
  Task<Result<CommitState>> check_commit(const StoredManifest& manifest, std::string version_id,
                                         bool ignores_damage);

  Bucket& bucket_;
  Key master_key_;
  BackupClock clock_;
  VersionResolver resolver_;
};

}  // namespace varve::backup
