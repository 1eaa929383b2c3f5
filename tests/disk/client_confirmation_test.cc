// A write whose client has closed its connection must not surface later, over any route.

#include "disk/log_filler.h"
#include "disk/nbd_disk_cluster.h"
#include "runtime/combinators.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

constexpr const char* owner_address = NbdDiskCluster::owner_address;
constexpr const char* relay_address = NbdDiskCluster::relay_address;

void submit_write(nbd::NbdClient& client, std::string_view text) {
  client.submit({nbd::NbdCommand::write, 0, 0, static_cast<uint32_t>(text.size()),
                 Buffer::copy_from(to_bytes(text))},
                [](const Result<nbd::NbdReply>&) {});
}

class ClientConfirmationTest : public testing::TestWithParam<std::string> {
 protected:
  static std::string get_other_address() {
    return GetParam() == owner_address ? relay_address : owner_address;
  }
  // The writes stay delayed. The later ones keep the end of the stream from arriving with the
  // first.
  static void abandon_writes(NbdDiskCluster& cluster, std::unique_ptr<nbd::NbdClient> client) {
    cluster.set_delayed(GetParam(), true);
    for (int count = 0; count < 1000; ++count) submit_write(*client, "bad");
    cluster.run_for(10ms);
  }
  static Status deliver_and_check(NbdDiskCluster& cluster, nbd::NbdClient& reader) {
    cluster.set_delayed(GetParam(), false);
    cluster.run_for(10s);
    VARVE_ASSIGN_OR_RETURN(const std::string text, cluster.read(reader, 3));
    return text == "bad" ? absl::DataLossError("the abandoned write was applied") : Status();
  }
};

INSTANTIATE_TEST_SUITE_P(Routes, ClientConfirmationTest,
                         testing::Values(owner_address, relay_address,
                                         NbdDiskCluster::gateway_address));

TEST_P(ClientConfirmationTest, AbandonedWriteIsNotAppliedBetweenTwoReadsOfASuccessor) {
  expect_rule_is_necessary(
      "disk.older_write_needs_connected_client", "abandoned write was applied", []() -> Status {
        NbdDiskCluster cluster(false);
        auto client = cluster.connect(GetParam());
        VARVE_RETURN_IF_ERROR(cluster.write(*client, "one"));
        abandon_writes(cluster, std::move(client));
        const auto successor = cluster.connect(get_other_address());
        VARVE_ASSIGN_OR_RETURN(const std::string text, cluster.read(*successor, 3));
        if (text != "one") return absl::InternalError("the write was not delayed");
        return deliver_and_check(cluster, *successor);
      });
}

TEST_P(ClientConfirmationTest, AbandonedWriteDoesNotReplaceThatOfAnOlderConnectionToASharedDisk) {
  for (const bool is_folded : {false, true}) {
    expect_rule_is_necessary("disk.shared_write_needs_connected_client",
                             "abandoned write was applied", [&]() -> Status {
                               NbdDiskCluster cluster(true);
                               const auto older_client = cluster.connect(get_other_address());
                               auto client = cluster.connect(GetParam());
                               VARVE_RETURN_IF_ERROR(cluster.write(*client, "one"));
                               abandon_writes(cluster, std::move(client));
                               VARVE_RETURN_IF_ERROR(cluster.write(*older_client, "two"));
                               if (is_folded) VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
                               return deliver_and_check(cluster, *older_client);
                             });
  }
}

// The write was never acknowledged, and each resolution is a state of the log.
TEST_P(ClientConfirmationTest, AbandonedWriteCanFollowAResolutionOfNowButChangesNoPastState) {
  NbdDiskCluster cluster(false);
  auto client = cluster.connect(GetParam());
  ASSERT_OK(cluster.write(*client, "one"));
  abandon_writes(cluster, std::move(client));
  ASSERT_OK(cluster.check_contents(0, "a@now", "one"));
  cluster.set_delayed(GetParam(), false);
  cluster.run_for(10s);
  EXPECT_OK(cluster.check_contents(0, "a@now", "bad"));
  EXPECT_OK(cluster.check_contents(0, "a@1", "one"));
  EXPECT_OK(cluster.check_contents(0, "a@2", "bad"));
}

