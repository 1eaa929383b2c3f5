#include "control/revocation_file.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/encoding.h"

namespace varve::control {
namespace {

constexpr uint32_t file_magic = 0x43525256;  // "VRRC"
constexpr uint32_t file_version = 1;

// The names follow, with a newline between two.
struct FileHeader {
  uint32_t magic = file_magic;
  uint32_t version = file_version;
  meta::RecoveryCount recovery_count{};
  uint32_t payload_size = 0;
  uint32_t payload_checksum = 0;
  uint32_t checksum = 0;  // CRC32C of bytes [0, 20).

  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(FileHeader, checksum)));
  }
};
static_assert(sizeof(FileHeader) == 24 && offsetof(FileHeader, checksum) == 20);
static_assert(std::has_unique_object_representations_v<FileHeader>);

std::string get_file_path(const std::string& directory) {
  return directory + "/revoked_credentials";
}

Task<Result<SavedRevocations>> read_file(FileSystem& file_system, std::string path) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file(path, OpenMode::existing));
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->read(0, size));
  ByteReader reader(bytes);
  const auto header = reader.read<FileHeader>();
  const ByteSpan payload = reader.read_bytes(header.payload_size);
  if (!reader.is_valid() || header.magic != file_magic || header.version != file_version ||
      header.checksum != header.compute_checksum() ||
      header.payload_checksum != compute_crc32c(payload)) {
    co_return make_error(StatusCode::kDataLoss, "path={} has no valid list of version={}", path,
                         file_version);
  }
  SavedRevocations revocations{.recovery_count = header.recovery_count};
  revocations.names = absl::StrSplit(std::string(to_string_view(payload)), '\n', absl::SkipEmpty());
  co_return revocations;
}

}  // namespace

Task<SavedRevocations> load_revocations(FileSystem& file_system, std::string directory) {
  const Result<SavedRevocations> revocations =
      co_await read_file(file_system, get_file_path(directory));
  if (!revocations.ok() && !absl::IsNotFound(revocations.status()))
    spdlog::warn("event=revocations_unreadable error=\"{}\"", revocations.status());
  co_return revocations.value_or(SavedRevocations());
}

Task<Status> save_revocations(FileSystem& file_system, std::string directory,
                              SavedRevocations revocations) {
  const std::string payload = absl::StrJoin(revocations.names, "\n");
  FileHeader header{.recovery_count = revocations.recovery_count,
                    .payload_size = static_cast<uint32_t>(payload.size()),
                    .payload_checksum = compute_crc32c(to_bytes(payload))};
  header.checksum = header.compute_checksum();
  constexpr size_t alignment = Buffer::direct_io_alignment;
  Buffer bytes = Buffer::allocate_aligned((sizeof(header) + payload.size() + alignment - 1) /
                                          alignment * alignment);
  const auto payload_begin = std::ranges::copy(get_object_bytes(header), bytes.begin()).out;
  std::fill(std::ranges::copy(to_bytes(payload), payload_begin).out, bytes.end(), std::byte{});
  const std::string path = get_file_path(directory);
  const std::string temporary_path = path + ".new";
  VARVE_CO_RETURN_IF_ERROR(co_await file_system.create_directories(directory));
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file(temporary_path, OpenMode::create));
  VARVE_CO_RETURN_IF_ERROR(co_await file->write_and_sync(0, std::move(bytes)));
  VARVE_CO_RETURN_IF_ERROR(co_await file_system.rename_file(temporary_path, path));
  co_return co_await file_system.sync_directory(directory);
}

}  // namespace varve::control
