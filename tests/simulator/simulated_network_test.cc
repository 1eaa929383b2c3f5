#include "runtime/socket_reader.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::simulator {
namespace {

class SimulatedNetworkTest : public testing::Test {
 protected:
  Status send_text(Socket& socket, std::string_view text) {
    return simulator_.run(socket.send({Buffer::copy_from(to_bytes(text))}), 1s);
  }
  Result<size_t> receive_some(Socket& socket) {
    return simulator_.run(socket.receive(Buffer::allocate(100)), 1s);
  }
  Result<std::unique_ptr<Socket>> connect(std::string address = "server:80") {
    return simulator_.run(client_host_.get_runtime().connect(std::move(address)));
  }
  void pass_socket_to_server_process() {
    server_host_.adopt_object(server_host_.get_runtime(), std::move(server_));
  }

  Simulator simulator_;
  SimulatedNetwork& network_ = simulator_.get_network();
  Host& client_host_ = simulator_.add_host("client");
  Host& server_host_ = simulator_.add_host("server");
  std::unique_ptr<Listener> listener_ = *server_host_.get_runtime().listen("server:80");
  std::unique_ptr<Socket> client_ = *connect();
  std::unique_ptr<Socket> server_ = *simulator_.run(listener_->accept());
};

TEST_F(SimulatedNetworkTest, KeepsOrderUnderLossAndShortReads) {
  network_.get_options().loss_probability = 0.3;
  network_.get_options().short_read_probability = 1;
  std::string expected;
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(send_text(*client_, std::to_string(index)));
    expected += std::to_string(index);
  }
  SocketReader reader(*server_);
  EXPECT_EQ(to_string_view(*simulator_.run(reader.read(expected.size()))), expected);
}

TEST_F(SimulatedNetworkTest, OneWayBlockHoldsOneDirectionUntilHealed) {
  network_.block_one_way(client_host_, server_host_, 80);
  ASSERT_OK(send_text(*client_, "a"));
  ASSERT_OK(send_text(*server_, "b"));
  EXPECT_EQ(*receive_some(*client_), 1);
  EXPECT_EQ(receive_some(*server_).status().code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(connect().status().code(), StatusCode::kUnavailable);
  network_.unblock_all();
  EXPECT_EQ(*receive_some(*server_), 1);
}

TEST_F(SimulatedNetworkTest, DroppedLargePacketHoldsLaterOnes) {
  network_.get_options().short_read_probability = 0;
  network_.drop_large_packets(server_host_, /*mtu=*/2);
  ASSERT_OK(send_text(*client_, "ab"));
  EXPECT_EQ(*receive_some(*server_), 2);
  ASSERT_OK(send_text(*client_, "abc"));
  ASSERT_OK(send_text(*client_, "d"));
  EXPECT_EQ(receive_some(*server_).status().code(), StatusCode::kDeadlineExceeded);
  EXPECT_OK(connect());
  network_.unblock_all();
  EXPECT_EQ(*receive_some(*server_), 4);
}

TEST_F(SimulatedNetworkTest, BlockedPortSparesTheSamePortOfOtherHosts) {
  network_.block_port(client_host_, 80);
  EXPECT_OK(connect());
  network_.block_port(server_host_, 80);
  EXPECT_EQ(connect().status().code(), StatusCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, SenderWaitsForFullBuffer) {
  network_.get_options().buffer_size = 4;
  EXPECT_OK(send_text(*client_, "1234"));
  EXPECT_EQ(send_text(*client_, "5").code(), StatusCode::kDeadlineExceeded);
}

TEST_F(SimulatedNetworkTest, KillEndsTheStream) {
  pass_socket_to_server_process();
  server_host_.kill();
  EXPECT_EQ(*receive_some(*client_), 0);
}

TEST_F(SimulatedNetworkTest, PowerLossResetsNoConnectionUntilTheHostBoots) {
  pass_socket_to_server_process();
  server_host_.cut_power();
  ASSERT_OK(send_text(*client_, "a"));
  EXPECT_EQ(receive_some(*client_).status().code(), StatusCode::kDeadlineExceeded);
  server_host_.add_runtime();
  EXPECT_EQ(receive_some(*client_).status().code(), StatusCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, ResetFailsBothEnds) {
  network_.reset_connections({.source = &client_host_});
  EXPECT_EQ(send_text(*client_, "a").code(), StatusCode::kUnavailable);
  EXPECT_EQ(receive_some(*server_).status().code(), StatusCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, RefusesUnusedPortAndSecondListener) {
  EXPECT_EQ(connect("server:81").status().code(), StatusCode::kUnavailable);
  EXPECT_FALSE(server_host_.get_runtime().listen("server:80").ok());
}

}  // namespace
}  // namespace varve::simulator
