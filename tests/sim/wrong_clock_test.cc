#include <gmock/gmock.h>

#include "control/admin_conversions.h"
#include "meta/time/change_time.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

// Whatever the hosts' clocks read, a time resolves to the right state of a disk or is refused.

namespace varve {
namespace {

using testing::HasSubstr;

// The true time just after the write with that sequence.
struct Moment {
  WallTime time;
  uint64_t sequence = 0;
};

class WrongClockCluster : public NodeCluster {
 public:
  explicit WrongClockCluster(size_t node_count = 5) : NodeCluster(1, node_count) {
    run_for(5s);
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name("a");
    disk.set_size_bytes(mebibyte);
    EXPECT_OK(run(apply_change(change)));
  }

  void step_clocks(std::initializer_list<size_t> indexes, Duration distance) {
    for (const size_t index : indexes) get_host(index).step_wall_clock(distance);
  }
  void start_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) start_node_if_stopped(get_host(index));
    run_for(30s);
  }
  // The writes are folded first, so that any three nodes can serve the disk.
  void stop_all_nodes() {
    run_for(30s);
    cut_all_power();
  }
  void cut_all_power() {
    for (size_t index = 0; index < get_node_count(); ++index) get_host(index).cut_power();
  }

  // Returns a moment between two writes that are 4 s apart.
  Moment write_twice() {
    EXPECT_OK(run(write_block()));
    run_for(2s);
    const Moment moment{get_wall_time(), write_count_};
    run_for(2s);
    EXPECT_OK(run(write_block()));
    return moment;
  }

  // Returns the sequence of the entry.
  uint64_t resize_disk() {
    admin::Change change;
    change.mutable_resize()->set_name("a");
    change.mutable_resize()->set_size_bytes(2 * mebibyte);
    EXPECT_OK(run(apply_change(change)));
    return ++write_count_;
  }

  Status check_resolution(Moment moment) {
    admin::Query query;
    query.mutable_resolve_version()->set_name("a");
    query.mutable_resolve_version()->mutable_point()->set_time_ns(
        control::get_time_ns(moment.time));
    VARVE_ASSIGN_OR_RETURN(const auto response, run(get_admin().run_query(query)));
    if (response.sequence() == moment.sequence) return {};
    return make_error(StatusCode::kInternal, "resolved wrongly: sequence={} expected={}",
                      response.sequence(), moment.sequence);
  }

  Status check_is_refused(Moment moment) {
    const Status status = check_resolution(moment);
    if (status.ok()) return absl::InternalError("the time was not refused");
    return testing::Value(status.ToString(), HasSubstr("is ambiguous")) ? Status() : status;
  }

  // Returns the entries from first_time on.
  Result<std::vector<admin::LogEntry>> read_log(WallTime first_time) {
    admin::Query query;
    admin::Range& range = *query.mutable_read_log()->mutable_range();
    range.set_name("a");
    range.mutable_first()->set_time_ns(control::get_time_ns(first_time));
    VARVE_ASSIGN_OR_RETURN(const auto response, run(get_admin().run_query(query)));
    return std::vector(response.entries().begin(), response.entries().end());
  }

 private:
  Task<Status> write_block() {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client,
                              co_await nbd::NbdClient::connect(get_driver(), "node1:10809", "a"));
    ++write_count_;
    co_return co_await client->write(0, Buffer::copy_from(to_bytes("data")));
  }

  uint64_t write_count_ = 0;
};

constexpr std::initializer_list<size_t> all_nodes = {0, 1, 2, 3, 4};

TEST(WrongClockTest, TimeIsRefusedWhileClusterTimeFollowsCorrectedClocks) {
  for (const Duration error : {10s, -10s}) {
    expect_rule_is_necessary("disk.refuse_ambiguous_time", "resolved wrongly", [&] {
      WrongClockCluster cluster;
      const Moment earlier_moment = cluster.write_twice();
      cluster.stop_all_nodes();
      cluster.step_clocks(all_nodes, error);
      cluster.start_nodes(all_nodes);
      cluster.step_clocks(all_nodes, -error);
      cluster.run_for(30s);
      const Moment moment = cluster.write_twice();
      cluster.run_for(30s);
      VARVE_RETURN_IF_ERROR(cluster.check_is_refused(moment));
      VARVE_RETURN_IF_ERROR(cluster.check_resolution(earlier_moment));

      // The restart adopts the hosts' time, but the timestamps stay wrong.
      cluster.stop_all_nodes();
      cluster.start_nodes(all_nodes);
      cluster.run_for(1min);
      VARVE_RETURN_IF_ERROR(cluster.check_is_refused(moment));
      return cluster.check_resolution(cluster.write_twice());
    });
  }
}

