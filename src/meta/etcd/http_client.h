#pragma once

#include <curl/curl.h>

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "rpc/tls.h"
#include "runtime/runtime.h"

namespace varve::meta {

struct HttpRequest {
  std::string url;
  std::string body;
  std::string header;  // One "Name: value" line.
  // If false, the request is sent at most once.
  bool is_idempotent = true;
  // If not zero, the transfer is aborted after this long, and not by a cancellation once it has
  // been sent: an abort closes the connection, and a TLS handshake costs more than a request.
  Duration drain_timeout{};
  // If set, it gets the response on the caller's event loop, in parts that end with a newline.
  std::function<void(std::string_view lines)> handle_lines = {};
};

struct HttpResponse {
  Status status;  // kUnavailable if no complete response arrived.
  bool was_request_sent = false;
  long status_code = 0;
  std::string body;
};

// Sends HTTP/1.1 POST requests from one libcurl thread, over persistent connections and never
// through a proxy. Thread: post_request may be called on any event loop.
class HttpClient {
 public:
  explicit HttpClient(std::optional<rpc::TlsFiles> tls);
  // No request may be pending.
  ~HttpClient();

  // Without a drain_timeout it has no timeout, and cancelling the task aborts the transfer.
  Task<HttpResponse> post_request(HttpRequest request);

 private:
  struct Transfer;

  void enqueue_transfer(std::shared_ptr<Transfer> transfer);
  void post_complete_lines(Transfer& transfer);
  void run_transfers(const std::stop_token& stop_token);
  void start_transfer(const std::shared_ptr<Transfer>& transfer);
  void finish_transfer(CURL* handle, CURLcode result);

  const std::optional<rpc::TlsFiles> tls_;
  CURLM* multi_handle_;
  std::map<CURL*, std::shared_ptr<Transfer>> active_transfers_;  // Only on thread_.

  std::mutex mutex_;  // Guards changed_transfers_ and every Transfer::origin.
  std::vector<std::shared_ptr<Transfer>> changed_transfers_;  // New or cancelled.

  std::jthread thread_;
};

}  // namespace varve::meta
