#pragma once

#include <random>

#include "rpc/certificate_authority.h"
#include "runtime/uring_runtime.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace varve {

// A fixture for tests on real sockets and files.
class UringTest : public testing::Test {
 protected:
  struct SocketPair {
    std::unique_ptr<Socket> client;
    std::unique_ptr<Socket> server;
  };

  template <typename T>
  T run(Task<T> task) {
    return runtime_->run(std::move(task));
  }
  void run_for(Duration duration) {
    run([](Duration delay) -> Task<> { co_await sleep_for(delay); }(duration));
  }

  SocketPair create_socket_pair(const std::string& address = "127.0.0.1:0") {
    const auto listener = runtime_->listen(address).value();
    auto client = run(runtime_->connect(listener->get_address())).value();
    return {std::move(client), run(listener->accept()).value()};
  }

  Buffer create_random_buffer(size_t size) {
    Buffer buffer = Buffer::allocate_aligned(size);
    for (std::byte& byte : buffer) byte = static_cast<std::byte>(random_());
    return buffer;
  }

  // The certificate is valid for 127.0.0.1.
  rpc::TlsFiles issue_credential(const rpc::CertificateAuthority& authority,
                                 const rpc::PeerIdentity& identity) {
    const std::string stem = directory_.get_path(identity.name);
    rpc::TlsFiles files{stem + "-ca.pem", stem + "-cert.pem", stem + "-key.pem"};
    EXPECT_OK(authority.issue_credential(identity, {"127.0.0.1", "localhost"}, files));
    return files;
  }

  std::mt19937_64 random_{1};
  TemporaryDirectory directory_;
  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::create().value();
};

}  // namespace varve
