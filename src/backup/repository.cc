#include "backup/repository.h"

#include "backup/bucket_probes.h"
#include "base/message.h"
#include "base/parse.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::backup {
namespace {

// A lock outlasts keep by this many index intervals.
constexpr int lock_margin_interval_count = 9;

Status make_lost_commit_error(uint64_t number) {
  return make_error(StatusCode::kAborted, "another process has written object '{}'",
                    get_manifest_key(number));
}

}  // namespace

Status BackupState::apply_manifest(const StoredManifest& manifest) {
  const format::Manifest& message = manifest.message;
  const bool is_successor = message.header().number() == get_next_number();
  if (is_successor ? message.header().previous_hash() != serialize_hash(hash)
                   : !message.has_index()) {
    return make_error(StatusCode::kDataLoss, "object '{}' does not follow object '{}'",
                      get_manifest_key(message.header().number()),
                      get_manifest_key(header.number()));
  }
  if (message.has_index())
    *this = {.index = message.index(), .index_time = make_time(message.header().time_ns())};
  header = message.header();
  hash = manifest.hash;
  if (!header.is_final()) {
    catalog_time =
        make_time(header.catalog_time_ns() != 0 ? header.catalog_time_ns() : header.time_ns());
  }
  for (const uint64_t disk_id : message.removed_disk_ids()) points.erase(disk_id);
  for (const format::Point& point : message.points()) points[point.disk().id()] = point;
  for (const format::PackEntry& entry : message.packs())
    packs.emplace(PackId::decode(entry.pack()), entry);
  if (message.has_project_list()) project_list = message.project_list();
  return {};
}

format::Header BackupState::make_next_header(WallTime now) const {
  format::Header next = header;
  next.set_number(get_next_number());
  next.set_previous_hash(serialize_hash(hash));
  next.set_time_ns(std::max(header.time_ns() + 1, get_time_ns(now)));
  return next;
}

std::optional<WallTime> compute_lock_end_time(const format::Settings& settings, WallTime now) {
  if (!settings.uses_locks()) return std::nullopt;
  return std::chrono::ceil<std::chrono::seconds>(now + Duration(settings.keep_ns()) +
                                                 lock_margin_interval_count *
                                                     Duration(settings.index_interval_ns()));
}

Task<Status> Repository::initialize(format::Settings settings) {
  const Status conflict = absl::AlreadyExistsError(
      "the bucket already has a backup; configure another bucket or prefix for a new one");
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await resolver_.list_manifests(0));
  if (!numbers.empty()) co_return conflict;
  VARVE_CO_RETURN_IF_ERROR(co_await probe_bucket(bucket_, settings.uses_locks()));
  format::Manifest message;
  format::Header& header = *message.mutable_header();
  header = BackupState().make_next_header(clock_.get_time());
  header.set_index_number(1);
  header.set_first_number(1);
  *header.mutable_settings() = std::move(settings);
  message.mutable_index()->set_pack_generation(1);
  const Status status = co_await commit_manifest(encode_manifest(std::move(message)));
  co_return absl::IsAborted(status) ? conflict : status;
}

Task<Result<StoredManifest>> Repository::read_manifest(uint64_t number) {
  VARVE_CO_RETURN_IF_ERROR(co_await resolver_.identify_backup());
  VARVE_CO_ASSIGN_OR_RETURN(ManifestVersions versions,
                            co_await resolver_.read_manifest_versions(number));
  std::vector<StoredManifest>& manifests = versions.manifests;
  if (manifests.empty()) {
    co_return versions.damage.ok() ? make_missing_object_error(get_manifest_key(number))
                                   : versions.damage;
  }
  if (manifests.size() == 1) co_return std::move(manifests.front());
  // A writer that has lost a commit may have left its version, which no manifest follows.
  const Result<StoredManifest> successor = co_await read_manifest(number + 1);
  if (is_invalid_object_error(successor.status())) co_return std::move(manifests.front());
  VARVE_CO_RETURN_IF_ERROR(successor.status());
  for (StoredManifest& manifest : manifests) {
    if (serialize_hash(manifest.hash) == successor->message.header().previous_hash())
      co_return std::move(manifest);
  }
  co_return std::move(manifests.front());
}

Task<Status> Repository::visit_manifests(uint64_t first, uint64_t last,
                                         std::function<Status(const StoredManifest&)> visit) {
  while (first <= last) {
    std::vector<Task<Result<StoredManifest>>> reads;
    while (first <= last && reads.size() < max_concurrent_request_count)
      reads.push_back(read_manifest(first++));
    for (const Result<StoredManifest>& manifest : co_await wait_for_all(std::move(reads))) {
      VARVE_CO_RETURN_IF_ERROR(manifest.status());
      VARVE_CO_RETURN_IF_ERROR(visit(*manifest));
    }
  }
  co_return Status();
}

