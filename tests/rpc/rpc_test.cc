#include <gmock/gmock.h>

#include <deque>

#include "base/metrics.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/combinators.h"
#include "simulator/simulator.h"
#include "support/discard_result.h"
#include "support/status_matchers.h"

namespace varve::rpc {
namespace {

using testing::HasSubstr;

constexpr Method echo_method{0x0010};
constexpr Method slow_method{0x0011};
constexpr Method failing_method{0x0012};
constexpr Method oversized_method{0x0013};
constexpr Method direct_method{0x0014};
constexpr Duration slow_handler_duration = 20s;
constexpr const char* address = "server:1";

class RpcTest : public testing::Test {
 protected:
  void start_server(RpcServerOptions options = {}) {
    simulator::SimulatedRuntime& runtime = host_.get_runtime();
    auto& server = host_.create_object<RpcServer>(runtime, runtime, nullptr, options);
    server_ = &server;
    server.register_handler(echo_method, [this](RpcRequest request) -> Task<Result<BufferChain>> {
      received_sizes_.push_back(request.body.size());
      co_return BufferChain{request.body};
    });
    server.register_handler(slow_method,
                            [this](RpcRequest /*request*/) -> Task<Result<BufferChain>> {
                              ++started_count_;
                              co_await sleep_for(slow_handler_duration);
                              ++finished_count_;
                              co_return BufferChain();
                            });
    server.register_handler(failing_method,
                            [](RpcRequest /*request*/) -> Task<Result<BufferChain>> {
                              co_return absl::NotFoundError("no such disk");
                            });
    server.register_handler(oversized_method,
                            [](RpcRequest /*request*/) -> Task<Result<BufferChain>> {
                              co_return BufferChain{Buffer::allocate(max_rpc_body_size + 1)};
                            });
    ASSERT_OK(runtime.run_in_scope([&] { return server.listen(address); }));
  }

  Task<Result<Buffer>> call(Method method, size_t body_size = 0, Duration timeout = 1min) {
    return client_.call(address, method, {Buffer::allocate_zeroed(body_size)}, timeout);
  }
  Status get_call_status(Method method, size_t body_size = 0, Duration timeout = 1min) {
    return simulator_.run(call(method, body_size, timeout)).status();
  }
  MonotonicTime get_time() { return simulator_.get_driver().get_monotonic_time(); }

  RpcServer* server_ = nullptr;
  std::vector<size_t> received_sizes_;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  simulator::Simulator simulator_;
  simulator::Host& host_ = simulator_.add_host("server");
  RpcClient client_{simulator_.get_driver(), nullptr, {.max_send_queue_size = 8 * mebibyte}};
  TaskGroup tasks_;
};

Task<Status> forward_bytes(Socket& source, Socket& destination, Duration delay_per_kibibyte) {
  while (true) {
    const Buffer bytes = Buffer::allocate(kibibyte);
    VARVE_CO_ASSIGN_OR_RETURN(const size_t size, co_await source.receive(bytes));
    if (size == 0) co_return Status();
    co_await sleep_for(delay_per_kibibyte);
    BufferChain chain{bytes.slice(0, size)};
    VARVE_CO_RETURN_IF_ERROR(co_await destination.send(std::move(chain)));
  }
}

// Forwards one connection to the server, whose requests get 10 KiB/s.
Task<Status> run_slow_link(Runtime& runtime) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto listener, runtime.listen("link:1"));
  VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await listener->accept());
  VARVE_CO_ASSIGN_OR_RETURN(const auto server, co_await runtime.connect(address));
  TaskGroup responses;
  responses.spawn(discard_result(forward_bytes(*server, *client, 0s)));
  co_return co_await forward_bytes(*client, *server, 100ms);
}

TEST_F(RpcTest, ConnectionOutlastsAPingThatQueuesBehindASlowRequest) {
  start_server();
  simulator::SimulatedRuntime& runtime = simulator_.add_host("link").get_runtime();
  runtime.spawn(discard_result(run_slow_link(runtime)));
  simulator_.run_for(1s);
  const auto send_call = [&](size_t body_size, Duration timeout) {
    return client_.call("link:1", echo_method, {Buffer::allocate_zeroed(body_size)}, timeout);
  };
  ASSERT_OK(simulator_.run(send_call(0, 1min)));
  std::optional<Result<Buffer>> response;
  Condition has_response;
  TaskGroup tasks;
  tasks.spawn(store_result(send_call(300 * kibibyte, 1min), response, has_response));
  // This timeout makes the connection send a ping, which the server receives after 30 s.
  EXPECT_EQ(simulator_.run(send_call(0, 100ms)).status().code(), StatusCode::kDeadlineExceeded);
  simulator_.run_for(50s);
  ASSERT_TRUE(response);
  EXPECT_OK(*response);
}

