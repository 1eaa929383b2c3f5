#include "cli/transfer/image_source.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/evp.h>
#include <unistd.h>

#include "cli/transfer/image_unpacking.h"
#include "cli/transfer/image_validation.h"
#include "nbd/nbd_client.h"
#include "rpc/openssl.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::cli {
namespace {

// The length of an NBD request has 32 bits.
constexpr uint64_t max_block_status_length = 4 * gibibyte - mebibyte;
constexpr uint64_t max_concurrent_block_status_count = 256;

class RawImageSource final : public ImageSource {
 public:
  using ImageSource::ImageSource;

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
  const node::HostFile& file_ = get_image().file;
  uint64_t size_ = get_image().size_bytes;
};

class QemuImageSource final : public ImageSource {
 public:
  QemuImageSource(ChildProcess server, std::unique_ptr<nbd::NbdClient> client,
                  std::vector<ImageFile> files)
      : ImageSource(std::move(files)), server_(std::move(server)), client_(std::move(client)) {}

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
    return make_error(StatusCode::kDataLoss,
                      "{} is truncated or damaged: qemu-nbd cannot read it: {}",
                      get_image().description, result.status());
  }

  ChildProcess server_;
  std::unique_ptr<nbd::NbdClient> client_;
};

Status check_file_hash(const ImageFile& image, const Hash& expected_hash) {
  const rpc::OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> digest(EVP_MD_CTX_new());
  VARVE_CHECK(EVP_DigestInit(digest.get(), EVP_sha256()) == 1, "{}", rpc::take_openssl_error());
  for (uint64_t offset = 0; offset < image.size_bytes; offset += mebibyte) {
    VARVE_ASSIGN_OR_RETURN(const std::string chunk,
                           image.read_bytes(offset, std::min(mebibyte, image.size_bytes - offset)));
    EVP_DigestUpdate(digest.get(), chunk.data(), chunk.size());
  }
  Hash hash;
  EVP_DigestFinal(digest.get(), hash.bytes.data(), nullptr);
  if (hash == expected_hash) return {};
  return make_error(
      StatusCode::kInvalidArgument,
      "{} is truncated, damaged or another file: its SHA-256 is {}, and --sha256 is {}",
      image.description, format_hash(hash), format_hash(expected_hash));
}

struct ValidatedImage {
  std::vector<ImageFile> files;  // As ImageSource takes them.
  const FileFormat* format;
};

Result<ValidatedImage> unpack_and_validate(ImageFile image, const ImportOptions& options) {
  if (image.size_bytes == 0)
    return make_error(StatusCode::kInvalidArgument, "{} is empty", image.description);
  VARVE_ASSIGN_OR_RETURN(const FormatChoice choice, choose_format(image, options.format));
  if (choice.format.is_container()) {
    VARVE_ASSIGN_OR_RETURN(ImageFile contents, unpack_image(image, choice.format));
    return unpack_and_validate(std::move(contents), options);
  }
  std::vector<ImageFile> files;
  VARVE_RETURN_IF_ERROR(validate_image(image, choice, options.follows_references, files));
  files.push_back(std::move(image));
  return ValidatedImage{std::move(files), &choice.format};
}

Task<Result<std::unique_ptr<ImageSource>>> open_with_qemu(Runtime& runtime, std::string file_name,
                                                          std::vector<ImageFile> files) {
  // Not under TMPDIR, because the path of a Unix socket is limited to 107 bytes.
  std::string socket_directory = "/tmp/varve-import-XXXXXX";
  if (mkdtemp(socket_directory.data()) == nullptr) {
    co_return node::make_errno_error("create directory", socket_directory);
  }
  const absl::Cleanup remove_socket = [&] { std::filesystem::remove_all(socket_directory); };
  const std::string socket_path = socket_directory + "/nbd.sock";
  VARVE_CO_ASSIGN_OR_RETURN(
      ChildProcess server,
      ChildProcess::start({"qemu-nbd", "--read-only", "--socket", socket_path, file_name}));
  while (!server.has_exited()) {
    auto client = co_await nbd::NbdClient::connect(runtime, socket_path, "");
    if (client.ok()) {
      co_return std::make_unique<QemuImageSource>(std::move(server), *std::move(client),
                                                  std::move(files));
    }
    if (!absl::IsUnavailable(client.status())) co_return client.status();
    co_await sleep_for(5ms);
  }
  co_return make_error(StatusCode::kInvalidArgument, "qemu-nbd cannot open {}",
                       files.back().description);
}

}  // namespace

Status ImageSource::check_unchanged() const {
  for (const ImageFile& file : files_) VARVE_RETURN_IF_ERROR(file.check_unchanged());
  return {};
}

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
                                                             ImportOptions options) {
  const auto open_image = [path, options]() -> Result<ValidatedImage> {
    VARVE_ASSIGN_OR_RETURN(ImageFile image, ImageFile::open(path));
    if (options.expected_file_hash)
      VARVE_RETURN_IF_ERROR(check_file_hash(image, *options.expected_file_hash));
    return unpack_and_validate(std::move(image), options);
  };
  VARVE_CO_ASSIGN_OR_RETURN(ValidatedImage validated, co_await run_in_worker(open_image));
  auto& [files, format] = validated;
  const std::string description = files.back().description;
  std::unique_ptr<ImageSource> source;
  if (format->kind == FileFormat::Kind::raw) {
    source = std::make_unique<RawImageSource>(std::move(files));
  } else {
    const std::string file_name =
        get_qemu_file_name(files.back(), *format, options.follows_references);
    VARVE_CO_ASSIGN_OR_RETURN(source,
                              co_await open_with_qemu(runtime, file_name, std::move(files)));
  }
  if (!options.expected_size_bytes || source->get_size() == *options.expected_size_bytes)
    co_return source;
  co_return make_error(
      StatusCode::kInvalidArgument,
      "{} is truncated or another image: its disk has {} bytes, and --size is {} bytes",
      description, source->get_size(), *options.expected_size_bytes);
}

}  // namespace varve::cli
