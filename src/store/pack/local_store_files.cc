#include "store/pack/local_store_files.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/safety_rule.h"

namespace varve::store {

namespace {

// A device counts as unreadable if its identity and this many other files are.
constexpr size_t max_checked_file_count = 8;
// A directory fails its device once this many polls in a row cannot reach it.
constexpr int max_unreachable_count = 3;
// XFS creates a file only with some hundred KiB of free space.
constexpr uint64_t spare_file_size = mebibyte;
constexpr uint64_t max_envelope_size = 64 * mebibyte;

struct EnvelopeHeader {
  uint32_t magic = 0x54535256;  // "VRST"
  uint32_t version = 1;
  FileKind kind{};
  uint32_t payload_size = 0;
};

struct Identity {
  StoreId store_id;
  uint64_t directory_count;
  std::array<uint64_t, 2> unused_words{};  // Earlier releases have pack numbers here.
  StoreId index_key{};                     // Zero in earlier releases, which use store_id.
};

Identity decode_identity(const Buffer& payload) {
  Identity identity{};
  std::memcpy(&identity, payload.data(), std::min(payload.size(), sizeof(identity)));
  if (identity.index_key == StoreId{}) identity.index_key = identity.store_id;
  return identity;
}

std::string_view get_file_prefix(FileKind kind) {
  constexpr std::array prefixes{
      "identity", "ballast", "temporary",   "manifest", "table", "run",   "pack",  "journal",
      "marks",    "list",    "replacement", "range",    "list",  "holes", "known", "spare"};
  return prefixes.at(get_value(kind));
}

std::string format_file_name(FileKind kind, uint64_t number) {
  return fmt::format("{}-{:010}", get_file_prefix(kind), number);
}

Buffer copy_to_aligned_buffer(ByteSpan bytes) {
  Buffer buffer = Buffer::allocate_aligned(align_up(bytes.size(), io_alignment));
  std::fill(copy_bytes(bytes, buffer.data()), buffer.end(), std::byte{0});
  return buffer;
}

}  // namespace

Buffer encode_envelope(FileKind kind, ByteSpan payload) {
  ByteWriter writer;
  writer.write(EnvelopeHeader{.kind = kind, .payload_size = static_cast<uint32_t>(payload.size())});
  writer.write_bytes(payload);
  writer.write(compute_crc32c(writer.get_bytes()));
  return copy_to_aligned_buffer(writer.get_bytes());
}

uint64_t get_envelope_size(uint64_t payload_size) {
  return align_up(sizeof(EnvelopeHeader) + payload_size + sizeof(uint32_t), io_alignment);
}

Result<Buffer> decode_envelope(FileKind kind, const Buffer& bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<EnvelopeHeader>();
  reader.read_bytes(header.payload_size);
  const auto checksum = reader.read<uint32_t>();
  if (!reader.is_valid() || header.magic != EnvelopeHeader().magic || header.kind != kind ||
      checksum != compute_crc32c(bytes.get_span().first(sizeof(header) + header.payload_size))) {
    return make_error(StatusCode::kDataLoss, "store file of kind={} size={} is damaged", kind,
                      bytes.size());
  }
  if (header.version != EnvelopeHeader().version) {
    return make_error(StatusCode::kFailedPrecondition, "store format version={} is not supported",
                      header.version);
  }
  return bytes.slice(sizeof(header), header.payload_size);
}

Task<Status> StoreFiles::open() {
  for (const std::string& directory : options_.directories) {
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.create_directories(directory));
    // A killed process may have left entries that are visible and not durable.
    VARVE_CO_RETURN_IF_ERROR(co_await file_system_.sync_directory(directory));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Identities identities, co_await load_identities());
  VARVE_CO_RETURN_IF_ERROR(co_await synchronize_replacement_flag(identities.empty_indexes));
  const bool is_new = identities.store_id == StoreId{};
  const bool keeps_index = identities.index_key != StoreId{};
  store_id_ = is_new ? StoreId{Runtime::get_current().get_random() | 1} : identities.store_id;
  index_key_ = keeps_index ? identities.index_key : store_id_;
  for (size_t index = 0; index < space_.size(); ++index) {
    // Except for runs, derived files are valid only in the first directory.
    std::vector kinds{FileKind::temporary, FileKind::journal};
    if (!keeps_index) kinds.push_back(FileKind::run);
    if (index > 0 || !keeps_index) kinds.insert(kinds.end(), {FileKind::manifest, FileKind::table});
    if (index > 0 || is_new) {
      kinds.insert(kinds.end(), {FileKind::reserve_file, FileKind::marks, FileKind::pack_list,
                                 FileKind::pack_list_range});
    }
    if (space_.size() > 1)
      kinds.push_back(index == 0 ? FileKind::hole_token : FileKind::known_hole_token);
    for (const FileKind kind : kinds) VARVE_CO_RETURN_IF_ERROR(co_await remove_files(kind, index));
  }
  const Identity identity{store_id_, space_.size(), {}, index_key_};
  for (size_t index = 0; is_new && index < space_.size(); ++index) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await save_identity(Buffer::copy_from(get_object_bytes(identity)), index));
  }
  for (size_t index = 1; index < space_.size(); ++index) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await allocate_spare_file(index)));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await refresh_space());
  record_file_systems();
  co_return Status();
}

