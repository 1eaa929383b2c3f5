#include "checker/client_history.h"

#include <absl/strings/escaping.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "support/status_matchers.h"

namespace varve::checker {
namespace {

ClientHistory make_history(const std::string& disk_name, uint64_t run_seed = 9) {
  ClientHistory history(run_seed);
  const RecordedAttachment attachment =
      history.record_attach(history.add_disk(disk_name), 1ns, 2ns);
  history.complete_write(
      history.begin_write(attachment, Operation::write, 512, 1024, ContentId{7}, 3ns), Status(),
      4ns);
  return history;
}

class ClientHistoryFileTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(make_history("a").write_to_file(path_)); }
  void TearDown() override { std::filesystem::remove(path_); }

  std::string read_bytes() const {
    std::ifstream file(path_, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
  }
  bool is_accepted(const std::string& bytes) const {
    std::ofstream(path_, std::ios::binary) << bytes;
    return ClientHistory::read_from_files({path_}).ok();
  }

  const std::string path_ = fmt::format("{}/client_history_{}", testing::TempDir(), getpid());
};

TEST_F(ClientHistoryFileTest, MatchesCommittedBytes) {
  EXPECT_EQ(absl::BytesToHexString(read_bytes()),
            "56524348010000000900000000000000020000000000000001000000b533d137"
            "61"
            "01000000000000000200000000000000000000000000000000000000000000000000000000000000000000"
            "0010010000"
            "03000000000000000400000000000000000200000000000007000000000000000004000000000000000000"
            "0001010000");
}

TEST_F(ClientHistoryFileTest, RejectsBitFlipsAndTruncation) {
  const std::string bytes = read_bytes();
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] = static_cast<char>(damaged[index] ^ 1 << index % 8);
    EXPECT_FALSE(is_accepted(damaged)) << "index=" << index;
    EXPECT_FALSE(is_accepted(bytes.substr(0, index))) << "size=" << index;
  }
  EXPECT_TRUE(is_accepted(bytes));
}

TEST_F(ClientHistoryFileTest, MergesFilesByDiskNameWithDistinctAttachments) {
  Result<ClientHistory> merged = ClientHistory::read_from_files({path_, path_});
  ASSERT_OK(merged);
  ASSERT_OK(merged->merge(make_history("b")));
  EXPECT_EQ(merged->get_disk_names(), (std::vector<std::string>{"a", "b"}));
  const std::vector<OperationRecord>& records = merged->get_records();
  ASSERT_EQ(records.size(), 6);
  EXPECT_EQ(records[1], make_history("a").get_records()[1]);
  EXPECT_EQ(std::pair(records[3].disk_index, records[3].attachment_index), std::pair(0U, 1U));
  EXPECT_EQ(std::pair(records[5].disk_index, records[5].attachment_index), std::pair(1U, 2U));
  EXPECT_FALSE(merged->merge(make_history("a", 10)).ok());
}

}  // namespace
}  // namespace varve::checker