class ConnectionLoopTest : public RpcTest {
 protected:
  ConnectionLoopTest() {
    start_server();
    server_->add_connection_loops(
        std::array<Runtime*, 2>{&host_.add_runtime(), &host_.add_runtime()});
  }

  // Makes the server see this load in its next sample.
  void report_load(double busy_ratio) {
    simulator_.run_for(1s);
    runtime_.add_busy_time(std::chrono::duration_cast<Duration>(busy_ratio * 1s));
  }
  double get_move_count() const { return moves_.Value() - initial_move_count_; }

  simulator::SimulatedRuntime& runtime_ = host_.get_runtime();
  prometheus::Counter& moves_ = get_counter("varve_rpc_moved_connections_total", "");
  const double initial_move_count_ = moves_.Value();
};

TEST_F(ConnectionLoopTest, MovesAConnectionOnlyWhileTheLoopIsBusy) {
  const std::pair<double, double> steps[] = {{0, 0}, {0.5, 0}, {0.9, 1}, {0.3, 1}, {0.1, 2}};
  for (const auto& [busy_ratio, expected_move_count] : steps) {
    report_load(busy_ratio);
    for (int count = 0; count < 3; ++count) ASSERT_OK(get_call_status(echo_method));
    EXPECT_EQ(get_call_status(failing_method).code(), StatusCode::kNotFound);
    EXPECT_EQ(get_move_count(), expected_move_count) << "busy_ratio=" << busy_ratio;
  }
}

TEST_F(ConnectionLoopTest, KeepsTheOrderOfRequestsAndTheResponsesOfRunningHandlers) {
  std::vector<size_t> sizes;
  std::deque<std::optional<Result<Buffer>>> responses;
  Condition is_done;
  const auto start_call = [&](Method method, size_t size) {
    simulator_.get_driver().run_in_scope(
        [&] { tasks_.spawn(store_result(call(method, size), responses.emplace_back(), is_done)); });
  };
  for (int step = 0; step < 8; ++step) {
    report_load(step % 2);
    start_call(slow_method, 0);
    for (int count = 0; count < 20; ++count) {
      start_call(echo_method, sizes.emplace_back(1000 * sizes.size()));
      simulator_.run_for(count * 10us);
    }
  }
  simulator_.run_for(2 * slow_handler_duration);
  EXPECT_EQ(get_move_count(), 7);
  EXPECT_EQ(received_sizes_, sizes);
  for (const auto& response : responses) EXPECT_OK(response.value_or(absl::UnknownError("none")));
}

TEST_F(ConnectionLoopTest, FinishesTheHandlersOfAMovedConnectionThatCloses) {
  ASSERT_OK(get_call_status(echo_method));
  report_load(1);
  {
    RpcClient client(simulator_.get_driver(), nullptr);
    for (const Method method : {echo_method, echo_method, slow_method}) {
      simulator_.run(client.call(address, method, {}, 100ms)).IgnoreError();
    }
  }
  EXPECT_EQ(get_move_count(), 1);
  simulator_.run_for(2 * slow_handler_duration);
  EXPECT_EQ(finished_count_, 1);
}

TEST_F(RpcTest, CallsALocalServerInOrderWithoutTheNetwork) {
  start_server();
  client_.add_local_server(address, *server_);
  simulator_.get_network().isolate(host_);
  std::vector<Task<Result<Buffer>>> calls;
  for (const char* suffix : {"1", "22", "333"}) {
    const BufferChain body{Buffer::copy_from(to_bytes("a")), Buffer::copy_from(to_bytes(suffix))};
    calls.push_back(client_.call(address, echo_method, body, 1s));
  }
  const auto responses = simulator_.run(wait_for_all(std::move(calls)));
  EXPECT_THAT(received_sizes_, testing::ElementsAre(2, 3, 4));
  ASSERT_OK(responses.back().status());
  EXPECT_EQ(to_string_view(*responses.back()), "a333");
  EXPECT_EQ(get_call_status(failing_method).code(), StatusCode::kNotFound);
  EXPECT_EQ(get_call_status(Method{0x0fff}).code(), StatusCode::kUnimplemented);
}

