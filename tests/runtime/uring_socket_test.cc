#include <gmock/gmock.h>
#include <sys/resource.h>

#include "runtime/descriptor_reserve.h"
#include "runtime/loop_thread.h"
#include "runtime/socket_reader.h"
#include "runtime/socket_writer.h"
#include "support/uring_test.h"

namespace varve {
namespace {

using UringSocketTest = UringTest;

Task<> send_chain(Socket& socket, BufferChain chain) {
  EXPECT_OK(co_await socket.send(std::move(chain)));
}

// Closes the spare sockets, which the process keeps deliberately.
size_t count_open_descriptors() {
  while (take_spare_socket(AF_INET) != nullptr) {
  }
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST_F(UringSocketTest, SendsMorePiecesThanOneSystemCallTakesOverTcpAndUnixSockets) {
  for (const std::string& address : {std::string("127.0.0.1:0"), directory_.get_path("socket")}) {
    const SocketPair pair = create_socket_pair(address);
    BufferChain chain;
    for (int index = 0; index < 3000; ++index) {
      chain.push_back(create_random_buffer(index % 7 == 0 ? 0 : random_() % 6000));
    }
    const Buffer expected = concatenate_buffers(chain);
    TaskGroup sender;
    sender.spawn(send_chain(*pair.client, chain));
    SocketReader reader(*pair.server);
    EXPECT_TRUE(to_string_view(run(reader.read(expected.size())).value()) ==
                to_string_view(expected));
  }
}

TEST_F(UringSocketTest, SendToAClosedPeerFailsWithoutASignal) {
  SocketPair pair = create_socket_pair();
  pair.server.reset();
  const Buffer payload = create_random_buffer(64 * kibibyte);
  const auto send_payload = [&] { return run(pair.client->send({payload})); };
  while (send_payload().ok()) run_for(1ms);
  EXPECT_EQ(send_payload().code(), StatusCode::kUnavailable);
}

TEST_F(UringSocketTest, ReaderSeesASmallMessageAndTheEndAfterAwaitingALargeOne) {
  const SocketPair pair = create_socket_pair("127.0.0.1:0");
  SocketReader reader(*pair.server);
  TaskGroup sender;
  for (const size_t size : {300 * kibibyte, uint64_t{1}}) {
    sender.spawn(send_chain(*pair.client, {create_random_buffer(size)}));
    EXPECT_OK(run(reader.read(size)).status());
    run(sender.wait_until_empty());
  }
  run(send_chain(*pair.client, {create_random_buffer(100)}));
  run(pair.client->shutdown_output());
  EXPECT_EQ(run(reader.read(300 * kibibyte)).status().code(), StatusCode::kUnavailable);
}

TEST_F(UringSocketTest, ReaderKeepsEarlierSlicesIntactWhileWriterCoalescesPieces) {
  const SocketPair pair = create_socket_pair();
  SocketWriter writer(*pair.client);
  SocketReader reader(*pair.server);
  std::vector<std::pair<Buffer, Buffer>> kept_messages;
  for (int round_index = 0; round_index < 200; ++round_index) {
    BufferChain messages(1 + random_() % 20);
    for (Buffer& message : messages) {
      message = create_random_buffer(random_() % (size_t{1} << random_() % 18));
      writer.write_buffer(message);
    }
    for (const Buffer& message : messages) {
      Buffer received = run(reader.read(message.size())).value();
      ASSERT_TRUE(to_string_view(received) == to_string_view(message));
      if (random_() % 10 == 0) kept_messages.emplace_back(message, std::move(received));
    }
  }
  for (const auto& [sent, received] : kept_messages) {
    ASSERT_TRUE(to_string_view(received) == to_string_view(sent));
  }
  EXPECT_OK(run(writer.flush()));
}

TEST_F(UringSocketTest, WriterReportsClosedPeerAndDiscardsOutput) {
  SocketPair pair = create_socket_pair();
  pair.server.reset();
  SocketWriter writer(*pair.client);
  writer.write_buffer(Buffer::allocate_zeroed(64 * mebibyte));
  EXPECT_EQ(run(writer.flush()).code(), StatusCode::kUnavailable);
  writer.write_bytes(to_bytes("late"));
  EXPECT_EQ(writer.get_queued_size(), 0);
}

TEST_F(UringSocketTest, CancelledOperationsReleaseTheirBuffersAndDescriptors) {
  const size_t initial_descriptor_count = count_open_descriptors();
  const Buffer buffer = Buffer::allocate_zeroed(64 * mebibyte);
  {
    const SocketPair pair = create_socket_pair();
    const auto listener = runtime_->listen("127.0.0.1:0").value();
    const auto expected_code = StatusCode::kDeadlineExceeded;
    EXPECT_EQ(run(run_with_timeout(5ms, pair.client->receive(buffer))).status().code(),
              expected_code);
    EXPECT_EQ(run(run_with_timeout(5ms, pair.client->send({buffer}))).code(), expected_code);
    EXPECT_EQ(run(run_with_timeout(5ms, listener->accept())).status().code(), expected_code);
  }
  const auto is_released = [&] {
    return buffer.is_unique() && count_open_descriptors() == initial_descriptor_count;
  };
  for (int attempt_count = 0; attempt_count < 10'000 && !is_released(); ++attempt_count)
    run_for(5ms);
  EXPECT_TRUE(buffer.is_unique());
  EXPECT_EQ(count_open_descriptors(), initial_descriptor_count);
}

Task<Status> expect_end_of_stream(Socket& socket) {
  VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket.receive(Buffer::allocate(1)));
  co_return size == 0 ? Status() : absl::InternalError("received data");
}

Task<> receive_bytes(Socket& socket, size_t& total_size) {
  const Result<size_t> size = co_await socket.receive(Buffer::allocate(1));
  total_size += size.value_or(0);
}

TEST_F(UringSocketTest, ShutdownEndsTheStreamOnBothSides) {
  const SocketPair pair = create_socket_pair();
  pair.client->shutdown();
  EXPECT_OK(run(expect_end_of_stream(*pair.client)));
  EXPECT_OK(run(expect_end_of_stream(*pair.server)));
  EXPECT_EQ(run(pair.client->send({Buffer::allocate_zeroed(1)})).code(), StatusCode::kUnavailable);
}

TEST_F(UringSocketTest, CompletesMoreOperationsInOneTurnThanTheQueuesHold) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const size_t pair_count = std::min<size_t>(6000, (limit.rlim_cur * 7 / 8 - 400) / 2);
  const auto listener = runtime_->listen(directory_.get_path("socket")).value();
  std::vector<SocketPair> pairs(pair_count);
  for (SocketPair& pair : pairs) {
    pair.client = run(runtime_->connect(listener->get_address())).value();
    pair.server = run(listener->accept()).value();
  }
  size_t total_size = 0;
  TaskGroup tasks;
  for (const SocketPair& pair : pairs) {
    tasks.spawn(receive_bytes(*pair.server, total_size));
    tasks.spawn(send_chain(*pair.client, {Buffer::allocate_zeroed(1)}));
  }
  run(tasks.wait_until_empty());
  EXPECT_EQ(total_size, pair_count);
}

TEST_F(UringSocketTest, AcceptResumesAfterDescriptorExhaustion) {
  const auto listener = runtime_->listen("127.0.0.1:0").value();
  const auto client = run(runtime_->connect(listener->get_address())).value();
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);

