#include "meta/cluster/progress_file.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/encoding.h"

namespace varve::meta {
namespace {

constexpr uint32_t progress_magic = 0x50455256;  // "VREP"
constexpr uint32_t progress_version = 1;
constexpr Duration save_interval = 200ms;

// It lies within one sector, so a power loss leaves the old or the new one.
struct ProgressRecord {
  uint32_t magic = progress_magic;
  uint32_t version = progress_version;
  EtcdProgress progress;
  uint32_t reserved = 0;
  uint32_t checksum = 0;  // CRC32C of bytes [0, 28).

  uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(ProgressRecord, checksum)));
  }
};
static_assert(sizeof(ProgressRecord) == 32 && offsetof(ProgressRecord, checksum) == 28);
static_assert(std::has_unique_object_representations_v<ProgressRecord>);

std::string get_progress_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, progress_file_name);
}

Task<Result<EtcdProgress>> read_progress(FileSystem& file_system, std::string path) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file(path, OpenMode::existing));
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->read(0, sizeof(ProgressRecord)));
  ByteReader reader(bytes);
  const auto record = reader.read<ProgressRecord>();
  if (!reader.is_valid() || record.magic != progress_magic || record.version != progress_version ||
      record.checksum != record.compute_checksum()) {
    co_return make_error(StatusCode::kDataLoss, "path={} has no valid record of version={}", path,
                         progress_version);
  }
  co_return record.progress;
}

// Opens file if it is null.
Task<Status> write_progress(FileSystem& file_system, const std::string& directory,
                            std::unique_ptr<File>& file, EtcdProgress progress) {
  if (file == nullptr) {
    VARVE_CO_RETURN_IF_ERROR(co_await file_system.create_directories(directory));
    VARVE_CO_ASSIGN_OR_RETURN(
        file, co_await file_system.open_file(get_progress_path(directory), OpenMode::create));
    VARVE_CO_RETURN_IF_ERROR(co_await file_system.sync_directory(directory));
  }
  ProgressRecord record{.progress = progress};
  record.checksum = record.compute_checksum();
  Buffer block = Buffer::allocate_aligned(Buffer::direct_io_alignment);
  std::ranges::fill(block, std::byte{});
  std::ranges::copy(get_object_bytes(record), block.begin());
  // Unlike write, this does not block the event loop on a frozen file system.
  co_return co_await file->write_and_sync(0, std::move(block));
}

}  // namespace

Task<EtcdProgress> load_progress(FileSystem& file_system, std::string directory) {
  const Result<EtcdProgress> progress =
      co_await read_progress(file_system, get_progress_path(directory));
  if (!progress.ok() && !absl::IsNotFound(progress.status()))
    spdlog::warn("event=etcd_progress_unreadable error=\"{}\"", progress.status());
  co_return progress.value_or(EtcdProgress());
}

Task<> save_progress_continually(FileSystem& file_system, std::string directory,
                                 const RevisionFloor& floor) {
  std::unique_ptr<File> file;
  EtcdProgress saved_progress;
  for (bool has_failed = false;; co_await sleep_for(save_interval)) {
    const EtcdProgress progress = floor.get_progress();
    if (progress == saved_progress) continue;
    const Status status = co_await write_progress(file_system, directory, file, progress);
    if (status.ok()) {
      saved_progress = progress;
    } else {
      file = nullptr;
      if (!has_failed) spdlog::warn("event=etcd_progress_unsaved error=\"{}\"", status);
    }
    has_failed = !status.ok();
  }
}

}  // namespace varve::meta
