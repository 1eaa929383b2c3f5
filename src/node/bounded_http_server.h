#pragma once

#include <absl/functional/function_ref.h>
#include <httplib.h>

namespace varve::node {

// Serves one request without a body on socket, and closes it. context is null for plaintext.
// The stream that process_request gets has only the request line and Accept-Encoding.
void serve_http_connection(int socket, SSL_CTX* context,
                           absl::FunctionRef<void(httplib::Stream&)> process_request);

// For Server::new_task_queue. Connections beyond its capacity wait in the kernel's backlog.
httplib::TaskQueue* create_bounded_task_queue();

// cpp-httplib bounds neither a request's lines, headers, chunks and ranges nor its duration.
// Base is httplib::Server or httplib::SSLServer.
template <typename Base>
class BoundedHttpServer final : public Base {
 public:
  using Base::Base;

 private:
  bool process_and_close_socket(int socket) override {
    SSL_CTX* context = nullptr;
    if constexpr (std::is_same_v<Base, httplib::SSLServer>) context = this->ssl_context();
    serve_http_connection(socket, context, [this](httplib::Stream& stream) {
      bool is_closed = false;
      this->process_request(stream, true, is_closed, nullptr);
    });
    return true;
  }
};

}  // namespace varve::node
