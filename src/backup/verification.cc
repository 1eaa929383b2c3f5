#include "backup/verification.h"

#include "backup/expiry.h"
#include "backup/pack_damage.h"
#include "base/parse.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::backup {
namespace {

constexpr size_t sampled_pack_count = 16;
constexpr size_t max_concurrent_pack_count = 6;

class Verification {
 public:
  explicit Verification(Repository& repository) : repository_(repository) {}

  Task<Result<VerificationReport>> run_checks(bool is_full) {
    VARVE_CO_ASSIGN_OR_RETURN(const format::Header last, co_await repository_.read_last_header());
    VARVE_CO_RETURN_IF_ERROR(co_await load_state());
    VARVE_CO_RETURN_IF_ERROR(
        co_await check_manifests(last.number() > state_.header.number() ? last : state_.header));
    VARVE_CO_RETURN_IF_ERROR(co_await check_presence());
    VARVE_CO_RETURN_IF_ERROR(co_await check_maps());
    if (state_.header.settings().uses_locks()) VARVE_CO_RETURN_IF_ERROR(co_await check_locks());
    VARVE_CO_RETURN_IF_ERROR(co_await check_contents(is_full));
    report_.problems.assign(problems_.begin(), problems_.end());
    co_return report_;
  }

 private:
  // Returns the errors that are not about the backup's contents.
  Status record_damage(const Status& status) {
    if (!is_invalid_object_error(status)) return status;
    // The error of the newest state repeats that of its manifest, and adds a time.
    const std::string message(status.message());
    const auto next = problems_.lower_bound(message);
    if (next == problems_.end() || !next->starts_with(message)) problems_.insert(message);
    return {};
  }

  Task<Status> load_state() {
    Result<ValidState> valid = co_await repository_.read_valid_state_at(WallTime::max());
    if (!valid.ok()) co_return record_damage(valid.status());
    state_ = std::move(valid->state);
    co_return record_damage(valid->damage);
  }

  Task<Status> check_manifests(format::Header last) {
    uint64_t number = last.first_number();
    std::optional<Hash> previous_hash;
    const auto check_manifest = [&](const StoredManifest& manifest) {
      if (previous_hash &&
          manifest.message.header().previous_hash() != serialize_hash(*previous_hash)) {
        problems_.insert(
            fmt::format("object '{}' does not follow its predecessor", get_manifest_key(number)));
      }
      for (const format::PackEntry& entry : manifest.message.packs())
        pack_sizes_[PackId::decode(entry.pack())] = entry.size_bytes();
      if (number >= state_.header.index_number()) manifest_hashes_[number] = manifest.hash;
      previous_hash = manifest.hash;
      ++number;
      ++report_.manifest_count;
      return Status();
    };
    for (; number <= last.number(); ++number, previous_hash.reset()) {
      VARVE_CO_RETURN_IF_ERROR(record_damage(
          co_await repository_.visit_manifests(number, last.number(), check_manifest)));
    }
    co_return Status();
  }

  Task<Status> check_presence() {
    VARVE_CO_ASSIGN_OR_RETURN(ObjectListing listing,
                              co_await repository_.get_resolver().list_objects(pack_key_prefix));
    server_time_ = listing.server_time;
    for (const auto& [pack, size_bytes] : pack_sizes_) {
      ++report_.pack_count;
      report_.pack_bytes += size_bytes;
      const std::vector<ObjectVersion>& versions = listing.versions_by_key[pack.get_key()];
      for (const ObjectVersion& version : versions) {
        if (version.size_bytes == size_bytes) present_packs_[pack].push_back(version);
      }
      if (versions.empty()) {
        problems_.emplace(make_missing_object_error(pack.get_key()).message());
      } else if (!present_packs_.contains(pack)) {
        problems_.insert(fmt::format("object '{}' has {} bytes instead of {}", pack.get_key(),
                                     versions.front().size_bytes, size_bytes));
      }
    }
    co_return Status();
  }

  Task<Status> check_maps() {
    std::vector<const format::Point*> points;
    points.reserve(state_.points.size());
    for (const auto& [disk_id, point] : state_.points) points.push_back(&point);
    co_return co_await for_each_concurrently(
        points.size(), max_concurrent_request_count, [&](size_t index) -> Task<Status> {
          const auto live_bytes = co_await measure_live_bytes(repository_, *points[index]);
          if (!live_bytes.ok()) co_return record_damage(live_bytes.status());
          for (const auto& [pack, byte_count] : *live_bytes) {
            if (state_.packs.contains(pack)) continue;
            problems_.insert(fmt::format("disk '{}' needs object '{}', which no index lists",
                                         points[index]->disk().name(), pack.get_key()));
          }
          co_return Status();
        });
  }

