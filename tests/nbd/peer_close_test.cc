#include "nbd/peer_close.h"

#include "runtime/socket_reader.h"
#include "support/uring_test.h"

namespace varve::nbd {
namespace {

using PeerCloseTest = UringTest;

TEST_F(PeerCloseTest, RecognizesTheSocketsOwnErrorsAndNotTheirText) {
  SocketPair pair = create_socket_pair();
  pair.client.reset();
  SocketReader reader(*pair.server);
  const Status receive_error = run(reader.fill(1));
  const Status send_error = run(pair.server->send({Buffer::allocate_zeroed(64 * mebibyte)}));
  EXPECT_TRUE(is_end_of_stream(receive_error)) << receive_error;
  EXPECT_FALSE(is_end_of_stream(send_error)) << send_error;
  for (const Status& error : {receive_error, send_error}) {
    EXPECT_TRUE(is_closed_by_peer(*pair.server, error)) << error;
    // As when another node reports the error of one of its own connections.
    EXPECT_FALSE(is_closed_by_peer(*pair.server, absl::UnavailableError(error.message()))) << error;
  }
}

}  // namespace
}  // namespace varve::nbd
