#include "runtime/epoll_deferred_input.h"

#include "support/uring_test.h"

namespace varve {
namespace {

class EpollDeferredInputTest : public UringTest {
 protected:
  // Returns the peer of a new socket whose input is added to received_size_.
  Socket& open_connection(bool allows_deferral = true) {
    const SocketPair& pair = pairs_.emplace_back(create_socket_pair());
    if (allows_deferral) pair.server->allow_deferred_input();
    receivers_.spawn(count_input(*pair.server));
    return *pair.client;
  }
  Task<> count_input(Socket& socket) {
    while (const size_t size = (co_await socket.receive(Buffer::allocate(100))).value_or(0)) {
      received_size_ += size;
    }
  }
  void send_byte(Socket& socket) { ASSERT_OK(run(socket.send({create_random_buffer(1)}))); }
  void reap_input(Duration time_offset = {}) {
    const MonotonicTime now(time_offset);
    runtime_->get_deferred_input().reap(now, now + 1h);
  }
  void expect_received_size(size_t expected_size) {
    run_for(20ms);
    for (int attempt = 0; attempt < 5000 && received_size_ < expected_size; ++attempt) run_for(1ms);
    EXPECT_EQ(received_size_, expected_size);
  }

  std::vector<SocketPair> pairs_;
  size_t received_size_ = 0;
  TaskGroup receivers_;
};

TEST_F(EpollDeferredInputTest, DeliversInputOfAllSocketsAtTheNextReaping) {
  reap_input();
  for (int index = 0; index < 150; ++index) send_byte(open_connection());
  send_byte(open_connection(false));
  expect_received_size(1);
  reap_input();
  expect_received_size(151);
  send_byte(*pairs_.front().client);
  expect_received_size(151);
  runtime_->get_deferred_input().stop();
  expect_received_size(152);
}

TEST_F(EpollDeferredInputTest, DoesNotDeferDuringASuspension) {
  reap_input();
  Socket& socket = open_connection();
  runtime_->get_deferred_input().suspend();
  for (size_t sent_size = 1; sent_size <= 3; ++sent_size) {
    reap_input();
    send_byte(socket);
    expect_received_size(sent_size);
  }
  reap_input(DeferredInput::suspension_duration);
  send_byte(open_connection());
  expect_received_size(3);
}

TEST_F(EpollDeferredInputTest, ReportsTheEndOfAStreamAndToleratesCancellation) {
  reap_input();
  open_connection().shutdown();
  Socket& socket = open_connection();
  while (receivers_.size() > 1) {
    reap_input();
    run_for(1ms);
  }
  send_byte(socket);
  receivers_.cancel_all();
  reap_input();
  expect_received_size(0);
}

}  // namespace
}  // namespace varve
