#include "gateway/client_floor.h"

#include <deque>

#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::gateway {
namespace {

// A session whose disk has the timestamp last_time, and answers a refresh 1 ms after is_available.
class TestSession {
 public:
  TestSession(ClientFloors& floors, std::string origin, WallTime time = {})
      : last_time(time), member(floors, std::move(origin), [this] { return read_floor(); }) {}

  void start_first_write() { tasks_.spawn(prepare_write()); }

  WallTime last_time;
  bool is_available = true;
  int read_count = 0;
  std::optional<WallTime> write_floor;  // Set once the first write has been sent.
  FloorMember member;

 private:
  Task<exports::Floor> read_floor() {
    ++read_count;
    while (!is_available) co_await sleep_for(1ms);
    const exports::Floor floor{last_time};
    co_await sleep_for(1ms);
    co_return floor;
  }
  Task<> prepare_write() {
    co_await member.wait_for_refresh();
    write_floor = member.take_floor_to_send().value().time;
  }

  TaskGroup tasks_;
};

class ClientFloorTest : public testing::Test {
 protected:
  simulator::Simulator simulator_;
  ClientFloors floors_;
};

TEST_F(ClientFloorTest, OnlySessionOfAProcessNeedsNoRefresh) {
  TestSession session(floors_, "first");
  const TestSession other(floors_, "second", WallTime(5s));
  session.start_first_write();
  EXPECT_EQ(session.write_floor, WallTime());
  EXPECT_EQ(session.read_count + other.read_count, 0);
}

TEST_F(ClientFloorTest, FloorIsSentOnlyIfTheOwnerLacksIt) {
  TestSession first(floors_, "guest");
  TestSession second(floors_, "guest");
  first.member.record_write_reply({WallTime(5s), 7});
  EXPECT_FALSE(first.member.take_floor_to_send());
  EXPECT_EQ(second.member.take_floor_to_send().value().checksum, 7);
  EXPECT_FALSE(second.member.take_floor_to_send());
  first.member.forget_sent_floor();
  EXPECT_EQ(first.member.take_floor_to_send().value().time, WallTime(5s));
}

TEST_F(ClientFloorTest, FloorOutlastsTheLastSessionOfEachRecentProcess) {
  for (size_t index = 0; index <= ClientFloors::max_idle_client_count; ++index)
    TestSession(floors_, fmt::to_string(index)).member.record_write_reply({WallTime(5s)});
  TestSession oldest(floors_, "0");
  TestSession recent(floors_, "1");
  EXPECT_EQ(oldest.member.take_floor_to_send().value().time, WallTime());
  EXPECT_EQ(recent.member.take_floor_to_send().value().time, WallTime(5s));
}

TEST_F(ClientFloorTest, FirstWritesShareRefreshes) {
  std::deque<TestSession> sessions;
  for (int index = 1; index <= 100; ++index)
    sessions.emplace_back(floors_, "guest", WallTime(index * 1s));
  for (TestSession& session : sessions) session.start_first_write();
  simulator_.run_for(1s);
  for (const TestSession& session : sessions) {
    EXPECT_EQ(session.write_floor, WallTime(100s));
    EXPECT_EQ(session.read_count, 2);
  }
}

TEST_F(ClientFloorTest, FirstWriteUsesNoRefreshThatBeganBeforeIt) {
  TestSession early(floors_, "guest");
  TestSession late(floors_, "guest");
  TestSession written_elsewhere(floors_, "guest");
  early.start_first_write();
  written_elsewhere.last_time = WallTime(5s);
  late.start_first_write();
  simulator_.run_for(1s);
  EXPECT_EQ(late.write_floor, WallTime(5s));
}

TEST_F(ClientFloorTest, RefreshWaitsForAnUnavailableDiskUntilItsSessionEnds) {
  TestSession writer(floors_, "guest");
  std::optional<TestSession> unavailable(std::in_place, floors_, "guest");
  unavailable->is_available = false;
  writer.start_first_write();
  simulator_.run_for(1s);
  EXPECT_FALSE(writer.write_floor);
  unavailable.reset();
  simulator_.run_for(1s);
  EXPECT_TRUE(writer.write_floor);
}

TEST_F(ClientFloorTest, RefreshIncludesSessionsThatAreResumedLater) {
  expect_rule_is_necessary("gateway.refresh_waits_for_recovery", "too low", [&]() -> Status {
    ClientFloors floors;  // floors_ would retain the floor of the run with the rule.
    floors.set_recovering(true);
    TestSession writer(floors, "guest");
    writer.start_first_write();
    simulator_.run_for(1s);
    const TestSession resumed(floors, "guest", WallTime(5s));
    floors.set_recovering(false);
    simulator_.run_for(1s);
    return writer.write_floor == WallTime(5s) ? Status()
                                              : absl::DataLossError("the floor is too low");
  });
}

}  // namespace
}  // namespace varve::gateway
