#include "runtime/uring_file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>

#include "runtime/uring_runtime.h"

namespace varve {
namespace {

// A longer read is first limited to the size of the file, which bounds its allocation.
constexpr size_t max_unchecked_read_size = 64 * mebibyte;
constexpr size_t max_transfer_size = gibibyte;

Status make_file_error(std::string_view operation, std::string_view path, int error_number) {
  StatusCode code = StatusCode::kInternal;
  if (error_number == ENOENT) code = StatusCode::kNotFound;
  if (error_number == EACCES || error_number == EPERM) code = StatusCode::kUnavailable;
  if (error_number == ENOSPC || error_number == EDQUOT) code = StatusCode::kResourceExhausted;
  return make_error(code, "{} path={} failed: {}", operation, path, format_errno(error_number));
}

// result is that of a system call that has just set errno.
Status check_system_call(int result, std::string_view operation, std::string_view path) {
  return result < 0 ? make_file_error(operation, path, errno) : Status();
}

// Waits while the process or the system is out of descriptors. An error would look to the caller
// like that of a failed device.
int open_descriptor(const std::string& path, int flags) {
  for (uint64_t attempt_count = 1;; ++attempt_count) {
    const int number = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
    if (number >= 0 || (errno != EMFILE && errno != ENFILE && errno != ENOMEM)) return number;
    if (attempt_count == 1) {
      spdlog::warn("waiting to open path={} error=\"{}\"", path, format_errno(errno));
    }
    std::this_thread::sleep_for(20ms);
  }
}

struct OpenedFile {
  SharedDescriptor descriptor;
  size_t read_alignment = 1;
};

Result<OpenedFile> open_for_direct_io(const std::string& path, OpenMode mode) {
  const int flags = O_RDWR | (mode == OpenMode::create ? O_CREAT : 0);
  const int number = open_descriptor(path, flags);
  VARVE_RETURN_IF_ERROR(check_system_call(number, "open", path));
  OpenedFile file{adopt_descriptor(number)};
  // For wait_for_earlier_file_operations.
  VARVE_RETURN_IF_ERROR(check_system_call(::flock(number, LOCK_SH), "lock", path));
  struct statfs file_system{};
  VARVE_RETURN_IF_ERROR(check_system_call(::fstatfs(number, &file_system), "statfs", path));
  // tmpfs has no device to bypass the page cache for, and refuses O_DIRECT before Linux 6.6.
  if (file_system.f_type == TMPFS_MAGIC) return file;
  VARVE_RETURN_IF_ERROR(
      check_system_call(::fcntl(number, F_SETFL, O_DIRECT), "enabling O_DIRECT for", path));
  struct statx attributes{};
  VARVE_RETURN_IF_ERROR(check_system_call(
      ::statx(number, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes), "statx", path));
  // A device with 512-byte logical sectors serves whole 4 KiB sectors faster, although it then
  // transfers more; see journal/disk/decisions/read-path.md.
  file.read_alignment = std::max<size_t>(
      {attributes.stx_dio_offset_align, attributes.stx_dio_mem_align, Buffer::direct_io_alignment});
  return file;
}

Status sync_directory_now(const std::string& path) {
  const FileDescriptor directory(open_descriptor(path, O_RDONLY | O_DIRECTORY));
  VARVE_RETURN_IF_ERROR(check_system_call(directory.get_number(), "open", path));
  return check_system_call(::fsync(directory.get_number()), "fsync", path);
}

Status write_and_sync_now(const FileDescriptor& descriptor, std::string_view path, uint64_t offset,
                          ByteSpan bytes) {
  for (size_t position = 0; position < bytes.size();) {
    const ssize_t result = ::pwrite(descriptor.get_number(), bytes.data() + position,
                                    bytes.size() - position, static_cast<off_t>(offset + position));
    if (result < 0 && errno == EINTR) continue;
    if (result <= 0) return make_file_error("write", path, result == 0 ? EIO : errno);
    position += result;
  }
  return check_system_call(::fdatasync(descriptor.get_number()), "fdatasync", path);
}

Status create_directories_now(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  std::error_code error;
  if (!std::filesystem::is_directory(parent, error))
    VARVE_RETURN_IF_ERROR(create_directories_now(parent));
  if (::mkdir(path.c_str(), 0700) != 0) {
    const int error_number = errno;
    if (!std::filesystem::is_directory(path, error))
      return make_file_error("mkdir", path.native(), error_number);
  }
  // Also for an existing directory: its creator may have crashed before this step.
  return sync_directory_now(parent);
}

Buffer allocate_with_alignment(size_t size, size_t alignment) {
  const Buffer storage = Buffer::allocate(size + alignment - 1);
  const auto address = reinterpret_cast<uintptr_t>(storage.data());
  return storage.slice(align_up(address, alignment) - address, size);
}

class UringFile final : public File {
 public:
  UringFile(UringRuntime& runtime, std::string path, OpenedFile file)
      : runtime_(runtime),
        path_(std::move(path)),
        descriptor_(std::move(file.descriptor)),
        read_alignment_(file.read_alignment) {}
  // Closing a removed file frees its extents, which can take milliseconds.
  ~UringFile() override {
    runtime_.post_to_pool(ThreadPool::get_blocking_pool(),
                          [descriptor = std::move(descriptor_)] {});
  }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    if (size > max_unchecked_read_size || offset > INT64_MAX / 2) {
      VARVE_CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await get_size());
      size = std::min(size, file_size - std::min(offset, file_size));
    }
    if (size == 0) co_return Buffer();
    const size_t prefix_size = offset % read_alignment_;
    UringOperation<BufferRequest> operation(
        static_cast<UringRuntime&>(Runtime::get_current()).get_queue());
    operation->descriptor = descriptor_;
    const Buffer& buffer = operation->buffer =
        allocate_with_alignment(align_up(prefix_size + size, read_alignment_), read_alignment_);
    size_t read_size = 0;
    while (read_size < buffer.size()) {
      io_uring_sqe entry{};
      io_uring_prep_read(&entry, descriptor_->get_number(), buffer.data() + read_size,
                         std::min(buffer.size() - read_size, max_transfer_size),
                         offset - prefix_size + read_size);
      co_await operation.execute(entry);
      if (operation.should_retry()) continue;
      if (operation->result < 0) co_return make_file_error("read", path_, -operation->result);
      read_size += operation->result;
      const bool is_end_of_file = operation->result == 0 || read_size % read_alignment_ != 0;
      if (is_end_of_file) break;
    }
    co_return buffer.slice(prefix_size,
                           std::min(size, subtract_saturating(read_size, prefix_size)));
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    check_write_alignment(offset, data);
    UringOperation<BufferRequest> operation(runtime_.get_queue());
    operation->descriptor = descriptor_;
    const Buffer& buffer = operation->buffer = std::move(data);
    for (size_t written_size = 0; written_size < buffer.size();) {
      io_uring_sqe entry{};
      io_uring_prep_write(&entry, descriptor_->get_number(), buffer.data() + written_size,
                          std::min(buffer.size() - written_size, max_transfer_size),
                          offset + written_size);
      if (durability == Durability::synced) entry.rw_flags = RWF_DSYNC;
      co_await operation.execute(entry);
      if (operation.should_retry()) continue;
      if (operation->result <= 0) {
        co_return make_file_error("write", path_,
                                  operation->result == 0 ? EIO : -operation->result);
      }
      written_size += operation->result;
    }
    co_return Status();
  }

