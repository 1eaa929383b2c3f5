#include "meta/etcd/http_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>

#include <array>

#include "base/metrics.h"
#include "runtime/condition.h"
#include "runtime/descriptor_reserve.h"
#include "runtime/thread_pool.h"

namespace varve::meta {
namespace {

constexpr size_t max_response_size = 512 * mebibyte;
// Watches count too. Above this limit, libcurl closes each connection as soon as it is idle.
constexpr long max_cached_connection_count = 1024;
constexpr int max_poll_milliseconds = 60'000;

// Only a transfer that has made a TLS handshake has a certificate.
void export_certificate_expiry(CURL* handle, std::string_view url) {
  curl_certinfo* chain = nullptr;
  curl_easy_getinfo(handle, CURLINFO_CERTINFO, &chain);
  if (chain == nullptr || chain->num_of_certs == 0) return;
  url.remove_prefix(url.find("//") + 2);
  for (const curl_slist* field = chain->certinfo[0]; field != nullptr; field = field->next) {
    absl::string_view text = field->data;
    if (!absl::ConsumePrefix(&text, "Expire date:")) continue;
    get_gauge("varve_etcd_certificate_expiry_timestamp_seconds",
              "When the certificate that an etcd member last presented expires",
              {{"member", std::string(url.substr(0, url.find('/')))}})
        .Set(static_cast<double>(curl_getdate(std::string(text).c_str(), nullptr)));
  }
}

curl_socket_t open_socket(void* /*context*/, curlsocktype /*purpose*/, curl_sockaddr* address) {
  const int number = ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  if (number >= 0) {
    add_spare_socket(address->family);
    return number;
  }
  const SharedDescriptor spare_socket = take_spare_socket(address->family);
  return spare_socket == nullptr ? CURL_SOCKET_BAD : spare_socket->release_number();
}

}  // namespace

struct HttpClient::Transfer : std::enable_shared_from_this<Transfer> {
  ~Transfer() { curl_slist_free_all(headers); }

  static size_t append_to_body(char* data, size_t /*element_size*/, size_t size, void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    std::string& body = transfer.response.body;
    if (body.size() + size > max_response_size) return 0;
    body.append(data, size);
    if (transfer.request.handle_lines && std::string_view(data, size).find('\n') != body.npos)
      transfer.client->post_complete_lines(transfer);
    return size;
  }

  // libcurl resends a request by itself if a reused connection closes without a response.
  static int authorize_send(void* context, char* /*peer_ip*/, char* /*local_ip*/, int /*peer_port*/,
                            int /*local_port*/) {
    auto& transfer = *static_cast<Transfer*>(context);
    const bool is_resend = std::exchange(transfer.response.was_request_sent, true);
    return is_resend && !transfer.request.is_idempotent ? CURL_PREREQFUNC_ABORT
                                                        : CURL_PREREQFUNC_OK;
  }

  bool can_drain() const { return request.drain_timeout > 0s && response.was_request_sent; }

  HttpClient* client = nullptr;
  HttpRequest request;
  Runtime* origin = nullptr;  // Null once the caller is gone.

  // Used by the client's thread until it posts the completion.
  CURL* handle = nullptr;
  curl_slist* headers = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_message{};
  HttpResponse response;

  Condition is_complete;  // Used by origin.
};

HttpClient::HttpClient(std::optional<rpc::TlsFiles> tls) : tls_(std::move(tls)) {
  static const CURLcode init_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_handle_ = curl_multi_init();
  VARVE_CHECK(init_result == CURLE_OK && multi_handle_ != nullptr, "cannot initialize libcurl: {}",
              curl_easy_strerror(init_result));
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, max_cached_connection_count);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_transfers(stop_token); });
}

HttpClient::~HttpClient() {
  thread_.request_stop();
  curl_multi_wakeup(multi_handle_);
  thread_.join();
  while (!active_transfers_.empty())
    finish_transfer(active_transfers_.begin()->first, CURLE_ABORTED_BY_CALLBACK);
  curl_multi_cleanup(multi_handle_);
}