  std::optional<Result<std::unique_ptr<Socket>>> server;
  Condition is_accepted;
  TaskGroup tasks;
  tasks.spawn(store_result(listener->accept(), server, is_accepted));
  UringQueue& queue = runtime_->get_queue();
  const rlimit exhausted_limit{0, limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &exhausted_limit);
  // Submits the accept without running a task, since UBSan needs descriptors of its own.
  queue.submit_entries(100ms);
  ::setrlimit(RLIMIT_NOFILE, &limit);
  run(tasks.wait_until_empty());
  EXPECT_OK(*server);
}

TEST_F(UringSocketTest, SocketMovesToAnotherLoop) {
  SocketPair pair = create_socket_pair();
  const auto loop = LoopThread::start("test").value();
  pair.server->move_to(loop->get_runtime());
  auto status = loop->spawn([socket = std::move(pair.server)]() -> Task<Status> {
    co_return co_await socket->send({Buffer::copy_from(to_bytes("moved"))});
  });
  SocketReader reader(*pair.client);
  EXPECT_EQ(to_string_view(run(reader.read(5)).value()), "moved");
  EXPECT_OK(status.get());
}

TEST_F(UringSocketTest, AddressIsExclusiveUntilItsListenerIsDestroyed) {
  for (const std::string& requested : {std::string("127.0.0.1:0"), directory_.get_path("socket")}) {
    auto listener = runtime_->listen(requested).value();
    const std::string address = listener->get_address();
    EXPECT_THAT(runtime_->listen(address).status().ToString(),
                testing::HasSubstr("already in use"));
    listener.reset();
    EXPECT_THAT(run(runtime_->connect(address)).status().ToString(), testing::HasSubstr("refused"));
    EXPECT_OK(runtime_->listen(address));
  }
}

TEST_F(UringSocketTest, ResolvesNamesAndRejectsMalformedAddresses) {
  const auto listener = runtime_->listen("127.0.0.1:0").value();
  const std::string address = listener->get_address();
  EXPECT_OK(run(runtime_->connect("localhost" + address.substr(address.find(':')))));
  for (const std::string& malformed : std::vector<std::string>{
           "", "127.0.0.1", ":80", "127.0.0.1:65536", "127.0.0.1:x", "/" + std::string(200, 'a')}) {
    EXPECT_EQ(run(runtime_->connect(malformed)).status().code(), StatusCode::kInvalidArgument)
        << malformed;
  }
}

}  // namespace
}  // namespace varve
