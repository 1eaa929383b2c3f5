#include "backup/expiry.h"

#include "backup/extent_map.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::backup {
namespace {

// The other requests of the backup get the remaining connections.
constexpr size_t max_concurrent_maintenance_count = max_concurrent_request_count / 2;
// A pack that one index lists is needed for keep after the next, and that one may be late.
constexpr int min_lock_margin_interval_count = 2;

// After a failure, the next index is due after this fraction of the interval.
constexpr int retry_interval_divisor = 8;

using PackVersions = std::map<PackId, std::vector<ObjectId>>;

// Returns the number of the newest index that is older than keep, both by the server's times and by
// its authenticated one.
Task<Result<uint64_t>> find_first_number(Repository& repository, const format::Header& header) {
  VARVE_CO_ASSIGN_OR_RETURN(const ObjectListing listing,
                            co_await repository.get_resolver().list_objects(
                                manifest_key_prefix, get_manifest_key(header.first_number())));
  const Duration keep(header.settings().keep_ns());
  std::vector<uint64_t> old_numbers;
  for (const auto& [key, versions] : listing.versions_by_key) {
    const std::optional<uint64_t> number = parse_manifest_key(key);
    if (!number) continue;
    const bool is_old = std::ranges::any_of(versions, [&](const ObjectVersion& version) {
      return version.modified_time + keep <= listing.server_time;
    });
    if (*number > header.number() ||
        (!is_old && is_rule_enforced("backup.expiry_uses_server_time")))
      break;
    old_numbers.push_back(*number);
  }
  const Result<format::Header> expired = co_await repository.find_header_at(
      old_numbers, is_rule_enforced("backup.expiry_uses_authenticated_time")
                       ? repository.get_clock().get_time() - keep
                       : WallTime::max());
  if (absl::IsOutOfRange(expired.status())) co_return header.first_number();
  VARVE_CO_RETURN_IF_ERROR(expired.status());
  co_return expired->index_number();
}

// A server refuses to shorten a lock, and anyone with the credential can extend one.
Task<Status> ensure_lock(Bucket& bucket, ObjectId id, WallTime end_time) {
  const Status status = co_await bucket.extend_lock(id, end_time);
  if (status.ok() || is_transient_error(status) || !is_rule_enforced("backup.accepts_longer_lock"))
    co_return status;
  const Result<WallTime> current_end_time = co_await bucket.get_lock_end_time(id);
  co_return current_end_time.ok() && *current_end_time >= end_time ? Status() : status;
}

// Only a download could tell the genuine version of a pack from the others, so all are locked.
Task<Status> renew_locks(Repository& repository, const format::Settings& settings,
                         const PackVersions& versions, IndexDraft& draft) {
  const WallTime now = repository.get_clock().get_median_time();
  const std::optional<WallTime> end_time = compute_lock_end_time(settings, now);
  if (!end_time || !is_rule_enforced("backup.index_renews_locks")) co_return Status();
  const WallTime min_end_time =
      now + Duration(settings.keep_ns()) +
      min_lock_margin_interval_count * Duration(settings.index_interval_ns());
  std::vector<PackId> packs;
  for (const auto& [pack, ids] : versions) {
    if (make_time(draft.packs.at(pack).lock_end_time_ns()) < min_end_time) packs.push_back(pack);
  }
  co_return co_await attempt_each_concurrently(
      packs.size(), max_concurrent_maintenance_count, [&](size_t index) -> Task<Status> {
        Status status;
        for (const ObjectId& id : versions.at(packs[index]))
          status.Update(co_await ensure_lock(repository.get_bucket(), id, *end_time));
        if (!status.ok()) {
          co_return make_error(status.code(), "cannot renew the lock of object '{}': {}",
                               packs[index].get_key(), status);
        }
        draft.packs.at(packs[index]).set_lock_end_time_ns(get_time_ns(*end_time));
        co_return Status();
      });
}

// Returns the versions that have the size of their pack. It omits the packs without one.
Task<Result<PackVersions>> list_pack_versions(Repository& repository,
                                              const std::map<PackId, format::PackEntry>& packs) {
  VARVE_CO_ASSIGN_OR_RETURN(ObjectListing listing,
                            co_await repository.get_resolver().list_objects(pack_key_prefix));
  PackVersions versions;
  for (const auto& [pack, entry] : packs) {
    for (ObjectVersion& version : listing.versions_by_key[pack.get_key()]) {
      if (version.size_bytes == entry.size_bytes()) versions[pack].push_back(std::move(version.id));
    }
  }
  co_return versions;
}

struct MapUsage {
  std::map<PackId, uint64_t> live_bytes;
  std::map<uint64_t, std::vector<PackId>> packs_by_disk;
  std::map<uint64_t, Status> damaged_maps;  // By disk id.
};

Task<Result<MapUsage>> scan_maps(Repository& repository, const BackupState& state) {
  std::vector<uint64_t> disk_ids;
  disk_ids.reserve(state.points.size());
  for (const auto& [disk_id, point] : state.points) disk_ids.push_back(disk_id);
  MapUsage usage;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      disk_ids.size(), max_concurrent_maintenance_count, [&](size_t index) -> Task<Status> {
        const uint64_t disk_id = disk_ids[index];
        std::vector<PackId>& packs = usage.packs_by_disk[disk_id];
        const auto disk_bytes = co_await measure_live_bytes(repository, state.points.at(disk_id));
        if (absl::IsDataLoss(disk_bytes.status())) {
          usage.damaged_maps[disk_id] = disk_bytes.status();
          co_return Status();
        }
        VARVE_CO_RETURN_IF_ERROR(disk_bytes.status());
        for (const auto& [pack, byte_count] : *disk_bytes) {
          usage.live_bytes[pack] += byte_count;
          packs.push_back(pack);
        }
        co_return Status();
      }));
  co_return usage;
}