// A directory of an earlier release has no spare file. If a crash leaves it without an identity,
// the next start adopts its packs like those of an added directory.
Task<Status> StoreFiles::save_identity(Buffer identity, size_t directory_index) {
  Status status = co_await save_envelope(FileKind::identity, 0, identity, directory_index);
  for (const FileKind kind : {FileKind::spare, FileKind::identity}) {
    if (!absl::IsResourceExhausted(status)) break;
    VARVE_CO_RETURN_IF_ERROR(co_await remove_files(kind, directory_index));
    status = co_await save_envelope(FileKind::identity, 0, identity, directory_index);
  }
  co_return status;
}

Task<Status> StoreFiles::allocate_spare_file(size_t directory_index) {
  const auto file = co_await file_system_.open_file(get_path(FileKind::spare, 0, directory_index),
                                                    OpenMode::create);
  // A damaged spare file is no reason to give up the device.
  if (!file.ok()) co_return Status();
  co_return check_write(co_await (*file)->allocate(spare_file_size));
}

void StoreFiles::record_file_systems() {
  for (size_t index = 0; index < space_.size(); ++index) {
    const uint64_t id = space_[index].file_system_id;
    const size_t first_index =
        id == 0 ? index
                : std::ranges::find(space_, id, &SpaceUsage::file_system_id) - space_.begin();
    directory_states_[index] = {.file_system_id = id, .space_index = first_index};
    if (first_index == index) continue;
    spdlog::warn("directory={} and directory={} are on one file system, whose space counts once",
                 options_.directories[first_index], options_.directories[index]);
  }
}

Task<Result<bool>> StoreFiles::detect_replaced_directory() {
  VARVE_CO_ASSIGN_OR_RETURN(const Identities identities, co_await load_identities());
  co_return !identities.empty_indexes.empty();
}

Task<Result<StoreFiles::Identities>> StoreFiles::load_identities() {
  Identities result;
  std::vector<Identity> identities;
  uint64_t former_count = 1;
  for (size_t index = 0; index < space_.size(); ++index) {
    const Result<Buffer> payload = co_await load_envelope(FileKind::identity, 0, index);
    if (absl::IsNotFound(payload.status())) result.empty_indexes.push_back(index);
    if (absl::IsNotFound(payload.status()) || absl::IsDataLoss(payload.status())) continue;
    VARVE_CO_RETURN_IF_ERROR(payload.status());
    identities.push_back(decode_identity(*payload));
    former_count = std::max(former_count, identities.back().directory_count);
  }
  const bool has_first = result.empty_indexes.empty() || result.empty_indexes.front() != 0;
  const bool has_damage = identities.size() + result.empty_indexes.size() < space_.size();
  if (space_.size() - result.empty_indexes.size() >= former_count) result.empty_indexes.clear();
  if (!has_first || has_damage) co_return result;
  const bool is_shared = std::ranges::all_of(identities, [&](const Identity& identity) {
    return identity.store_id == identities.front().store_id;
  });
  if (is_shared && identities.size() == space_.size() && former_count == space_.size())
    result.store_id = identities.front().store_id;
  // A store that ran without the first directory has forgotten the deletions in that directory's
  // tables, and may have acknowledged puts of those objects.
  if (is_shared || !is_rule_enforced("store.tables_need_shared_identity"))
    result.index_key = identities.front().index_key;
  co_return result;
}

