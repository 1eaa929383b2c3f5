#include <gmock/gmock.h>

#include "control/admin_conversions.h"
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
  WrongClockCluster() : NodeCluster(1, 5) {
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

}  // namespace
}  // namespace varve
