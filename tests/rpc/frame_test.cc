#include "rpc/frame.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "base/encoding.h"
#include "support/uring_test.h"

namespace varve::rpc {
namespace {

using testing::HasSubstr;

// The preamble, then call_id=7 method=0x0201 with the body "abc".
constexpr const char* stream_hex =
    "564152564552504301000000"
    "0700000000000000030000000102000000000000eac8a6f2"
    "616263";
constexpr size_t preamble_size = 12;

class FrameTest : public UringTest {
 protected:
  Result<Frame> parse_stream(const std::string& stream) {
    SocketPair pair = create_socket_pair();
    EXPECT_OK(run(pair.client->send({Buffer::copy_from(to_bytes(stream))})));
    pair.client.reset();
    SocketReader reader(*pair.server);
    VARVE_RETURN_IF_ERROR(run(read_preamble(reader)));
    return run(read_frame(reader));
  }

  const std::string stream_ = absl::HexStringToBytes(stream_hex);
};

TEST_F(FrameTest, MatchesCommittedBytes) {
  const SocketPair pair = create_socket_pair();
  SocketWriter writer(*pair.client);
  write_preamble(writer);
  write_frame(writer, {.call_id = 7, .method = Method{0x0201}}, to_bytes("abc"));
  SocketReader reader(*pair.server);
  EXPECT_EQ(to_string_view(run(reader.read(stream_.size())).value()), stream_);
  const Frame frame = parse_stream(stream_).value();
  EXPECT_EQ(frame.header.call_id, 7);
  EXPECT_EQ(to_string_view(frame.body), "abc");
}

TEST_F(FrameTest, RejectsEveryBitFlipBeforeTheBodyAndEveryTruncation) {
  for (size_t bit_index = 0; bit_index < 8 * (preamble_size + sizeof(FrameHeader)); ++bit_index) {
    std::string stream = stream_;
    stream[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
    ASSERT_EQ(parse_stream(stream).status().code(), StatusCode::kInvalidArgument) << bit_index;
  }
  for (size_t size = 0; size < stream_.size(); ++size) {
    ASSERT_EQ(parse_stream(stream_.substr(0, size)).status().code(), StatusCode::kUnavailable)
        << size;
  }
}

TEST_F(FrameTest, NamesTheInvalidFieldOfAChecksummedHeader) {
  const std::pair<FrameHeader, const char*> cases[] = {
      {{.body_size = UINT32_MAX}, "body_size=4294967295"},
      {{.status_code = 17}, "status_code=17"},
      {{.reserved = 1}, "reserved=1"}};
  for (auto [header, expected_text] : cases) {
    header.checksum =
        compute_crc32c(get_object_bytes(header).first(offsetof(FrameHeader, checksum)));
    const std::string stream =
        stream_.substr(0, preamble_size).append(to_string_view(get_object_bytes(header)));
    EXPECT_THAT(parse_stream(stream).status().ToString(), HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace varve::rpc