  Task<Status> check_version_is_genuine(ObjectId id) {
    const std::optional<uint64_t> number = parse_manifest_key(id.key);
    if (!number) co_return co_await check_pack_version(repository_, std::move(id));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                              co_await repository_.get_resolver().read_version(id));
    co_return compute_hash(bytes) == manifest_hashes_.at(*number) ? Status()
                                                                  : absl::DataLossError(id.key);
  }

  // The newest state must stay locked for keep after it was written. The lock of a forged version
  // does not count.
  Task<Status> check_lock(std::vector<ObjectId> versions) {
    const WallTime min_end_time =
        std::max(server_time_, state_.index_time + Duration(state_.header.settings().keep_ns()));
    for (const ObjectId& id : versions) {
      const Result<WallTime> end_time = co_await repository_.get_bucket().get_lock_end_time(id);
      Status status = end_time.status();
      if (status.ok() && *end_time < min_end_time) continue;
      if (status.ok() && versions.size() > 1) status = co_await check_version_is_genuine(id);
      if (status.ok() || is_transient_error(status) || versions.size() == 1) co_return status;
    }
    problems_.insert(fmt::format("object '{}' is not locked until {}", versions.front().key,
                                 format_time(min_end_time)));
    co_return Status();
  }

  Task<Status> check_locks() {
    std::vector<std::vector<ObjectId>> objects;
    for (const auto& [pack, versions] : present_packs_) {
      if (!state_.packs.contains(pack)) continue;
      objects.emplace_back();
      for (const ObjectVersion& version : versions) objects.back().push_back(version.id);
    }
    for (const auto& [number, hash] : manifest_hashes_) {
      const std::string key = get_manifest_key(number);
      VARVE_CO_ASSIGN_OR_RETURN(const auto version_ids,
                                co_await repository_.get_resolver().find_version_ids(key));
      objects.emplace_back();
      for (const std::string& id : version_ids) objects.back().push_back({key, id});
    }
    co_return co_await for_each_concurrently(
        objects.size(), max_concurrent_request_count,
        [&](size_t index) { return check_lock(std::move(objects[index])); });
  }

  Task<Status> check_pack_contents(PackId pack) {
    const Status status = co_await check_pack(repository_, pack.get_key(), pack_sizes_.at(pack),
                                              present_packs_.at(pack));
    if (!absl::IsDataLoss(status)) co_return status;
    if (const Status error = co_await report_damaged_pack(repository_, pack); !error.ok()) {
      problems_.insert(fmt::format("cannot report object '{}' to `varve backup run`: {}",
                                   pack.get_key(), error));
    }
    co_return record_damage(status);
  }

  Task<Status> check_contents(bool is_full) {
    std::vector<PackId> packs;
    packs.reserve(present_packs_.size());
    for (const auto& [pack, versions] : present_packs_) packs.push_back(pack);
    const size_t count = is_full ? packs.size() : std::min(packs.size(), sampled_pack_count);
    for (size_t index = 0; index < count; ++index) {
      std::swap(packs[index],
                packs[index + Runtime::get_current().get_random() % (packs.size() - index)]);
    }
    report_.decrypted_pack_count = count;
    co_return co_await for_each_concurrently(count, max_concurrent_pack_count, [&](size_t index) {
      return check_pack_contents(packs[index]);
    });
  }

  Repository& repository_;
  BackupState state_;  // The newest valid one.
  WallTime server_time_;
  std::map<uint64_t, Hash> manifest_hashes_;  // From the index of state_ on.
  std::map<PackId, uint64_t> pack_sizes_;
  std::map<PackId, std::vector<ObjectVersion>> present_packs_;  // The versions with that size.
  std::set<std::string> problems_;
  VerificationReport report_;
};

}  // namespace

Task<Result<VerificationReport>> verify_backup(Repository& repository, bool is_full) {
  Verification verification(repository);
  co_return co_await verification.run_checks(is_full);
}

}  // namespace varve::backup
