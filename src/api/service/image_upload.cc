#include "api/service/image_upload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "api/service/request_fields.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"
#include "nbd/nbd_client.h"
#include "rpc/openssl.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

using namespace std::string_view_literals;

constexpr size_t chunk_size = mebibyte;
constexpr uint64_t max_image_size = uint64_t{1} << 50;
constexpr size_t max_concurrent_write_count = 4;
constexpr Duration connect_timeout = 30s;
constexpr Duration write_timeout = 5min;
constexpr size_t sha256_digit_count = 64;

// Storing such a file as it is would give an image that does not boot.
Status check_is_raw(ByteSpan first_chunk) {
  constexpr std::tuple<size_t, std::string_view, const char*> signatures[] = {
      {0, "QFI\xfb"sv, "qcow2"},
      {0, "QED\0"sv, "QED"},
      {0, "KDMV"sv, "VMDK"},
      {0, "# Disk DescriptorFile"sv, "VMDK"},
      {0, "conectix"sv, "VHD"},
      {0, "vhdxfile"sv, "VHDX"},
      {64, "\x7f\x10\xda\xbe"sv, "VDI"},
      {0, "\x1f\x8b\x08"sv, "gzip"},
      {4, "1AY&SY"sv, "bzip2"},
      {0, "\xfd\x37zXZ\0"sv, "xz"},
      {0, "\x28\xb5\x2f\xfd"sv, "zstd"},
      {0, "PK\x03\x04"sv, "zip"},
      {257, "ustar"sv, "tar"}};
  const std::string_view text = to_string_view(first_chunk);
  for (const auto& [offset, signature, format_name] : signatures) {
    if (!text.substr(std::min(offset, text.size())).starts_with(signature)) continue;
    return make_field_error("raw",
                            fmt::format("the body begins like a {} file; convert it to a raw "
                                        "image, or set this parameter to store it as it is",
                                        format_name));
  }
  return {};
}

// Reads the body of a request in order.
class BodyReader {
 public:
  BodyReader(const Call& call, bool computes_digest)
      : call_(call), computes_digest_(computes_digest) {
    EVP_DigestInit(digest_.get(), EVP_sha256());
  }

  // The result is empty at the end of the body.
  Task<Result<Buffer>> read_chunk() {
    Result<Buffer> chunk = co_await call_.http_request.body->read_bytes(chunk_size);
    // A repetition can succeed, so this must not become the outcome of the request's key.
    if (!chunk.ok())
      co_return make_error(StatusCode::kUnavailable, "cannot read the body: {}", chunk.status());
    // An outage of etcd matters only at the end.
    if (const Status status = co_await call_.check_credential(); absl::IsUnauthenticated(status))
      co_return status;
    if (computes_digest_) EVP_DigestUpdate(digest_.get(), chunk->data(), chunk->size());
    co_return chunk;
  }

  std::string finish_digest() {
    Hash hash;
    EVP_DigestFinal(digest_.get(), hash.bytes.data(), nullptr);
    return computes_digest_ ? std::string(hash.bytes.begin(), hash.bytes.end()) : "";
  }

 private:
  const Call& call_;
  const bool computes_digest_;
  const rpc::OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> digest_{EVP_MD_CTX_new()};
};

class ImageUpload {
 public:
  ImageUpload(const Call& call, const v1::UploadImageRequest& request, nbd::NbdClient& client)
      : body_(call,
              request.has_sha256() || call.http_request.find_header("idempotency-key") != nullptr),
        request_(request),
        client_(client) {}