Task<HttpResponse> HttpClient::post_request(HttpRequest request) {
  const auto transfer = std::make_shared<Transfer>();
  transfer->client = this;
  transfer->request = std::move(request);
  transfer->origin = &Runtime::get_current();
  enqueue_transfer(transfer);
  absl::Cleanup cancel_transfer = [&] {
    {
      const std::lock_guard lock(mutex_);
      transfer->origin = nullptr;
    }
    enqueue_transfer(transfer);
  };
  co_await transfer->is_complete.wait();
  std::move(cancel_transfer).Cancel();
  co_return std::move(transfer->response);
}

void HttpClient::enqueue_transfer(std::shared_ptr<Transfer> transfer) {
  {
    const std::lock_guard lock(mutex_);
    changed_transfers_.push_back(std::move(transfer));
  }
  curl_multi_wakeup(multi_handle_);
}

void HttpClient::post_complete_lines(Transfer& transfer) {
  std::string& body = transfer.response.body;
  const size_t size = body.rfind('\n') + 1;
  std::string lines = std::exchange(body, body.substr(size));
  lines.resize(size);
  const std::lock_guard lock(mutex_);
  if (transfer.origin == nullptr) return;
  // Only the caller's loop writes origin, so the callback needs no lock.
  transfer.origin->post([transfer = transfer.shared_from_this(), lines = std::move(lines)] {
    if (transfer->origin != nullptr) transfer->request.handle_lines(lines);
  });
}

void HttpClient::run_transfers(const std::stop_token& stop_token) {
  set_thread_name("http");
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    std::vector<std::pair<std::shared_ptr<Transfer>, bool>> changes;
    for (auto& transfer : std::exchange(changed_transfers_, {})) {
      changes.emplace_back(transfer, transfer->origin == nullptr);
    }
    lock.unlock();
    for (const auto& [transfer, is_cancelled] : changes) {
      if (!is_cancelled) {
        start_transfer(transfer);
      } else if (transfer->handle != nullptr && !transfer->can_drain()) {
        finish_transfer(transfer->handle, CURLE_ABORTED_BY_CALLBACK);
      }
    }
    int count = 0;
    curl_multi_perform(multi_handle_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
    curl_multi_poll(multi_handle_, nullptr, 0, max_poll_milliseconds, nullptr);
  }
}

void HttpClient::start_transfer(const std::shared_ptr<Transfer>& transfer) {
  CURL* const handle = transfer->handle = curl_easy_init();
  VARVE_CHECK(handle != nullptr, "curl_easy_init failed");
  const HttpRequest& request = transfer->request;
  // An empty Expect header saves the round trip of "100 Continue". Under TLS, etcd logs a warning
  // for each request that has an Accept header.
  for (const char* header :
       {"Content-Type: application/json", "Expect:", "Accept:", request.header.c_str()}) {
    if (*header != '\0') transfer->headers = curl_slist_append(transfer->headers, header);
  }
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, tls_ ? "https" : "http");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(request.drain_timeout / 1ms));
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_socket);
  // Aborting a transfer must not wait for its name resolution.
  curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer->headers);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer->error_message.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, Transfer::append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, transfer.get());
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, Transfer::authorize_send);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, transfer.get());
  if (tls_) {
    curl_easy_setopt(handle, CURLOPT_CERTINFO, 1L);
    curl_easy_setopt(handle, CURLOPT_CAINFO, tls_->ca_certificate_path.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // Excludes the host's public authorities.
    curl_easy_setopt(handle, CURLOPT_SSLCERT, tls_->certificate_path.c_str());
    curl_easy_setopt(handle, CURLOPT_SSLKEY, tls_->private_key_path.c_str());
  }
  active_transfers_.emplace(handle, transfer);
  curl_multi_add_handle(multi_handle_, handle);
}

void HttpClient::finish_transfer(CURL* handle, CURLcode result) {
  const std::shared_ptr<Transfer> transfer = active_transfers_.extract(handle).mapped();
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer->response.status_code);
  if (result == CURLE_OK) export_certificate_expiry(handle, transfer->request.url);
  if (result != CURLE_OK) {
    const char* detail = transfer->error_message.data();
    transfer->response.status =
        absl::UnavailableError(*detail != '\0' ? detail : curl_easy_strerror(result));
  }
  curl_multi_remove_handle(multi_handle_, handle);
  curl_easy_cleanup(std::exchange(transfer->handle, nullptr));
  const std::lock_guard lock(mutex_);
  if (transfer->origin != nullptr)
    transfer->origin->post([transfer] { transfer->is_complete.notify_all(); });
}

}  // namespace varve::meta
