#include "rpc/incarnation_table.h"

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::rpc {
namespace {

constexpr Method slow_method{0x0010};

// The RPC endpoints of one process. Without a number it is of an older release.
struct TestProcess {
  TestProcess(simulator::Simulator& simulator, int port, uint32_t node_id,
              std::optional<int64_t> number)
      : address(fmt::format("127.0.0.1:{}", port)),
        server(simulator.get_driver(), nullptr, {.incarnations = number ? &table : nullptr}),
        client(simulator.get_driver(), nullptr, {.incarnations = number ? &table : nullptr}) {
    table.set_own_incarnation(NodeId{node_id}, number.value_or(0));
    server.register_handler(slow_method, [](RpcRequest /*request*/) -> Task<Result<BufferChain>> {
      co_await sleep_for(1s);
      co_return BufferChain();
    });
    EXPECT_OK(server.listen(address));
  }

  IncarnationTable table;
  std::string address;
  RpcServer server;
  RpcClient client;
};

class IncarnationTableTest : public testing::Test, public simulator::Simulator {
 protected:
  IncarnationTableTest() : Simulator(1) {}

  StatusCode call_process(TestProcess& caller, const TestProcess& callee,
                          Method method = ping_method) {
    return run(caller.client.call(callee.address, method, {}, 5s)).status().code();
  }

  TestProcess peer_{*this, 1, 1, 10};
  TestProcess former_{*this, 2, 3, 11};
  TestProcess replacement_{*this, 3, 3, 12};
};

TEST_F(IncarnationTableTest, RequestOfAReplacementEndsBothDirectionsOfItsPredecessor) {
  EXPECT_EQ(call_process(former_, peer_), StatusCode::kOk);
  EXPECT_EQ(call_process(peer_, former_), StatusCode::kOk);
  EXPECT_EQ(call_process(replacement_, peer_), StatusCode::kOk);
  // The first iteration uses the open connections, and the second new ones.
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(call_process(former_, peer_), StatusCode::kUnavailable);
    EXPECT_EQ(call_process(peer_, former_), StatusCode::kUnavailable);
    run_for(1s);
  }
  EXPECT_EQ(call_process(peer_, replacement_), StatusCode::kOk);
}

TEST_F(IncarnationTableTest, RunningRequestOfASupersededProcessIsNotConfirmed) {
  schedule_after(500ms, [this] { peer_.table.observe_incarnation(NodeId{3}, 12); });
  EXPECT_EQ(call_process(former_, peer_, slow_method), StatusCode::kUnavailable);
}

TEST_F(IncarnationTableTest, PeerWithoutTheRequiredVersionIsRefusedInBothDirections) {
  TestProcess older(*this, 4, 2, 13);
  for (TestProcess* process : {&peer_, &replacement_}) process->table.set_versions(3, 0);
  EXPECT_EQ(call_process(older, peer_), StatusCode::kOk);
  EXPECT_EQ(call_process(peer_, older), StatusCode::kOk);
  peer_.table.set_versions(3, 3);
  // The first iteration uses the open connections, and the second new ones.
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(call_process(older, peer_), StatusCode::kUnavailable);
    EXPECT_EQ(call_process(peer_, older), StatusCode::kUnavailable);
    run_for(1s);
  }
  EXPECT_EQ(call_process(replacement_, peer_), StatusCode::kOk);
}

TEST_F(IncarnationTableTest, OlderReleaseAndUnregisteredProcessAreServed) {
  EXPECT_EQ(call_process(replacement_, peer_), StatusCode::kOk);
  TestProcess older(*this, 4, 3, std::nullopt);
  TestProcess unregistered(*this, 5, 3, 0);
  for (TestProcess* process : {&older, &unregistered}) {
    EXPECT_EQ(call_process(*process, peer_), StatusCode::kOk);
    EXPECT_EQ(call_process(peer_, *process), StatusCode::kOk);
  }
}

}  // namespace
}  // namespace varve::rpc
