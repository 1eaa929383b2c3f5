#include "gateway/replay_buffer.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <random>

#include "nbd/nbd_cluster.h"

namespace varve::gateway {
namespace {

// The test is the client at one end of a socket pair, and the session at the other.
class ReplayBufferTest : public testing::Test {
 protected:
  ReplayBufferTest() {
    std::array<int, 2> numbers{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, numbers.data()), 0);
    client_ = adopt_descriptor(numbers[0]);
    server_ = adopt_descriptor(numbers[1]);
  }

  static std::string encode_write(uint64_t cookie, uint32_t length, char value) {
    const nbd::NbdRequestHeader header{
        .command = get_value(nbd::NbdCommand::write), .cookie = cookie, .length = length};
    return std::string(to_string_view(get_object_bytes(header))) + std::string(length, value);
  }
  static std::string encode_reply(uint64_t cookie) {
    return std::string(to_string_view(get_object_bytes(nbd::NbdSimpleReply{.cookie = cookie})));
  }
  void restart() { buffer_ = ReplayBuffer::reopen(buffer_->get_memory_file()).value(); }
  // Returns what the session receives after the client has sent bytes.
  std::string transfer_input(std::string_view bytes) {
    std::string input;
    std::array<std::byte, 1001> piece{};
    do {
      bytes.remove_prefix(
          std::max<ssize_t>(0, ::write(client_->get_number(), bytes.data(), bytes.size())));
      while (const size_t size = buffer_->take_input(piece))
        input += to_string_view(std::span(piece).first(size));
    } while (buffer_->receive_input(server_->get_number()));
    return input;
  }
  void add_output(std::string_view bytes) {
    EXPECT_OK(buffer_->add_output({Buffer::copy_from(to_bytes(bytes))}));
  }
  std::string transfer_output() {
    if (buffer_->has_output()) {
      EXPECT_TRUE(buffer_->send_output(server_->get_number()));
    }
    std::string output(1000, 0);
    output.resize(
        std::max<ssize_t>(0, ::read(client_->get_number(), output.data(), output.size())));
    return output;
  }

