#include <absl/strings/escaping.h>

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

// Replies to a read of offset 16 and length 4 with the given bytes, and closes.
Result<Buffer> read_with_reply(const std::string& reply_hex) {
  simulator::Simulator simulator;
  Runtime& runtime = simulator.get_driver();
  const auto listener = runtime.listen("127.0.0.1:10809").value();
  NbdClient client(
      {.connection = NbdConnection(*simulator.run(runtime.connect("127.0.0.1:10809")))});
  const auto server_socket = simulator.run(listener->accept()).value();
  Result<Buffer> data;
  client.submit({.offset = 16, .length = 4}, [&](Result<NbdReply> reply) {
    data = reply.ok() ? Result<Buffer>(reply->data) : reply.status();
  });
  const std::string reply = absl::HexStringToBytes(reply_hex);
  EXPECT_OK(simulator.run(server_socket->send({Buffer::copy_from(to_bytes(reply))})));
  simulator.run_for(1s);
  server_socket->shutdown();
  simulator.run_for(1s);
  return data;
}

std::string encode_chunk(bool is_final, uint16_t type, const std::string& payload_hex) {
  return fmt::format("668e33ef{:04x}{:04x}{:016x}{:08x}{}", int{is_final}, type, 1,
                     payload_hex.size() / 2, payload_hex);
}

TEST(NbdClientTest, AssemblesReadFromChunksInAnyOrder) {
  const Result<Buffer> data =
      read_with_reply(encode_chunk(false, 1, "000000000000001364") +
                      encode_chunk(false, 2, "000000000000001100000002") +
                      encode_chunk(false, 1, "000000000000001061") + encode_chunk(true, 0, ""));
  EXPECT_EQ(to_string_view(data.value()), std::string_view("a\0\0d", 4));
}

TEST(NbdClientTest, FailsConnectionOnMalformedReply) {
  const std::pair<std::string, std::string> cases[] = {
      {std::string(32, '1'), "magic"},
      {"67446698000000000000000000000002", "unknown cookie=2"},
      {"67446698000000000000000000000001616263", "connection"},
      {"668e33ef000100010000000000000001ffffffff", "length=4294967295"},
      {encode_chunk(true, 1, "000000000000000f61626364"), "outside the range"},
      {encode_chunk(true, 2, "000000000000001000000005"), "outside the range"},
      {encode_chunk(true, 1, "0000000000000010616263"), "does not cover"},
      {encode_chunk(true, 0x8001, "000000050009"), "truncated"},
      {encode_chunk(true, 9, ""), "type=9"},
  };
  for (const auto& [reply_hex, expected_text] : cases) {
    EXPECT_THAT(read_with_reply(reply_hex), HasError(StatusCode::kUnavailable, expected_text));
  }
}

TEST(NbdClientTest, FailsRequestsThatAreSubmittedAfterClose) {
  NbdCluster cluster;
  const auto client = cluster.connect(NbdCluster::get_address(0));
  cluster.get_host(0).kill();
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(cluster.run(client->read(0, 1), 1s).status().code(), StatusCode::kUnavailable);
  }
}

}  // namespace
}  // namespace varve::nbd