Task<Result<Repository::ChainEnd>> Repository::read_chain_end(std::span<const uint64_t> numbers) {
  ChainEnd end;
  VARVE_CO_RETURN_IF_ERROR(
      co_await resolver_.visit_backwards(numbers, [&](ManifestVersions versions) {
        if (!versions.manifests.empty()) {
          end.last = std::move(versions.manifests.front());
        } else if (!versions.damage.ok()) {
          end.damage = versions.damage;
        }
        return end.last.has_value();
      }));
  if (end.last && end.last->message.header().is_final()) end.damage = {};
  co_return end;
}

Task<Result<Repository::ChainEnd>> Repository::list_chain(std::vector<uint64_t>& numbers) {
  VARVE_CO_RETURN_IF_ERROR(co_await resolver_.identify_backup());
  VARVE_CO_ASSIGN_OR_RETURN(numbers, co_await resolver_.list_manifests(0));
  VARVE_CO_ASSIGN_OR_RETURN(ChainEnd end, co_await read_chain_end(numbers));
  if (end.last) co_return end;
  co_return end.damage.ok() ? absl::DataLossError("all manifests are missing from the bucket")
                            : end.damage;
}

Task<Status> Repository::advance_state(BackupState& state, uint64_t number,
                                       ManifestObserver observe) {
  const auto apply = [&](const StoredManifest& manifest) {
    VARVE_RETURN_IF_ERROR(state.apply_manifest(manifest));
    if (observe) observe(manifest.message);
    return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(const StoredManifest last, co_await read_manifest(number));
  const uint64_t first = std::max(state.get_next_number(), last.message.header().index_number());
  VARVE_CO_RETURN_IF_ERROR(co_await visit_manifests(first, number - 1, apply));
  co_return apply(last);
}

Task<Status> Repository::update_state(BackupState& state, ManifestObserver observe) {
  if (state.header.is_final()) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await resolver_.identify_backup());
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers,
                            co_await resolver_.list_manifests(state.header.number()));
  VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await read_chain_end(numbers));
  if (end.last) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await advance_state(state, end.last->message.header().number(), std::move(observe)));
  }
  if (end.damage.ok() && state.header.number() == 0)
    co_return absl::DataLossError("all manifests are missing from the bucket");
  co_return end.damage;
}

Task<Result<format::Header>> Repository::read_last_header() {
  std::vector<uint64_t> numbers;
  VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await list_chain(numbers));
  co_return end.last->message.header();
}

Task<Result<format::Header>> Repository::find_header_at(std::span<const uint64_t> numbers,
                                                        WallTime time) {
  std::optional<format::Header> selected;
  int64_t later_time_ns = 0;
  while (!numbers.empty()) {
    const auto lower_half = numbers.first((numbers.size() + 1) / 2);
    VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await read_chain_end(lower_half));
    const format::Header* header = end.last ? &end.last->message.header() : nullptr;
    if (header != nullptr && make_time(header->time_ns()) > time) {
      later_time_ns = header->time_ns();
      numbers = {lower_half.begin(), std::ranges::lower_bound(lower_half, header->number())};
    } else {
      if (header != nullptr) selected = *header;
      numbers = numbers.subspan(lower_half.size());
    }
  }
  if (selected) co_return *selected;
  co_return make_error(StatusCode::kOutOfRange, "time {} precedes the backup, which begins at {}",
                       format_time(time), format_time(make_time(later_time_ns)));
}

// Anyone with the bucket's credential can add an invalid manifest with any number, and lock it.
Task<Result<ValidState>> Repository::read_valid_state_at(WallTime time) {
  std::vector<uint64_t> numbers;
  VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await list_chain(numbers));
  const format::Header& last = end.last->message.header();
  std::erase_if(numbers, [&](uint64_t number) {
    return number < last.first_number() || number > last.number();
  });
  format::Header header = last;
  if (make_time(last.time_ns()) > time) {
    VARVE_CO_ASSIGN_OR_RETURN(header, co_await find_header_at(numbers, time));
  }
  BackupState state;
  Status damage = co_await advance_state(state, header.number());
  // An invalid successor may be what the backup had at time.
  if (damage.ok() && make_time(header.time_ns()) < time) {
    damage = end.damage;
    if (header.number() != last.number()) {
      const Result<StoredManifest> successor = co_await read_manifest(header.number() + 1);
      damage = successor.status();
      if (damage.ok() && make_time(successor->message.header().time_ns()) <= time) {
        co_return make_error(StatusCode::kUnavailable, "object '{}' was unreadable for a moment",
                             get_manifest_key(header.number() + 1));
      }
    }
  }
  if (damage.ok()) co_return ValidState{std::move(state), {}};
  for (Status status = damage;; status = co_await advance_state(state, header.number())) {
    if (!is_invalid_object_error(status)) VARVE_CO_RETURN_IF_ERROR(status);
    if (state.header.number() != 0) break;
    // The index of header is invalid.
    std::erase_if(numbers, [&](uint64_t number) { return number >= header.index_number(); });
    VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd earlier, co_await read_chain_end(numbers));
    if (!earlier.last) co_return damage;
    header = earlier.last->message.header();
  }
  damage = make_error(StatusCode::kDataLoss, "{}; the state before it has the time {}", damage,
                      format_time(make_time(state.header.time_ns())));
  co_return ValidState{std::move(state), damage};
}

