#include "cli/transfer/export_output.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "cli/output.h"
#include "cli/transfer/image_format.h"
#include "cli/transfer/temporary_path.h"

namespace varve::cli {
namespace {

class FileOutput final : public ExportOutput {
 public:
  explicit FileOutput(node::Path path) : path_(std::move(path)) {}

  Status get_open_status() const { return file_.status(); }
  Status write_at(uint64_t offset, Buffer data) override { return file_->write_at(offset, data); }
  Status commit(uint64_t size_bytes) override {
    if (ftruncate(file_->get_descriptor(), size_bytes) != 0)
      return node::make_errno_error("extend", path_);
    VARVE_RETURN_IF_ERROR(copy_permissions());
    VARVE_RETURN_IF_ERROR(file_->sync());
    return node::rename_durably(partial_path_.get_path(), path_);
  }

 private:
  // The file stays private if this process may not give it the owner of the one that it replaces.
  Status copy_permissions() const {
    const int descriptor = file_->get_descriptor();
    struct stat former{};
    if (stat(path_.c_str(), &former) != 0 ||
        fchown(descriptor, former.st_uid, former.st_gid) != 0 ||
        fchmod(descriptor, former.st_mode & ACCESSPERMS) == 0 || errno == EPERM) {
      return {};
    }
    return node::make_errno_error("set the mode of", path_);
  }

  node::Path path_;
  // Not the pid, which the processes of different containers or hosts share.
  TemporaryPath partial_path_{
      fmt::format("{}.partial-{:08x}", path_.string(), std::random_device()())};
  Result<node::HostFile> file_ =
      node::HostFile::open(partial_path_.get_path(), O_WRONLY | O_CREAT | O_EXCL);
};

class StandardOutput final : public ExportOutput {
 public:
  Status write_at(uint64_t offset, Buffer data) override {
    pending_writes_[offset] = std::move(data);
    return {};
  }

  Status complete_prefix(uint64_t end_offset) override {
    // The writes of a failed attempt can overlap those of the retry, or lie beyond them.
    for (const auto& [offset, data] : std::exchange(pending_writes_, {})) {
      if (offset >= end_offset) break;
      append_zeros(offset);
      append_bytes(data.get_span().subspan(std::min(written_bytes_ - offset, data.size())));
    }
    append_zeros(end_offset);
    return flush_output();
  }

  Status commit(uint64_t size_bytes) override { return complete_prefix(size_bytes); }

 private:
  void append_bytes(ByteSpan bytes) {
    std::fwrite(bytes.data(), 1, bytes.size(), stdout);
    written_bytes_ += bytes.size();
  }

  void append_zeros(uint64_t end_offset) {
    while (written_bytes_ < end_offset && std::ferror(stdout) == 0)
      append_bytes(std::span(zeros_).first(std::min(zeros_.size(), end_offset - written_bytes_)));
  }

  const std::vector<std::byte> zeros_ = std::vector<std::byte>(mebibyte);
  std::map<uint64_t, Buffer> pending_writes_;  // By offset.
  uint64_t written_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<ExportOutput>> open_export_output(const node::Path& path) {
  if (path == "-") {
    if (isatty(STDOUT_FILENO) == 0) return std::make_unique<StandardOutput>();
    return absl::InvalidArgumentError("standard output is a terminal; redirect it, or name a file");
  }
  if (const FileFormat* format = find_format_by_extension(path);
      format != nullptr && format->kind != FileFormat::Kind::raw) {
    return make_error(StatusCode::kInvalidArgument,
                      "'{}' is named as {}, but an export is raw; name it *.raw and convert that",
                      path.string(), format->name);
  }
  std::error_code error;
  const node::Path resolved_path = std::filesystem::weakly_canonical(path, error);
  if (error) return node::make_errno_error("open", path, error.value());
  if (node::is_existing_path(resolved_path) && !std::filesystem::is_regular_file(resolved_path)) {
    return make_error(StatusCode::kInvalidArgument, "'{}' exists and is not a regular file",
                      path.string());
  }
  auto output = std::make_unique<FileOutput>(resolved_path);
  VARVE_RETURN_IF_ERROR(output->get_open_status());
  return output;
}

}  // namespace varve::cli
