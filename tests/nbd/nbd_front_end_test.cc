#include <random>

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

constexpr uint32_t disk_size = NbdCluster::disk_size;

// The quota of a disk in the gateway has space for two large requests.
class NbdFrontEndTest : public testing::Test {
 protected:
  NbdFrontEndTest() {
    gateway::GatewayOptions options{.seed_addresses = {NbdCluster::get_address(0)}};
    options.front_end.max_connection_bytes = disk_size;
    gateway_host_ = &cluster_.add_gateway("gateway", std::move(options));
    cluster_.run_for(100ms);
  }

  NbdConnection open_raw() {
    Result<OpenResult> result = cluster_.open_export(
        NbdCluster::gateway_address, {.export_name = "disk", .has_structured_replies = false});
    return std::get<OpenedExport>(*std::move(result)).connection;
  }
  void add_slow_clients(ByteSpan bytes) {
    for (int index = 0; index < 2; ++index) {
      slow_clients_.push_back(open_raw());
      cluster_.send_bytes(slow_clients_.back(), bytes);
    }
    cluster_.run_for(1s);
  }
  void expect_other_client_is_served() {
    const auto client = cluster_.connect(NbdCluster::gateway_address);
    EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(4096, 1)), 100ms));
    EXPECT_OK(cluster_.run(client->read(0, 4096), 10ms));
    EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(disk_size, 1)), 4s));
    EXPECT_OK(cluster_.run(client->read(0, disk_size), 4s));
    EXPECT_OK(cluster_.receive_until_closed(slow_clients_.front()));
  }

  NbdCluster cluster_;
  simulator::Host* gateway_host_ = nullptr;
  std::vector<NbdConnection> slow_clients_;
};

TEST_F(NbdFrontEndTest, StalledPayloadDelaysNoOtherClient) {
  add_slow_clients(get_object_bytes(
      NbdRequestHeader{.command = get_value(NbdCommand::write), .length = disk_size}));
  expect_other_client_is_served();
}

TEST_F(NbdFrontEndTest, UnreadRepliesDelayNoOtherClient) {
  ByteWriter requests;
  for (int index = 0; index < 1000; ++index) requests.write(NbdRequestHeader{.length = disk_size});
  add_slow_clients(requests.get_bytes());
  expect_other_client_is_served();
}

TEST_F(NbdFrontEndTest, StopsReadingClientThatIgnoresSmallReplies) {
  ByteWriter requests;
  while (requests.size() < 8 * mebibyte)
    requests.write(NbdRequestHeader{.command = get_value(NbdCommand::flush)});
  const NbdConnection connection = open_raw();
  EXPECT_EQ(cluster_.run(connection.get_socket().send({requests.to_buffer()}), 1min).code(),
            StatusCode::kDeadlineExceeded);
}

// The flush arrives while a part of the read's data is in the replay buffer.
TEST_F(NbdFrontEndTest, ReadThatLosesItsOwnerHalfwayIsRepeatedWhole) {
  std::mt19937 random(1);
  std::vector<std::byte>& data = cluster_.get_disk().data;
  std::ranges::generate(data, [&] { return static_cast<std::byte>(random()); });
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  cluster_.get_network().get_options().buffer_size = 16 * kibibyte;
  cluster_.get_network().set_send_delay(cluster_.get_owner_host(), {5ms, 5ms});
  std::optional<Result<NbdReply>> read_reply;
  std::optional<Status> flush_status;
  client->submit({.length = disk_size}, [&](Result<NbdReply> reply) { read_reply = reply; });
  cluster_.run_for(50ms);
  client->submit({.command = NbdCommand::flush},
                 [&](const Result<NbdReply>& reply) { flush_status = reply.status(); });
  cluster_.run_for(10ms);
  ASSERT_FALSE(read_reply || flush_status);
  cluster_.get_owner_host().kill();
  std::ranges::reverse(data);
  ASSERT_TRUE(cluster_.run_until([&] { return read_reply && flush_status; }));
  EXPECT_OK(*flush_status);
  ASSERT_OK(*read_reply);
  EXPECT_TRUE(std::ranges::equal((*read_reply)->data, data));
}

// The replay buffer moves pending payloads while they wait for credit, and resets resend them.
TEST_F(NbdFrontEndTest, DeepQueueOfMixedSizesKeepsItsDataUnderResets) {
  constexpr uint32_t region_size = disk_size / 3;
  const auto client = cluster_.connect(NbdCluster::gateway_address);
  std::mt19937 random(1);
  const auto write_and_verify = [&](uint64_t offset, uint32_t max_length) -> Task<> {
    for (int count = 0; count < 150; ++count) {
      const Buffer data = Buffer::allocate(1 + random() % max_length);
      std::ranges::generate(data, [&] { return static_cast<std::byte>(random()); });
      EXPECT_OK(co_await client->write(offset, data));
      const Result<Buffer> read_data = co_await client->read(offset, data.size());
      EXPECT_TRUE(read_data.ok() && std::ranges::equal(*read_data, data)) << "offset=" << offset;
    }
  };
  TaskGroup tasks;
  for (uint64_t index = 0; index < 2; ++index)
    tasks.spawn(write_and_verify(index * region_size, region_size));
  for (uint64_t index = 0; index < 30; ++index)
    tasks.spawn(write_and_verify(2 * uint64_t{region_size} + index * 10000, 10000));
  for (int count = 0; count < 10000 && !tasks.empty(); ++count) {
    cluster_.run_for(random() % 30 * 1ms);
    cluster_.get_network().reset_connections({&cluster_.get_owner_host(), gateway_host_});
  }
  EXPECT_TRUE(tasks.empty());
  EXPECT_EQ(cluster_.get_disk().applied_offsets.size(), 32 * 150);
  EXPECT_GT(cluster_.get_disk().resumption_count, 5);
}

}  // namespace
}  // namespace varve::nbd
