#include "nbd/server_handshake.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::nbd {
namespace {

// Each send takes send_duration, as it does in a process that gets no processor time.
class SlowSocket final : public Socket {
 public:
  explicit SlowSocket(Duration send_duration) : send_duration_(send_duration) {}

  Task<Status> send(BufferChain /*chain*/) override {
    co_await sleep_for(send_duration_);
    co_return Status();
  }
  Task<Result<size_t>> receive(Buffer /*destination*/) override { co_return size_t{0}; }
  Task<Status> confirm_peer() override { co_return Status(); }
  void shutdown() override {}
  Task<> shutdown_output() override { co_return; }
  void move_to(Runtime& /*runtime*/) override {}
  std::string get_peer_address() const override { return "client:1"; }

 private:
  Duration send_duration_;
};

TEST(StarvedHandshakeTest, SentAcceptanceIsNotFollowedByATimeout) {
  simulator::Simulator simulator(1);
  const NbdServerOptions options;
  ServerHandshake handshake(std::make_unique<SlowSocket>(options.handshake_timeout * 2 / 3),
                            nullptr, options);
  ASSERT_OK(simulator.run(handshake.refuse_choice(absl::NotFoundError("no such export"))));
  EXPECT_OK(simulator.run(handshake.accept_choice({})));
}

}  // namespace
}  // namespace varve::nbd