  // Returns the value of Plan::body_digest.
  Task<Result<std::string>> copy_body(uint64_t size_bytes) {
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        divide_rounding_up(size_bytes, uint64_t{chunk_size}), max_concurrent_write_count,
        [this](size_t /*index*/) { return copy_next_chunk(); }));
    if (!request_.has_sha256()) co_return body_.finish_digest();
    const std::string digest = absl::BytesToHexString(body_.finish_digest());
    if (digest == absl::AsciiStrToLower(request_.sha256())) co_return "";
    co_return make_field_error("sha256", fmt::format("the body has the digest {}", digest));
  }

 private:
  Task<Status> copy_next_chunk() {
    Semaphore::Permit lock = co_await body_mutex_.acquire();
    VARVE_CO_RETURN_IF_ERROR(body_status_);
    const Result<Buffer> chunk = co_await body_.read_chunk();
    body_status_ = chunk.ok() && offset_ == 0 && !request_.raw() ? check_is_raw(chunk->get_span())
                                                                 : chunk.status();
    VARVE_CO_RETURN_IF_ERROR(body_status_);
    const uint64_t offset = std::exchange(offset_, offset_ + chunk->size());
    lock = {};
    if (is_all_zero(chunk->get_span())) co_return Status();
    const Status status = co_await run_with_timeout(write_timeout, client_.write(offset, *chunk));
    if (status.ok()) co_return status;
    co_return make_error(status.code(), "cannot store the body at offset={}: {}", offset, status);
  }

  BodyReader body_;
  const v1::UploadImageRequest& request_;
  nbd::NbdClient& client_;
  Semaphore body_mutex_{1};
  Status body_status_;
  uint64_t offset_ = 0;
};

std::string get_staging_disk_name(const Call& call) {
  return call.scope_name(fmt::format("import-{:016x}", call.nonce));
}

Task<Result<std::string>> fill_staging_disk(const Call& call, const v1::UploadImageRequest& request,
                                            const admin::NewDisk& disk) {
  const Backend& backend = call.backend;
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<nbd::NbdClient> client,
      co_await run_with_timeout(
          connect_timeout, nbd::NbdClient::connect(backend.context.runtime, backend.nbd_address,
                                                   disk.name(), backend.tls, backend.cluster_id)));
  const auto body_digest =
      co_await ImageUpload(call, request, *client).copy_body(disk.size_bytes());
  client->request_disconnect();
  (co_await run_with_timeout(connect_timeout, client->wait_until_closed())).IgnoreError();
  co_return body_digest;
}

}  // namespace

admin::Change make_staging_disk_deletion(const Call& call) {
  admin::Change deletion;
  deletion.mutable_delete_disks()->add_names(get_staging_disk_name(call));
  deletion.mutable_delete_disks()->set_is_forced(true);
  return deletion;
}

Task<Result<std::string>> compute_body_digest(const Call& call) {
  for (BodyReader body(call, /*computes_digest=*/true);;) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer chunk, co_await body.read_chunk());
    if (chunk.size() < chunk_size) co_return body.finish_digest();
  }
}

Task<Result<Plan>> plan_upload(const Call& call, const v1::UploadImageRequest& request) {
  if (request.has_sha256() && (request.sha256().size() != sha256_digit_count ||
                               !std::ranges::all_of(request.sha256(), absl::ascii_isxdigit))) {
    co_return make_field_error("sha256", "expected 64 hexadecimal digits");
  }
  if (!call.http_request.content_length) {
    co_return attach_http_status(
        make_field_error("Content-Length", "it is required, as the size of the image"), 411);
  }
  if (const uint64_t size = *call.http_request.content_length; size == 0 || size > max_image_size) {
    co_return make_field_error("Content-Length",
                               fmt::format("expected 1 to {} bytes, not {}", max_image_size, size));
  }
  admin::NewDisk image;
  image.set_name(call.scope_name(request.name()));
  const Status existing =
      (co_await disk::find_live_disk(call.backend.context.meta, image.name())).status();
  if (!absl::IsNotFound(existing))
    co_return existing.ok() ? disk::make_name_conflict(image.name()) : existing;

  admin::NewDisk staging_disk;
  staging_disk.set_name(get_staging_disk_name(call));
  staging_disk.set_is_temporary(true);
  staging_disk.set_size_bytes(*call.http_request.content_length);
  admin::Change deletion = make_staging_disk_deletion(call);
  Status status = co_await apply_new_change(call, make_creation(call, staging_disk));
  Result<std::string> body_digest = "";
  if (status.ok()) body_digest = co_await fill_staging_disk(call, request, staging_disk);
  status.Update(body_digest.status());
  if (status.ok()) status = co_await call.check_credential();
  if (!status.ok()) {
    (co_await apply_new_change(call, deletion)).IgnoreError();
    co_return status;
  }
  image.set_is_image(true);
  image.mutable_version()->set_name(staging_disk.name());
  Plan plan(make_creation(call, std::move(image)));
  plan.cleanup = std::move(deletion);
  plan.body_digest = *std::move(body_digest);
  co_return plan;
}

}  // namespace varve::api
