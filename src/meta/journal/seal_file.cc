#include "meta/journal/seal_file.h"

#include "base/checksum.h"
#include "base/encoding.h"
#include "meta/journal/journal_file.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

constexpr uint32_t seal_magic = 0x534d5256;  // "VRMS"
constexpr uint32_t seal_version = 1;
// A stalled device must not keep the node from a recovery.
constexpr Duration copy_timeout = 3s;

// It lies within one sector, so a power loss leaves the old or the new one.
struct SealRecord {
  uint32_t magic = seal_magic;
  uint32_t version = seal_version;
  RecoveryCount recovery_count{};
  uint32_t has_joined = 0;
  uint32_t checksum = 0;  // CRC32C of bytes [0, 16).

  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(SealRecord, checksum)));
  }
};
static_assert(sizeof(SealRecord) == 20 && offsetof(SealRecord, checksum) == 16);
static_assert(std::has_unique_object_representations_v<SealRecord>);

Task<Seal> read_seal(FileSystem& file_system, std::string data_directory) {
  const auto file =
      co_await file_system.open_file(get_seal_path(data_directory), OpenMode::existing);
  if (!file.ok()) co_return Seal();
  const Result<Buffer> bytes = co_await (*file)->read(0, sizeof(SealRecord));
  co_return bytes.ok() ? parse_seal(*bytes) : Seal();
}

Task<Status> write_seal(FileSystem& file_system, std::string data_directory, Seal seal) {
  const std::string directory = fmt::format("{}/{}", data_directory, journal_directory_name);
  VARVE_CO_RETURN_IF_ERROR(co_await file_system.create_directories(directory));
  VARVE_CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.open_file(
                                                 get_seal_path(data_directory), OpenMode::create));
  SealRecord record{.recovery_count = seal.recovery_count, .has_joined = seal.has_joined ? 1U : 0U};
  record.checksum = record.compute_checksum();
  Buffer block = Buffer::allocate_aligned(Buffer::direct_io_alignment);
  std::ranges::fill(block, std::byte{});
  std::ranges::copy(get_object_bytes(record), block.begin());
  VARVE_CO_RETURN_IF_ERROR(co_await file->write_and_sync(0, std::move(block)));
  co_return co_await file_system.sync_directory(directory);
}

}  // namespace

std::string get_seal_path(const std::string& data_directory) {
  return fmt::format("{}/{}/seal", data_directory, journal_directory_name);
}

Seal parse_seal(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto record = reader.read<SealRecord>();
  if (!reader.is_valid() || record.magic != seal_magic || record.version != seal_version ||
      record.checksum != record.compute_checksum()) {
    return {};
  }
  return {record.recovery_count, record.has_joined != 0};
}

Task<Seal> load_seal(FileSystem& file_system, std::vector<std::string> data_directories) {
  Seal result;
  for (size_t index = 0; index < data_directories.size(); ++index) {
    const Seal seal = co_await read_seal(file_system, data_directories[index]);
    result.recovery_count = std::max(result.recovery_count, seal.recovery_count);
    if (index == 0) result.has_joined = seal.has_joined;
  }
  co_return result;
}

Task<Status> save_seal(FileSystem& file_system, std::vector<std::string> data_directories,
                       Seal seal) {
  VARVE_CO_RETURN_IF_ERROR(co_await write_seal(file_system, data_directories.front(), seal));
  co_await save_seal_copies(file_system, std::move(data_directories), seal.recovery_count);
  co_return Status();
}

Task<bool> save_seal_copies(FileSystem& file_system, std::vector<std::string> data_directories,
                            RecoveryCount count) {
  // A directory that becomes the first, after the loss of that one, lacks the journal.
  const Seal seal{count, /*has_joined=*/false};
  std::vector<Task<Status>> writes;
  for (size_t index = 1; index < data_directories.size(); ++index)
    writes.push_back(
        run_with_timeout(copy_timeout, write_seal(file_system, data_directories[index], seal)));
  const std::vector<Status> statuses = co_await wait_for_all(std::move(writes));
  co_return std::ranges::any_of(statuses, &Status::ok);
}

}  // namespace varve::meta
