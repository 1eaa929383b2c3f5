#include "checker/history_checker.h"

#include <gmock/gmock.h>

#include <random>

#include "support/status_matchers.h"

namespace varve::checker {
namespace {

struct Interval {
  int invoke_time;
  int complete_time;
};

// Every request covers one block, by default block 0. Contents are small integers.
class HistoryCheckerTest : public testing::Test {
 protected:
  RecordedAttachment attach(Interval times, const std::string& disk_name = "disk") {
    return history_.record_attach(history_.add_disk(disk_name), Duration(times.invoke_time),
                                  Duration(times.complete_time));
  }
  void write(RecordedAttachment attachment, uint64_t content, Interval times,
             uint64_t block_index = 0, StatusCode reply = StatusCode::kOk) {
    history_.complete_write(
        history_.begin_write(attachment, Operation::write, block_index * block_size, block_size,
                             ContentId{content}, Duration(times.invoke_time)),
        Status(reply, ""), Duration(times.complete_time));
  }
  void write_without_reply(RecordedAttachment attachment, uint64_t content, int invoke_time,
                           uint64_t block_index = 0) {
    write(attachment, content, {invoke_time, invoke_time}, block_index, StatusCode::kUnavailable);
  }
  void read(uint64_t content, Interval times, uint64_t block_index = 0) {
    history_.record_read(first_, block_index * block_size, {{block_size, ContentId{content}}},
                         Duration(times.invoke_time), Duration(times.complete_time));
  }
  static void append_log(DiskObservations& disk, std::initializer_list<uint64_t> block_indexes) {
    for (const uint64_t block_index : block_indexes) {
      disk.log.push_back({SequenceNumber{disk.log.size() + 1}, Operation::write,
                          block_index * block_size, block_size});
    }
  }
  static void add_restore(DiskObservations& disk, uint64_t sequence, uint64_t content) {
    disk.restored_ranges.push_back(
        {SequenceNumber{sequence}, 0, {{block_size, ContentId{content}}}});
  }
  Status check() const {
    std::vector<DiskObservations> disks{disk_, clone_};
    return check_history(history_, disks).status();
  }
  void expect_violation(std::string_view kind) const {
    EXPECT_THAT(std::string(check().message()), testing::HasSubstr(kind));
  }