// The flag precedes the new identities, after which a replaced directory looks like the others.
Task<Status> StoreFiles::synchronize_replacement_flag(std::span<const size_t> empty_indexes) {
  has_replaced_directory_ = !empty_indexes.empty();
  if (space_.size() == 1) co_return Status();  // Its object count shows that it is empty.
  for (const size_t index : empty_indexes) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_files(FileKind::temporary, index));
    VARVE_CO_RETURN_IF_ERROR(co_await save_envelope(FileKind::replacement, 0, Buffer(), index));
  }
  for (size_t index = 0; index < space_.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto numbers,
                              co_await list_directory(FileKind::replacement, index));
    has_replaced_directory_ |= !numbers.empty();
  }
  co_return Status();
}

Task<Status> StoreFiles::clear_replacement_flag() {
  if (!std::exchange(has_replaced_directory_, false) || space_.size() == 1) co_return Status();
  for (size_t index = 0; index < space_.size(); ++index) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_files(FileKind::replacement, index));
  }
  co_return Status();
}

std::string StoreFiles::get_path(FileKind kind, uint64_t number, size_t directory_index) const {
  return fmt::format("{}/{}", options_.directories[directory_index],
                     format_file_name(kind, number));
}

Task<Result<std::vector<uint64_t>>> StoreFiles::list_directory(FileKind kind,
                                                               size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      co_await file_system_.list_directory(options_.directories[directory_index]));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    uint32_t number = 0;
    if (name.starts_with(get_file_prefix(kind)) &&
        absl::SimpleAtoi(name.substr(name.find('-') + 1), &number) &&
        name == format_file_name(kind, number)) {
      numbers.push_back(number);
    }
  }
  co_return numbers;
}

Task<Result<FileDirectories>> StoreFiles::list_files(FileKind kind) {
  FileDirectories files;
  for (size_t index = 0; index < space_.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await list_directory(kind, index));
    for (const uint64_t number : numbers) {
      if (files.emplace(number, index).second) continue;
      co_return make_error(StatusCode::kFailedPrecondition,
                           "path={} and path={} belong to different stores",
                           get_path(kind, number, files[number]), get_path(kind, number, index));
    }
  }
  co_return files;
}

Task<Status> StoreFiles::remove_files(FileKind kind, size_t directory_index) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers, co_await list_directory(kind, directory_index));
  if (numbers.empty()) co_return Status();
  for (const uint64_t number : numbers) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_file(kind, number, directory_index));
  }
  co_return co_await sync_directory(directory_index);
}

Task<Result<std::unique_ptr<File>>> StoreFiles::open_file(FileKind kind, uint64_t number,
                                                          size_t directory_index) {
  return file_system_.open_file(get_path(kind, number, directory_index), OpenMode::existing);
}

Task<Result<std::unique_ptr<File>>> StoreFiles::create_file(FileKind kind, uint64_t number,
                                                            size_t directory_index) {
  VARVE_CO_RETURN_IF_ERROR(device_status_);
  auto file =
      co_await file_system_.open_file(get_path(kind, number, directory_index), OpenMode::create);
  VARVE_CO_RETURN_IF_ERROR(check_write(file.status()));
  co_return file;
}