  SharedDescriptor client_;
  SharedDescriptor server_;
  std::unique_ptr<ReplayBuffer> buffer_ = ReplayBuffer::create({}, {}, {}).value();
};

TEST_F(ReplayBufferTest, KeepsTheAddressOfTheLastServer) {
  EXPECT_EQ(buffer_->get_server_address(), "");
  buffer_->set_server_address("node10:10809");
  buffer_->set_server_address("node2:10809");
  restart();
  EXPECT_EQ(buffer_->get_server_address(), "node2:10809");
  buffer_->set_server_address(std::string(512, 'a'));
  EXPECT_EQ(buffer_->get_server_address(), "");
}

TEST_F(ReplayBufferTest, KeepsTheSessionThatReplacesItsFirst) {
  buffer_->replace_session(
      {.attachment_id = AttachmentId{3}, .session_id = SessionId{7}, .resumption_secret = 9});
  restart();
  const exports::ExportInfo info = buffer_->get_info();
  EXPECT_EQ(std::tuple(info.attachment_id, info.session_id, info.resumption_secret),
            std::tuple(AttachmentId{3}, SessionId{7}, 9));
}

TEST_F(ReplayBufferTest, ReplaysExactlyThePendingRequestsAfterEveryRestart) {
  std::mt19937 random(1);
  std::map<uint64_t, std::string> pending_requests;  // As the session must see them, by number.
  std::string unsent_bytes;
  for (uint64_t step = 0, last_number = 0; step < 5000; ++step) {
    if (unsent_bytes.empty()) {
      const uint32_t length = random() % 2 * (random() % 3000);
      const char value = static_cast<char>(++last_number);
      unsent_bytes = encode_write(last_number % 3, length, value);
      pending_requests[last_number] = encode_write(last_number, length, value);
    }
    const size_t size = random() % 2 == 0 ? unsent_bytes.size() : random() % unsent_bytes.size();
    transfer_input(unsent_bytes.substr(0, size));
    unsent_bytes.erase(0, size);

    // The oldest request stays pending for long, as a slow read does.
    std::string replies;
    std::string expected_output;
    std::erase_if(pending_requests, [&, is_oldest = true](const auto& entry) mutable {
      if (random() % (std::exchange(is_oldest, false) ? 100 : 3) != 0 ||
          (entry.first == last_number && !unsent_bytes.empty()))
        return false;
      replies += encode_reply(entry.first);
      expected_output += encode_reply(entry.first % 3);
      return true;
    });
    add_output(replies);
    if (random() % 50 == 0) {
      buffer_->end_usage_period();
      while (buffer_->release_unused_memory()) continue;
    }
    if (random() % 5 == 0) {
      restart();
      std::string expected_input;
      for (const auto& [number, bytes] : pending_requests) {
        const size_t sent_size = bytes.size() - (number == last_number ? unsent_bytes.size() : 0);
        if (sent_size >= sizeof(nbd::NbdRequestHeader))
          expected_input += bytes.substr(0, sent_size);
      }
      ASSERT_TRUE(transfer_input("") == expected_input) << "step=" << step;
    }
    ASSERT_EQ(transfer_output(), expected_output) << "step=" << step;
  }
}

TEST_F(ReplayBufferTest, RemembersARefusalAndWhichRequestsAreReplayed) {
  transfer_input(encode_write(7, 1, 'a') + encode_write(8, 1, 'b'));
  buffer_->record_refusal(1, absl::ResourceExhaustedError("the cluster is full"));
  restart();
  EXPECT_EQ(transfer_input(encode_write(9, 1, 'c')),
            encode_write(1, 1, 'a') + encode_write(2, 1, 'b') + encode_write(3, 1, 'c'));
  EXPECT_EQ(buffer_->get_refusal(1).code(), StatusCode::kResourceExhausted);
  EXPECT_OK(buffer_->get_refusal(2));
  EXPECT_TRUE(buffer_->is_replayed(2));
  EXPECT_FALSE(buffer_->is_replayed(3));
}

TEST_F(ReplayBufferTest, TakesNoInputOfAClientForAMark) {
  for (const uint32_t mark : {0xff, 0xfe, 0x1c}) {
    for (const bool is_parsed : {false, true}) {
      const nbd::NbdRequestHeader forged{.magic = mark << 24 | (nbd::nbd_request_magic & 0xffffff),
                                         .cookie = mark == 0xff && !is_parsed ? UINT64_MAX : 2};
      const std::string input = encode_write(7, 1, 'a') +
                                std::string(to_string_view(get_object_bytes(forged))) +
                                encode_write(8, 1, 'b');
      buffer_ = ReplayBuffer::create({}, {}, to_bytes(input)).value();
      if (is_parsed) transfer_input("");
      for (int restart_count = 0; restart_count < 2; ++restart_count) {
        restart();
        const std::string replayed_input = transfer_input("");
        ASSERT_EQ(replayed_input.size(), input.size()) << "mark=" << mark;
        const ByteSpan header = to_bytes(replayed_input).subspan(sizeof(forged) + 1);
        EXPECT_NE(ByteReader(header).read<nbd::NbdRequestHeader>().magic, nbd::nbd_request_magic);
      }
    }
  }
}

TEST_F(ReplayBufferTest, ReplyWithoutAPendingRequestIsAnError) {
  EXPECT_THAT(buffer_->add_output({Buffer::copy_from(to_bytes(encode_reply(1)))}),
              nbd::HasError(StatusCode::kUnavailable, "is not pending"));
}

TEST_F(ReplayBufferTest, OffersOnlyWholeRequestsAndReplaysThemToo) {
  const std::string input =
      encode_write(7, 1, 'a') + encode_write(8, 2, 'b') + encode_write(9, 3, 'c');
  buffer_ = ReplayBuffer::create({}, {}, to_bytes(input).first(input.size() - 1)).value();
  std::string started_requests;
  size_t max_size = 1;
  const auto start_request = [&](const nbd::NbdRequestHeader& header, ByteSpan payload) {
    if (payload.size() > max_size) return false;
    started_requests += to_string_view(get_object_bytes(header));
    started_requests += to_string_view(payload);
    return true;
  };
  EXPECT_TRUE(buffer_->offer_requests(start_request));
  EXPECT_EQ(started_requests, encode_write(1, 1, 'a'));
  max_size = 3;
  EXPECT_TRUE(buffer_->offer_requests(start_request));
  EXPECT_EQ(started_requests, encode_write(1, 1, 'a') + encode_write(2, 2, 'b'));
  EXPECT_EQ(transfer_input("c"), encode_write(3, 3, 'c'));
  EXPECT_FALSE(buffer_->offer_requests(start_request));
  restart();
  EXPECT_EQ(transfer_input(""), started_requests + encode_write(3, 3, 'c'));
}

TEST_F(ReplayBufferTest, DoesNotRepeatBytesThatWereSentAhead) {
  const std::string reply = encode_reply(1);
  transfer_input(encode_write(7, 1, 'a'));
  add_output(reply.substr(0, 2));
  std::string output = transfer_output();
  restart();
  transfer_input("");
  for (const std::string& piece : {reply.substr(0, 1), reply.substr(1)}) {
    add_output(piece);
    output += transfer_output();
  }
  EXPECT_EQ(output, encode_reply(7));
}

TEST_F(ReplayBufferTest, ReleasesTheMemoryOfABurstInSmallSteps) {
  const auto get_allocated_bytes = [&] {
    struct stat status{};
    EXPECT_EQ(::fstat(buffer_->get_memory_file()->get_number(), &status), 0);
    return static_cast<uint64_t>(status.st_blocks) * 512;
  };
  transfer_input(encode_write(7, 4 * mebibyte, 'a'));
  add_output(encode_reply(1));
  EXPECT_EQ(transfer_output(), encode_reply(7));
  buffer_->end_usage_period();
  EXPECT_FALSE(buffer_->release_unused_memory());

  buffer_->end_usage_period();
  buffer_->end_usage_period();
  uint64_t allocated_bytes = get_allocated_bytes();
  EXPECT_GE(allocated_bytes, 4 * mebibyte);
  while (buffer_->release_unused_memory()) {
    EXPECT_LE(allocated_bytes - get_allocated_bytes(), 256 * kibibyte);
    allocated_bytes = get_allocated_bytes();
  }
  EXPECT_LT(allocated_bytes, 256 * kibibyte);
  EXPECT_EQ(transfer_input(encode_write(8, 1, 'b')), encode_write(2, 1, 'b'));
}

TEST_F(ReplayBufferTest, ReleasesTheMemoryOfAnEarlierProcessInFewSteps) {
  transfer_input(encode_write(7, 4 * mebibyte, 'a'));
  add_output(encode_reply(1));
  EXPECT_EQ(transfer_output(), encode_reply(7));
  restart();
  EXPECT_EQ(transfer_input(""), "");
  for (int count = 0; count < 3; ++count) buffer_->end_usage_period();
  size_t step_count = 0;
  while (buffer_->release_unused_memory()) ++step_count;
  EXPECT_LT(step_count, 40);
  struct stat status{};
  ASSERT_EQ(::fstat(buffer_->get_memory_file()->get_number(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 256 * kibibyte);
}

TEST_F(ReplayBufferTest, StoresNoOversizedPayload) {
  const std::string input =
      transfer_input(encode_write(7, max_payload_size + 1, 'a') + encode_write(8, 1, 'b'));
  EXPECT_EQ(ByteReader(to_bytes(input)).read<nbd::NbdRequestHeader>().length, max_payload_size + 1);
  EXPECT_EQ(input.substr(sizeof(nbd::NbdRequestHeader)), encode_write(2, 1, 'b'));
}

}  // namespace
}  // namespace varve::gateway
