#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/uring_socket.h"
#include "support/uring_test.h"

namespace varve {
namespace {

using TcpTimeoutTest = UringTest;

template <typename Value>
void set_option(const Socket& socket, int level, int name, Value value) {
  ASSERT_EQ(
      ::setsockopt(get_socket_descriptor(socket)->get_number(), level, name, &value, sizeof(value)),
      0);
}

TEST_F(TcpTimeoutTest, EveryOperationReportsATimeoutThatABlockedSendHasConsumed) {
  const SocketPair pair = create_socket_pair("127.0.0.1:0");
  sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
  set_option(*pair.client, SOL_SOCKET, SO_ATTACH_FILTER,
             sock_fprog{.len = 1, .filter = &drop_packet});
  set_option(*pair.server, IPPROTO_TCP, TCP_USER_TIMEOUT, 1000);
  const auto is_timeout = testing::HasSubstr("timed out");
  ASSERT_THAT(run(pair.server->send({Buffer::allocate_zeroed(64 * mebibyte)})).ToString(),
              is_timeout);
  EXPECT_THAT(run(pair.server->receive(Buffer::allocate(1))).status().ToString(), is_timeout);
  EXPECT_THAT(run(pair.server->send({Buffer::allocate_zeroed(1)})).ToString(), is_timeout);
  EXPECT_THAT(run(pair.server->confirm_peer()).ToString(), is_timeout);
}

}  // namespace
}  // namespace varve