TEST_F(RpcTest, PassesTheCallersBuffersToADirectHandlerOnTheSameLoop) {
  RpcServer server(simulator_.get_driver(), nullptr);
  const BufferChain body{Buffer::copy_from(to_bytes("a")), Buffer::copy_from(to_bytes("b"))};
  server.register_direct_handler(direct_method,
                                 [&](DirectRequest request, RpcServer::Responder responder) {
                                   EXPECT_TRUE(request.is_integrity_protected);
                                   EXPECT_EQ(request.body.back().data(), body.back().data());
                                   responder.send_response(to_bytes("c"));
                                 });
  client_.add_local_server(address, server);
  const Result<Buffer> response = simulator_.run(client_.call(address, direct_method, body, 1s));
  ASSERT_OK(response.status());
  EXPECT_EQ(to_string_view(*response), "c");
}

// The parameter says whether the server is local, on another loop.
class DirectCallTest : public RpcTest, public testing::WithParamInterface<bool> {
 protected:
  struct RecordedCall final : PendingCall {
    void handle_response(Result<Buffer> response) override { responses.push_back(response); }

    std::vector<Result<Buffer>> responses;
  };

  DirectCallTest() {
    start_server();
    server_->register_direct_handler(direct_method,
                                     [this](DirectRequest request, RpcServer::Responder responder) {
                                       EXPECT_EQ(request.is_integrity_protected, GetParam());
                                       responders_.push_back(std::move(responder));
                                     });
    if (GetParam()) client_.add_local_server(address, *server_);
  }

  void start_call(PendingCall& call) {
    EXPECT_OK(simulator_.get_driver().run_in_scope(
        [&] { return client_.get_peer(address).start_call(direct_method, {}, call); }));
    simulator_.run_for(100ms);
  }
  void send_response(size_t request_index, const Result<ByteSpan>& response) {
    host_.get_runtime().run_in_scope(
        [&] { responders_.at(request_index).send_response(response); });
    simulator_.run_for(100ms);
  }

  std::vector<RpcServer::Responder> responders_;
};

