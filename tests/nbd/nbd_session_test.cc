#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

constexpr uint64_t disk_size = NbdCluster::disk_size;

enum class Path { direct, simple_replies, relay, gateway };

// Every way to a disk behaves the same.
class NbdSessionTest : public testing::TestWithParam<Path> {
 protected:
  std::unique_ptr<NbdClient> connect(std::string export_name) {
    std::string address = NbdCluster::get_address(GetParam() == Path::relay ? 1 : 0);
    if (GetParam() == Path::gateway) address = NbdCluster::gateway_address;
    Result<OpenResult> result = cluster_.open_export(
        address, {.export_name = std::move(export_name), .has_structured_replies = has_chunks()});
    return std::make_unique<NbdClient>(std::get<OpenedExport>(*std::move(result)));
  }
  void SetUp() override {
    cluster_.get_disk().owner = MemoryOwner{0, 1};
    cluster_.start_gateway();
    client_ = connect("disk");
  }
  static bool has_chunks() { return GetParam() != Path::simple_replies; }
  Result<NbdReply> call(NbdRequest request) {
    return cluster_.run(client_->call(std::move(request)));
  }
  std::string read_text(uint64_t offset, uint32_t length) {
    return std::string(to_string_view(*cluster_.run(client_->read(offset, length))));
  }

  NbdCluster cluster_;
  std::unique_ptr<NbdClient> client_;
};

INSTANTIATE_TEST_SUITE_P(Paths, NbdSessionTest,
                         testing::Values(Path::direct, Path::simple_replies, Path::relay,
                                         Path::gateway));

TEST_P(NbdSessionTest, FlushesAndASingleFuaFlagShowAWaitingClient) {
  const auto write = [&](uint64_t offset, uint16_t flags = 0) {
    EXPECT_OK(call({NbdCommand::write, flags, offset, 1, make_filled_buffer(1, 1)}));
  };
  write(0);
  for (uint64_t offset = 1; offset < 4; ++offset) write(offset, nbd_command_flag_fua);
  for (uint64_t offset = 4; offset < 8; ++offset) {
    EXPECT_OK(call({.command = NbdCommand::flush}));
    write(offset);
  }
  for (uint64_t offset = 8; offset < 30; ++offset) write(offset);
  std::vector<uint64_t> expected_offsets{1};
  for (uint64_t offset = 6; offset < 19; ++offset) expected_offsets.push_back(offset);
  EXPECT_EQ(cluster_.get_disk().awaited_offsets, expected_offsets);
}

TEST_P(NbdSessionTest, ServesUnalignedWritesTrimsAndZeroes) {
  EXPECT_EQ(client_->get_info().size_bytes, disk_size);
  ASSERT_OK(cluster_.run(client_->write(4093, Buffer::copy_from(to_bytes("abcdefg")))));
  ASSERT_OK(call({.command = NbdCommand::trim, .offset = 4094, .length = 1}));
  ASSERT_OK(
      call({.command = NbdCommand::write_zeroes,
            .flags = nbd_command_flag_fua | nbd_command_flag_no_hole | nbd_command_flag_fast_zero,
            .offset = 4096,
            .length = 2}));
  ASSERT_OK(call({.command = NbdCommand::flush}));
  ASSERT_OK(call({.command = NbdCommand::cache, .length = disk_size}));
  EXPECT_EQ(read_text(4093, 7), std::string("a\0c\0\0fg", 7));
  EXPECT_THAT(cluster_.get_disk().applied_offsets, ElementsAre(4093, 4094, 4096));
}

