#pragma once

#include <deque>
#include <functional>
#include <map>

#include "backup/bucket.h"
#include "simulator/simulator.h"

namespace varve::backup {

// A versioned S3 bucket with object lock, in simulated time.
class MemoryBucket : public Bucket {
 public:
  struct Version {
    std::string id;
    std::optional<Buffer> contents;  // Absent for a delete marker.
    WallTime modified_time;
    WallTime lock_end_time = {};
  };

  explicit MemoryBucket(simulator::Simulator& simulator) : simulator_(simulator) {}

  WallTime get_time() const { return simulator_.get_wall_time() + clock_offset; }

  void add_version(const std::string& key, std::optional<Buffer> contents) {
    objects[key].push_front({std::to_string(++version_count_), std::move(contents), get_time()});
  }

  // Adds a version that listings show as the oldest, as a client of MinIO can.
  void add_backdated_version(const std::string& key, Buffer contents) {
    objects[key].push_back({std::to_string(++version_count_), std::move(contents), WallTime()});
  }

  uint64_t get_stored_bytes() const {
    uint64_t byte_count = 0;
    for (const auto& [key, versions] : objects) {
      for (const Version& version : versions)
        byte_count += version.contents.value_or(Buffer()).size();
    }
    return byte_count;
  }

  // What a thief of the credential can do.
  void delete_unlocked_versions() {
    for (auto& [key, versions] : objects) {
      std::erase_if(versions,
                    [&](const Version& version) { return version.lock_end_time <= get_time(); });
    }
  }

  std::string get_location() const override { return location; }

  Task<Result<std::string>> put_object(std::string key, Buffer contents,
                                       PutOptions options) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(key));
    std::deque<Version>& versions = objects[key];
    if (options.requires_absent_key && !versions.empty() && versions.front().contents)
      co_return absl::AlreadyExistsError(key);
    add_version(key, Buffer::copy_from(contents));
    if (!ignores_locks) versions.front().lock_end_time = options.lock_end_time.value_or(WallTime());
    const std::string id = versions.front().id;
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(key));
    co_return id;
  }

  Task<Result<Buffer>> get_object(ObjectId id, std::optional<ByteRange> range) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(id.key));
    const Version* version = find_version(id);
    if (version == nullptr || !version->contents) co_return Status(missing_version_code, id.key);
    Buffer bytes = Buffer::copy_from(*version->contents);
    if (range) {
      bytes = bytes.slice(std::min(range->offset, bytes.size()));
      bytes = bytes.slice(0, std::min(range->length, bytes.size()));
    }
    downloaded_bytes += bytes.size();
    co_return bytes;
  }

  Task<Result<VersionListing>> list_versions(std::string prefix, std::string after_key) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(prefix));
    VersionListing listing{.server_time = get_time() + listing_time_offset};
    for (auto entry = objects.lower_bound(std::max(prefix, after_key));
         entry != objects.end() && entry->first.starts_with(prefix); ++entry) {
      if (entry->first == after_key) continue;
      for (const Version& version : entry->second) {
        listing.versions.push_back({{entry->first, version.id},
                                    version.contents.value_or(Buffer()).size(),
                                    version.modified_time,
                                    !version.contents});
      }
    }
    co_return listing;
  }

  Task<Status> delete_version(ObjectId id) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(id.key));
    const Version* version = find_version(id);
    if (refuses_deletions || (version != nullptr && version->lock_end_time > get_time()))
      co_return absl::PermissionDeniedError("the version is locked");
    std::erase_if(objects[id.key], [&](const Version& other) { return other.id == id.version_id; });
    if (objects[id.key].empty()) objects.erase(id.key);
    co_return co_await pass_network(id.key);
  }

  Task<Result<WallTime>> get_lock_end_time(ObjectId id) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(id.key));
    const Version* version = find_version(id);
    co_return version == nullptr ? WallTime() : version->lock_end_time;
  }

  Task<Status> extend_lock(ObjectId id, WallTime end_time) override {
    VARVE_CO_RETURN_IF_ERROR(co_await pass_network(id.key));
    Version* version = find_version(id);
    if (version == nullptr) co_return absl::NotFoundError(id.key);
    if (end_time < version->lock_end_time)
      co_return absl::PermissionDeniedError("a lock cannot be shortened");
    version->lock_end_time = end_time;
    co_return co_await pass_network(id.key);
  }

  std::map<std::string, std::deque<Version>> objects;  // The newest version first.
  // Is called for each request, and again for the response to a change.
  std::function<bool(const std::string& key)> should_fail = [](const std::string&) {
    return false;
  };
  std::string location = "bucket/";
  Duration clock_offset{};
  Duration listing_time_offset{};  // As by a proxy that sets the header Date.
  StatusCode missing_version_code = StatusCode::kNotFound;
  bool ignores_locks = false;
  bool refuses_deletions = false;
  uint64_t message_count = 0;
  uint64_t downloaded_bytes = 0;

 private:
  Task<Status> pass_network(std::string key) {
    ++message_count;
    co_await sleep_for(1ms * (1 + simulator_.get_driver().get_random() % 20));
    co_return should_fail(key) ? absl::UnavailableError("injected bucket failure") : Status();
  }

  Version* find_version(const ObjectId& id) {
    const auto entry = objects.find(id.key);
    if (entry == objects.end()) return nullptr;
    const auto version = std::ranges::find(entry->second, id.version_id, &Version::id);
    return version == entry->second.end() ? nullptr : &*version;
  }

  simulator::Simulator& simulator_;
  uint64_t version_count_ = 0;
};

}  // namespace varve::backup
