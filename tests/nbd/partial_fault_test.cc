// One lost connection or link costs a pause, and a slow request is not restarted for ever.
#include "nbd/nbd_cluster.h"
#include "runtime/combinators.h"

namespace varve::nbd {
namespace {

class PartialFaultTest : public testing::Test {
 protected:
  PartialFaultTest() { cluster_.get_disk().owner = MemoryOwner{0, 0}; }

  Status write_byte(NbdClient& client, Duration timeout) {
    return cluster_.run(client.write(0, make_filled_buffer(1, 1)), timeout);
  }
  // The established connections that have sent anything then stay silent until TCP retransmits,
  // while new ones work.
  void interrupt_connections(const simulator::Host& source, const simulator::Host& destination,
                             Duration duration) {
    cluster_.get_network().get_options().has_retransmission_backoff = true;
    cluster_.get_network().partition(source, destination);
    cluster_.run_for(duration);
    cluster_.get_network().unblock_all();
  }
  // Each connection then carries 4 KiB per one-way latency.
  void limit_bandwidth(Duration latency) {
    cluster_.get_network().get_options().buffer_size = 4 * kibibyte;
    cluster_.get_network().get_options().latency = {latency, latency};
  }

  NbdCluster cluster_;
  simulator::Host& gateway_host_ = cluster_.start_gateway();
};

TEST_F(PartialFaultTest, GatewayReplacesTheSilentConnectionOfAnIdleDisk) {
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_network().get_options().has_retransmission_backoff = true;
  cluster_.get_network().isolate(gateway_host_);
  cluster_.run_for(27s);
  // Until the owner responds to pings again, no other node can relay the disk.
  for (size_t index = 1; index < NbdCluster::node_count; ++index) cluster_.get_host(index).kill();
  cluster_.get_network().unblock_all();
  cluster_.run_for(500ms);
  EXPECT_OK(write_byte(*client, 4s));
}

TEST_F(PartialFaultTest, RelayClosesTheClientsOfASilentConnection) {
  const auto client = cluster_.connect(NbdCluster::get_address(1));
  simulator::SimulatedNetworkOptions& options = cluster_.get_network().get_options();
  options.latency = {10ms, 10ms};
  options.retransmission_delay = {1h, 1h};
  client->submit({.length = 1}, [](const Result<NbdReply>&) {});
  // Only the packet in which the relay forwards the request is lost, with all that follow it.
  cluster_.run_for(5ms);
  options.loss_probability = 1;
  cluster_.run_for(10ms);
  options.loss_probability = 0;
  EXPECT_EQ(cluster_.run(client->wait_until_closed(), 4s).code(), StatusCode::kUnavailable);
}

TEST_F(PartialFaultTest, RelayedClientResumesAfterAPartition) {
  const auto client = cluster_.connect(NbdCluster::get_address(1));
  cluster_.get_exports().is_node_running = [](size_t) { return true; };
  for (const Duration duration : {1600ms, 3500ms, 4200ms, 7000ms, 27000ms}) {
    client->submit({.length = 1}, [](const Result<NbdReply>&) {});
    interrupt_connections(cluster_.get_host(1), cluster_.get_host(0), duration);
    ASSERT_OK(write_byte(*client, duration + 1s)) << "duration_ms=" << duration / 1ms;
  }
}

TEST_F(PartialFaultTest, RelayKeepsTheConnectionToAPausedOwnerThatNobodyReplaces) {
  const auto client = cluster_.connect(NbdCluster::get_address(1));
  cluster_.get_exports().is_node_running = [](size_t) { return true; };
  cluster_.get_host(0).pause();
  cluster_.run_for(20s);
  cluster_.get_host(0).resume();
  cluster_.run_for(5s);
  EXPECT_OK(write_byte(*client, 1s));
}

TEST_F(PartialFaultTest, GatewayAsksAnotherSuccessorIfTheFirstOnlyRespondsToPings) {
  for (size_t isolated_index = 1; isolated_index < NbdCluster::node_count; ++isolated_index) {
    cluster_.get_exports().set_owner(cluster_.get_disk(), MemoryOwner{0, 0});
    const auto client = cluster_.connect(NbdCluster::gateway_address);
    cluster_.get_exports().isolated_nodes = {isolated_index};
    cluster_.get_host(0).pause();
    EXPECT_OK(write_byte(*client, 3s)) << "isolated_index=" << isolated_index;
    cluster_.get_exports().isolated_nodes.clear();
    cluster_.get_host(0).resume();
    cluster_.run_for(5s);
  }
}

TEST_F(PartialFaultTest, GatewayResumesAtItsOwnerWhileOtherNodesWaitForEtcd) {
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_exports().isolated_nodes = {1, 2, 3};
  cluster_.get_exports().isolated_attach_delay = 30s;
  cluster_.get_network().reset_connections({.source = &cluster_.get_host(0)});
  EXPECT_OK(write_byte(*client, 1500ms));
}

TEST_F(PartialFaultTest, HandshakeThatTimesOutNamesTheErrorOfItsLastCompleteAttempt) {
  cluster_.get_exports().isolated_nodes = {1};
  cluster_.get_exports().isolated_attach_delay = 25s;
  EXPECT_THAT(cluster_.try_connect(NbdCluster::get_address(1), "disk").status().ToString(),
              testing::HasSubstr("etcd is unreachable"));
}

// At some latencies the search and the hedge would both reach the owner, and the later resumption
// would close the connection of the earlier.
TEST_F(PartialFaultTest, GatewayResumesOnceAtAnyLatency) {
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  for (Duration delay = 100ms; delay < 2s; delay += 100ms) {
    cluster_.get_exports().attach_delay = delay;
    const uint64_t resumption_count = cluster_.get_disk().resumption_count;
    cluster_.get_network().reset_connections({.source = &cluster_.get_host(0)});
    cluster_.run_for(20s);
    ASSERT_OK(write_byte(*client, 10ms));
    ASSERT_EQ(cluster_.get_disk().resumption_count, resumption_count + 1) << delay / 1ms;
  }
}

TEST_F(PartialFaultTest, SlowReadOfAPastStateKeepsItsConnection) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().serves_past_states_anywhere = true;
  limit_bandwidth(20ms);
  const uint64_t attach_call_count = cluster_.get_exports().attach_call_count;
  EXPECT_OK(cluster_.run(client->read(0, NbdCluster::disk_size), 20s));
  EXPECT_EQ(cluster_.get_exports().attach_call_count, attach_call_count);
}

// Every node seems unresponsive at this latency.
TEST_F(PartialFaultTest, ReadOfAPastStateCompletesOverALinkWithLongQueues) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().serves_past_states_anywhere = true;
  limit_bandwidth(100ms);
  EXPECT_OK(cluster_.run(client->read(0, NbdCluster::disk_size / 4), 20s));
}

