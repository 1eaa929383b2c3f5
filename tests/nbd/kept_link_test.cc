#include "gateway/kept_link.h"

#include "gateway/nbd_front_end.h"
#include "runtime/uring_socket.h"
#include "support/uring_test.h"

namespace varve::gateway {
namespace {

// A TCP client on the gateway's host, and a cluster that never responds.
class KeptLinkTest : public UringTest {
 protected:
  // Returns the results of probe_count probes without a reply between them. disturb runs before the
  // last.
  Task<std::vector<StatusCode>> run_probes(size_t probe_count, std::function<void()> disturb) {
    const auto seed = runtime_->listen("127.0.0.1:0").value();
    GatewayRouter router(*runtime_, {.seed_addresses = {seed->get_address()}});
    GatewayAttachment attachment(router, {}, {.size_bytes = block_size});
    attachment.set_suspended(true);
    KeptLink link(*runtime_, *sockets_.server, ReplayBuffer::create({}, {}, {}).value());
    nbd::SharedBufferPool pool(router.get_options().front_end);
    NbdFrontEnd front_end(link, attachment, pool, router.get_options().front_end);
    nbd::FirstResult session;
    session.spawn(front_end.run());
    std::vector<StatusCode> codes;
    while (codes.size() < probe_count) {
      if (codes.size() == probe_count - 1) disturb();
      codes.push_back((co_await attachment.get_forwarder().get_front_end()->probe_client()).code());
    }
    co_return codes;
  }

  SocketPair sockets_ = create_socket_pair();
};

TEST_F(KeptLinkTest, LocalTcpClientOutlastsAnyNumberOfProbes) {
  EXPECT_EQ(run(run_probes(20, [] {})), std::vector(20, StatusCode::kOk));
}

// The client's last bytes do not fit the gateway's socket, so the end of its stream has not
// arrived.
TEST_F(KeptLinkTest, ProbeWithoutOutputSeesACloseBehindUnsentData) {
  const auto close_client = [this] {
    const int number = get_socket_descriptor(*sockets_.client)->get_number();
    const std::string bytes(mebibyte, 'x');
    while (::send(number, bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) continue;
    ::shutdown(number, SHUT_WR);
  };
  std::vector expected_codes(6, StatusCode::kOk);
  expected_codes.back() = StatusCode::kUnavailable;
  EXPECT_EQ(run(run_probes(6, close_client)), expected_codes);
}

}  // namespace
}  // namespace varve::gateway
