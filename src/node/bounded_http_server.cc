#include "node/bounded_http_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <optional>

#include "base/units.h"
#include "rpc/openssl.h"

namespace varve::node {
namespace {

constexpr size_t max_request_size = 8 * kibibyte;
// For the handshake and the request together, and again for the response.
constexpr Duration transfer_timeout = 5s;
constexpr size_t handler_thread_count = 4;
constexpr size_t max_connection_count = 2 * handler_thread_count;

// Collects the response, so that the time of the handler does not count against the peer.
class MemoryStream final : public httplib::Stream {
 public:
  explicit MemoryStream(std::string_view input) : input_(input) {}

  const std::string& get_output() const { return output_; }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override {
    size = input_.copy(data, size);
    input_.remove_prefix(size);
    return static_cast<ssize_t>(size);
  }
  ssize_t write(const char* data, size_t size) override {
    output_.append(data, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  int socket() const override { return 0; }  // The library only compares it with FD_SETSIZE.

 private:
  std::string_view input_;
  std::string output_;
};

// A socket, with or without TLS, whose transfers end at a deadline.
class HttpConnection {
 public:
  HttpConnection(int socket, SSL_CTX* context)
      : socket_(socket), bio_(BIO_new_socket(socket, BIO_CLOSE)) {
    BIO_socket_nbio(socket, 1);
    if (context != nullptr) bio_.reset(BIO_push(BIO_new_ssl(context, 0), bio_.release()));
  }

  // Returns the request line and the headers, or nullopt if they are too long or late.
  std::optional<std::string> receive_request() {
    const auto deadline = std::chrono::steady_clock::now() + transfer_timeout;
    std::string text(max_request_size, 0);
    for (size_t size = 0; size < text.size();) {
      const int result =
          BIO_read(bio_.get(), text.data() + size, static_cast<int>(text.size() - size));
      if (result <= 0 && !wait_for_retry(deadline)) break;
      size += std::max(result, 0);
      if (const size_t end = text.find("\r\n\r\n"); end != std::string::npos)
        return text.substr(0, end);
    }
    return std::nullopt;
  }

  void send_response(std::string_view text) {
    const auto deadline = std::chrono::steady_clock::now() + transfer_timeout;
    while (!text.empty()) {
      const int result = BIO_write(bio_.get(), text.data(), static_cast<int>(text.size()));
      if (result <= 0 && !wait_for_retry(deadline)) return;
      text.remove_prefix(std::max(result, 0));
    }
    BIO_ssl_shutdown(bio_.get());
  }

 private:
  bool wait_for_retry(std::chrono::steady_clock::time_point deadline) const {
    const auto timeout_ms = static_cast<int>((deadline - std::chrono::steady_clock::now()) / 1ms);
    if (!BIO_should_retry(bio_.get()) || timeout_ms <= 0) return false;
    pollfd entry{.fd = socket_, .events = POLLIN};
    if (BIO_should_write(bio_.get())) entry.events = POLLOUT;
    ::poll(&entry, 1, timeout_ms);
    return true;
  }

  const int socket_;
  rpc::OpenSslPointer<BIO, BIO_free_all> bio_;
};

// The library would repeat the response for each range of a Range header.
std::string remove_unused_headers(const std::string& request) {
  std::string result;
  for (const absl::string_view line : absl::StrSplit(request, "\r\n")) {
    if (result.empty() || absl::StartsWithIgnoreCase(line, "accept-encoding:"))
      result.append(line.data(), std::min(line.size(), line.find('\n'))).append("\r\n");
  }
  return result + "\r\n";
}

class BoundedThreadPool final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> job) override {
    std::unique_lock lock(mutex_);
    has_finished_job_.wait(lock, [this] { return job_count_ < max_connection_count; });
    ++job_count_;
    pool_.enqueue([this, job = std::move(job)] {
      job();
      const std::lock_guard job_lock(mutex_);
      --job_count_;
      has_finished_job_.notify_one();
    });
  }
  void shutdown() override { pool_.shutdown(); }

 private:
  std::mutex mutex_;
  std::condition_variable has_finished_job_;
  size_t job_count_ = 0;
  httplib::ThreadPool pool_{handler_thread_count};
};

}  // namespace

void serve_http_connection(int socket, SSL_CTX* context,
                           absl::FunctionRef<void(httplib::Stream&)> process_request) {
  ERR_clear_error();
  HttpConnection connection(socket, context);
  const std::optional<std::string> request = connection.receive_request();
  if (!request) return;
  const std::string input = remove_unused_headers(*request);
  MemoryStream stream(input);
  process_request(stream);
  connection.send_response(stream.get_output());
}

httplib::TaskQueue* create_bounded_task_queue() { return new BoundedThreadPool(); }

}  // namespace varve::node