  Task<Status> sync() override {
    io_uring_sqe entry{};
    io_uring_prep_fsync(&entry, descriptor_->get_number(), IORING_FSYNC_DATASYNC);
    return execute_entry("fdatasync", entry);
  }

  // A write that extends a file and a sync each block a thread anyway. Leaving the whole sequence
  // to one thread takes one wake-up per step, where io_uring takes three.
  Task<Status> write_and_sync(uint64_t offset, Buffer data) override {
    check_write_alignment(offset, data);
    return runtime_.run_blocking(
        [descriptor = descriptor_, path = path_, offset, data = std::move(data)] {
          return write_and_sync_now(*descriptor, path, offset, data);
        });
  }

  Task<Status> allocate(uint64_t size) override {
    if (size == 0) co_return Status();
    io_uring_sqe entry{};
    io_uring_prep_fallocate(&entry, descriptor_->get_number(), 0, 0, static_cast<off_t>(size));
    co_return co_await execute_entry("fallocate", entry);
  }

  Task<Status> punch_hole(uint64_t offset, uint64_t size) override {
    io_uring_sqe entry{};
    io_uring_prep_fallocate(&entry, descriptor_->get_number(),
                            FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                            static_cast<off_t>(size));
    co_return co_await execute_entry("fallocate", entry);
  }

  Task<Status> truncate(uint64_t size) override {
    return runtime_.run_blocking([descriptor = descriptor_, path = path_, size] {
      return check_system_call(::ftruncate(descriptor->get_number(), static_cast<off_t>(size)),
                               "truncate", path);
    });
  }