TEST_P(NbdSessionTest, SequencesPipelinedWritesInTheOrderSent) {
  std::vector<uint64_t> expected_offsets;
  size_t success_count = 0;
  for (uint64_t index = 0; index < 3000; ++index) {
    const uint32_t length = index % 1000 == 0 ? 600 * kibibyte : 1 + index % 5000;
    expected_offsets.push_back(index * 7919 % (disk_size - length));
    client_->submit(
        {NbdCommand::write, 0, expected_offsets.back(), length, make_filled_buffer(length, index)},
        [&](Result<NbdReply> reply) { success_count += reply.ok(); });
  }
  ASSERT_TRUE(cluster_.run_until([&] { return success_count == expected_offsets.size(); }));
  EXPECT_EQ(cluster_.get_disk().applied_offsets, expected_offsets);
  EXPECT_TRUE(read_text(0, disk_size) == to_string_view(cluster_.get_disk().data));
}

TEST_P(NbdSessionTest, AcknowledgesWriteOnlyOnceDurable) {
  cluster_.get_exports().io_delay = 100ms;
  const Duration start_time = cluster_.get_elapsed_time();
  ASSERT_OK(cluster_.run(client_->write(0, make_filled_buffer(512, 1))));
  EXPECT_GE(cluster_.get_elapsed_time() - start_time, 99ms);
}

TEST_P(NbdSessionTest, RateLimitCountsWholeBlocksOfHistoryAndCacheRequests) {
  cluster_.get_disk().rate_limit_delay = 1ms;
  ASSERT_OK(cluster_.run(client_->write(4095, make_filled_buffer(2, 1))));
  ASSERT_OK(call({.command = NbdCommand::write_zeroes, .offset = 1, .length = 1}));
  ASSERT_OK(call({.command = NbdCommand::trim, .offset = 1, .length = 65536}));
  ASSERT_OK(call({.command = NbdCommand::trim, .length = disk_size}));
  ASSERT_OK(call({.command = NbdCommand::cache, .length = disk_size}));
  read_text(0, 512);
  EXPECT_THAT(cluster_.get_disk().rate_limit_charges,
              ElementsAre(8192, 4096, 8192, 4096, disk_size, 512));
}

TEST_P(NbdSessionTest, ReportsAllocation) {
  ASSERT_OK(cluster_.run(client_->write(8192, make_filled_buffer(4096, 1))));
  NbdRequest request{.command = NbdCommand::block_status, .length = 16384};
  if (!has_chunks()) {
    EXPECT_EQ(call(request).status().code(), StatusCode::kInvalidArgument);
    return;
  }
  EXPECT_THAT(call(request)->extents,
              ElementsAre(FieldsAre(8192, true, false), FieldsAre(4096, false, false),
                          FieldsAre(4096, true, false)));
  request.flags = nbd_command_flag_req_one;
  EXPECT_THAT(call(request)->extents, ElementsAre(FieldsAre(8192, true, false)));
  EXPECT_EQ(cluster_.get_disk().last_max_extent_count, 1);
}

TEST_P(NbdSessionTest, RepliesToEmptyRangesWithoutSequenceNumber) {
  for (const NbdCommand command : {NbdCommand::read, NbdCommand::write, NbdCommand::trim,
                                   NbdCommand::write_zeroes, NbdCommand::cache}) {
    EXPECT_OK(call({.command = command, .offset = disk_size}));
  }
  EXPECT_THAT(cluster_.get_disk().applied_offsets, ElementsAre());
}

