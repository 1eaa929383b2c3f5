#include "gateway/owner_connection.h"

#include "nbd/multiplexed_connection.h"
#include "nbd/nbd_cluster.h"
#include "nbd/reply_encoder.h"
#include "runtime/combinators.h"

namespace varve::gateway {
namespace {

using nbd::HasError;
using testing::ElementsAre;

// The test is the owner at one end of a channel, and the listener at the other.
class OwnerConnectionTest : public testing::Test, protected OwnerConnection::Listener {
 protected:
  OwnerConnectionTest() {
    Runtime& runtime = simulator_.get_driver();
    const auto listener = runtime.listen("127.0.0.1:1").value();
    client_.emplace(nbd::NbdConnection(simulator_.run(runtime.connect("127.0.0.1:1")).value()),
                    window_budget_);
    server_.emplace(nbd::NbdConnection(simulator_.run(listener->accept()).value()), window_budget_,
                    [this](std::unique_ptr<nbd::Channel> channel) { owner_ = std::move(channel); });
    open_connection();
  }

  void open_connection() {
    std::unique_ptr<nbd::Channel> channel = client_->open_channel();
    nbd::Channel* const pointer = channel.get();
    connection_.emplace(nbd::OpenedExport{.connection = nbd::NbdConnection(std::move(channel)),
                                          .channel = pointer});
    connection_->set_listener(this);
    simulator_.run_for(10ms);
  }
  // Each piece is a frame of its own.
  void send_bytes(std::string_view bytes, size_t piece_size = SIZE_MAX) {
    for (; !bytes.empty(); bytes.remove_prefix(std::min(piece_size, bytes.size()))) {
      const Buffer piece = Buffer::copy_from(to_bytes(bytes.substr(0, piece_size)));
      simulator_.run(owner_->send({piece})).IgnoreError();
    }
    simulator_.run_for(10ms);
  }
  static std::string to_string(const nbd::ReplyHeader& header) {
    return std::string(to_string_view(header.get_bytes()));
  }
  std::string encode_data(uint64_t cookie, std::string_view data) const {
    return to_string(encoder_.encode_data_header(cookie, 0, data.size())) + std::string(data);
  }

  bool write_output(nbd::FrameQueue& /*frame*/, size_t /*max_size*/) override { return false; }
  Result<std::span<const MutableByteSpan>> begin_read_data(uint64_t /*cookie*/, uint64_t /*offset*/,
                                                           uint32_t size) override {
    data_.assign(size, '?');
    const MutableByteSpan bytes = std::as_writable_bytes(std::span(data_));
    destinations_ = {bytes.first(1)};
    if (size > 1) destinations_.push_back(bytes.subspan(1));
    return destinations_;
  }
  Status handle_reply(const OwnerReply& reply) override {
    replies_.push_back(fmt::format("{} '{}' data={} floor={} extent_count={}", reply.cookie,
                                   std::string(reply.status.message()), std::exchange(data_, {}),
                                   reply.floor.checksum, reply.extents.size()));
    return {};
  }

  const nbd::ReplyEncoder encoder_{true, true};
  simulator::Simulator simulator_;
  Semaphore window_budget_{0};
  std::optional<nbd::MultiplexedConnection> server_;
  std::optional<nbd::MultiplexedConnection> client_;
  std::unique_ptr<nbd::Channel> owner_;
  std::optional<OwnerConnection> connection_;
  std::string data_;
  std::vector<MutableByteSpan> destinations_;
  std::vector<std::string> replies_;
};

TEST_F(OwnerConnectionTest, ParsesEachKindOfReplyHoweverItIsSplit) {
  const std::vector<exports::AllocationExtent> extents{{512, true}, {1024, false}};
  std::string bytes = to_string(nbd::ReplyEncoder(true, false).encode_success(1)) +
                      to_string(encoder_.encode_success(2)) + encode_data(3, "abcdefg") +
                      to_string(nbd::ReplyEncoder::encode_floor(4, {.checksum = 9}));
  bytes += to_string_view(encoder_.encode_error(5, absl::ResourceExhaustedError("full")));
  bytes += to_string_view(nbd::ReplyEncoder::encode_extents(6, extents, nbd::ExportChoice()));
  for (size_t piece_size = 1; piece_size <= bytes.size(); ++piece_size) {
    send_bytes(bytes, piece_size);
    ASSERT_THAT(
        std::exchange(replies_, {}),
        ElementsAre("1 '' data= floor=0 extent_count=0", "2 '' data= floor=0 extent_count=0",
                    "3 '' data=abcdefg floor=0 extent_count=0", "4 '' data= floor=9 extent_count=0",
                    "5 'full' data= floor=0 extent_count=0", "6 '' data= floor=0 extent_count=2"))
        << "piece_size=" << piece_size;
  }
}

TEST_F(OwnerConnectionTest, MalformedReplyEndsTheConnectionAndReachesNoListener) {
  const auto encode_chunk = [](nbd::NbdChunk type, uint32_t length, uint16_t flags = 1) {
    return to_string(nbd::ReplyHeader(
               nbd::NbdChunkHeader{.flags = flags, .type = get_value(type), .length = length})) +
           std::string(std::min<size_t>(length, 2 * mebibyte), 'x');
  };
  for (const std::string& bytes :
       {std::string(16, 'x'), encode_chunk(nbd::NbdChunk::none, 0, 0),
        encode_chunk(nbd::NbdChunk::offset_data, 7), encode_chunk(nbd::NbdChunk::offset_hole, 12),
        encode_chunk(nbd::NbdChunk::block_status, 4), encode_chunk(nbd::NbdChunk::varve_floor, 15),
        encode_chunk(nbd::NbdChunk::error, 8), encode_chunk(nbd::NbdChunk::none, UINT32_MAX)}) {
    open_connection();
    send_bytes(bytes + to_string(encoder_.encode_success(1)));
    EXPECT_THAT(simulator_.run(connection_->wait_until_closed()),
                HasError(StatusCode::kUnavailable, "the owner sent"));
    EXPECT_THAT(replies_, testing::IsEmpty());
  }
}

// The listener's memory may be gone by then.
TEST_F(OwnerConnectionTest, DetachesWhileTheDataOfAFormerListenerArrives) {
  const std::string read_reply = encode_data(1, "abcdefg");
  send_bytes(read_reply.substr(0, read_reply.size() - 4));
  connection_->set_listener(nullptr);
  std::optional<Status> status;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(connection_->detach(), status, is_done));
  const Buffer request = Buffer::allocate(sizeof(nbd::NbdRequestHeader));
  ASSERT_EQ(simulator_.run(owner_->receive(request)).value(), request.size());
  const auto header = ByteReader(request).read<nbd::NbdRequestHeader>();
  EXPECT_EQ(get_command(header), nbd::NbdCommand::varve_detach);
  send_bytes("defg" + encode_data(2, "hi"));
  EXPECT_FALSE(status.has_value());
  send_bytes(to_string(encoder_.encode_success(header.cookie)));
  EXPECT_EQ(status, Status());
  EXPECT_EQ(data_, "abc????");
  EXPECT_THAT(replies_, testing::IsEmpty());
}

}  // namespace
}  // namespace varve::gateway
