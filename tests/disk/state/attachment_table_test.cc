#include "disk/state/attachment_table.h"

#include <gtest/gtest.h>

namespace varve::disk {
namespace {

// A session joins the old attachment and writes twice while a forced attachment is committed.
class RecoveredJoinTest : public testing::Test {
 protected:
  RecoveredJoinTest() {
    record.set_epoch(2);
    record.set_oldest_valid_attachment_id(get_value(forced_id));
  }

  void expect_forced_attachment_is_valid(const AttachmentTable& table) const {
    EXPECT_FALSE(table.is_revoked(forced_id));
    EXPECT_TRUE(table.is_fenced({old_id, session_id}));
    EXPECT_FALSE(table.has_writer());
  }

  const AttachmentId old_id{get_value(make_session_id(DiskEpoch{1}, 0))};
  const AttachmentId forced_id{get_value(make_session_id(DiskEpoch{1}, 1))};
  const SessionId session_id = make_session_id(DiskEpoch{1}, 2);
  DiskRecord record;
  Condition disk_changed;
};

TEST_F(RecoveredJoinTest, UnfoldedEntriesDoNotRevokeTheForcedAttachment) {
  AttachmentTable table(record, {}, disk_changed);
  table.record_entry({.session_id = session_id, .joined_attachment_id = old_id}, false);
  table.record_entry({.session_id = session_id}, false);
  expect_forced_attachment_is_valid(table);
}

TEST_F(RecoveredJoinTest, EntryAfterAFoldedOneDoesNotRevokeTheForcedAttachment) {
  history::AttachmentState head_state;
  record_entry(head_state, {.session_id = session_id, .joined_attachment_id = old_id}, false);
  AttachmentTable table(record, head_state, disk_changed);
  table.record_entry({.session_id = session_id}, false);
  expect_forced_attachment_is_valid(table);
}

}  // namespace
}  // namespace varve::disk