TEST_P(NbdSessionTest, RefusesBadRequestsAndStaysUsable) {
  constexpr StatusCode invalid = StatusCode::kInvalidArgument;
  constexpr StatusCode no_space = StatusCode::kResourceExhausted;
  constexpr uint32_t oversize = max_payload_size + 1;
  const std::tuple<NbdRequest, StatusCode, std::string> cases[] = {
      {{.offset = disk_size, .length = 1}, invalid, "ends past"},
      {{.offset = ~uint64_t{0}, .length = 2}, invalid, "ends past"},
      {{.command = NbdCommand::trim, .offset = 1, .length = disk_size}, invalid, "ends past"},
      {{.command = NbdCommand::write_zeroes, .length = disk_size + 1}, no_space, "ends past"},
      {{NbdCommand::write, 0, disk_size - 1, 2, make_filled_buffer(2, 1)}, no_space, "ends past"},
      {{.length = oversize}, invalid, "max_payload_size"},
      {{NbdCommand::write, 0, 0, oversize, make_filled_buffer(oversize, 1)}, invalid, "exceeds"},
      {{.command = NbdCommand{99}, .length = 1}, invalid, "unknown command=99"},
      {{.flags = nbd_command_flag_no_hole, .length = 1}, invalid, "flags=0x2"},
      {{NbdCommand::write, 0x8000, 0, 2, make_filled_buffer(2, 1)}, invalid, "flags=0x8000"},
      {{.command = NbdCommand::block_status}, invalid, "length above 0"},
  };
  for (const auto& [request, expected_code, expected_text] : cases) {
    EXPECT_THAT(call(request), HasError(expected_code, has_chunks() ? expected_text : ""));
  }
  EXPECT_THAT(cluster_.get_disk().applied_offsets, ElementsAre());
  EXPECT_EQ(call({.flags = nbd_command_flag_df, .length = 1}).ok(), has_chunks());
}

TEST_P(NbdSessionTest, ReportsErrorsOfTheDisk) {
  cluster_.get_disk().refused_offsets = {0};
  EXPECT_THAT(cluster_.run(client_->write(0, make_filled_buffer(8, 1))),
              HasError(StatusCode::kResourceExhausted, has_chunks() ? "cluster is full" : ""));
  EXPECT_OK(cluster_.run(client_->write(8, make_filled_buffer(8, 1))));
  cluster_.get_disk().read_status = absl::DataLossError("no intact copy");
  EXPECT_THAT(call({.length = 1}), HasError(StatusCode::kDataLoss, has_chunks() ? "intact" : ""));
  EXPECT_THAT(cluster_.get_disk().applied_offsets, ElementsAre(8));
}

TEST_P(NbdSessionTest, RefusesWritesToPastState) {
  client_ = connect("disk@0");
  EXPECT_TRUE(client_->get_info().is_read_only);
  EXPECT_EQ(call({.command = NbdCommand::trim, .length = 1}).status().code(),
            StatusCode::kPermissionDenied);
  EXPECT_OK(call({.length = 1}));
}

TEST_P(NbdSessionTest, CompletesOutstandingRequestsBeforeDisconnecting) {
  cluster_.get_exports().io_delay = 100ms;
  size_t success_count = 0;
  const auto count_success = [&](Result<NbdReply> reply) { success_count += reply.ok(); };
  client_->submit({NbdCommand::write, 0, 0, 4, make_filled_buffer(4, 1)}, count_success);
  client_->submit({.length = disk_size}, count_success);
  cluster_.run(client_->disconnect());
  EXPECT_EQ(success_count, 2);
}

TEST_P(NbdSessionTest, ReadPassesWritesThatAwaitAdmission) {
  cluster_.get_disk().admits_writes = false;
  size_t success_count = 0;
  for (const uint32_t length : {block_size, disk_size, disk_size, block_size}) {
    client_->submit({NbdCommand::write, 0, 0, length, make_filled_buffer(length, 1)},
                    [&](Result<NbdReply> reply) { success_count += reply.ok(); });
  }
  EXPECT_OK(cluster_.run(client_->read(0, disk_size), 1s));
  EXPECT_EQ(success_count, 0);
  cluster_.get_disk().admits_writes = true;
  cluster_.get_exports().has_changed.notify_all();
  EXPECT_TRUE(cluster_.run_until([&] { return success_count == 4; }));
}

// The pool of the disks' thread has space for four large writes.
class NeighbourTest : public testing::TestWithParam<std::string> {
 protected:
  NeighbourTest()
      : cluster_(1, {.max_connection_bytes = disk_size, .shared_buffer_bytes = 4 * disk_size}) {
    cluster_.get_disk().owner = MemoryOwner{};
    cluster_.start_gateway();
  }