TEST_F(PartialFaultTest, ReadOfAPastStateCompletesHoweverLongTheNodeTakes) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().serves_past_states_anywhere = true;
  cluster_.get_exports().io_delay = 20s;
  EXPECT_OK(cluster_.run(client->read(0, 1), 1min));
}

TEST_F(PartialFaultTest, RateLimitedReadOfAPastStateIsNotRestarted) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().serves_past_states_anywhere = true;
  cluster_.get_disk().rate_limit_delay = 20s;
  EXPECT_OK(cluster_.run(client->read(0, 1), 21s));
  EXPECT_EQ(cluster_.get_disk().rate_limit_charges.size(), 1);
}

TEST_F(PartialFaultTest, PastStateLeavesANodeThatOnlyRespondsToPings) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().stalled_nodes = {0};
  EXPECT_OK(cluster_.run(client->read(0, 1), 3s));
}

TEST_F(PartialFaultTest, RateLimitedPastStateLeavesANodeWhoseReadsHang) {
  const auto client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_exports().stalled_nodes = {0};
  cluster_.get_disk().rate_limit_delay = 1s;
  TaskGroup reads;
  std::vector<std::optional<Result<Buffer>>> results(60);
  Condition has_result;
  for (auto& result : results) reads.spawn(store_result(client->read(0, 1), result, has_result));
  cluster_.run_for(10s);
  EXPECT_TRUE(results.front().has_value());
}