TEST(WrongClockTest, TimeIsExactOnceClocksThatJumpedHaveReturned) {
  WrongClockCluster cluster;
  cluster.step_clocks(all_nodes, 100h);
  cluster.run_for(10s);
  const Moment moment = cluster.write_twice();
  EXPECT_OK(cluster.check_is_refused(moment));
  cluster.step_clocks(all_nodes, -100h);
  cluster.run_for(10s);
  EXPECT_OK(cluster.check_resolution(moment));
}

TEST(WrongClockTest, MinorityOfWrongClocksCausesNoRefusal) {
  WrongClockCluster cluster;
  cluster.step_clocks({0, 1}, 1h);
  cluster.get_host(3).cut_power();
  cluster.get_host(4).cut_power();
  cluster.run_for(30s);
  EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
}

TEST(WrongClockTest, ThreeNodesServeWithOneWrongClockAndResolveTimesOnceVerified) {
  for (const Duration error : {1h, -1h}) {
    WrongClockCluster cluster;
    const Moment earlier_moment = cluster.write_twice();
    cluster.stop_all_nodes();
    cluster.step_clocks({2}, error);
    cluster.start_nodes({0, 1, 2});
    const Moment moment = cluster.write_twice();
    EXPECT_OK(cluster.check_is_refused(moment));
    EXPECT_OK(cluster.check_resolution(earlier_moment));
    cluster.start_nodes({3});
    EXPECT_OK(cluster.check_resolution(moment));
  }
}

TEST(WrongClockTest, TimesOfAStartOnTwoWrongClocksStayRefused) {
  for (const Duration error : {20s, -20s}) {
    WrongClockCluster cluster;
    const Moment earlier_moment = cluster.write_twice();
    cluster.stop_all_nodes();
    cluster.step_clocks({0, 1}, error);
    cluster.start_nodes({0, 1, 2});
    const Moment moment = cluster.write_twice();
    cluster.start_nodes({3, 4});
    EXPECT_OK(cluster.check_is_refused(moment));
    EXPECT_OK(cluster.check_resolution(earlier_moment));
    EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
  }
}

TEST(WrongClockTest, WritesThatAreClampedToTheCreationTimeMakeATimeAmbiguous) {
  WrongClockCluster cluster;
  cluster.run_for(2s);
  const Moment earlier_moment{cluster.get_wall_time(), 0};
  cluster.stop_all_nodes();
  cluster.step_clocks({1, 2}, -24h);
  cluster.start_nodes({0, 1, 2});
  const Moment moment = cluster.write_twice();
  cluster.start_nodes({3, 4});
  EXPECT_OK(cluster.check_is_refused(earlier_moment));
  EXPECT_OK(cluster.check_is_refused(moment));
  EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
}

TEST(WrongClockTest, TimesThatABackwardCorrectionRepeatsAreRefused) {
  enum class Correction : uint8_t { without_restart, before_restart, while_stopped };
  constexpr Duration error = 3min;
  for (const Correction correction :
       {Correction::without_restart, Correction::before_restart, Correction::while_stopped}) {
    SCOPED_TRACE(static_cast<int>(correction));
    WrongClockCluster cluster;
    const Moment earlier_moment = cluster.write_twice();
    cluster.stop_all_nodes();
    cluster.step_clocks(all_nodes, error);
    cluster.start_nodes(all_nodes);
    const uint64_t sequence = cluster.write_twice().sequence + 1;
    cluster.run_for(10s);
    if (correction == Correction::while_stopped) cluster.stop_all_nodes();
    cluster.step_clocks(all_nodes, -error);
    if (correction == Correction::before_restart) cluster.stop_all_nodes();
    cluster.start_nodes(all_nodes);
    const Moment moment = correction == Correction::without_restart
                              ? Moment{cluster.get_wall_time(), sequence}
                              : cluster.write_twice();
    // The second iteration runs after the true time has passed all timestamps.
    for (const Duration delay : {Duration(1s), error + 1min}) {
      cluster.run_for(delay);
      EXPECT_OK(cluster.check_is_refused(moment));
      EXPECT_OK(cluster.check_resolution(earlier_moment));
    }
    if (correction != Correction::without_restart)
      EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
  }
}

TEST(WrongClockTest, TimestampThatLaterWritesAreClampedToIsRefused) {
  WrongClockCluster cluster;
  cluster.stop_all_nodes();
  cluster.step_clocks({1, 2}, 1h);
  cluster.start_nodes({0, 1, 2});
  cluster.write_twice();
  cluster.start_nodes({3, 4});
  const uint64_t sequence = cluster.write_twice().sequence;
  const auto entries = cluster.read_log(WallTime()).value();
  ASSERT_EQ(entries.size(), sequence + 1);
  const WallTime logged_time{Duration(entries[sequence - 1].time_ns())};
  EXPECT_OK(cluster.check_is_refused({logged_time, sequence}));
}

