#include "backup/repository.h"

#include "base/message.h"
#include "base/parse.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::backup {
namespace {

constexpr size_t max_cached_version_count = 500'000;
// A lock outlasts keep by this many index intervals.
constexpr int lock_margin_interval_count = 9;

Status make_missing_object_error(std::string_view key) {
  return make_error(StatusCode::kDataLoss, "object '{}' is missing from the bucket", key);
}

Status make_missing_backup_error() {
  return absl::FailedPreconditionError(
      "the bucket has no backup; check the prefix, or run `varve backup init`");
}

bool is_invalid_object_error(const Status& status) {
  return absl::IsDataLoss(status) || absl::IsUnauthenticated(status) ||
         absl::IsUnimplemented(status);
}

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

std::map<std::string, ObjectVersion> select_original_versions(const VersionListing& listing) {
  std::map<std::string, ObjectVersion> versions;
  for (const ObjectVersion& version : listing.versions) {
    if (version.is_delete_marker) continue;
    if (is_rule_enforced("backup.reads_oldest_version") || !versions.contains(version.id.key))
      versions[version.id.key] = version;
  }
  return versions;
}

Task<Status> Repository::initialize(format::Settings settings) {
  const Status conflict = absl::AlreadyExistsError(
      "the bucket already has a backup; configure another bucket or prefix for a new one");
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await list_manifests(0));
  if (!numbers.empty()) co_return conflict;
  format::Manifest message;
  format::Header& header = *message.mutable_header();
  header = BackupState().make_next_header(Runtime::get_current().get_wall_time());
  header.set_index_number(1);
  header.set_first_number(1);
  *header.mutable_settings() = std::move(settings);
  message.mutable_index()->set_pack_generation(1);

  // Two writers could overwrite each other's manifests on a server that ignores the condition.
  const std::string probe_key = "condition-probe";
  const PutOptions options{.requires_absent_key = true};
  Status status;
  for (int count = 0; count < 2 && status.ok(); ++count)
    status = (co_await bucket_.put_object(probe_key, Buffer::allocate_zeroed(1), options)).status();
  if (status.ok())
    co_return absl::FailedPreconditionError("the server ignores If-None-Match in a PUT request");
  if (!absl::IsAlreadyExists(status)) co_return status;

  status = co_await commit_manifest(encode_manifest(std::move(message)));
  co_return absl::IsAborted(status) ? conflict : status;
}

void Repository::cache_version(ObjectId id) {
  if (version_ids_.size() >= max_cached_version_count) version_ids_.clear();
  version_ids_[id.key] = std::move(id.version_id);
}

Task<Result<std::vector<uint64_t>>> Repository::list_manifests(uint64_t after_number) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionListing listing,
      co_await bucket_.list_versions(manifest_key_prefix, get_manifest_key(after_number)));
  std::vector<uint64_t> numbers;
  for (const auto& [key, version] : select_original_versions(listing)) {
    if (const std::optional<uint64_t> number = parse_manifest_key(key)) numbers.push_back(*number);
    cache_version(version.id);
  }
  co_return numbers;
}

Task<Result<ObjectId>> Repository::find_object(std::string key) {
  if (const auto cached = version_ids_.find(key); cached != version_ids_.end())
    co_return ObjectId{key, cached->second};
  VARVE_CO_ASSIGN_OR_RETURN(const VersionListing listing, co_await bucket_.list_versions(key, ""));
  const auto versions = select_original_versions(listing);
  if (!versions.contains(key)) co_return make_missing_object_error(key);
  cache_version(versions.at(key).id);
  co_return versions.at(key).id;
}

Task<Result<Buffer>> Repository::read_object(std::string key, std::optional<ByteRange> range) {
  VARVE_CO_ASSIGN_OR_RETURN(ObjectId id, co_await find_object(key));
  Result<Buffer> bytes = co_await bucket_.get_object(std::move(id), range);
  if (!absl::IsNotFound(bytes.status())) co_return bytes;
  version_ids_.erase(key);
  co_return make_missing_object_error(key);
}

Task<Result<StoredManifest>> Repository::read_manifest(uint64_t number) {
  const std::string key = get_manifest_key(number);
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_object(key, std::nullopt));
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer contents, decode_object(master_key_, key, bytes));
  VARVE_CO_ASSIGN_OR_RETURN(auto message, parse_message<format::Manifest>(contents));
  co_return StoredManifest{std::move(message), compute_hash(bytes)};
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

Task<Status> Repository::advance_state(BackupState& state, uint64_t number) {
  VARVE_CO_ASSIGN_OR_RETURN(const StoredManifest last, co_await read_manifest(number));
  const uint64_t first = std::max(state.get_next_number(), last.message.header().index_number());
  VARVE_CO_RETURN_IF_ERROR(co_await visit_manifests(
      first, number - 1, std::bind_front(&BackupState::apply_manifest, &state)));
  co_return state.apply_manifest(last);
}

Task<Status> Repository::update_state(BackupState& state) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await list_manifests(state.header.number()));
  if (!numbers.empty()) co_return co_await advance_state(state, numbers.back());
  co_return state.header.number() != 0 ? Status() : make_missing_backup_error();
}

