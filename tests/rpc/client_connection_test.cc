#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "rpc/rpc_client.h"
#include "support/uring_test.h"

namespace varve::rpc {
namespace {

using ClientConnectionTest = UringTest;

TEST_F(ClientConnectionTest, LatePeerReadsTheOriginalBytesAfterTheirMemoryIsReused) {
  constexpr size_t piece_count = 10;
  const auto allocate_pieces = [](size_t count, std::byte value) {
    BufferChain pieces(count);
    for (Buffer& piece : pieces) {
      piece = Buffer::allocate_aligned(64 * kibibyte);
      std::ranges::fill(piece, value);
      piece = piece.slice(0, block_size);
    }
    return pieces;
  };
  for (const bool is_client_destroyed : {false, true}) {
    // Nothing accepts or reads the connection yet, as with a paused peer.
    const auto listener = runtime_->listen("127.0.0.1:0").value();
    std::optional<RpcClient> client(
        std::in_place, *runtime_, nullptr,
        RpcClientOptions{.response_timeout =
                             is_client_destroyed ? Duration(1min) : Duration(500ms)});
    const Result<Buffer> response = run(client->call(
        listener->get_address(), ping_method, allocate_pieces(piece_count, std::byte{1}), 2s));
    EXPECT_FALSE(response.ok());
    if (is_client_destroyed) client.reset();
    run_for(10ms);
    const BufferChain later_pieces = allocate_pieces(100 * piece_count, std::byte{2});

    const std::unique_ptr<Socket> socket = run(listener->accept()).value();
    SocketReader reader(*socket);
    ASSERT_OK(run(read_preamble(reader)));
    const Frame request = run(read_frame(reader)).value();
    EXPECT_EQ(std::ranges::count(request.body, std::byte{1}), piece_count * block_size);
  }
}

TEST(ClientConnectionDeathTest, CopiesRequestsOnceAbandonedPagesCannotBeUnmapped) {
  const auto is_request_copied = [] {
    Buffer payload = Buffer::allocate_aligned(64 * kibibyte);
    // Like huge pages, locked ones stay mapped. The sanitizers replace the function mlock.
    if (::syscall(SYS_mlock, payload.data(), block_size) != 0) return false;
    payload.abandon_pages();
    payload = Buffer::allocate_aligned(64 * kibibyte);
    const auto runtime = UringRuntime::create().value();
    const auto listener = runtime->listen("127.0.0.1:0").value();
    {
      RpcClient client(*runtime, nullptr);
      runtime
          ->run(client.call(listener->get_address(), ping_method, {payload.slice(0, 32 * kibibyte)},
                            1s))
          .IgnoreError();
    }
    return payload.is_unique();
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(is_request_copied() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace varve::rpc