Task<Status> StoreFiles::remove_file(FileKind kind, uint64_t number, size_t directory_index) {
  VARVE_CO_RETURN_IF_ERROR(device_status_);
  const Status status = co_await file_system_.remove_file(get_path(kind, number, directory_index));
  co_return check_write(absl::IsNotFound(status) ? Status() : status);
}

Task<Status> StoreFiles::sync_directory(size_t directory_index) {
  co_return check_write(
      co_await file_system_.sync_directory(options_.directories[directory_index]));
}

Task<Status> StoreFiles::write_padded(File& file, uint64_t offset, ByteSpan bytes) {
  for (size_t position = 0; position < bytes.size(); position += options_.max_io_size) {
    const ByteSpan piece =
        bytes.subspan(position, std::min(options_.max_io_size, bytes.size() - position));
    VARVE_CO_RETURN_IF_ERROR(check_write(co_await file.write(
        offset + position, copy_to_aligned_buffer(piece), Durability::unsynced)));
  }
  co_return Status();
}

Task<Status> StoreFiles::save_envelope(FileKind kind, uint64_t number, Buffer payload,
                                       size_t directory_index) {
  const uint64_t temporary_number = next_temporary_number_++;
  const Status status = co_await write_and_rename(kind, number, encode_envelope(kind, payload),
                                                  directory_index, temporary_number);
  if (status.ok()) co_return co_await sync_directory(directory_index);
  VARVE_CO_RETURN_IF_ERROR(
      co_await remove_file(FileKind::temporary, temporary_number, directory_index));
  co_return status;
}

Task<Status> StoreFiles::write_and_rename(FileKind kind, uint64_t number, Buffer envelope,
                                          size_t directory_index, uint64_t temporary_number) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto file,
      co_await create_file(FileKind::temporary, temporary_number, directory_index));
  VARVE_CO_RETURN_IF_ERROR(co_await write_padded(*file, 0, envelope));
  VARVE_CO_RETURN_IF_ERROR(check_write(co_await file->sync()));
  co_return check_write(co_await file_system_.rename_file(
      get_path(FileKind::temporary, temporary_number, directory_index),
      get_path(kind, number, directory_index)));
}

Task<Result<Buffer>> StoreFiles::load_envelope(FileKind kind, uint64_t number,
                                               size_t directory_index) {
  Result<Buffer> bytes =
      co_await read_file(get_path(kind, number, directory_index), max_envelope_size);
  if (!bytes.ok() && !absl::IsNotFound(bytes.status())) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                              co_await open_required_file(kind, number, directory_index));
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
    bytes = co_await reread_range(*file, 0, std::min<uint64_t>(size, max_envelope_size),
                                  get_device_check(directory_index));
  }
  VARVE_CO_RETURN_IF_ERROR(bytes.status());
  co_return decode_envelope(kind, *bytes);
}

Task<Result<Buffer>> StoreFiles::read_file(std::string path, uint64_t max_size) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system_.open_file(std::move(path), OpenMode::existing));
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  co_return co_await read_with_retries(*file, 0, std::min(size, max_size));
}

Task<Result<std::unique_ptr<File>>> StoreFiles::open_required_file(FileKind kind, uint64_t number,
                                                                   size_t directory_index) {
  const auto open_once = [&] { return open_file(kind, number, directory_index); };
  if (auto file = co_await open_once(); file.ok()) co_return file;
  co_return co_await confirm_failure<std::unique_ptr<File>>(open_once,
                                                            get_device_check(directory_index));
}

Task<Status> StoreFiles::check_readable(size_t directory_index) {
  const std::string identity_path = get_path(FileKind::identity, 0, directory_index);
  const Status status = co_await check_file_readable(file_system_, identity_path);
  if (status.ok()) co_return status;
  for (const std::string& path : co_await list_checked_paths(directory_index)) {
    if ((co_await check_file_readable(file_system_, path)).ok()) co_return Status();
  }
  directory_states_[directory_index].has_failed_check = true;
  co_return make_error(StatusCode::kUnavailable, "directory={} is unreadable: {}",
                       options_.directories[directory_index], status);
}

