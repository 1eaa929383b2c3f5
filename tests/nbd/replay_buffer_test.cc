#include "gateway/replay_buffer.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <random>

#include "nbd/nbd_cluster.h"

namespace varve::gateway {
namespace {

// The test is the client at one end of a socket pair, and the front end at the other.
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
  // Returns the whole requests that the front end takes after the client has sent bytes, each with
  // its number in place of its cookie.
  std::string transfer_input(std::string_view bytes) {
    std::string input;
    do {
      bytes.remove_prefix(
          std::max<ssize_t>(0, ::write(client_->get_number(), bytes.data(), bytes.size())));
      for (auto header = buffer_->peek_request(); header && buffer_->is_request_whole();
           header = buffer_->peek_request()) {
        const Status refusal = buffer_->get_earlier_refusal();
        header->cookie = buffer_->take_request();
        refusals_[header->cookie] = refusal;
        input += to_string_view(get_object_bytes(*header));
        input += to_string_view(buffer_->get_payload(header->cookie));
      }
    } while (buffer_->receive_input(server_->get_number()));
    return input;
  }
  void add_reply(uint64_t number) {
    buffer_->begin_reply(to_bytes(encode_reply(buffer_->get_header(number).cookie)), 0);
    buffer_->finish_reply(number);
  }
  std::string transfer_output() {
    if (!buffer_->get_unsent_output().empty()) {
      EXPECT_TRUE(buffer_->send_output(server_->get_number()));
    }
    std::string output(1000, 0);
    output.resize(
        std::max<ssize_t>(0, ::read(client_->get_number(), output.data(), output.size())));
    return output;
  }

  std::map<uint64_t, Status> refusals_;  // By number.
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
  std::map<uint64_t, std::string> pending_requests;  // As the front end must see them, by number.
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
    std::string expected_output;
    std::erase_if(pending_requests, [&, is_oldest = true](const auto& entry) mutable {
      if (random() % (std::exchange(is_oldest, false) ? 100 : 3) != 0 ||
          (entry.first == last_number && !unsent_bytes.empty()))
        return false;
      add_reply(entry.first);
      expected_output += encode_reply(entry.first % 3);
      return true;
    });
    if (random() % 50 == 0) {
      buffer_->end_usage_period();
      while (buffer_->release_unused_memory()) continue;
    }
    if (random() % 5 == 0) {
      restart();
      std::string expected_input;
      for (const auto& [number, bytes] : pending_requests) {
        if (number != last_number || unsent_bytes.empty()) expected_input += bytes;
      }
      ASSERT_TRUE(transfer_input("") == expected_input) << "step=" << step;
    }
    ASSERT_EQ(transfer_output(), expected_output) << "step=" << step;
  }
}

TEST_F(ReplayBufferTest, KnowsARefusalOfVersion2AndWhichRequestsAreReplayed) {
  transfer_input(encode_write(7, 1, 'a') + encode_write(8, 1, 'b'));
  // A gateway of cluster version 2 stored the error in the first byte of the request.
  const uint8_t enospc_mark = 28;
  ASSERT_EQ(::pwrite(buffer_->get_memory_file()->get_number(), &enospc_mark, 1, 64 * kibibyte), 1);
  restart();
  EXPECT_EQ(transfer_input(encode_write(9, 1, 'c')),
            encode_write(1, 1, 'a') + encode_write(2, 1, 'b') + encode_write(3, 1, 'c'));
  EXPECT_EQ(refusals_[1].code(), StatusCode::kResourceExhausted);
  EXPECT_OK(refusals_[2]);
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

TEST_F(ReplayBufferTest, RestartDropsAnOpenReplyAndReplaysItsRequest) {
  transfer_input(encode_write(7, 1, 'a') + encode_write(8, 1, 'b') + encode_write(9, 1, 'c'));
  add_reply(2);
  std::ranges::fill(buffer_->begin_reply(to_bytes(encode_reply(9)), 100), std::byte{0xff});
  restart();
  EXPECT_EQ(transfer_input(""), encode_write(1, 1, 'a') + encode_write(3, 1, 'c'));
  EXPECT_EQ(transfer_output(), encode_reply(8));
}

TEST_F(ReplayBufferTest, DoesNotRepeatBytesThatWereSentAhead) {
  const std::string reply = encode_reply(7);
  transfer_input(encode_write(7, 1, 'a') + encode_write(8, 1, 'b'));
  buffer_->append_byte_ahead(to_bytes(reply)[0]);
  std::string output = transfer_output();
  restart();
  transfer_input("");
  buffer_->begin_reply(to_bytes(encode_reply(8)), 100);
  buffer_->append_byte_ahead(to_bytes(reply)[1]);
  buffer_->cancel_reply();
  output += transfer_output();
  std::ranges::fill(buffer_->begin_reply(to_bytes(reply), 2), std::byte{'x'});
  buffer_->append_byte_ahead(to_bytes(reply)[2]);
  output += transfer_output();
  EXPECT_EQ(output, reply.substr(0, 3));
  buffer_->finish_reply(1);
  add_reply(2);
  EXPECT_EQ(output + transfer_output(), reply + "xx" + encode_reply(8));
}

// The output is never empty, so it must move to the start of its area while it is being sent.
TEST_F(ReplayBufferTest, SlowReaderGetsEveryReplyFromBoundedMemory) {
  std::mt19937 random(1);
  std::string expected_output;
  for (uint64_t number = 1; number <= 2000; ++number) {
    transfer_input(encode_write(number, 0, 0));
    const std::string data(random() % 100000, static_cast<char>(number));
    copy_bytes(to_bytes(data),
               buffer_->begin_reply(to_bytes(encode_reply(number)), data.size()).data());
    buffer_->finish_reply(number);
    expected_output += encode_reply(number) + data;
    if (random() % 20 == 0) restart();
    while (expected_output.size() > mebibyte) {
      if (!buffer_->get_unsent_output().empty()) buffer_->send_output(server_->get_number());
      std::string output(random() % 30000 + 1, 0);
      output.resize(::read(client_->get_number(), output.data(), output.size()));
      ASSERT_TRUE(expected_output.starts_with(output)) << "number=" << number;
      expected_output.erase(0, output.size());
    }
  }
  struct stat status{};
  ASSERT_EQ(::fstat(buffer_->get_memory_file()->get_number(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 8 * mebibyte);
}

TEST_F(ReplayBufferTest, ReleasesTheMemoryOfABurstInSmallSteps) {
  const auto get_allocated_bytes = [&] {
    struct stat status{};
    EXPECT_EQ(::fstat(buffer_->get_memory_file()->get_number(), &status), 0);
    return static_cast<uint64_t>(status.st_blocks) * 512;
  };
  transfer_input(encode_write(7, 4 * mebibyte, 'a'));
  add_reply(1);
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
  add_reply(1);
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
