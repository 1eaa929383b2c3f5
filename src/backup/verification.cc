#include "backup/verification.h"

#include "backup/expiry.h"
#include "base/parse.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::backup {
namespace {

constexpr size_t sampled_pack_count = 16;
constexpr size_t max_concurrent_pack_count = 6;

Status check_frames(const Key& master_key, const std::string& object_key, const Buffer& pack) {
  const Key key = derive_key(master_key, object_key);
  for (size_t offset = 0; offset < pack.size();) {
    const size_t size = get_frame_size(pack.slice(offset));
    if (const Status status = decode_frame(key, offset, pack.slice(offset, size)).status();
        !status.ok()) {
      return make_error(StatusCode::kDataLoss, "object '{}' is damaged: {}", object_key, status);
    }
    offset += size;
  }
  return {};
}

class Verification {
 public:
  explicit Verification(Repository& repository) : repository_(repository) {}

  Task<Result<VerificationReport>> run_checks(bool is_full) {
    VARVE_CO_RETURN_IF_ERROR(co_await repository_.update_state(state_));
    VARVE_CO_RETURN_IF_ERROR(co_await check_manifests());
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
    if (!absl::IsDataLoss(status)) return status;
    problems_.emplace(status.message());
    return {};
  }

  Task<Status> check_manifests() {
    uint64_t number = state_.header.first_number();
    std::optional<Hash> previous_hash;
    const auto check_manifest = [&](const StoredManifest& manifest) {
      if (previous_hash &&
          manifest.message.header().previous_hash() != serialize_hash(*previous_hash)) {
        problems_.insert(
            fmt::format("object '{}' does not follow its predecessor", get_manifest_key(number)));
      }
      for (const format::PackEntry& entry : manifest.message.packs())
        pack_sizes_[PackId::decode(entry.pack())] = entry.size_bytes();
      previous_hash = manifest.hash;
      ++number;
      ++report_.manifest_count;
      return Status();
    };
    for (; number <= state_.header.number(); ++number, previous_hash.reset()) {
      VARVE_CO_RETURN_IF_ERROR(record_damage(
          co_await repository_.visit_manifests(number, state_.header.number(), check_manifest)));
    }
    co_return Status();
  }

  Task<Status> check_presence() {
    VARVE_CO_ASSIGN_OR_RETURN(const VersionListing listing,
                              co_await repository_.get_bucket().list_versions(pack_key_prefix, ""));
    server_time_ = listing.server_time;
    const auto versions = select_original_versions(listing);
    for (const auto& [pack, size_bytes] : pack_sizes_) {
      ++report_.pack_count;
      report_.pack_bytes += size_bytes;
      const auto version = versions.find(pack.get_key());
      if (version == versions.end()) {
        problems_.insert(fmt::format("object '{}' is missing from the bucket", pack.get_key()));
      } else if (version->second.size_bytes != size_bytes) {
        problems_.insert(fmt::format("object '{}' has {} bytes instead of {}", pack.get_key(),
                                     version->second.size_bytes, size_bytes));
      } else {
        present_packs_.push_back(version->second.id);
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

  // The newest state must stay locked for keep after it was written.
  Task<Status> check_locks() {
    std::vector<std::string> keys;
    keys.reserve(state_.packs.size());
    for (const auto& [pack, entry] : state_.packs) keys.push_back(pack.get_key());
    for (uint64_t number = state_.header.index_number(); number <= state_.header.number(); ++number)
      keys.push_back(get_manifest_key(number));
    const WallTime min_end_time =
        std::max(server_time_, state_.index_time + Duration(state_.header.settings().keep_ns()));
    co_return co_await for_each_concurrently(
        keys.size(), max_concurrent_request_count, [&](size_t index) -> Task<Status> {
          const Result<ObjectId> id = co_await repository_.find_object(keys[index]);
          if (!id.ok()) co_return record_damage(id.status());
          VARVE_CO_ASSIGN_OR_RETURN(const WallTime end_time,
                                    co_await repository_.get_bucket().get_lock_end_time(*id));
          if (end_time < min_end_time) {
            problems_.insert(fmt::format("object '{}' is not locked until {}", keys[index],
                                         format_time(min_end_time)));
          }
          co_return Status();
        });
  }

  Task<Status> check_contents(bool is_full) {
    std::vector<ObjectId>& packs = present_packs_;
    const size_t count = is_full ? packs.size() : std::min(packs.size(), sampled_pack_count);
    for (size_t index = 0; index < count; ++index) {
      std::swap(packs[index],
                packs[index + Runtime::get_current().get_random() % (packs.size() - index)]);
    }
    report_.decrypted_pack_count = count;
    co_return co_await for_each_concurrently(
        count, max_concurrent_pack_count, [&](size_t index) -> Task<Status> {
          VARVE_CO_ASSIGN_OR_RETURN(
              const Buffer bytes,
              co_await repository_.get_bucket().get_object(packs[index], std::nullopt));
          co_return record_damage(co_await run_in_worker(std::bind_front(
              check_frames, repository_.get_master_key(), packs[index].key, bytes)));
        });
  }

  Repository& repository_;
  BackupState state_;
  WallTime server_time_;
  std::map<PackId, uint64_t> pack_sizes_;
  std::vector<ObjectId> present_packs_;
  std::set<std::string> problems_;
  VerificationReport report_;
};

}  // namespace

Task<Result<VerificationReport>> verify_backup(Repository& repository, bool is_full) {
  Verification verification(repository);
  co_return co_await verification.run_checks(is_full);
}

}  // namespace varve::backup