// The identity may be what is damaged. The reserve file has no written block to read.
Task<std::vector<std::string>> StoreFiles::list_checked_paths(size_t directory_index) {
  std::vector<std::string> paths;
  for (const FileKind kind : {FileKind::pack_list, FileKind::table, FileKind::pack}) {
    const auto numbers = co_await list_directory(kind, directory_index);
    for (const uint64_t number : numbers.value_or(std::vector<uint64_t>())) {
      if (paths.size() == max_checked_file_count) co_return paths;
      paths.push_back(get_path(kind, number, directory_index));
    }
  }
  co_return paths;
}

// It reads no file. The DeviceMonitor reports a device that only fails reads, which may pass.
Task<Status> StoreFiles::check_reachable(size_t directory_index) {
  if (space_[directory_index].file_system_id != directory_states_[directory_index].file_system_id)
    co_return absl::NotFoundError("its file system is no longer mounted there");
  const Status status = (co_await open_file(FileKind::identity, 0, directory_index)).status();
  if (status.ok()) co_return status;
  for (const std::string& path : co_await list_checked_paths(directory_index)) {
    if ((co_await file_system_.open_file(path, OpenMode::existing)).ok()) co_return Status();
  }
  co_return status;
}

Task<> StoreFiles::detect_lost_directories(Status refresh_status) {
  for (size_t index = 0; index < space_.size(); ++index) {
    DirectoryState& state = directory_states_[index];
    if (refresh_status.ok() && !std::exchange(state.has_failed_check, false) &&
        state.unreachable_count == 0 && space_[index].file_system_id == state.file_system_id) {
      continue;
    }
    const Status status = co_await check_reachable(index);
    state.unreachable_count = status.ok() ? 0 : state.unreachable_count + 1;
    if (state.unreachable_count < max_unreachable_count ||
        !is_rule_enforced("store.lost_directory_fails_device")) {
      continue;
    }
    check_write(make_error(StatusCode::kInternal, "directory={} is lost: {}",
                           options_.directories[index], status))
        .IgnoreError();
  }
}

Status StoreFiles::check_write(const Status& status) {
  if (device_status_.ok() && !ignore_full_device(status).ok()) {
    device_status_ = make_error(StatusCode::kUnavailable, "store device failed: {}", status);
    spdlog::error("store device failed: directory={} error={}", options_.directories[0], status);
  }
  return device_status_.ok() ? status : device_status_;
}

Task<Status> StoreFiles::refresh_space() {
  for (size_t index = 0; index < space_.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(space_[index],
                              co_await file_system_.get_space_usage(options_.directories[index]));
  }
  co_return Status();
}

void StoreFiles::consume_space(size_t directory_index, uint64_t size) {
  for (size_t index = 0; index < space_.size(); ++index) {
    if (directory_states_[index].space_index != directory_states_[directory_index].space_index)
      continue;
    space_[index].available_bytes = subtract_saturating(space_[index].available_bytes, size);
  }
}

SpaceUsage StoreFiles::get_total_space() const {
  SpaceUsage total;
  for (size_t index = 0; index < space_.size(); ++index) {
    if (directory_states_[index].space_index != index) continue;
    total.capacity_bytes += space_[index].capacity_bytes;
    total.available_bytes += space_[index].available_bytes;
  }
  return total;
}

size_t StoreFiles::select_run_directory(uint32_t shard_index) const {
  const size_t index = shard_index % space_.size(), emptiest_index = get_emptiest_directory();
  const bool has_space = space_[index].available_bytes > space_[emptiest_index].available_bytes / 2;
  return has_space ? index : emptiest_index;
}

size_t StoreFiles::get_emptiest_directory() const {
  return std::ranges::max_element(space_, {}, &SpaceUsage::available_bytes) - space_.begin();
}

}  // namespace varve::store
