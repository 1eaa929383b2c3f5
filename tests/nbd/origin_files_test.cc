#include "gateway/origins/origin_files.h"

#include <fstream>

#include "gateway/compat/attachment_files.h"
#include "gateway/compat/attachment_record.pb.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace varve::gateway {
namespace {

class OriginFilesTest : public testing::Test {
 protected:
  OriginRecord make_record() const {
    OriginRecord record;
    record.set_id(7);
    record.set_process_id(100);
    record.set_boot_id(files_.get_scope().boot_id);
    record.set_pid_namespace(files_.get_scope().pid_namespace);
    record.add_export_names("a");
    record.add_attachments()->set_has_lost_session(true);
    return record;
  }

  // Creates the directory, and returns the path of the record's file.
  std::filesystem::path write_first_record() const {
    EXPECT_OK(files_.write_record(make_record()));
    return files_.list_files().at(0).path;
  }

  void write_former_file(const std::filesystem::path& directory, uint64_t session_id,
                         const std::function<void(AttachmentRecord&)>& change) const {
    AttachmentRecord record;
    record.set_pid_scope(files_.get_scope().boot_id + files_.get_scope().pid_namespace);
    record.set_process_id(200);
    record.set_disk_id(5);
    record.set_session_id(session_id);
    record.set_resumption_secret(session_id + 1000);
    record.set_canonical_name("a");
    change(record);
    std::ofstream(directory / fmt::format("{:016x}-{:016x}", 5, session_id), std::ios::binary)
        << record.SerializeAsString();
  }

  TemporaryDirectory directory_;
  OriginFiles files_{directory_.get_path(), "keeper", /*is_tcp=*/false};
};

TEST_F(OriginFilesTest, LoadsNoRecordWithAFlippedBit) {
  const std::filesystem::path path = write_first_record();
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  EXPECT_EQ(files_.load_records().size(), 1);
  for (size_t index = 0; index < contents.str().size(); ++index) {
    std::string bytes = contents.str();
    bytes[index] ^= 1;
    std::ofstream(path, std::ios::binary) << bytes;
    EXPECT_TRUE(files_.load_records().empty()) << "index=" << index;
  }
}

TEST_F(OriginFilesTest, OnlyATcpClientOutlastsTheBoot) {
  OriginRecord record = make_record();
  record.set_boot_id("former");
  ASSERT_OK(files_.write_record(record));
  EXPECT_TRUE(files_.load_records().at(0).has_client_exited());
  const OriginFiles tcp_files(directory_.get_path(), "keeper", /*is_tcp=*/true);
  EXPECT_FALSE(tcp_files.load_records().at(0).has_client_exited());
}

TEST_F(OriginFilesTest, ConvertsTheFilesOfAProcessIntoItsWritersAttachment) {
  const std::filesystem::path path = write_first_record();
  std::filesystem::remove(path);
  write_former_file(path.parent_path(), 1, [](AttachmentRecord&) {});
  write_former_file(path.parent_path(), 3, [](AttachmentRecord& record) {
    record.set_has_written(true);
    record.set_is_retained(true);
    record.add_lost_sockets();
  });
  write_former_file(path.parent_path(), 5,
                    [](AttachmentRecord& record) { record.set_awaits_writer(true); });
  write_former_file(path.parent_path(), 7,
                    [](AttachmentRecord& record) { record.set_pid_scope("another boot"); });
  EXPECT_TRUE(convert_attachment_files(files_).empty());
  EXPECT_EQ(files_.list_files().size(), 1);

  const OriginRecord record = files_.load_records().at(0);
  EXPECT_EQ(record.process_id(), 200);
  EXPECT_FALSE(record.matches_any_client());
  EXPECT_THAT(record.export_names(), testing::ElementsAre("a", "a:0000000000000005"));
  const RecordedAttachment& attachment = record.attachments(0);
  EXPECT_EQ(std::tuple(attachment.id(), attachment.secret(), attachment.has_lost_session()),
            std::tuple(3, 1003, true));
  ASSERT_EQ(attachment.sessions_size(), 3);
  for (const RecordedSession& session : attachment.sessions()) {
    EXPECT_EQ(session.awaits_join(), session.id() != 3);
    EXPECT_EQ(session.state(),
              session.id() == 3 ? RecordedSession::SUSPENDED : RecordedSession::OPEN);
  }
}

}  // namespace
}  // namespace varve::gateway
