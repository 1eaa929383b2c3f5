#include <gmock/gmock.h>

#include "rpc/rpc_client.h"
#include "support/uring_test.h"

namespace varve {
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
        RpcClientOptions{.silence_timeout =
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

}  // namespace
}  // namespace varve
