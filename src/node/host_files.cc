#include "node/host_files.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/buffer.h"
#include "base/units.h"

namespace varve::node {
namespace {

constexpr uint64_t max_text_file_size = 16 * mebibyte;
constexpr struct flock whole_file_lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

Status sync_parent_directory(const Path& path) {
  const Path directory = std::filesystem::absolute(path).parent_path();
  VARVE_ASSIGN_OR_RETURN(const HostFile directory_file, HostFile::open(directory, O_RDONLY));
  return directory_file.sync();
}

}  // namespace

Status make_errno_error(std::string_view action, const Path& path, int error_number) {
  return make_error(absl::ErrnoToStatusCode(error_number), "cannot {} '{}': {}", action,
                    path.string(), std::generic_category().message(error_number));
}

Result<HostFile> HostFile::open(const Path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return make_errno_error("open", path);
  return HostFile(descriptor, path);
}

HostFile::~HostFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Status HostFile::read_at(uint64_t offset, MutableByteSpan destination) const {
  while (!destination.empty()) {
    const ssize_t size = pread(descriptor_, destination.data(), destination.size(), offset);
    if (size < 0) return make_errno_error("read", path_);
    if (size == 0) {
      return make_error(StatusCode::kOutOfRange, "'{}' ends unexpectedly at offset={}",
                        path_.string(), offset);
    }
    offset += size;
    destination = destination.subspan(size);
  }
  return {};
}

Status HostFile::write_at(uint64_t offset, ByteSpan bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (size < 0) return make_errno_error("write", path_);
    offset += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Status HostFile::sync() const {
  return fsync(descriptor_) == 0 ? Status() : make_errno_error("sync", path_);
}

Result<std::string> read_text_file(const Path& path) {
  VARVE_ASSIGN_OR_RETURN(const HostFile file, HostFile::open(path, O_RDONLY));
  return read_text(file.get_descriptor(), path);
}

Result<std::string> read_text(int descriptor, const Path& path) {
  std::string contents;
  // A pipe has no size.
  for (std::array<char, 4096> chunk; contents.size() <= max_text_file_size;) {
    const ssize_t size = read(descriptor, chunk.data(), chunk.size());
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
      // An inherited descriptor can be nonblocking.
      pollfd request{.fd = descriptor, .events = POLLIN};
      if (poll(&request, 1, -1) >= 0 || errno == EINTR) continue;
    }
    if (size < 0) return make_errno_error("read", path);
    if (size == 0) return contents;
    contents.append(chunk.data(), size);
  }
  return make_errno_error("read", path, EFBIG);
}

Status write_private_file(const Path& path, std::string_view contents) {
  VARVE_RETURN_IF_ERROR(create_private_directory(std::filesystem::absolute(path).parent_path()));
  const Path temporary_path = path.string() + ".new";
  VARVE_ASSIGN_OR_RETURN(const HostFile file,
                         HostFile::open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  VARVE_RETURN_IF_ERROR(file.write_at(0, to_bytes(contents)));
  VARVE_RETURN_IF_ERROR(file.sync());
  return rename_durably(temporary_path, path);
}

Status rename_durably(const Path& old_path, const Path& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) != 0) return make_errno_error("replace", new_path);
  return sync_parent_directory(new_path);
}

Status create_private_directory(const Path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return {};
  VARVE_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) == 0) return sync_parent_directory(path);
  const int error_number = errno;
  if (std::filesystem::is_directory(path, error)) return {};
  return make_errno_error("create directory", path, error_number);
}

bool has_directory_entries(const Path& path) {
  std::error_code error;
  return !std::filesystem::is_empty(path, error) && !error;
}

bool is_existing_path(const Path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

Result<HostFile> acquire_file_lock(const Path& path) {
  VARVE_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  VARVE_ASSIGN_OR_RETURN(HostFile file, HostFile::open(path, O_RDWR | O_CREAT));
  if (fcntl(file.get_descriptor(), F_SETLK, &whole_file_lock) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) return make_errno_error("lock", path);
  return make_error(StatusCode::kAlreadyExists, "'{}' is locked by the process with pid={}",
                    path.string(), find_lock_holder(path).value_or(0));
}

std::optional<int> find_lock_holder(const Path& path) {
  const Result<HostFile> file = HostFile::open(path, O_RDONLY);
  struct flock lock = whole_file_lock;
  // l_pid is zero for a holder in another pid namespace, which must never reach kill(2).
  if (!file.ok() || fcntl(file->get_descriptor(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

}  // namespace varve::node