TEST_F(PartialFaultTest, WaitingReadsOfAPastStateDoNotDelayItsLiveDisk) {
  const auto live_client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_exports().serves_past_states_anywhere = true;
  std::vector<std::unique_ptr<NbdClient>> backup_clients(3);
  for (auto& client : backup_clients)
    client = cluster_.connect(NbdCluster::gateway_address, "disk@0");
  cluster_.get_disk().rate_limit_delay = 1min;
  TaskGroup reads;
  std::vector<std::optional<Result<Buffer>>> results(32 * backup_clients.size());
  Condition has_result;
  for (size_t index = 0; index < results.size(); ++index) {
    NbdClient& client = *backup_clients[index % backup_clients.size()];
    reads.spawn(store_result(client.read(0, mebibyte), results[index], has_result));
  }
  cluster_.run_for(1s);
  cluster_.get_disk().rate_limit_delay = 0s;  // The requests of the backup keep waiting.
  EXPECT_OK(cluster_.run(live_client->read(0, mebibyte), 1s));
}

TEST_F(PartialFaultTest, RateLimitedWriteCompletesThroughARelay) {
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_network().partition(gateway_host_, cluster_.get_host(0));
  ASSERT_OK(write_byte(*client, 3s));
  cluster_.get_disk().rate_limit_delay = 20s;
  EXPECT_OK(write_byte(*client, 35s));
  // It may be restarted after 2 s, and after 8 s more.
  EXPECT_LE(cluster_.get_disk().rate_limit_charges.size(), 3);
}

TEST_F(PartialFaultTest, ReadsCompleteWhileEveryWriteIsRefused) {
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_disk().refused_offsets = {0};
  size_t refusal_count = 0;
  const auto write_repeatedly = [&]() -> Task<> {
    while (absl::IsResourceExhausted(co_await client->write(0, make_filled_buffer(1, 1))))
      ++refusal_count;
  };
  cluster_.get_exports().io_delay = 50ms;
  TaskGroup writers;
  for (int count = 0; count < 4; ++count) writers.spawn(write_repeatedly());
  for (int count = 0; count < 10; ++count) {
    const size_t earlier_refusal_count = refusal_count;
    cluster_.run_for(10ms);
    ASSERT_OK(cluster_.run(client->read(0, 1), 200ms));
    EXPECT_GT(refusal_count, earlier_refusal_count);
  }
  EXPECT_EQ(writers.size(), 4);
}

// The pool has space for two of the six transfers, which share one connection.
class SlowLinkTest : public testing::TestWithParam<NbdCommand> {};

TEST_P(SlowLinkTest, TransfersThatWaitForThePoolAllComplete) {
  constexpr uint32_t size = NbdCluster::disk_size;
  NbdCluster cluster(1, {.max_connection_bytes = size, .shared_buffer_bytes = 2 * size});
  cluster.start_gateway();
  std::vector<std::unique_ptr<NbdClient>> clients;
  for (int index = 0; index < 6; ++index) {
    const std::string name = fmt::format("disk-{}", index);
    cluster.get_exports().add_disk(name, size).owner = MemoryOwner{0, 0};
    clients.push_back(cluster.connect(NbdCluster::gateway_address, name));
  }
  cluster.get_network().get_options().buffer_size = 4 * kibibyte;
  cluster.get_network().get_options().latency = {20ms, 20ms};
  size_t success_count = 0;
  for (const auto& client : clients) {
    const Buffer payload = GetParam() == NbdCommand::write ? make_filled_buffer(size, 1) : Buffer();
    client->submit({GetParam(), 0, 0, size, payload},
                   [&](const Result<NbdReply>& reply) { success_count += reply.ok(); });
  }
  cluster.run_for(90s);
  EXPECT_EQ(success_count, clients.size());
}

INSTANTIATE_TEST_SUITE_P(, SlowLinkTest, testing::Values(NbdCommand::write, NbdCommand::read));

}  // namespace
}  // namespace varve::nbd
