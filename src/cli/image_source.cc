#include "cli/image_source.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/process.h"
#include "nbd/nbd_client.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

// The length of an NBD request has 32 bits.
constexpr uint64_t max_block_status_length = 4 * gibibyte - mebibyte;
constexpr uint64_t max_concurrent_block_status_count = 256;

class RawImageSource final : public ImageSource {
 public:
  RawImageSource(node::HostFile file, uint64_t size) : file_(std::move(file)), size_(size) {}

  uint64_t get_size() const override { return size_; }

  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(uint64_t offset) override {
    // ENXIO means that a hole extends to the end. A block device fails both seeks with EINVAL.
    const off_t data_offset = lseek(file_.get_descriptor(), offset, SEEK_DATA);
    const bool is_zero = data_offset < 0 ? errno == ENXIO : std::cmp_greater(data_offset, offset);
    const off_t end = is_zero ? data_offset : lseek(file_.get_descriptor(), offset, SEEK_HOLE);
    const uint64_t extent_end = std::cmp_greater(end, offset) ? end : size_;
    co_return std::vector<exports::AllocationExtent>{{extent_end - offset, is_zero}};
  }

  Task<Result<Buffer>> read(uint64_t offset, uint32_t length) override {
    Buffer buffer = Buffer::allocate(length);
    VARVE_CO_RETURN_IF_ERROR(file_.read_at(offset, buffer.get_span()));
    co_return buffer;
  }

 private:
  node::HostFile file_;
  uint64_t size_;
};

class QemuImageSource final : public ImageSource {
 public:
  QemuImageSource(ChildProcess server, std::unique_ptr<nbd::NbdClient> client, node::Path path)
      : server_(std::move(server)), client_(std::move(client)), path_(std::move(path)) {}

  uint64_t get_size() const override { return client_->get_info().size_bytes; }
  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(uint64_t offset) override {
    co_return attribute_error(co_await read_nbd_allocation(*client_, offset));
  }
  Task<Result<Buffer>> read(uint64_t offset, uint32_t length) override {
    co_return attribute_error(co_await client_->read(offset, length));
  }

 private:
  template <typename T>
  Result<T> attribute_error(Result<T> result) const {
    if (result.ok()) return result;
    return make_error(StatusCode::kDataLoss, "qemu-nbd cannot read '{}': {}", path_.string(),
                      result.status());
  }

  ChildProcess server_;
  std::unique_ptr<nbd::NbdClient> client_;
  node::Path path_;
};

Result<std::string> detect_format(const node::Path& path) {
  VARVE_ASSIGN_OR_RETURN(const std::string output,
                         run_program({"qemu-img", "info", "--output=json", path}));
  const auto info = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!info.is_object() || !info.contains("format")) {
    return make_error(StatusCode::kInternal, "qemu-img reports no format for '{}'", path.string());
  }
  return info["format"].get<std::string>();
}

// QEMU reads the missing clusters of a truncated image as zeros.
Status check_image(const node::Path& path, const std::string& format) {
  constexpr int has_only_leaks = 3, format_has_no_check = 63;
  const Status status = run_program({"qemu-img", "check", "-f", format, path},
                                    {0, has_only_leaks, format_has_no_check})
                            .status();
  if (status.ok()) return {};
  const std::string error(status.message());
  return make_error(StatusCode::kInvalidArgument,
                    "'{}' is truncated, damaged or not of format={}: {}", path.string(), format,
                    error.substr(0, error.find('\n')));
}

Task<Result<std::unique_ptr<ImageSource>>> open_with_qemu(Runtime& runtime, node::Path path,
                                                          std::string format) {
  // Not under TMPDIR, because the path of a Unix socket is limited to 107 bytes.
  std::string socket_directory = "/tmp/varve-import-XXXXXX";
  if (mkdtemp(socket_directory.data()) == nullptr) {
    co_return node::make_errno_error("create directory", socket_directory);
  }
  const absl::Cleanup remove_socket = [&] { std::filesystem::remove_all(socket_directory); };
  const std::string socket_path = socket_directory + "/nbd.sock";
  VARVE_CO_ASSIGN_OR_RETURN(ChildProcess server,
                            ChildProcess::start({"qemu-nbd", "--read-only", "--format", format,
                                                 "--socket", socket_path, path}));
  while (!server.has_exited()) {
    auto client = co_await nbd::NbdClient::connect(runtime, socket_path, "");
    if (client.ok()) {
      co_return std::make_unique<QemuImageSource>(std::move(server), *std::move(client), path);
    }
    if (!absl::IsUnavailable(client.status())) co_return client.status();
    co_await sleep_for(5ms);
  }
  co_return make_error(StatusCode::kInvalidArgument, "qemu-nbd cannot open '{}' as format={}",
                       path.string(), format);
}

}  // namespace

Task<Result<std::vector<exports::AllocationExtent>>> read_nbd_allocation(nbd::NbdClient& client,
                                                                         uint64_t offset) {
  const uint64_t size = client.get_info().size_bytes;
  std::vector<exports::AllocationExtent> extents;
  // While the replies describe nothing but one hole, each round trip asks for twice as much.
  for (uint64_t count = 1; count <= max_concurrent_block_status_count; count *= 2) {
    std::vector<Task<Result<nbd::NbdReply>>> requests;
    for (uint64_t start = offset; start < size && requests.size() < count;
         start += max_block_status_length) {
      const auto length = static_cast<uint32_t>(std::min(max_block_status_length, size - start));
      requests.push_back(client.call(
          {.command = nbd::NbdCommand::block_status, .offset = start, .length = length}));
    }
    for (const Result<nbd::NbdReply>& reply : co_await wait_for_all(std::move(requests))) {
      if (!reply.ok()) co_return reply.status();
      extents.insert(extents.end(), reply->extents.begin(), reply->extents.end());
      if (reply->extents.size() > 1 || !extents.back().is_zero ||
          extents.back().length != max_block_status_length) {
        co_return extents;
      }
      offset += max_block_status_length;
    }
  }
  co_return extents;
}

Task<Result<std::unique_ptr<ImageSource>>> open_image_source(Runtime& runtime, node::Path path,
                                                             std::string format) {
  // O_NONBLOCK keeps a FIFO from blocking the open.
  VARVE_CO_ASSIGN_OR_RETURN(node::HostFile file, node::HostFile::open(path, O_RDONLY | O_NONBLOCK));
  if (!std::filesystem::is_regular_file(path) && !std::filesystem::is_block_file(path)) {
    co_return make_error(StatusCode::kInvalidArgument, "'{}' is not a file or a block device",
                         path.string());
  }
  const off_t size = lseek(file.get_descriptor(), 0, SEEK_END);
  if (size < 0) co_return node::make_errno_error("read", path);
  if (size == 0) co_return make_error(StatusCode::kInvalidArgument, "'{}' is empty", path.string());
  // QEMU never reads an absolute path as an option or as a protocol such as "nbd:" or "json:".
  path = std::filesystem::absolute(path);
  if (format.empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(format, detect_format(path));
  }
  if (format == "raw") co_return std::make_unique<RawImageSource>(std::move(file), size);
  VARVE_CO_RETURN_IF_ERROR(check_image(path, format));
  co_return co_await open_with_qemu(runtime, std::move(path), std::move(format));
}

}  // namespace varve::cli