  MemoryDisk& add_neighbour(const std::string& name) {
    MemoryDisk& disk = cluster_.get_exports().add_disk(name, disk_size);
    disk.owner = MemoryOwner{};
    return disk;
  }
  void send_large_writes(const std::string& name) {
    NbdClient& client = *neighbours_.emplace_back(cluster_.connect(GetParam(), name));
    for (int count = 0; count < 4; ++count) {
      client.submit({NbdCommand::write, 0, 0, disk_size, make_filled_buffer(disk_size, 1)},
                    [](const Result<NbdReply>&) {});
    }
  }
  void expect_disk_is_served() {
    cluster_.run_for(1s);
    const auto client = cluster_.connect(GetParam());
    EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(disk_size, 1)), 100ms));
    EXPECT_OK(cluster_.run(client->read(0, disk_size), 100ms));
  }

  NbdCluster cluster_;
  std::vector<std::unique_ptr<NbdClient>> neighbours_;
};

INSTANTIATE_TEST_SUITE_P(DirectAndGateway, NeighbourTest,
                         testing::Values(NbdCluster::get_address(0), NbdCluster::gateway_address));

TEST_P(NeighbourTest, RateLimitedDisksStallNoOther) {
  for (int index = 0; index < 8; ++index) {
    const std::string name = fmt::format("limited-{}", index);
    add_neighbour(name).rate_limit_delay = 32s;
    send_large_writes(name);
  }
  expect_disk_is_served();
}

TEST_P(NeighbourTest, DiskWhoseWritesAwaitAdmissionStallsNoOther) {
  add_neighbour("blocked").admits_writes = false;
  for (int count = 0; count < 8; ++count) send_large_writes("blocked");
  expect_disk_is_served();
}

TEST(NbdSessionFailureTest, ClosesWithoutReplyWhenOwnershipEnds) {
  NbdCluster cluster;
  cluster.get_exports().io_delay = 1s;
  NbdConnection connection = cluster.open_raw();
  cluster.send_bytes(connection, get_object_bytes(NbdRequestHeader{.length = 1}));
  cluster.run_for(100ms);
  cluster.get_exports().set_owner(cluster.get_disk(), std::nullopt);
  EXPECT_EQ(cluster.receive_until_closed(connection), Result<std::string>(""));
}

TEST(NbdSessionFailureTest, ClosesOnWrongMagic) {
  NbdCluster cluster;
  NbdConnection connection = cluster.open_raw();
  cluster.send_bytes(connection, get_object_bytes(NbdRequestHeader{.magic = 1, .length = 1}));
  EXPECT_EQ(cluster.receive_until_closed(connection), Result<std::string>(""));
}

TEST(NbdSessionFailureTest, NeverAppliesTruncatedWrite) {
  NbdCluster cluster;
  ByteWriter request;
  request.write(NbdRequestHeader{.command = get_value(NbdCommand::write), .length = 8});
  request.write(~uint64_t{0});
  for (size_t size = 1; size <= request.size(); ++size) {
    NbdConnection connection = cluster.open_raw();
    cluster.send_bytes(connection, request.get_bytes().first(size));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_disk().applied_offsets.size(), size == request.size() ? 1 : 0);
  }
}

// Two slow clients exhaust the shared buffer space of the disk's thread.
class SlowClientTest : public testing::Test {
 protected:
  SlowClientTest()
      : cluster_(1, {.max_connection_bytes = disk_size, .shared_buffer_bytes = 2 * disk_size}) {}

