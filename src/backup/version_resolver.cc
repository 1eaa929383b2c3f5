#include "backup/version_resolver.h"

#include <fmt/ranges.h>

#include "base/message.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::backup {
namespace {

constexpr size_t max_cached_key_count = 500'000;

Result<std::vector<Buffer>> decode_frames(const Key& master_key,
                                          const std::vector<FrameLocation>& frames,
                                          const Buffer& bytes) {
  const std::string object_key = frames.front().pack.get_key();
  const Key key = derive_key(master_key, object_key);
  std::vector<Buffer> contents;
  for (const FrameLocation& frame : frames) {
    const size_t offset = frame.offset - frames.front().offset;
    if (offset + frame.size > bytes.size())
      return make_error(StatusCode::kDataLoss, "object '{}' is truncated", object_key);
    Result<Buffer> decoded = decode_frame(key, frame.offset, bytes.slice(offset, frame.size));
    if (!decoded.ok()) {
      return make_error(StatusCode::kDataLoss, "object '{}' is damaged: {}", object_key,
                        decoded.status());
    }
    contents.push_back(*std::move(decoded));
  }
  return contents;
}

}  // namespace

bool is_invalid_object_error(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsUnauthenticated(status) ||
         absl::IsUnimplemented(status);
}

Status make_missing_object_error(std::string_view key) {
  return make_error(StatusCode::kDataLoss, "object '{}' is missing from the bucket", key);
}

Task<Result<ObjectListing>> VersionResolver::list_objects(std::string prefix,
                                                          std::string after_key) {
  VARVE_CO_ASSIGN_OR_RETURN(VersionListing listing, co_await bucket_.list_versions(
                                                        std::move(prefix), std::move(after_key)));
  clock_.record_server_time(listing.server_time);
  ObjectListing objects{.server_time = listing.server_time};
  std::ranges::reverse(listing.versions);
  for (ObjectVersion& version : listing.versions) {
    if (version.is_delete_marker) continue;
    std::vector<ObjectVersion>& versions = objects.versions_by_key[version.id.key];
    if (!is_rule_enforced("backup.tries_each_version")) versions.clear();
    versions.push_back(std::move(version));
  }
  co_return objects;
}

std::vector<std::string> VersionResolver::cache_versions(
    const std::vector<ObjectVersion>& versions) {
  if (version_ids_.size() >= max_cached_key_count) version_ids_.clear();
  std::vector<std::string>& ids = version_ids_[versions.front().id.key];
  ids.clear();
  for (const ObjectVersion& version : versions) ids.push_back(version.id.version_id);
  return ids;
}

Task<Result<std::vector<uint64_t>>> VersionResolver::list_manifests(uint64_t after_number) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const ObjectListing listing,
      co_await list_objects(manifest_key_prefix, get_manifest_key(after_number)));
  std::vector<uint64_t> numbers;
  for (const auto& [key, versions] : listing.versions_by_key) {
    if (const std::optional<uint64_t> number = parse_manifest_key(key)) numbers.push_back(*number);
    cache_versions(versions);
  }
  co_return numbers;
}

Task<Result<std::vector<std::string>>> VersionResolver::find_version_ids(std::string key) {
  if (const auto cached = version_ids_.find(key); cached != version_ids_.end())
    co_return cached->second;
  VARVE_CO_ASSIGN_OR_RETURN(const ObjectListing listing, co_await list_objects(key));
  const auto entry = listing.versions_by_key.find(key);
  if (entry == listing.versions_by_key.end()) co_return make_missing_object_error(key);
  co_return cache_versions(entry->second);
}

Task<Result<Buffer>> VersionResolver::read_version(ObjectId id, std::optional<ByteRange> range) {
  Result<Buffer> bytes = co_await bucket_.get_object(id, range);
  if (bytes.ok() || is_transient_error(bytes.status())) co_return bytes;
  // Without the permission s3:ListBucket, Amazon S3 reports a missing version as forbidden.
  version_ids_.erase(id.key);
  VARVE_CO_ASSIGN_OR_RETURN(const auto version_ids, co_await find_version_ids(id.key));
  if (absl::IsNotFound(bytes.status()) || std::ranges::count(version_ids, id.version_id) == 0)
    co_return make_missing_object_error(id.key);
  co_return bytes;
}

Task<Result<StoredManifest>> VersionResolver::read_manifest_version(ObjectId id) {
  const Result<Buffer> bytes = co_await read_version(id);
  if (!bytes.ok()) {
    if (is_transient_error(bytes.status()) || absl::IsDataLoss(bytes.status()))
      co_return bytes.status();
    // The writer of a version can make it unreadable, as by encrypting it with a key of its own.
    co_return make_error(StatusCode::kDataLoss, "object '{}' is unreadable: {}", id.key,
                         bytes.status());
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer contents, decode_object(master_key_, id.key, *bytes));
  VARVE_CO_ASSIGN_OR_RETURN(auto message, parse_message<format::Manifest>(contents));
  co_return StoredManifest{std::move(message), compute_hash(*bytes)};
}