  ClientHistory history_{1};
  DiskObservations disk_{.name = "disk"};
  DiskObservations clone_{.name = "clone"};
  const RecordedAttachment first_ = attach({0, 1});
};

TEST_F(HistoryCheckerTest, ConcurrentReadMaySeeEitherVersionButLaterReadMayNotBeStale) {
  write(first_, 1, {10, 20});
  append_log(disk_, {0});
  read(0, {11, 19});
  read(1, {12, 18});
  EXPECT_OK(check());
  read(0, {21, 22});
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, FailsAsUndecidedOnlyIfItsSearchIsCutShort) {
  read(99, {5, 6});
  expect_violation("stale or wrong read");
  EXPECT_THAT(std::string(check().message()), testing::Not(testing::HasSubstr("undecided")));

  // Any 20 of 40 unacknowledged writes may be the logged ones, and none explains the last read.
  history_ = ClientHistory(1);
  const RecordedAttachment attachment = attach({0, 1});
  for (int index = 0; index < 40; ++index) write_without_reply(attachment, 1 + index, 10 + index);
  for (int index = 0; index < 20; ++index) append_log(disk_, {0});
  read(99, {100, 101});
  expect_violation("undecided");
}

TEST_F(HistoryCheckerTest, DetectsReadThatGoesBackDuringOneWrite) {
  write(first_, 1, {10, 20});
  append_log(disk_, {0});
  read(1, {11, 12});
  read(0, {13, 14});
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, DetectsReadOfFutureWrite) {
  write(first_, 1, {10, 20});
  append_log(disk_, {0});
  read(1, {5, 6});
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, DetectsTornBlock) {
  write(first_, 1, {10, 20});
  append_log(disk_, {0});
  history_.record_read(first_, 0, {{2048, ContentId{1}}, {2048, ContentId{}}}, 11ns, 12ns);
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, DetectsLostWrite) {
  write(first_, 1, {10, 20});
  expect_violation("lost write");
}

TEST_F(HistoryCheckerTest, DetectsGapUnlessEntriesHaveExpired) {
  for (const int time : {10, 20, 30}) write(first_, time, {time, time + 1});
  append_log(disk_, {0, 0, 0});
  disk_.log.erase(disk_.log.begin() + 1);
  expect_violation("log gap");
  disk_.last_expired_sequence = SequenceNumber{2};
  EXPECT_OK(check());
}

TEST_F(HistoryCheckerTest, DetectsWriteAppliedTwice) {
  write(first_, 1, {10, 20});
  append_log(disk_, {0, 0});
  expect_violation("duplicated");
}

TEST_F(HistoryCheckerTest, DetectsAppliedWriteThatWasRefused) {
  write(first_, 1, {10, 20}, 0, StatusCode::kPermissionDenied);
  append_log(disk_, {0});
  expect_violation("refused");
}

TEST_F(HistoryCheckerTest, DetectsReorderingWithinAttachment) {
  write(first_, 1, {10, 20}, 0);
  write(first_, 2, {11, 20}, 1);
  append_log(disk_, {1, 0});
  expect_violation("out of order");
}

TEST_F(HistoryCheckerTest, SharedDiskMayReorderOnlyConcurrentWrites) {
  disk_.is_shared = true;
  const RecordedAttachment second = attach({2, 3});
  write(first_, 1, {10, 20});
  write(second, 2, {11, 21});
  append_log(disk_, {0, 0});
  read(1, {22, 23});
  EXPECT_OK(check());
  write(first_, 3, {30, 31}, 1);
  write(second, 4, {32, 33}, 2);
  append_log(disk_, {2, 1});
  expect_violation("out of order");
}

TEST_F(HistoryCheckerTest, RevisesTheOrderOfAnotherBlockToExplainARead) {
  disk_.is_shared = true;
  const RecordedAttachment second = attach({2, 3});
  write(second, 1, {10, 20}, 1);
  write(first_, 2, {11, 22}, 1);
  write(first_, 3, {12, 22}, 0);
  write(second, 4, {21, 30}, 0);
  append_log(disk_, {1, 0, 1, 0});
  read(4, {40, 41});
  EXPECT_OK(check());
  read(2, {42, 43}, 1);
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, DetectsFencedWriteEvenIfItIsTheFirstOfItsAttachment) {
  write_without_reply(first_, 1, 10, 1);
  write(attach({20, 21}), 2, {22, 23});
  append_log(disk_, {0});
  EXPECT_OK(check());
  append_log(disk_, {1});
  expect_violation("fenced write applied");
}

TEST_F(HistoryCheckerTest, UnknownWriteIsVisibleOnlyIfItIsInTheLog) {
  write_without_reply(first_, 1, 10);
  read(1, {20, 21});
  expect_violation("stale or wrong read");
  append_log(disk_, {0});
  EXPECT_OK(check());
  read(0, {30, 31});
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, BacktracksAmongUnknownWritesOfOneRange) {
  write_without_reply(first_, 1, 10);
  const RecordedAttachment second = attach({20, 21});
  write(second, 2, {22, 23});
  write_without_reply(second, 3, 24);
  append_log(disk_, {0, 0});
  add_restore(disk_, 1, 1);
  read(2, {30, 31});
  EXPECT_OK(check());
  add_restore(disk_, 2, 3);
  EXPECT_FALSE(check().ok());
}

TEST_F(HistoryCheckerTest, DetectsRestoreThatIsOffByOne) {
  write(first_, 1, {10, 11});
  write(first_, 2, {12, 13});
  append_log(disk_, {0, 0});
  for (const uint64_t sequence : {2, 0, 1}) add_restore(disk_, sequence, sequence);
  EXPECT_OK(check());
  add_restore(disk_, 1, 2);
  expect_violation("wrong restore");
}

TEST_F(HistoryCheckerTest, RestoreInPlaceRewindsAndFences) {
  write(first_, 1, {10, 11});
  write(first_, 2, {12, 13});
  append_log(disk_, {0, 0});
  disk_.log.push_back({SequenceNumber{3}, Operation::restore});
  disk_.admin_changes.push_back(
      {AdminChange::Kind::restore, Outcome::acknowledged, 20ns, 21ns, {"disk", SequenceNumber{1}}});
  read(1, {22, 23});
  EXPECT_OK(check());
  write(first_, 3, {30, 31});
  append_log(disk_, {0});
  expect_violation("fenced write applied");
}

TEST_F(HistoryCheckerTest, FollowsClonesAndReplays) {
  write(first_, 1, {10, 11});
  write(first_, 2, {12, 13});
  append_log(disk_, {0, 0});
  clone_.origin = {"disk", SequenceNumber{1}};
  clone_.admin_changes.push_back(
      {AdminChange::Kind::replay, Outcome::acknowledged, 20ns, 21ns, {"disk", SequenceNumber{2}}});
  append_log(clone_, {0});
  add_restore(clone_, 0, 1);
  add_restore(clone_, 1, 2);
  EXPECT_OK(check());
  add_restore(clone_, 0, 2);
  expect_violation("wrong restore");
}

// As in simulator seed 720033001, only the replay reveals the order of two concurrent writes.
TEST_F(HistoryCheckerTest, ReplayDecidesTheOrderOfConcurrentWrites) {
  disk_.is_shared = true;
  const RecordedAttachment second = attach({2, 3});
  write(first_, 1, {10, 14});
  write(second, 2, {11, 15});
  append_log(disk_, {0, 0});
  clone_.admin_changes.push_back(
      {AdminChange::Kind::replay, Outcome::acknowledged, 20ns, 21ns, {"disk", SequenceNumber{2}}});
  append_log(clone_, {0});
  for (const uint64_t content : {1, 2, 3}) {
    clone_.restored_ranges.clear();
    add_restore(clone_, 1, content);
    EXPECT_EQ(check().ok(), content != 3) << "content=" << content;
  }
  clone_.restored_ranges.clear();
  add_restore(clone_, 1, 1);
  add_restore(disk_, 2, 2);
  expect_violation("wrong restore");
}

TEST_F(HistoryCheckerTest, ChecksEveryByteOfUnalignedWrites) {
  const PayloadCodec codec(1);
  history_.complete_write(history_.begin_write(first_, Operation::write, 100, 3, ContentId{1}, 5ns),
                          Status(), 6ns);
  disk_.log.push_back({SequenceNumber{1}, Operation::write, 100, 3});
  const Buffer block = Buffer::allocate_zeroed(block_size);
  codec.generate(ContentId{1}, 100, block.get_span().subspan(100, 3));
  history_.record_read(first_, 7, codec.describe(7, block.slice(7)), 10ns, 11ns);
  EXPECT_OK(check());
  block.data()[103] = std::byte{1};
  history_.record_read(first_, 0, codec.describe(0, block), 10ns, 11ns);
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, AcceptsAnyContentsFromBeforeTheHistory) {
  append_log(disk_, {1, 0});
  disk_.initial_sequence = SequenceNumber{1};
  write(first_, 1, {10, 11});
  read(77, {12, 13}, 1);
  EXPECT_OK(check());
  read(77, {12, 13}, 0);
  expect_violation("stale or wrong read");
}

TEST_F(HistoryCheckerTest, ChecksLongPipelinedHistory) {
  std::mt19937 random(1);
  std::vector<uint64_t> contents(1000);
  for (int time = 10; time < 100'000; ++time) {
    const uint64_t block_index = random() % contents.size();
    write(first_, contents[block_index] = time, {time, time + 32}, block_index);
    append_log(disk_, {block_index});
    const uint64_t read_index = random() % contents.size();
    read(contents[read_index], {time, time + 8}, read_index);
  }
  EXPECT_OK(check());
}

}  // namespace
}  // namespace varve::checker