TEST(WrongClockTest, FirstOccurrenceOfARepeatedTimeHasNoWriteOfTheSecond) {
  // The writes after the correction are clamped, or else have their own, earlier timestamps.
  for (const Duration idle_duration : {Duration(0s), Duration(3min)}) {
    constexpr Duration error = 3min;
    WrongClockCluster cluster;
    cluster.stop_all_nodes();
    cluster.step_clocks(all_nodes, error);
    cluster.start_nodes(all_nodes);
    const uint64_t sequence = cluster.write_twice().sequence + 1;
    cluster.run_for(idle_duration + 3s);
    const Moment moment{cluster.get_wall_time() + error, sequence};
    cluster.run_for(10s);
    cluster.step_clocks(all_nodes, -error);
    cluster.stop_all_nodes();
    cluster.start_nodes(all_nodes);
    cluster.write_twice();
    cluster.run_for(error);
    EXPECT_OK(cluster.check_is_refused(moment));
  }
}

TEST(WrongClockTest, LogFromAnAmbiguousTimeIsRefused) {
  WrongClockCluster cluster;
  cluster.write_twice();
  cluster.stop_all_nodes();
  cluster.step_clocks({1, 2}, -24h);
  cluster.start_nodes({0, 1, 2});
  const WallTime first_time = cluster.get_wall_time();
  cluster.write_twice();
  cluster.start_nodes({3, 4});
  const Moment later_moment = cluster.write_twice();
  EXPECT_THAT(cluster.read_log(first_time).status().ToString(), HasSubstr("is ambiguous"));
  EXPECT_EQ(cluster.read_log(first_time - 1h).value().size(), 6);
  EXPECT_EQ(cluster.read_log(later_moment.time).value().size(), 1);
}

TEST(WrongClockTest, RestartDuringAnUnverifiedStartOnRightClocksCausesNoRefusal) {
  WrongClockCluster cluster(6);
  cluster.stop_all_nodes();
  cluster.start_nodes({0, 1, 2});
  cluster.get_host(2).cut_power();
  cluster.start_nodes({2, 3, 4, 5});
  const Moment moment = cluster.write_twice();
  cluster.run_for(3min);
  EXPECT_OK(cluster.check_resolution(moment));
}

TEST(WrongClockTest, WitnessKeepsThePeriodOfAStoppedNodeWhoseTimeWasWrong) {
  for (const Duration error : {20s, -20s}) {
    WrongClockCluster cluster;
    cluster.stop_all_nodes();
    cluster.step_clocks({0, 1}, error);
    cluster.start_nodes({0, 1, 2});
    const Moment moment = cluster.write_twice();
    cluster.run_for(30s);
    // Node 0 has issued the timestamps, so no other period lists the disk.
    cluster.get_host(0).cut_power();
    cluster.start_nodes({0, 3, 4});
    cluster.run_for(3min);
    EXPECT_OK(cluster.check_is_refused(moment));
  }
}

TEST(WrongClockTest, FrozenNodeCausesNoRefusalForDisksOfOtherNodes) {
  WrongClockCluster cluster;
  // Any node may have created the disk, which counts as a write for a few seconds.
  cluster.run_for(15s);
  cluster.write_twice();
  const WallTime pause_time = cluster.get_wall_time();
  cluster.get_host(4).pause();
  cluster.run_for(20s);
  const Moment moment = cluster.write_twice();
  cluster.run_for(20s);
  EXPECT_OK(cluster.check_resolution(moment));
  cluster.get_host(4).rewind_monotonic_clock(cluster.get_wall_time() - pause_time);
  cluster.get_host(4).resume();
  cluster.run_for(30s);
  EXPECT_OK(cluster.check_resolution(moment));
}

TEST(WrongClockTest, TimeIsRefusedForADiskThatANodeWroteAfterItsClockHadStopped) {
  WrongClockCluster cluster;
  cluster.write_twice();
  cluster.run_for(30s);
  const Moment moment{cluster.get_wall_time() - 1s, 2};
  cluster.get_host(0).rewind_monotonic_clock(3s);
  cluster.write_twice();
  cluster.run_for(30s);
  EXPECT_OK(cluster.check_is_refused(moment));
}