// Servers differ in the error with which they refuse the deletion of a locked version.
Task<Status> delete_unless_locked(Bucket& bucket, ObjectId id, WallTime server_time) {
  const Status status = co_await bucket.delete_version(id);
  if (status.ok() || is_transient_error(status)) co_return status;
  VARVE_CO_ASSIGN_OR_RETURN(const WallTime end_time, co_await bucket.get_lock_end_time(id));
  co_return end_time >= server_time ? Status() : status;
}

}  // namespace

Task<Result<std::map<PackId, uint64_t>>> measure_live_bytes(Repository& repository,
                                                            format::Point point) {
  std::map<PackId, uint64_t> live_bytes;
  MapScanner scanner(repository, get_layers(point));
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_extents());
    if (extents.empty()) break;
    for (const Extent& extent : extents) {
      if (!extent.location.is_zero())
        live_bytes[extent.location.frame.pack] += extent.block_count * block_size;
    }
  }
  for (const FrameLocation& page : scanner.get_pages()) live_bytes[page.pack] += page.size;
  co_return live_bytes;
}

Task<Result<IndexDraft>> prepare_index(Repository& repository, BackupState state,
                                       PackSet damaged_packs) {
  const WallTime start_time = repository.get_clock().get_time();
  VARVE_CO_ASSIGN_OR_RETURN(const MapUsage usage, co_await scan_maps(repository, state));
  IndexDraft draft;
  draft.index.set_pack_generation(state.get_next_number());
  // A map that cannot be read may refer to any pack.
  if (!usage.damaged_maps.empty()) {
    draft.packs = state.packs;
    draft.damage = usage.damaged_maps.begin()->second;
  }
  PackSet sparse_packs;
  for (const auto& [pack, byte_count] : usage.live_bytes) {
    const auto entry = state.packs.find(pack);
    if (entry == state.packs.end()) {
      co_return make_error(StatusCode::kDataLoss, "a point needs object '{}', which no index lists",
                           pack.get_key());
    }
    draft.packs.insert(*entry);
    if (2 * byte_count < entry->second.content_bytes()) sparse_packs.insert(pack);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const PackVersions versions,
                            co_await list_pack_versions(repository, draft.packs));
  for (const auto& [pack, entry] : draft.packs) {
    if (versions.contains(pack) && !damaged_packs.contains(pack)) continue;
    sparse_packs.insert(pack);
    draft.damage.Update(make_error(StatusCode::kDataLoss, "object '{}' is {}", pack.get_key(),
                                   versions.contains(pack) ? "damaged" : "missing or truncated"));
  }
  for (const PackId& pack : sparse_packs) *draft.index.add_sparse_packs() = pack.encode();
  for (const auto& [disk_id, packs] : usage.packs_by_disk) {
    if (usage.damaged_maps.contains(disk_id) || std::ranges::any_of(packs, [&](const PackId& pack) {
          return sparse_packs.contains(pack);
        })) {
      draft.index.add_sparse_disk_ids(disk_id);
    }
  }
  draft.error = co_await renew_locks(repository, state.header.settings(), versions, draft);
  const Result<uint64_t> first_number = co_await find_first_number(repository, state.header);
  draft.error.Update(first_number.status());
  draft.first_number = first_number.value_or(state.header.first_number());
  const Duration interval(state.header.settings().index_interval_ns());
  draft.index.set_next_time_ns(
      get_time_ns(start_time + (draft.error.ok() ? interval : interval / retry_interval_divisor)));
  co_return draft;
}

Task<Status> delete_expired_objects(Repository& repository, uint64_t first_number) {
  VARVE_CO_ASSIGN_OR_RETURN(const StoredManifest first,
                            co_await repository.read_manifest(first_number));
  const format::Index& index = first.message.index();
  PackSet needed_packs;
  for (const format::PackEntry& entry : first.message.packs())
    needed_packs.insert(PackId::decode(entry.pack()));
  for (const format::Pack& pack : index.unfinished_packs())
    needed_packs.insert(PackId::decode(pack));
  const auto is_expired = [&](std::string_view key) {
    const std::string_view report_prefix = damage_report_key_prefix;
    if (key.starts_with(report_prefix)) key.remove_prefix(report_prefix.size());
    if (const std::optional<uint64_t> number = parse_manifest_key(key))
      return *number < first_number;
    const std::optional<PackId> pack = PackId::parse_key(key);
    return pack && pack->generation < index.pack_generation() && !needed_packs.contains(*pack);
  };

  Bucket& bucket = repository.get_bucket();
  Status status;
  for (const char* prefix : {manifest_key_prefix, pack_key_prefix, damage_report_key_prefix}) {
    VARVE_CO_ASSIGN_OR_RETURN(VersionListing listing, co_await bucket.list_versions(prefix, ""));
    std::erase_if(listing.versions, [&](const ObjectVersion& version) {
      const auto lock_end_time =
          compute_lock_end_time(first.message.header().settings(), version.modified_time);
      return !is_expired(version.id.key) || lock_end_time > listing.server_time;
    });
    status.Update(co_await attempt_each_concurrently(
        listing.versions.size(), max_concurrent_maintenance_count, [&](size_t version_index) {
          return delete_unless_locked(bucket, listing.versions[version_index].id,
                                      listing.server_time);
        }));
  }
  co_return status;
}

}  // namespace varve::backup
