#include "nbd/batch_transport.h"

#include <random>

#include "nbd/multiplexed_connection.h"
#include "runtime/combinators.h"
#include "runtime/loop_thread.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::nbd {
namespace {

Task<> echo_input(std::unique_ptr<Channel> channel) {
  while (true) {
    const Buffer buffer = Buffer::allocate(256 * kibibyte);
    const size_t size = (co_await channel->receive(buffer)).value_or(0);
    if (size == 0 || !(co_await channel->send({buffer.slice(0, size)})).ok()) co_return;
  }
}

// A client that may lend its socket to helper, and a server that echoes each channel.
class EchoPair {
 public:
  explicit EchoPair(HelperLoop helper) : helper_(helper) {
    std::ranges::generate(data_, [this] { return static_cast<std::byte>(random_()); });
  }

  Task<Status> connect() {
    Runtime& runtime = Runtime::get_current();
    VARVE_CO_ASSIGN_OR_RETURN(const auto listener, runtime.listen("127.0.0.1:0"));
    VARVE_CO_ASSIGN_OR_RETURN(auto client, co_await runtime.connect(listener->get_address()));
    VARVE_CO_ASSIGN_OR_RETURN(auto server, co_await listener->accept());
    server_.emplace(
        NbdConnection(std::move(server)), window_budget_,
        [this](std::unique_ptr<Channel> channel) { tasks_.spawn(echo_input(std::move(channel))); });
    client_.emplace(NbdConnection(std::move(client)), window_budget_, nullptr, [this] {
      ++move_count_;
      return helper_;
    });
    channel_.emplace(client_->open_channel());
    co_return Status();
  }
  // Sends a random part of data_, and compares the echo.
  Task<Status> exchange_bytes(size_t max_size) {
    const Buffer bytes = data_.slice(random_() % mebibyte, 1 + random_() % max_size);
    std::optional<Status> send_status;
    Condition is_sent;
    TaskGroup sender;
    sender.spawn(store_result(channel_->get_socket().send({bytes}), send_status, is_sent));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer echo,
                              co_await channel_->get_reader().read(bytes.size()));
    co_await sender.wait_until_empty();
    co_return to_string_view(echo) == to_string_view(bytes) ? Status()
                                                            : absl::DataLossError("wrong echo");
  }
  // Transfers until the socket has moved to the helper, and then some more.
  Task<Status> move_to_helper() {
    for (const size_t count = move_count_; move_count_ == count;)
      VARVE_CO_RETURN_IF_ERROR(co_await exchange_bytes(3 * mebibyte));
    for (int count = 0; count < 20; ++count)
      VARVE_CO_RETURN_IF_ERROR(co_await exchange_bytes(3 * mebibyte));
    co_return Status();
  }
  Task<Status> exchange_slowly() {
    for (int count = 0; count < 10; ++count) {
      co_await sleep_for(40ms);
      VARVE_CO_RETURN_IF_ERROR(co_await exchange_bytes(100));
    }
    co_return Status();
  }

  size_t get_move_count() const { return move_count_; }
  void close_server() { server_.reset(); }
  void close_client() { client_.reset(); }
  const Status& get_server_status() const { return server_->get_status(); }

 private:
  const HelperLoop helper_;
  std::mt19937 random_{1};
  const Buffer data_ = Buffer::allocate(4 * mebibyte);
  size_t move_count_ = 0;
  Semaphore window_budget_{64 * mebibyte};
  std::optional<MultiplexedConnection> server_;
  std::optional<MultiplexedConnection> client_;
  std::optional<NbdConnection> channel_;
  TaskGroup tasks_;
};

class BatchTransportTest : public testing::Test {
 protected:
  BatchTransportTest() { EXPECT_OK(simulator_.run(pair_.connect())); }

  simulator::Simulator simulator_;
  Runtime& helper_runtime_ = simulator_.add_host("helper").get_runtime();
  TaskGroup helper_tasks_;
  EchoPair pair_{{&helper_runtime_, &helper_tasks_}};
};

TEST_F(BatchTransportTest, MovesToTheHelperOnlyWhileItIsBusy) {
  ASSERT_OK(simulator_.run(pair_.exchange_slowly()));
  for (size_t count = 0; count < 3; ++count) {
    EXPECT_EQ(pair_.get_move_count(), count);
    ASSERT_OK(simulator_.run(pair_.move_to_helper()));
    EXPECT_FALSE(helper_tasks_.empty());
    ASSERT_OK(simulator_.run(pair_.exchange_slowly()));
    EXPECT_TRUE(helper_tasks_.empty());
  }
}

TEST_F(BatchTransportTest, HelperReportsTheEndOfTheStream) {
  ASSERT_OK(simulator_.run(pair_.move_to_helper()));
  pair_.close_server();
  EXPECT_EQ(simulator_.run(pair_.exchange_bytes(100)).code(), StatusCode::kUnavailable);
  simulator_.run_for(1s);
  EXPECT_TRUE(helper_tasks_.empty());
}

TEST_F(BatchTransportTest, DestructionEndsTheHelpersTasksAndTheConnection) {
  ASSERT_OK(simulator_.run(pair_.move_to_helper()));
  pair_.close_client();
  simulator_.run_for(1s);
  EXPECT_TRUE(helper_tasks_.empty());
  EXPECT_EQ(pair_.get_server_status().code(), StatusCode::kUnavailable);
}

// Whether the socket moves depends on the machine's speed here, but the bytes must not.
TEST(BatchTransportThreadTest, KeepsTheStreamIntactWithARealThread) {
  const std::unique_ptr<UringRuntime> runtime = UringRuntime::create().value();
  const std::unique_ptr<LoopThread> helper = LoopThread::start("helper").value();
  const auto run_exchanges = [&]() -> Task<Status> {
    EchoPair pair({&helper->get_runtime(), &helper->get_tasks()});
    VARVE_CO_RETURN_IF_ERROR(co_await pair.connect());
    for (int round = 0; round < 3; ++round) {
      if (round > 0) VARVE_CO_RETURN_IF_ERROR(co_await pair.exchange_slowly());
      const MonotonicTime end_time = runtime->get_monotonic_time() + 400ms;
      while (runtime->get_monotonic_time() < end_time)
        VARVE_CO_RETURN_IF_ERROR(co_await pair.exchange_bytes(3 * mebibyte));
    }
    co_return Status();
  };
  EXPECT_OK(runtime->run(run_exchanges()));
}

}  // namespace
}  // namespace varve::nbd