  Task<Result<uint64_t>> get_size() override {
    struct stat attributes{};
    VARVE_CO_RETURN_IF_ERROR(
        check_system_call(::fstat(descriptor_->get_number(), &attributes), "stat", path_));
    co_return static_cast<uint64_t>(attributes.st_size);
  }

 private:
  void check_write_alignment(uint64_t offset, const Buffer& data) const {
    VARVE_CHECK((offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) %
                        Buffer::direct_io_alignment ==
                    0,
                "offset={} size={} or the buffer is unaligned for path={}", offset, data.size(),
                path_);
  }

  Task<Status> execute_entry(std::string_view operation_name, io_uring_sqe entry) {
    UringOperation<BufferRequest> operation(runtime_.get_queue());
    operation->descriptor = descriptor_;
    do {
      co_await operation.execute(entry);
    } while (operation.should_retry());
    co_return operation->result < 0 ? make_file_error(operation_name, path_, -operation->result)
                                    : Status();
  }

  UringRuntime& runtime_;
  std::string path_;
  SharedDescriptor descriptor_;
  size_t read_alignment_;
};

Result<std::vector<std::string>> list_directory_now(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error("list", path, error.value());
  std::ranges::sort(names);
  return names;
}

}  // namespace

Status check_sector_size(const std::string& path) {
  struct statx attributes{};
  VARVE_RETURN_IF_ERROR(check_system_call(
      ::statx(AT_FDCWD, path.c_str(), 0, STATX_DIOALIGN, &attributes), "statx", path));
  if (attributes.stx_dio_offset_align <= Buffer::direct_io_alignment) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the device of path={} has sectors of {} bytes, and varve needs at most {}; "
                    "format the device with smaller logical sectors, or use another",
                    path, attributes.stx_dio_offset_align, Buffer::direct_io_alignment);
}

Status wait_for_earlier_file_operations(const std::string& directory) {
  const Result<std::vector<std::string>> names = list_directory_now(directory);
  if (!names.ok()) return absl::IsNotFound(names.status()) ? Status() : names.status();
  for (const std::string& name : *names) {
    const std::string path = fmt::format("{}/{}", directory, name);
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // The owner of a file decides what it means that the file cannot be opened.
    if (!file.is_valid() || ::flock(file.get_number(), LOCK_EX | LOCK_NB) == 0) continue;
    spdlog::info("waiting for the I/O of an earlier process: path={}", path);
    VARVE_RETURN_IF_ERROR(check_system_call(::flock(file.get_number(), LOCK_EX), "lock", path));
  }
  return {};
}

Task<Result<std::unique_ptr<File>>> UringFileSystem::open_file(std::string path, OpenMode mode) {
  VARVE_CO_ASSIGN_OR_RETURN(OpenedFile file, co_await runtime_.run_blocking([path, mode] {
    return open_for_direct_io(path, mode);
  }));
  co_return std::make_unique<UringFile>(runtime_, std::move(path), std::move(file));
}

Task<Status> UringFileSystem::remove_file(std::string path) {
  return runtime_.run_blocking(
      [path] { return check_system_call(::unlink(path.c_str()), "unlink", path); });
}

Task<Status> UringFileSystem::rename_file(std::string old_path, std::string new_path) {
  return runtime_.run_blocking([old_path, new_path] {
    return check_system_call(::rename(old_path.c_str(), new_path.c_str()), "rename", old_path);
  });
}

Task<Status> UringFileSystem::create_directories(std::string path) {
  return runtime_.run_blocking([path] { return create_directories_now(path); });
}

Task<Status> UringFileSystem::sync_directory(std::string path) {
  return runtime_.run_blocking([path] { return sync_directory_now(path); });
}

Task<Result<std::vector<std::string>>> UringFileSystem::list_directory(std::string path) {
  return runtime_.run_blocking([path] { return list_directory_now(path); });
}

Task<Result<SpaceUsage>> UringFileSystem::get_space_usage(std::string path) {
  return runtime_.run_blocking([path]() -> Result<SpaceUsage> {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return make_file_error("statvfs", path, error.value());
    struct stat attributes{};
    if (::stat(path.c_str(), &attributes) != 0) return make_file_error("stat", path, errno);
    return SpaceUsage{.capacity_bytes = space.capacity,
                      .available_bytes = space.available,
                      .file_system_id = attributes.st_dev};
  });
}

}  // namespace varve