TEST_P(ClientConfirmationTest, WriterContinuesWhileOtherConnectionsKeepOpening) {
  for (const bool is_shared : {false, true}) {
    NbdDiskCluster cluster(is_shared);
    const auto client = cluster.connect(GetParam());
    TaskGroup tasks;
    tasks.spawn([](Runtime& driver) -> Task<> {
      while (true) EXPECT_OK(co_await nbd::NbdClient::connect(driver, owner_address, "a"));
    }(cluster.get_driver()));
    for (int count = 0; count < 100; ++count) ASSERT_OK(cluster.write(*client, "one"));
  }
}

TEST_P(ClientConfirmationTest, WritersOfOneBlockOfASharedDiskAllProgress) {
  NbdDiskCluster cluster(true);
  std::array<size_t, 3> write_counts{};
  std::vector<std::unique_ptr<nbd::NbdClient>> clients;
  TaskGroup tasks;
  for (size_t& write_count : write_counts) {
    clients.push_back(cluster.connect(clients.empty() ? GetParam() : owner_address));
    tasks.spawn([](nbd::NbdClient& client, size_t& count) -> Task<> {
      while ((co_await client.write(0, Buffer::copy_from(to_bytes("one")))).ok()) ++count;
    }(*clients.back(), write_count));
  }
  cluster.run_for(500ms);
  write_counts = {};
  cluster.run_for(2s);
  EXPECT_THAT(write_counts, testing::Each(testing::Gt(0)));
  for (const auto& client : clients) EXPECT_OK(client->get_status());
}

TEST(ClientConfirmationRuleTest, NewAttachmentReadsEveryWriteThatWasSequencedBeforeIt) {
  expect_rule_is_necessary("disk.attachment_waits_for_earlier_writes", "differs", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "one"));
    for (size_t index = 0; index < DiskCluster::node_count; ++index)
      cluster.get_host(index).get_disk().get_options().latency = {20ms, 20ms};
    VARVE_RETURN_IF_ERROR(cluster.get_node(0).get_runtime().run_in_scope([&] {
      return writer.get_attachment()
          .submit_write({.length = 3, .payload = to_bytes("two")})
          .status();
    }));
    cluster.detach(writer);
    return cluster.check_contents(0, "a", "two");
  });
}

// Each probe outlasts its blocking period, and another connection opens meanwhile.
TEST(ClientConfirmationRuleTest, WriteIsNotAppliedAfterAProbeThatSentNoByte) {
  expect_rule_is_necessary("nbd.probe_needs_output", "write was applied", []() -> Status {
    NbdDiskCluster cluster(true);
    const auto client = cluster.connect(owner_address);
    VARVE_RETURN_IF_ERROR(cluster.attach(0, "a"));
    constexpr Duration latency = 100us;
    cluster.get_network().get_options().latency = {latency, latency};
    submit_write(*client, "bad");
    for (int probe_count = 0; probe_count < 4; ++probe_count) {
      cluster.get_network().block_one_way(cluster.get_host(0), cluster.get_driver().get_host());
      cluster.run_for(10ms);
      VARVE_RETURN_IF_ERROR(cluster.attach(0, "a"));
      cluster.get_network().unblock_all();
      cluster.run_for(latency + 1ns);  // Delivers this probe, and not the next.
    }
    cluster.run_for(1s);
    VARVE_ASSIGN_OR_RETURN(const std::string text,
                           cluster.read(*cluster.connect(owner_address), 3));
    return text == "bad" ? absl::DataLossError("the write was applied") : Status();
  });
}

// The store is full and the logs are slow, so each refusal overtakes the reply of a trim. Another
// connection has opened, so the owner probes the gateway's TCP client after each resumption.
class RefusalBehindPendingTrimTest : public testing::Test, public NbdDiskCluster {
 protected:
  static constexpr size_t write_count = 16;

