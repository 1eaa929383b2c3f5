#include "gateway/origins/origin_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/message.h"
#include "runtime/cross_thread.h"
#include "runtime/file_descriptor.h"
#include "runtime/uring_queue.h"

namespace varve::gateway {
namespace {

using Path = std::filesystem::path;

constexpr uint32_t format_version = 1;
constexpr std::string_view file_extension = ".origin";

struct FileHeader {
  uint32_t version = format_version;
  uint32_t checksum = 0;  // CRC32C of the OriginRecord that follows.
};

std::string read_file(const Path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return contents.str();
}

std::string get_host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

Result<OriginRecord> read_record(const Path& path) {
  const std::string contents = read_file(path);
  ByteReader reader(to_bytes(contents));
  const auto header = reader.read<FileHeader>();
  const ByteSpan bytes = reader.read_bytes(reader.get_remaining_size());
  if (header.version != format_version || header.checksum != compute_crc32c(bytes)) {
    return make_error(StatusCode::kDataLoss, "path={} has version={}, or fails its checksum",
                      path.string(), header.version);
  }
  return parse_message<OriginRecord>(bytes);
}

// These return false with errno.
bool write_file(const Path& path, ByteSpan bytes, bool is_synced) {
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid()) return false;
  errno = ENOSPC;  // Of a short write.
  return ::write(file.get_number(), bytes.data(), bytes.size()) == std::ssize(bytes) &&
         (!is_synced || ::fsync(file.get_number()) == 0);
}

bool sync_directory(const Path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory.is_valid() && ::fsync(directory.get_number()) == 0;
}

bool create_directory(const Path& path, bool is_synced) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return true;
  const Path parent = std::filesystem::absolute(path, error).parent_path();
  return !error && create_directory(parent, is_synced) &&
         (::mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) &&
         (!is_synced || sync_directory(parent));
}

}  // namespace

HostScope HostScope::read_current() {
  std::error_code error;
  return {.boot_id = read_file("/proc/sys/kernel/random/boot_id"),
          .pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", error),
          .network_namespace = std::filesystem::read_symlink("/proc/self/ns/net", error)};
}

OriginFiles::OriginFiles(const Path& state_directory, std::string keeper_name, bool is_tcp)
    : keeper_name_(std::move(keeper_name)),
      directory_(state_directory / fmt::format("{}-{}", keeper_name_, get_host_name())),
      is_tcp_(is_tcp) {}

std::vector<OriginFiles::ListedFile> OriginFiles::list_files() const {
  using std::filesystem::directory_iterator;
  std::vector<ListedFile> files;
  std::error_code error;  // Each write reports a directory that is unusable.
  for (directory_iterator sibling(directory_.parent_path(), error); sibling != directory_iterator();
       sibling.increment(error)) {
    if (!sibling->path().filename().string().starts_with(keeper_name_ + "-")) continue;
    for (directory_iterator entry(sibling->path(), error); entry != directory_iterator();
         entry.increment(error)) {
      files.push_back({entry->path(), sibling->path().filename() == directory_.filename()});
    }
  }
  return files;
}

std::vector<OriginRecord> OriginFiles::load_records() const {
  std::vector<OriginRecord> records;
  for (const auto& [path, has_own_host_name] : list_files()) {
    std::error_code error;
    if (has_own_host_name && path.extension() == ".new") std::filesystem::remove(path, error);
    if (path.extension() != file_extension) continue;
    Result<OriginRecord> record = read_record(path);
    if (!record.ok()) {
      // A power loss can tear a file that was not synced, whose client has then ended too.
      if (has_own_host_name) spdlog::error("deleting an unusable record: {}", record.status());
      if (has_own_host_name) std::filesystem::remove(path, error);
      continue;
    }
    if (!has_own_host_name) {
      // Gateways in several network namespaces can have the same TCP address.
      if (record->boot_id() != scope_.boot_id ||
          (is_tcp_ && record->network_namespace() != scope_.network_namespace)) {
        continue;
      }
      if (write_record(*record).ok()) std::filesystem::remove(path, error);
    }
    adapt_record(records.emplace_back(*std::move(record)));
  }
  return records;
}

void OriginFiles::adapt_record(OriginRecord& record) const {
  const bool is_same_boot = record.boot_id() == scope_.boot_id;
  if (!is_tcp_ && !is_same_boot) record.set_has_client_exited(true);
  if (!is_tcp_ && record.pid_namespace() != scope_.pid_namespace) {
    record.set_matches_any_client(true);
    record.clear_process_id();
  }
  // A gateway of that namespace may still serve the sessions, so they must not be detached.
  if (is_tcp_ && is_same_boot && record.network_namespace() != scope_.network_namespace) {
    for (RecordedAttachment& attachment : *record.mutable_attachments()) {
      if (!attachment.sessions().empty()) attachment.set_has_lost_session(true);
      attachment.clear_sessions();
    }
  }
  set_scope(record);
}

void OriginFiles::set_scope(OriginRecord& record) const {
  record.set_boot_id(scope_.boot_id);
  record.set_pid_namespace(scope_.pid_namespace);
  record.set_network_namespace(scope_.network_namespace);
}

Status OriginFiles::write_record(const OriginRecord& record) const {
  const Path path = directory_ / fmt::format("{:016x}{}", record.id(), file_extension);
  bool is_written = false;
  if (record.attachments().empty()) {
    // A file that a power loss brings back only makes its clients count as lost.
    is_written = ::unlink(path.c_str()) == 0 || errno == ENOENT || errno == ENOTDIR;
  } else {
    const std::string bytes = record.SerializeAsString();
    ByteWriter writer;
    writer.write(FileHeader{.checksum = compute_crc32c(to_bytes(bytes))});
    writer.write_bytes(to_bytes(bytes));
    const Path temporary_path = Path(path).replace_extension("new");
    is_written = create_directory(directory_, is_tcp_) &&
                 write_file(temporary_path, writer.get_bytes(), is_tcp_) &&
                 std::rename(temporary_path.c_str(), path.c_str()) == 0 &&
                 (!is_tcp_ || sync_directory(directory_));
  }
  if (is_written) return {};
  const std::string cause = format_errno(errno);
  return make_error(StatusCode::kFailedPrecondition,
                    "the gateway needs a writable --state-dir: cannot write path={}: {}",
                    path.string(), cause);
}

Task<Status> OriginFiles::save_record(OriginRecord record) {
  set_scope(record);
  return run_in_worker(
      [files = *this, record = std::move(record)] { return files.write_record(record); });
}

}  // namespace varve::gateway
