#include "backup/s3/s3_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include "base/parse.h"
#include "runtime/thread_pool.h"

namespace varve::backup {
namespace {

constexpr size_t max_thread_count = 24;
constexpr long connect_timeout_s = 10;
constexpr long stall_timeout_s = 30;
constexpr long transfer_buffer_size = 512 * kibibyte;
constexpr size_t max_response_size = gibibyte;

struct Transfer {
  const std::atomic<bool>& is_stopping;
  std::map<std::string, std::string> headers = {};
  Buffer body = {};  // Its first body_size bytes are filled.
  size_t body_size = 0;
};

// The encoding of SigV4, in which only a path keeps its slashes.
std::string encode_uri(std::string_view text, bool is_path) {
  std::string encoded;
  for (const char character : text) {
    const bool is_unreserved = absl::ascii_isalnum(character) ||
                               std::string_view("-._~").find(character) != std::string_view::npos;
    if (is_unreserved || (is_path && character == '/')) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

std::string format_url(const S3Options& options, const S3Request& request) {
  std::string url = fmt::format("{}/{}", options.endpoint, encode_uri(options.bucket, false));
  if (!request.key.empty()) url += "/" + encode_uri(request.key, true);
  char separator = '?';
  for (const auto& [name, value] : request.query)
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_uri(value, false));
  return url;
}

// S3 requires it of a request that sets a lock.
std::string format_md5_header(ByteSpan body) {
  std::string digest(16, '\0');
  VARVE_CHECK(EVP_Digest(body.data(), body.size(), reinterpret_cast<uint8_t*>(digest.data()),
                         nullptr, EVP_md5(), nullptr) == 1,
              "OpenSSL has no MD5");
  return "Content-MD5: " + absl::Base64Escape(digest);
}

size_t receive_header(char* data, size_t /*element_size*/, size_t size, Transfer* transfer) {
  const std::string line(data, size);
  if (const size_t colon_index = line.find(':'); colon_index != std::string::npos) {
    transfer->headers[absl::AsciiStrToLower(line.substr(0, colon_index))] =
        std::string(absl::StripAsciiWhitespace(line.substr(colon_index + 1)));
  }
  return size;
}

size_t receive_body(char* data, size_t /*element_size*/, size_t size, Transfer* transfer) {
  const size_t end = transfer->body_size + size;
  if (end > max_response_size) return 0;
  if (end > transfer->body.size()) {
    const size_t declared_size = parse_unsigned(transfer->headers["content-length"]).value_or(0);
    const Buffer former = std::exchange(
        transfer->body, Buffer::allocate(std::min(max_response_size,
                                                  declared_size >= end ? declared_size : 2 * end)));
    copy_bytes(former.get_span().first(transfer->body_size), transfer->body.data());
  }
  copy_bytes(to_bytes({data, size}), transfer->body.data() + transfer->body_size);
  transfer->body_size = end;
  return size;
}

int check_abort(Transfer* transfer, curl_off_t /*download_size*/, curl_off_t /*downloaded_size*/,
                curl_off_t /*upload_size*/, curl_off_t /*uploaded_size*/) {
  return transfer->is_stopping ? 1 : 0;
}

Result<S3Response> perform_request(CURL* curl, const S3Options& options, const S3Request& request,
                                   const std::atomic<bool>& is_stopping) {
  curl_easy_reset(curl);
  std::vector<std::string> header_lines = request.headers;
  // The signature covers a body through its Content-MD5, so neither side hashes it a second time.
  header_lines.emplace_back("x-amz-content-sha256: UNSIGNED-PAYLOAD");
  if (request.method == "PUT") {
    header_lines.push_back(format_md5_header(request.body));
    header_lines.emplace_back("Content-Type: application/octet-stream");
    curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body.data());
  }
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
  for (const std::string& line : header_lines)
    headers.reset(curl_slist_append(headers.release(), line.c_str()));

  Transfer transfer{is_stopping};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  curl_easy_setopt(curl, CURLOPT_URL, format_url(options, request).c_str());
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options.region).c_str());
  curl_easy_setopt(curl, CURLOPT_USERNAME, options.access_key.c_str());
  curl_easy_setopt(curl, CURLOPT_PASSWORD, options.secret_key.c_str());
  if (!options.ca_path.empty()) curl_easy_setopt(curl, CURLOPT_CAINFO, options.ca_path.c_str());
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, connect_timeout_s);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, stall_timeout_s);
  curl_easy_setopt(curl, CURLOPT_BUFFERSIZE, transfer_buffer_size);
  curl_easy_setopt(curl, CURLOPT_UPLOAD_BUFFERSIZE, transfer_buffer_size);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, error_text.data());
  curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, receive_header);
  curl_easy_setopt(curl, CURLOPT_HEADERDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, receive_body);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, check_abort);
  curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &transfer);
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  const CURLcode code = curl_easy_perform(curl);
  S3Response response{.headers = std::move(transfer.headers),
                      .body = transfer.body.slice(0, transfer.body_size)};
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status_code);
  curl_easy_reset(curl);  // The handle must not keep pointers into this frame.
  if (code == CURLE_OK) return response;
  const bool is_permanent = code == CURLE_PEER_FAILED_VERIFICATION ||
                            code == CURLE_SSL_CACERT_BADFILE || code == CURLE_URL_MALFORMAT;
  return make_error(is_permanent ? StatusCode::kFailedPrecondition : StatusCode::kUnavailable,
                    "cannot reach {}: {}", options.endpoint,
                    error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code));
}

}  // namespace

S3Client::S3Client(Runtime& runtime, S3Options options)
    : runtime_(runtime), options_(std::move(options)) {
  VARVE_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK, "libcurl cannot start");
}

S3Client::~S3Client() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_job_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

Task<Result<S3Response>> S3Client::send_request(S3Request request) {
  const Future<Result<S3Response>> response;
  const std::lock_guard lock(mutex_);
  jobs_.push_back({std::move(request), response});
  if (jobs_.size() > idle_thread_count_ && threads_.size() < max_thread_count)
    threads_.emplace_back(&S3Client::run_jobs, this);
  has_job_.notify_one();
  return response.wait_for_value();
}

void S3Client::run_jobs() {
  set_thread_name("s3");
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl(curl_easy_init(),
                                                                 curl_easy_cleanup);
  VARVE_CHECK(curl != nullptr, "libcurl cannot create a handle");
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    has_job_.wait(lock, [&] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    Result<S3Response> result = perform_request(curl.get(), options_, job.request, is_stopping_);
    runtime_.post([response = std::move(job.response), result = std::move(result)]() mutable {
      response.set_value(std::move(result));
    });
    lock.lock();
  }
}

}  // namespace varve::backup