// Runs the cluster 4 s ahead, and corrects the clocks in a power cut just after add_entries, which
// returns the last sequence. The time 2 s after the power cut must not lack that sequence.
void check_small_correction(const std::function<uint64_t(WrongClockCluster&)>& add_entries) {
  // The persisted cluster time is up to 10 s old.
  for (const Duration delay : {0s, 3s, 6s}) {
    WrongClockCluster cluster;
    cluster.stop_all_nodes();
    cluster.step_clocks(all_nodes, 4s);
    cluster.start_nodes(all_nodes);
    cluster.run_for(delay);
    const uint64_t sequence = add_entries(cluster);
    const Moment moment{cluster.get_wall_time() + 2s, sequence};
    cluster.cut_all_power();
    cluster.get_etcd().set_commit_hook({});
    cluster.step_clocks(all_nodes, -4s);
    cluster.start_nodes(all_nodes);
    EXPECT_OK(cluster.check_is_refused(moment));
    EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
  }
}

TEST(WrongClockTest, SmallCorrectionDuringAShortOutageIsNoticed) {
  check_small_correction(
      [](WrongClockCluster& cluster) { return cluster.write_twice().sequence + 1; });
}

TEST(WrongClockTest, SmallCorrectionIsNoticedAfterAFold) {
  check_small_correction([](WrongClockCluster& cluster) {
    const Moment moment = cluster.write_twice();
    cluster.read_log(WallTime()).IgnoreError();
    return moment.sequence + 1;
  });
}

TEST(WrongClockTest, SmallCorrectionIsNoticedAfterAnEtcdOutage) {
  check_small_correction([](WrongClockCluster& cluster) {
    cluster.write_twice();
    cluster.get_etcd().set_commit_hook([](const auto&, const meta::Transaction& transaction) {
      const bool is_uptime = std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
        return mutation.key == meta::uptime_key;
      });
      return is_uptime ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
    });
    cluster.run_for(1min);
    return cluster.write_twice().sequence + 1;
  });
}

TEST(WrongClockTest, SmallCorrectionIsNoticedAfterAnEntryThatBypassedTheLog) {
  check_small_correction([](WrongClockCluster& cluster) { return cluster.resize_disk(); });
}

TEST(WrongClockTest, ShortOutageOnRightClocksCausesNoRefusal) {
  WrongClockCluster cluster;
  const Moment earlier_moment = cluster.write_twice();
  const Moment moment{cluster.get_wall_time() + 2s, earlier_moment.sequence + 1};
  cluster.cut_all_power();
  cluster.start_nodes(all_nodes);
  EXPECT_OK(cluster.check_resolution(earlier_moment));
  EXPECT_OK(cluster.check_resolution(moment));
}

TEST(WrongClockTest, StartOnTwoClocksThatAreBehindLeavesEarlierTimesExact) {
  for (const bool is_written : {false, true}) {
    WrongClockCluster cluster;
    const Moment earlier_moment = cluster.write_twice();
    const Moment outage_moment{cluster.get_wall_time() + 10s, earlier_moment.sequence + 1};
    cluster.stop_all_nodes();
    cluster.step_clocks({1, 2}, -24h);
    cluster.start_nodes({0, 1, 2});
    if (is_written) cluster.write_twice();
    cluster.start_nodes({3, 4});
    EXPECT_OK(cluster.check_resolution(earlier_moment));
    // The later writes are clamped to the last timestamp before this time.
    EXPECT_OK(is_written ? cluster.check_is_refused(outage_moment)
                         : cluster.check_resolution(outage_moment));
  }
}

TEST(WrongClockTest, ResizeOnTwoWrongClocksCausesNoRefusalForOtherDisks) {
  WrongClockCluster cluster;
  admin::Change creation, resize;
  admin::NewDisk& disk = *creation.mutable_create_disks()->add_disks();
  disk.set_name("b");
  disk.set_size_bytes(mebibyte);
  ASSERT_OK(cluster.run(cluster.apply_change(creation)));
  cluster.stop_all_nodes();
  cluster.step_clocks({1, 2}, 1h);
  cluster.start_nodes({0, 1, 2});
  resize.mutable_resize()->set_name("b");
  resize.mutable_resize()->set_size_bytes(2 * mebibyte);
  ASSERT_OK(cluster.run(cluster.apply_change(resize)));
  cluster.start_nodes({3, 4});
  EXPECT_OK(cluster.check_resolution(cluster.write_twice()));
}

TEST(WrongClockTest, DiskThatIsWrittenOnTwoWrongClocksRefusesTheTimesSinceItsPreviousWrite) {
  WrongClockCluster cluster;
  const uint64_t sequence = cluster.write_twice().sequence + 1;
  const Moment moment{cluster.get_wall_time() + 10s, sequence};
  cluster.stop_all_nodes();
  cluster.step_clocks({1, 2}, -24h);
  cluster.start_nodes({0, 1, 2});
  cluster.write_twice();
  cluster.start_nodes({3, 4});
  EXPECT_OK(cluster.check_is_refused(moment));
}

}  // namespace
}  // namespace varve