TEST_P(DirectCallTest, MatchesResponsesThatAreSentLaterAndInAnyOrder) {
  std::array<RecordedCall, 2> calls;
  for (RecordedCall& call : calls) start_call(call);
  send_response(1, to_bytes("second"));
  EXPECT_TRUE(calls[0].is_pending());
  send_response(0, absl::NotFoundError("no such stream"));
  EXPECT_EQ(calls[0].responses.at(0).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(to_string_view(calls[1].responses.at(0).value()), "second");
}

TEST_P(DirectCallTest, AReusedCallDoesNotGetTheResponseOfItsAbandonedRequest) {
  RecordedCall call;
  start_call(call);
  call.abandon();
  start_call(call);
  send_response(0, to_bytes("first"));
  EXPECT_TRUE(call.responses.empty());
  send_response(1, to_bytes("second"));
  EXPECT_EQ(to_string_view(call.responses.at(0).value()), "second");
}

INSTANTIATE_TEST_SUITE_P(Servers, DirectCallTest, testing::Bool());

TEST_F(RpcTest, BoundsThePendingRequestsOfALocalServer) {
  start_server();
  client_.add_local_server(address, *server_);
  EXPECT_EQ(get_call_status(slow_method, 8 * mebibyte, 1s).code(), StatusCode::kDeadlineExceeded);
  EXPECT_EQ(get_call_status(echo_method).code(), StatusCode::kUnavailable);
  simulator_.run_for(slow_handler_duration);
  EXPECT_EQ(finished_count_, 1);
  EXPECT_OK(get_call_status(echo_method));
}

TEST_F(RpcTest, DeliversConcurrentCallsInOrderAndMatchesTheirResponses) {
  start_server();
  std::vector<size_t> sizes;
  std::vector<Task<Result<Buffer>>> calls;
  for (size_t index = 0; index < 500; ++index) {
    sizes.push_back(index * 7919 % 10007);
    calls.push_back(call(echo_method, sizes.back()));
  }
  const auto responses = simulator_.run(wait_for_all(std::move(calls)));
  EXPECT_EQ(received_sizes_, sizes);
  for (size_t index = 0; index < sizes.size(); ++index)
    ASSERT_EQ(responses[index].value().size(), sizes[index]);
}

TEST_F(RpcTest, ReturnsErrorsWithoutClosingTheConnection) {
  start_server({.max_connection_count = 1});
  EXPECT_EQ(get_call_status(failing_method), absl::NotFoundError("no such disk"));
  EXPECT_EQ(get_call_status(Method{0x7777}).code(), StatusCode::kUnimplemented);
  EXPECT_EQ(get_call_status(oversized_method).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(get_call_status(echo_method, max_rpc_body_size + 1).code(),
            StatusCode::kInvalidArgument);
  EXPECT_OK(get_call_status(echo_method, max_rpc_body_size));
}

TEST_F(RpcTest, FailsAtOnceWhileThePeerIsDownAndRecovers) {
  start_server();
  ASSERT_OK(get_call_status(ping_method));
  host_.kill();
  const MonotonicTime start_time = get_time();
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(get_call_status(ping_method).code(), StatusCode::kUnavailable);
  EXPECT_LT(get_time() - start_time, 10ms);
  start_server();
  simulator_.run_for(50ms);
  simulator_.run_for(10ms);
  EXPECT_OK(get_call_status(ping_method));
}

TEST_F(RpcTest, SlowHandlerDoesNotCostOtherCallsTheirConnection) {
  start_server();
  ASSERT_OK(get_call_status(ping_method));
  tasks_.spawn(discard_result(call(slow_method, 0, 10ms)));
  EXPECT_OK(get_call_status(slow_method));
}

TEST_F(RpcTest, CancelledCallStillReachesAPausedPeer) {
  start_server();
  ASSERT_OK(get_call_status(ping_method));
  host_.pause();
  tasks_.spawn(discard_result(call(echo_method)));
  tasks_.cancel_all();
  simulator_.run_for(200ms);
  host_.resume();
  simulator_.run_for(10ms);
  EXPECT_EQ(received_sizes_.size(), 1);
}

TEST_F(RpcTest, ReplacesAnUnresponsiveConnection) {
  start_server();
  ASSERT_OK(get_call_status(ping_method));
  host_.pause();
  EXPECT_EQ(get_call_status(ping_method, 0, 10ms).code(), StatusCode::kDeadlineExceeded);
  EXPECT_THAT(get_call_status(ping_method).ToString(), HasSubstr("unresponsive"));
  host_.resume();
  EXPECT_OK(get_call_status(ping_method));
}

TEST_F(RpcTest, BoundsTheSendQueueToAPausedPeer) {
  start_server();
  ASSERT_OK(get_call_status(ping_method));
  host_.pause();
  for (int index = 0; index < 12; ++index)
    get_call_status(echo_method, mebibyte, 1ms).IgnoreError();
  EXPECT_THAT(get_call_status(echo_method).ToString(), HasSubstr("send queue"));
}

TEST_F(RpcTest, StopsReadingWhileHandlersHoldTheRequestLimit) {
  start_server({.max_connection_request_bytes = 4, .min_request_charge = 1});
  for (int index = 0; index < 10; ++index) tasks_.spawn(discard_result(call(slow_method)));
  simulator_.run_for(1s);
  EXPECT_EQ(started_count_, 4);
  simulator_.run_for(3 * slow_handler_duration);
  EXPECT_EQ(finished_count_, 10);
}

TEST_F(RpcTest, HandlerOutlivesItsConnection) {
  start_server();
  tasks_.spawn(discard_result(call(slow_method)));
  simulator_.run_for(1s);
  simulator_.get_network().reset_connections({});
  simulator_.run_for(slow_handler_duration);
  EXPECT_EQ(finished_count_, 1);
}

TEST_F(RpcTest, IdleHandshakeHoldsAConnectionSlotOnlyUntilItsTimeout) {
  start_server({.max_connection_count = 1, .handshake_timeout = 1s});
  const auto idle_socket = simulator_.run(simulator_.get_driver().connect(address)).value();
  simulator_.run_for(10ms);
  EXPECT_EQ(get_call_status(ping_method).code(), StatusCode::kUnavailable);
  simulator_.run_for(2s);
  EXPECT_OK(get_call_status(ping_method));
}

TEST_F(RpcTest, StopsReadingFromAClientThatDoesNotReadItsResponses) {
  start_server({.max_send_queue_size = mebibyte});
  const auto socket = simulator_.run(simulator_.get_driver().connect(address)).value();
  SocketWriter writer(*socket);
  write_preamble(writer);
  const Buffer body = Buffer::allocate_zeroed(mebibyte);
  for (int index = 0; index < 50; ++index)
    write_frame(writer, {.method = echo_method}, ByteSpan(body));
  simulator_.run_for(10s);
  EXPECT_LT(received_sizes_.size(), 10);
  EXPECT_OK(get_call_status(ping_method));
}

}  // namespace
}  // namespace varve::rpc