  void add_slow_clients(ByteSpan bytes) {
    for (int index = 0; index < 2; ++index) {
      slow_clients_.push_back(cluster_.open_raw());
      cluster_.send_bytes(slow_clients_.back(), bytes);
    }
    cluster_.run_for(1s);
  }
  void expect_other_client_is_served() {
    const auto client = cluster_.connect(NbdCluster::get_address(0));
    EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(4096, 1)), 10ms));
    EXPECT_OK(cluster_.run(client->read(0, 4096), 10ms));
    EXPECT_OK(cluster_.run(client->write(0, make_filled_buffer(disk_size, 1)), 4s));
    EXPECT_OK(cluster_.run(client->read(0, disk_size), 100ms));
    EXPECT_OK(cluster_.receive_until_closed(slow_clients_.front()));
  }

  NbdCluster cluster_;
  std::vector<NbdConnection> slow_clients_;
};

TEST_F(SlowClientTest, StalledPayloadDelaysNoOtherClient) {
  add_slow_clients(get_object_bytes(
      NbdRequestHeader{.command = get_value(NbdCommand::write), .length = disk_size}));
  expect_other_client_is_served();
}

TEST_F(SlowClientTest, UnreadRepliesDelayNoOtherClient) {
  ByteWriter requests;
  for (int index = 0; index < 1000; ++index) requests.write(NbdRequestHeader{.length = disk_size});
  add_slow_clients(requests.get_bytes());
  expect_other_client_is_served();
}

TEST_F(SlowClientTest, UnreadRepliesDelayNoSmallReadsBeyondThePrivateSpace) {
  ByteWriter requests;
  for (int index = 0; index < 1000; ++index) requests.write(NbdRequestHeader{.length = disk_size});
  add_slow_clients(requests.get_bytes());
  const auto client = cluster_.connect(NbdCluster::get_address(0));
  size_t success_count = 0;
  for (int index = 0; index < 8; ++index) {
    client->submit({.length = 128 * kibibyte},
                   [&](Result<NbdReply> reply) { success_count += reply.ok(); });
  }
  cluster_.run_for(100ms);
  EXPECT_EQ(success_count, 8);
}

TEST_F(SlowClientTest, ExportListTakesSharedBufferSpace) {
  add_slow_clients(get_object_bytes(
      NbdRequestHeader{.command = get_value(NbdCommand::write), .length = disk_size}));
  ClientHandshake handshake = cluster_.start_handshake(NbdCluster::get_address(0));
  EXPECT_OK(cluster_.run(handshake.list_exports(), 4s));
  EXPECT_OK(cluster_.receive_until_closed(slow_clients_.front()));
}

TEST_F(SlowClientTest, SmallPayloadsThatAreBeingStoredTakeSharedBufferSpace) {
  constexpr uint32_t length = 64 * kibibyte;
  ByteWriter requests;
  while (requests.size() < disk_size) {
    requests.write(NbdRequestHeader{.command = get_value(NbdCommand::write), .length = length});
    requests.write_bytes(make_filled_buffer(length, 1));
  }
  cluster_.get_exports().stalled_payload_bytes = 0;
  for (int index = 0; index < 2; ++index) add_slow_clients(requests.get_bytes());
  EXPECT_EQ(cluster_.get_exports().stalled_payload_bytes, 2 * disk_size);
}

TEST_F(SlowClientTest, KeepsSlowClientWhileNobodyWaits) {
  add_slow_clients(get_object_bytes(
      NbdRequestHeader{.command = get_value(NbdCommand::write), .length = disk_size}));
  cluster_.run_for(1min);
  cluster_.send_bytes(slow_clients_.back(), make_filled_buffer(disk_size, 1));
  EXPECT_EQ(cluster_.run(slow_clients_.back().receive_value<NbdSimpleReply>())->error, 0);
}

TEST_F(SlowClientTest, StopsReadingClientThatIgnoresSmallReplies) {
  ByteWriter requests;
  while (requests.size() < 8 * mebibyte) {
    requests.write(NbdRequestHeader{.command = get_value(NbdCommand::flush)});
  }
  NbdConnection connection = cluster_.open_raw();
  EXPECT_EQ(cluster_.run(connection.get_socket().send({requests.to_buffer()}), 1min).code(),
            StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace varve::nbd
