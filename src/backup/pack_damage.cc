#include "backup/pack_damage.h"

#include "runtime/cross_thread.h"

namespace varve::backup {
namespace {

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

}  // namespace

Task<Status> check_pack_version(Repository& repository, ObjectId id) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await repository.get_resolver().read_version(id));
  co_return co_await run_in_worker(
      std::bind_front(check_frames, repository.get_master_key(), id.key, bytes));
}

Task<Status> check_pack(Repository& repository, std::string key, uint64_t size_bytes,
                        std::vector<ObjectVersion> versions) {
  Status error = make_missing_object_error(key);
  for (const ObjectVersion& version : versions) {
    if (version.size_bytes != size_bytes) continue;
    const Status status = co_await check_pack_version(repository, version.id);
    if (status.ok()) co_return status;
    // A version that could not be read may be the genuine one.
    if (absl::IsDataLoss(error)) error = status;
  }
  co_return error;
}

Task<Status> report_damaged_pack(Repository& repository, PackId pack) {
  co_return (co_await repository.get_bucket().put_object(damage_report_key_prefix + pack.get_key(),
                                                         Buffer::allocate_zeroed(1), {}))
      .status();
}

Task<Status> DamageReports::check_new_reports(Repository& repository, const BackupState& state) {
  VersionResolver& resolver = repository.get_resolver();
  VARVE_CO_ASSIGN_OR_RETURN(const ObjectListing reports,
                            co_await resolver.list_objects(damage_report_key_prefix));
  Status error;
  for (const auto& [report_key, versions] : reports.versions_by_key) {
    const std::string key = report_key.substr(std::string_view(damage_report_key_prefix).size());
    const std::optional<PackId> pack = PackId::parse_key(key);
    if (!pack || !state.packs.contains(*pack) || damaged_packs_.contains(*pack)) continue;
    std::vector<WallTime> report_times;
    for (const ObjectVersion& version : versions) report_times.push_back(version.modified_time);
    if (refuted_reports_[*pack] == report_times) continue;
    const uint64_t size_bytes = state.packs.at(*pack).size_bytes();
    VARVE_CO_ASSIGN_OR_RETURN(ObjectListing listing, co_await resolver.list_objects(key));
    const Status status =
        co_await check_pack(repository, key, size_bytes, listing.versions_by_key[key]);
    if (status.ok()) {
      refuted_reports_[*pack] = std::move(report_times);
    } else if (absl::IsDataLoss(status)) {
      damaged_packs_.insert(*pack);
    } else {
      error.Update(status);
    }
  }
  co_return error;
}

}  // namespace varve::backup
