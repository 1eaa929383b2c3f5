#include "runtime/socket_reader.h"

#include "fuzz/input_socket.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

TEST(SocketReaderTest, ReceivesGrowForAConsumerThatCopiesEverything) {
  simulator::Simulator simulator;
  const Buffer input = Buffer::allocate_zeroed(8 * mebibyte);
  InputSocket socket(input, input.size());
  SocketReader reader(socket);
  size_t receive_count = 0;
  for (; simulator.run(reader.fill(1)).ok(); ++receive_count)
    reader.skip(reader.get_buffered_bytes().size());
  EXPECT_LT(receive_count, 100);
}

TEST(SocketReaderTest, ShrinkingReleasesALargeMessageAndKeepsTheBytesAfterIt) {
  simulator::Simulator simulator;
  const Buffer input = Buffer::allocate_zeroed(8 * mebibyte + 1);
  input.data()[8 * mebibyte] = std::byte{1};
  InputSocket socket(input, input.size());
  SocketReader reader(socket);
  const Buffer message = simulator.run(reader.read(8 * mebibyte)).value();
  const std::byte* const initial_data = reader.get_buffered_bytes().data();
  reader.shrink_buffer();
  EXPECT_NE(reader.get_buffered_bytes().data(), initial_data);
  EXPECT_EQ(to_string_view(reader.get_buffered_bytes()), "\1");
}

}  // namespace
}  // namespace varve
