#include "nbd/multiplexed_connection.h"

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

Task<> send_buffer(Socket& socket, Buffer buffer) {
  (co_await socket.send({buffer})).IgnoreError();
}

Task<> send_repeatedly(Socket& socket, BufferChain chain) {
  while ((co_await socket.send(chain)).ok()) {
  }
}

Task<> count_input(Socket& socket, uint64_t& byte_count) {
  const Buffer buffer = Buffer::allocate(mebibyte);
  while (const size_t size = (co_await socket.receive(buffer)).value_or(0)) byte_count += size;
}

class MultiplexedConnectionTest : public testing::Test {
 protected:
  // Returns the client's end of the transport.
  NbdConnection start_server() {
    Runtime& runtime = simulator_.get_driver();
    const auto listener = runtime.listen("127.0.0.1:1").value();
    NbdConnection transport(simulator_.run(runtime.connect("127.0.0.1:1")).value());
    server_.emplace(
        NbdConnection(simulator_.run(listener->accept()).value()), window_budget_,
        [this](std::unique_ptr<Channel> channel) { accepted_.emplace_back(std::move(channel)); });
    return transport;
  }
  std::unique_ptr<Channel> open_channel() {
    if (!client_) client_.emplace(start_server(), window_budget_);
    std::unique_ptr<Channel> channel = client_->open_channel();
    simulator_.run_for(10ms);
    return channel;
  }

  // Saturates the connection with channel_count channels that send buffers of competing_size.
  // Returns their mean bytes during the transfer of one buffer of size on another channel.
  uint64_t measure_competing_bytes(size_t channel_count, size_t competing_size, size_t size) {
    std::vector<std::unique_ptr<Channel>> channels;
    for (size_t index = 0; index <= channel_count; ++index) channels.push_back(open_channel());
    uint64_t competing_bytes = 0, received_bytes = 0;
    const BufferChain chain(8, make_filled_buffer(competing_size, 1));
    TaskGroup tasks;
    for (size_t index = 0; index < channel_count; ++index) {
      tasks.spawn(send_repeatedly(*channels[index], chain));
      tasks.spawn(count_input(accepted_[index].get_socket(), competing_bytes));
    }
    EXPECT_TRUE(simulator_.run_until([&] { return competing_bytes > channel_count * mebibyte; }));
    competing_bytes = 0;
    tasks.spawn(send_buffer(*channels.back(), make_filled_buffer(size, 2)));
    tasks.spawn(count_input(accepted_.back().get_socket(), received_bytes));
    EXPECT_TRUE(simulator_.run_until([&] { return received_bytes == size; }));
    return competing_bytes / channel_count;
  }

  simulator::Simulator simulator_;
  Semaphore window_budget_{mebibyte};
  std::optional<MultiplexedConnection> server_;
  std::optional<MultiplexedConnection> client_;
  std::vector<NbdConnection> accepted_;
};

TEST_F(MultiplexedConnectionTest, ChannelWithoutAReaderDelaysNoOther) {
  const auto stalled = open_channel();
  const auto other = open_channel();
  const Buffer data = Buffer::allocate(20 * mebibyte);
  for (size_t index = 0; index < data.size(); ++index)
    data.data()[index] = static_cast<std::byte>(index % 251);
  TaskGroup sends;
  sends.spawn(send_buffer(*stalled, data));
  sends.spawn(send_buffer(*other, data));
  for (const size_t index : {1, 0}) {
    EXPECT_EQ(sends.size(), index + 1);
    EXPECT_TRUE(std::ranges::equal(
        simulator_.run(accepted_[index].get_reader().read(data.size())).value(), data));
  }
}

// A buffer of 1 MiB takes eight turns of 128 KiB, and each other sender has one turn per round.
TEST_F(MultiplexedConnectionTest, LargeBufferGetsAnEqualShareOfASaturatedConnection) {
  const uint64_t competing_bytes = measure_competing_bytes(64, 32 * kibibyte, mebibyte);
  EXPECT_GT(competing_bytes, mebibyte / 8);
  EXPECT_LT(competing_bytes, mebibyte + 2 * 128 * kibibyte);
}

TEST_F(MultiplexedConnectionTest, HugeBuffersDelayAnotherSenderByBoundedParts) {
  EXPECT_LT(measure_competing_bytes(8, 32 * mebibyte, 64 * kibibyte), 3 * 128 * kibibyte);
}

TEST_F(MultiplexedConnectionTest, WindowGrowsWithinTheBudgetAndShrinksAtALowRate) {
  const auto channel = open_channel();
  TaskGroup sends;
  sends.spawn(send_buffer(*channel, make_filled_buffer(40 * mebibyte, 1)));
  ASSERT_OK(simulator_.run(accepted_[0].discard_input(20 * mebibyte)));
  EXPECT_EQ(window_budget_.get_used_count(), mebibyte - initial_channel_credit);
  for (int count = 0; count < 100; ++count) {
    simulator_.run_for(1s);
    ASSERT_OK(simulator_.run(accepted_[0].get_socket().receive(Buffer::allocate(32 * kibibyte))));
  }
  EXPECT_EQ(window_budget_.get_used_count(), 0);
}

TEST_F(MultiplexedConnectionTest, DeliversWhatPrecedesACloseAndEndsChannelsWithTheConnection) {
  auto closed = open_channel();
  const auto other = open_channel();
  ASSERT_OK(simulator_.run(closed->send({make_filled_buffer(10, 1)})));
  closed.reset();
  simulator_.run_for(10ms);
  EXPECT_OK(simulator_.run(accepted_[0].get_reader().read(10)));
  EXPECT_THAT(simulator_.run(accepted_[0].get_reader().read(1)),
              HasError(StatusCode::kUnavailable, "closed"));
  server_.reset();
  EXPECT_THAT(simulator_.run(other->receive(Buffer::allocate(1))),
              HasError(StatusCode::kUnavailable, ""));
}

TEST_F(MultiplexedConnectionTest, ClosesWhenTheClientExceedsItsCredit) {
  const NbdConnection transport = start_server();
  ByteWriter frames;
  frames.write(FrameHeader{1, FrameType::open, 0});
  frames.write(FrameHeader{1, FrameType::data, initial_channel_credit + 1});
  frames.write_bytes(make_filled_buffer(initial_channel_credit + 1, 1));
  simulator_.run(send_buffer(transport.get_socket(), frames.to_buffer()));
  simulator_.run_for(1s);
  EXPECT_THAT(server_->get_status(), HasError(StatusCode::kInvalidArgument, "above credit"));
}

}  // namespace
}  // namespace varve::nbd