Task<Result<format::Header>> Repository::read_last_valid_header(std::span<const uint64_t> numbers) {
  Status first_error;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    const Result<StoredManifest> manifest = co_await read_manifest(*number);
    if (manifest.ok()) co_return manifest->message.header();
    if (!is_invalid_object_error(manifest.status())) co_return manifest.status();
    first_error.Update(manifest.status());
  }
  co_return first_error;
}

Task<Result<format::Settings>> Repository::read_settings() {
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, co_await list_manifests(0));
  if (numbers.empty()) co_return make_missing_backup_error();
  VARVE_CO_ASSIGN_OR_RETURN(const format::Header header, co_await read_last_valid_header(numbers));
  co_return header.settings();
}

// Anyone with the bucket's credential can add an invalid manifest with any number, and lock it.
Task<Result<BackupState>> Repository::read_state_at(WallTime time) {
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<uint64_t> numbers, co_await list_manifests(0));
  if (numbers.empty()) co_return make_missing_backup_error();
  VARVE_CO_ASSIGN_OR_RETURN(const format::Header last, co_await read_last_valid_header(numbers));
  const bool has_invalid_end = numbers.back() != last.number();
  std::erase_if(numbers, [&](uint64_t number) {
    return number < last.first_number() || number > last.number();
  });
  uint64_t selected_number = 0;
  int64_t later_time_ns = 0;
  for (std::span<const uint64_t> candidates = numbers; !candidates.empty();) {
    const auto lower_half = candidates.first((candidates.size() + 1) / 2);
    const Result<format::Header> header = co_await read_last_valid_header(lower_half);
    if (!is_invalid_object_error(header.status())) VARVE_CO_RETURN_IF_ERROR(header.status());
    if (header.ok() && make_time(header->time_ns()) > time) {
      later_time_ns = header->time_ns();
      candidates = {lower_half.begin(), std::ranges::lower_bound(lower_half, header->number())};
    } else {
      if (header.ok()) selected_number = header->number();
      candidates = candidates.subspan(lower_half.size());
    }
  }
  if (selected_number == 0) {
    co_return make_error(StatusCode::kOutOfRange, "time {} precedes the backup, which begins at {}",
                         format_time(time), format_time(make_time(later_time_ns)));
  }
  BackupState state;
  Status status = co_await advance_state(state, selected_number);
  // An invalid successor may be what the backup had at time.
  if (status.ok() && make_time(state.header.time_ns()) < time &&
      (selected_number != last.number() || has_invalid_end)) {
    status = (co_await read_manifest(selected_number + 1)).status();
  }
  if (status.ok()) co_return state;
  if (state.header.number() == 0 || !is_invalid_object_error(status)) co_return status;
  co_return make_error(StatusCode::kDataLoss, "{}; the state before it has the time {}", status,
                       format_time(make_time(state.header.time_ns())));
}

EncodedManifest Repository::encode_manifest(format::Manifest message) const {
  Runtime& runtime = Runtime::get_current();
  Buffer bytes =
      encode_object(master_key_, get_manifest_key(message.header().number()),
                    {runtime.get_random(), runtime.get_random()}, serialize_message(message));
  return {{std::move(message), compute_hash(bytes)}, bytes};
}

Task<Status> Repository::commit_manifest(EncodedManifest encoded) {
  const format::Header& header = encoded.manifest.message.header();
  const std::string key = get_manifest_key(header.number());
  const PutOptions options{.requires_absent_key = true,
                           .lock_end_time = compute_lock_end_time(
                               header.settings(), Runtime::get_current().get_wall_time())};
  const Result<std::string> version_id = co_await bucket_.put_object(key, encoded.bytes, options);
  if (!absl::IsAlreadyExists(version_id.status())) VARVE_CO_RETURN_IF_ERROR(version_id.status());
  if (version_id.ok() && !is_rule_enforced("backup.commit_checks_listing")) co_return Status();

  // The put also succeeds if another writer's manifest has a delete marker, or has expired.
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await list_manifests(header.number() - 1));
  if (numbers.empty()) co_return make_missing_object_error(key);
  if (numbers.back() == header.number()) {
    VARVE_CO_ASSIGN_OR_RETURN(const ObjectId original, co_await find_object(key));
    if (version_id.ok() && original.version_id == *version_id) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_object(key, std::nullopt));
    if (compute_hash(bytes) == encoded.manifest.hash) co_return Status();
  }
  co_return make_error(StatusCode::kAborted, "another process has written object '{}'",
                       get_manifest_key(numbers.back()));
}

Task<Status> Repository::commit_final_manifest(BackupState& state) {
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(co_await update_state(state));
    if (state.header.is_final()) co_return Status();
    format::Manifest message;
    *message.mutable_header() = state.make_next_header(Runtime::get_current().get_wall_time());
    message.mutable_header()->set_is_final(true);
    const Status status = co_await commit_manifest(encode_manifest(std::move(message)));
    if (!status.ok() && !absl::IsAborted(status)) co_return status;
  }
}

Task<Result<std::vector<Buffer>>> Repository::read_frames(std::vector<FrameLocation> frames) {
  const uint64_t offset = frames.front().offset;
  const ByteRange range{offset, frames.back().offset + frames.back().size - offset};
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await read_object(frames.front().pack.get_key(), range));
  co_return co_await run_in_worker(std::bind_front(decode_frames, master_key_, frames, bytes));
}

}  // namespace varve::backup