  RefusalBehindPendingTrimTest() : NbdDiskCluster(false), client(connect(gateway_address)) {
    EXPECT_OK(write(*client, "one"));
    connect(owner_address);
    std::string text(8 * mebibyte, 0);
    std::ranges::generate(text, std::mt19937(get_driver().get_random()));
    EXPECT_OK(run_admin(get_admin().create_disk(make_new_disk("filler", text.size()))));
    EXPECT_OK(write_text(attach(0, "filler").value(), text));
    EXPECT_OK(fold_disk("filler"));
    run_for(5s);
    for (size_t index = 0; index < node_count; ++index) {
      simulator::SimulatedDisk& device = get_host(index).get_disk();
      device.get_options().capacity_bytes = device.get_used_bytes() + 1536 * kibibyte;
    }
    run_for(3s);
    EXPECT_TRUE(get_store(0).is_full());
    EXPECT_OK(read(*client, 3));  // Fills the cache.
    for (size_t index = 0; index < node_count; ++index)
      get_host(index).get_disk().get_options().latency = {100ms, 100ms};
  }

  void submit_trim_and_writes() {
    const auto submit = [this](nbd::NbdRequest request) {
      client->submit(std::move(request),
                     [this, index = codes.size()](const Result<nbd::NbdReply>& reply) {
                       codes[index] = reply.status().code();
                     });
      codes.emplace_back();
    };
    submit({nbd::NbdCommand::trim, 0, block_size, block_size, {}});
    expected_codes.emplace_back(StatusCode::kOk);
    for (size_t count = 0; count < write_count; ++count) {
      submit({nbd::NbdCommand::write, 0, 0, 3, Buffer::copy_from(to_bytes("bad"))});
      expected_codes.emplace_back(StatusCode::kResourceExhausted);
    }
  }

  std::vector<std::optional<StatusCode>> codes;  // In the order of the requests.
  std::vector<std::optional<StatusCode>> expected_codes;
  std::unique_ptr<nbd::NbdClient> client;
};

TEST_F(RefusalBehindPendingTrimTest, TcpClientGetsEveryRefusal) {
  for (int count = 0; count < 3; ++count) submit_trim_and_writes();
  run_for(10s);
  EXPECT_EQ(codes, expected_codes);
  EXPECT_EQ(read(*client, 3).value_or("failed"), "one");
}

TEST_F(RefusalBehindPendingTrimTest, ReadDoesNotWaitForTheTrim) {
  submit_trim_and_writes();
  run_for(20ms);
  EXPECT_EQ(read(*client, 3).value_or("failed"), "one");
  EXPECT_EQ(codes.front(), std::nullopt);
}

// A write of a gateway's TCP client stalls every owner, since the three remaining logs are full.
class FullLogTest : public testing::Test, public NbdDiskCluster {
 protected:
  FullLogTest() : NbdDiskCluster(false), client(connect(gateway_address)) {
    for (const size_t index : {3, 4}) get_host(index).kill();
    filler_id = fill_log(*this);
    std::string text(48 * block_size, 0);
    std::ranges::generate(text, std::mt19937(get_driver().get_random()));
    tasks.spawn(
        store_result(client->write(0, Buffer::copy_from(to_bytes(text))), status, has_status));
  }

  std::unique_ptr<nbd::NbdClient> client;
  StreamId filler_id{};
  std::optional<Status> status;
  Condition has_status;
  TaskGroup tasks;
};

TEST_F(FullLogTest, GatewayKeepsItsTcpClientUntilTheLogHasSpace) {
  run_for(3min);
  ASSERT_FALSE(status.has_value()) << *status;
  ASSERT_OK(delete_stream(*this, filler_id));
  ASSERT_TRUE(run_until([&] { return status.has_value(); }, 1min));
  EXPECT_OK(*status);
}