Task<Result<BackupState>> Repository::read_state_at(WallTime time) {
  VARVE_CO_ASSIGN_OR_RETURN(ValidState valid, co_await read_valid_state_at(time));
  VARVE_CO_RETURN_IF_ERROR(valid.damage);
  co_return std::move(valid.state);
}

EncodedManifest Repository::encode_manifest(format::Manifest message) const {
  Runtime& runtime = Runtime::get_current();
  message.mutable_header()->set_location(bucket_.get_location());
  Buffer bytes =
      encode_object(master_key_, get_manifest_key(message.header().number()),
                    {runtime.get_random(), runtime.get_random()}, serialize_message(message));
  return {{std::move(message), compute_hash(bytes)}, bytes};
}

Task<Result<Repository::CommitState>> Repository::check_commit(const StoredManifest& manifest,
                                                               std::string version_id,
                                                               bool ignores_damage) {
  const uint64_t number = manifest.message.header().number();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<uint64_t> numbers,
                            co_await resolver_.list_manifests(number - 1));
  const bool has_key = std::erase(numbers, number) != 0;
  VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await read_chain_end(numbers));
  if (end.last) co_return make_lost_commit_error(end.last->message.header().number());
  if (!end.damage.ok() && !ignores_damage) co_return make_lost_commit_error(numbers.back());
  if (!has_key) co_return CommitState::absent;
  VARVE_CO_ASSIGN_OR_RETURN(const auto version_ids,
                            co_await resolver_.find_version_ids(get_manifest_key(number)));
  if (version_ids == std::vector{version_id}) co_return CommitState::committed;
  VARVE_CO_ASSIGN_OR_RETURN(const ManifestVersions versions,
                            co_await resolver_.read_manifest_versions(number));
  if (versions.manifests.size() == 1 && versions.manifests.front().hash == manifest.hash)
    co_return CommitState::committed;
  if (!versions.manifests.empty() || (!versions.damage.ok() && !ignores_damage))
    co_return make_lost_commit_error(number);
  co_return CommitState::occupied;
}

// A conditional put also succeeds if another writer's manifest has a delete marker, or has expired.
// The second check detects that, and the first one avoids leaving a second authentic version.
Task<Status> Repository::commit_manifest(EncodedManifest encoded, bool ignores_damage) {
  const format::Header& header = encoded.manifest.message.header();
  const std::string key = get_manifest_key(header.number());
  const bool checks_listing = is_rule_enforced("backup.commit_checks_listing");
  CommitState state = CommitState::absent;
  if (checks_listing) {
    VARVE_CO_ASSIGN_OR_RETURN(state, co_await check_commit(encoded.manifest, {}, ignores_damage));
  }
  if (state == CommitState::committed) co_return Status();  // By an earlier attempt.
  const PutOptions options{
      .requires_absent_key = state == CommitState::absent,
      .lock_end_time = compute_lock_end_time(header.settings(), clock_.get_median_time())};
  const Result<std::string> version_id = co_await bucket_.put_object(key, encoded.bytes, options);
  if (!absl::IsAlreadyExists(version_id.status())) VARVE_CO_RETURN_IF_ERROR(version_id.status());
  if (version_id.ok() && !checks_listing) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(
      state, co_await check_commit(encoded.manifest, version_id.value_or(""), ignores_damage));
  if (state == CommitState::committed) co_return Status();
  co_return state == CommitState::absent&& version_id.ok()
      ? make_missing_object_error(key)
      : make_lost_commit_error(header.number());
}

Task<Status> Repository::commit_final_manifest(bool accepts_damage) {
  // A process that has read a manifest before it was damaged looks only for later numbers, so a
  // second final manifest follows one that takes the number of an invalid one.
  for (bool needs_successor = false;;) {
    std::vector<uint64_t> numbers;
    VARVE_CO_ASSIGN_OR_RETURN(const ChainEnd end, co_await list_chain(numbers));
    const BackupState state{.header = end.last->message.header(), .hash = end.last->hash};
    if (state.header.is_final() && !needs_successor) co_return Status();
    if (!accepts_damage) VARVE_CO_RETURN_IF_ERROR(end.damage);
    format::Manifest message;
    // It saves nothing, so it has the time of its predecessor.
    *message.mutable_header() = state.make_next_header({});
    message.mutable_header()->set_is_final(true);
    const Status status =
        co_await commit_manifest(encode_manifest(std::move(message)), accepts_damage);
    if (absl::IsAborted(status)) continue;
    if (!status.ok() || end.damage.ok()) co_return status;
    needs_successor = true;
  }
}

}  // namespace varve::backup