Task<Result<ManifestVersions>> VersionResolver::read_manifest_versions(uint64_t number) {
  const std::string key = get_manifest_key(number);
  ManifestVersions result{.number = number};
  Result<std::vector<std::string>> ids = co_await find_version_ids(key);
  if (absl::IsDataLoss(ids.status())) {
    result.damage = ids.status();
    co_return result;
  }
  VARVE_CO_RETURN_IF_ERROR(ids.status());
  std::erase_if(*ids,
                [&](const std::string& id) { return foreign_versions_.contains({number, id}); });
  for (const auto batch : split_into_slices(std::span(*ids), max_concurrent_request_count)) {
    std::vector<Task<Result<StoredManifest>>> reads;
    for (const std::string& id : batch) reads.push_back(read_manifest_version({key, id}));
    auto manifests = co_await wait_for_all(std::move(reads));
    for (size_t index = 0; index < batch.size(); ++index) {
      Result<StoredManifest>& manifest = manifests[index];
      if (is_invalid_object_error(manifest.status())) {
        result.damage.Update(manifest.status());
        continue;
      }
      VARVE_CO_RETURN_IF_ERROR(manifest.status());
      const format::Settings& settings = manifest->message.header().settings();
      if (settings.shard_index() != shard_index_) foreign_shard_index_ = settings.shard_index();
      if ((settings.shard_index() != shard_index_ ||
           (backup_id_ && settings.backup_id() != *backup_id_)) &&
          is_rule_enforced("backup.ignores_foreign_manifests")) {
        if (foreign_versions_.size() >= max_cached_key_count) foreign_versions_.clear();
        if (batch[index] != unversioned_id) foreign_versions_.emplace(number, batch[index]);
      } else if (std::ranges::count(result.manifests, manifest->hash, &StoredManifest::hash) == 0) {
        result.manifests.push_back(*std::move(manifest));
      }
    }
  }
  co_return result;
}

Task<Status> VersionResolver::visit_backwards(std::span<const uint64_t> numbers,
                                              ManifestVisitor visit) {
  // Most visits end at the first number.
  for (size_t batch_size = 1; !numbers.empty(); batch_size = max_concurrent_request_count) {
    std::vector<Task<Result<ManifestVersions>>> reads;
    for (; !numbers.empty() && reads.size() < batch_size;
         numbers = numbers.first(numbers.size() - 1))
      reads.push_back(read_manifest_versions(numbers.back()));
    for (Result<ManifestVersions>& versions : co_await wait_for_all(std::move(reads))) {
      VARVE_CO_RETURN_IF_ERROR(versions.status());
      if (visit(*std::move(versions))) co_return Status();
    }
  }
  co_return Status();
}

Task<Status> VersionResolver::identify_backup() {
  if (backup_id_) co_return Status();
  const Semaphore::Permit lock = co_await identification_mutex_.acquire();
  if (backup_id_) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, co_await list_manifests(0));
  std::set<uint64_t> backup_ids;
  Status damage;
  VARVE_CO_RETURN_IF_ERROR(co_await visit_backwards(numbers, [&](ManifestVersions versions) {
    damage.Update(versions.damage);
    for (const StoredManifest& manifest : versions.manifests) {
      const format::Header& header = manifest.message.header();
      if (header.location() == bucket_.get_location()) {
        backup_ids = {header.settings().backup_id()};
        return true;
      }
      backup_ids.insert(header.settings().backup_id());
    }
    return false;
  }));
  if (backup_ids.size() > 1) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'{}' has manifests of the backups {:016x}, and none records that it was "
                         "written there; copy the versions of one backup to another prefix",
                         bucket_.get_location(), fmt::join(backup_ids, ", "));
  }
  if (!backup_ids.empty()) {
    backup_id_ = *backup_ids.begin();
    co_return Status();
  }
  VARVE_CO_RETURN_IF_ERROR(damage);
  if (foreign_shard_index_ && shard_index_ == 0) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "'prefix' denotes shard {} of a backup; remove '{}' from it",
                         *foreign_shard_index_, get_shard_prefix(*foreign_shard_index_));
  }
  co_return absl::FailedPreconditionError(
      "the bucket has no backup; check the prefix, or run `varve backup init`");
}

Task<Result<std::vector<Buffer>>> VersionResolver::read_frames(std::vector<FrameLocation> frames) {
  const std::string key = frames.front().pack.get_key();
  const uint64_t offset = frames.front().offset;
  const ByteRange range{offset, frames.back().offset + frames.back().size - offset};
  VARVE_CO_ASSIGN_OR_RETURN(const auto version_ids, co_await find_version_ids(key));
  Status error;
  for (const std::string& version_id : version_ids) {
    const ObjectId id{key, version_id};
    const Result<Buffer> bytes = co_await read_version(id, range);
    Status status = bytes.status();
    if (status.ok()) {
      Result<std::vector<Buffer>> contents =
          co_await run_in_worker(std::bind_front(decode_frames, master_key_, frames, *bytes));
      status = contents.status();
      if (status.ok()) {
        if (const auto cached = version_ids_.find(key); cached != version_ids_.end())
          std::ranges::partition(cached->second, std::bind_front(std::equal_to(), version_id));
        co_return contents;
      }
    }
    // A version that could not be read may be the genuine one.
    if (error.ok() || absl::IsDataLoss(error)) error = status;
  }
  version_ids_.erase(key);
  co_return error;
}

}  // namespace varve::backup