TEST_F(FullLogTest, TcpClientOutlastsFiveFailedOwnersOfOneWrite) {
  for (size_t count = 0; count < 12 && !status; ++count) {
    ASSERT_OK(restart_server(count % 3));
    run_for(5s);
  }
  expect_known_failure("closed|reset", [&] { return status.value_or(Status()); });
}

// The byte of the probe waits behind 8 MiB of replies.
class UnreadRepliesTest : public testing::Test {
 protected:
  static constexpr size_t read_count = 32;
  static constexpr uint32_t read_size = 64 * block_size;

  void SetUp() override {
    for (size_t count = 0; count < read_count; ++count)
      send_request(nbd::NbdCommand::read, read_size);
    cluster_.run_for(1s);
    reader_ = cluster_.connect(owner_address);
    send_request(nbd::NbdCommand::write, 3, "new");
  }

  void send_request(nbd::NbdCommand command, uint32_t length, std::string_view payload = {}) {
    ByteWriter writer;
    writer.write(nbd::NbdRequestHeader{.command = get_value(command), .length = length});
    writer.write_bytes(to_bytes(payload));
    EXPECT_OK(cluster_.run(writer_.connection.get_socket().send({writer.to_buffer()})));
  }
  Status receive_replies(size_t count) {
    return cluster_.run(
        writer_.connection.discard_input(count * (sizeof(nbd::NbdSimpleReply) + read_size)));
  }

  NbdDiskCluster cluster_{/*is_shared=*/false};
  nbd::OpenedExport writer_ =
      std::get<nbd::OpenedExport>(cluster_
                                      .run(nbd::ClientHandshake::open_export(
                                          cluster_.get_driver(), NbdDiskCluster::gateway_address,
                                          nullptr, {.export_name = "a"}))
                                      .value());
  std::unique_ptr<nbd::NbdClient> reader_;
};

TEST_F(UnreadRepliesTest, GatewayClosesAClientThatReadsNothingAndDropsItsWrite) {
  cluster_.run_for(2min + 1s);
  EXPECT_FALSE(receive_replies(read_count).ok());
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.read(*reader_, 3).value(), std::string(3, '\0'));
  EXPECT_OK(
      cluster_.write(*cluster_.connect_stock(NbdDiskCluster::gateway_address).value(), "new"));
}

TEST_F(UnreadRepliesTest, WriteWaitsForAClientThatReadsSlowly) {
  for (size_t count = 0; count < read_count; count += 4) {
    cluster_.run_for(25s);
    ASSERT_OK(receive_replies(4));
  }
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.read(*reader_, 3).value(), "new");
}

// Three takeovers of a stalled trim, and the resumption after a refused write, use all four probes.
// The refusal passes the trim, and further takeovers must not close the client.
TEST(ProbeCountTest, RefusalBesideAStalledTrimKeepsTheClient) {
  std::vector<StatusCode> codes;
  NbdDiskCluster cluster(false);
  const auto client = cluster.connect(NbdDiskCluster::gateway_address);
  for (const size_t index : {3, 4}) cluster.get_host(index).kill();
  const StreamId filler_id = fill_log(cluster);
  const auto record_code = [&](const Result<nbd::NbdReply>& reply) {
    codes.push_back(reply.status().code());
  };
  client->submit({nbd::NbdCommand::trim, 0, 0, block_size, {}}, record_code);
  cluster.run_for(30s);
  for (size_t index = 0; index < 3; ++index) {
    simulator::SimulatedDisk& device = cluster.get_host(index).get_disk();
    device.get_options().capacity_bytes = device.get_used_bytes() + 6 * mebibyte;
  }
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_store(0).is_full());
  client->submit({nbd::NbdCommand::write, 0, 0, 3, Buffer::copy_from(to_bytes("bad"))},
                 record_code);
  cluster.run_for(2min);
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kResourceExhausted));
  EXPECT_OK(delete_stream(cluster, filler_id));
  cluster.run_until([&] { return codes.size() == 2; }, 1min);
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kResourceExhausted, StatusCode::kOk));
}

}  // namespace
}  // namespace varve::disk
