#include "disk/operations/cut.h"

#include "disk/disk_cluster.h"
#include "disk/server/cut_pass.h"
#include "meta/time/clock_errors.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Sequences = std::vector<uint64_t>;

constexpr size_t admin_index = DiskCluster::node_count - 1;

// Has the unowned disks "a", "b" and "c".
class CutCluster : public DiskCluster {
 public:
  explicit CutCluster(uint64_t seed = 1) : DiskCluster(seed) {
    for (const char* name : {"a", "b", "c"}) EXPECT_OK(create_disk(name));
  }

  DiskRecord find_record(std::string name) {
    return run_admin(find_live_or_deleted_disk(get_node(admin_index).get_context().meta, name))
        .value()
        .value;
  }

  Task<Result<Sequences>> start_cut(const std::vector<std::string>& names,
                                    std::optional<WallTime> time = {}) {
    std::vector<DiskRecord> records;
    records.reserve(names.size());
    for (const std::string& name : names) records.push_back(find_record(name));
    return get_sequences(get_node(admin_index).call(get_admin().select_cut(records, time)));
  }

  Result<Sequences> cut(const std::vector<std::string>& names, std::optional<WallTime> time = {}) {
    return run(start_cut(names, time));
  }

  // Sends one pass for the current state of name to node_index, from that node.
  Result<OwnerResponse> send_pass(size_t node_index, DiskId disk_id, bool is_first_pass) {
    OwnerRequest request = make_owner_request(disk_id);
    request.mutable_read_cut()->set_is_first_pass(is_first_pass);
    request.mutable_read_cut()->add_disk_ids(get_value(disk_id));
    SimulatedNode& node = get_node(node_index);
    return run(node.call(call_server_node<OwnerResponse>(node.get_context(), node.get_id(),
                                                         owner_request_method, request, 10s)));
  }

  // Writes to clients in turn, each after the acknowledgement of the previous write.
  Task<> write_in_turn(std::vector<TestClient> clients, size_t& write_count) {
    for (;; ++write_count) {
      const exports::WriteRequest request{.length = 1, .payload = to_bytes("x")};
      EXPECT_OK(co_await submit_and_wait(clients[write_count % clients.size()], request));
    }
  }

 private:
  static Task<Result<Sequences>> get_sequences(Task<Result<std::vector<CutPoint>>> task) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<CutPoint> points, co_await task);
    Sequences sequences;
    for (const CutPoint& point : points) sequences.push_back(get_value(point.sequence));
    co_return sequences;
  }
};

TEST(CutTest, SelectsFoldedAndUnfoldedEntriesOfOwnedUnownedAndDeletedDisks) {
  CutCluster cluster;
  ASSERT_OK(cluster.create_disk("d"));
  const std::vector<std::string> names{"a", "b", "c", "d"};
  std::vector<TestClient> clients;
  clients.reserve(names.size());
  for (const std::string& name : names) clients.push_back(cluster.attach(0, name).value());
  std::vector<WallTime> times{cluster.get_wall_time()};
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(1ms);
    if (round == 2) {
      cluster.detach(clients[2]);
      cluster.detach(clients[3]);
      clients.resize(2);
      ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("d")));
      cluster.run_for(30s);
      ASSERT_EQ(cluster.find_record("c").owner_stream_id(), 0);
    }
    for (const TestClient& client : clients) ASSERT_OK(cluster.write_text(client, "x"));
    times.push_back(cluster.get_wall_time());
  }
  EXPECT_THAT(cluster.cut(names, times[0]).value(), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(cluster.cut(names, times[1]).value(), ElementsAre(1, 1, 1, 1));
  EXPECT_THAT(cluster.cut(names, times[2]).value(), ElementsAre(2, 2, 2, 2));
  EXPECT_THAT(cluster.cut(names, times[3]).value(), ElementsAre(3, 3, 2, 2));
  EXPECT_THAT(cluster.cut(names).value(), ElementsAre(3, 3, 2, 2));
  EXPECT_EQ(cluster.find_record("c").owner_stream_id(), 0);
}

TEST(CutTest, RefusesTimeOutsideTheHistoryOfAnyDisk) {
  CutCluster cluster;
  const TestClient client = cluster.attach(0, "a").value();
  const WallTime time = cluster.get_wall_time();
  ASSERT_OK(cluster.create_disk("late"));
  const Status early = cluster.cut({"a", "late"}, time).status();
  EXPECT_EQ(early.code(), StatusCode::kOutOfRange);
  EXPECT_THAT(early.message(), HasSubstr("'late'"));

  const WallTime future_time = cluster.get_wall_time() + 900ms;
  for (const char* name : {"a", "b"})
    EXPECT_EQ(cluster.cut({name}, future_time).status().code(), StatusCode::kOutOfRange);
  ASSERT_OK(cluster.write_text(client, "x"));
  EXPECT_LT(cluster.run_admin(cluster.get_admin().describe_disk("a"))->last_timestamp, future_time);
}

TEST(CutTest, RefusesTimeThatIsAmbiguousForOneDisk) {
  CutCluster cluster;
  const TestClient client = cluster.attach(0, "a").value();
  const WallTime time = cluster.get_wall_time();
  ASSERT_OK(cluster.write_text(client, "x"));
  meta::ClockErrorRecord errors;
  meta::ClockErrorPeriod& period = *errors.add_periods();
  period.set_first_time_ns(time.time_since_epoch().count());
  period.set_last_time_ns((time + 10s).time_since_epoch().count());
  period.set_min_error_ns(-Duration(5s).count());
  period.set_is_closed(true);
  cluster.get_etcd().put(meta::clock_errors_key, errors.SerializeAsString());
  EXPECT_THAT(cluster.cut({"b", "a"}, time).status().message(),
              HasSubstr("ambiguous in the history of 'a'"));
  EXPECT_OK(cluster.cut({"b", "c"}, time));
}

// Without floors, so it holds for any clients.
TEST(CutTest, CurrentStateIsAPrefixOfRunningWrites) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    CutCluster cluster(seed);
    cluster.get_node(0).set_cluster_time_offset(1h);
    size_t write_count = 0;
    TaskGroup writer;
    writer.spawn(
        cluster.write_in_turn({cluster.attach(0, "a").value(), cluster.attach(1, "b").value(),
                               cluster.attach(1, "c").value()},
                              write_count));
    for (int index = 0; index < 20; ++index) {
      const size_t acknowledged_count = write_count;
      const Sequences sequences = cluster.cut({"a", "b", "c"}).value();
      const uint64_t total = sequences[0] + sequences[1] + sequences[2];
      ASSERT_GE(total, acknowledged_count);
      ASSERT_THAT(sequences, ElementsAre((total + 2) / 3, (total + 1) / 3, total / 3));
      cluster.run_for(10ms);
      ASSERT_GT(write_count, acknowledged_count) << "the second pass has not released the writes";
    }
  }
}

TEST(CutTest, OwnerWithLaggingClockAddsNoEntryToATimeThatWasCut) {
  CutCluster cluster;
  cluster.run_for(1s);
  cluster.get_node(0).set_cluster_time_offset(-500ms);
  size_t write_count = 0;
  TaskGroup writer;
  writer.spawn(cluster.write_in_turn({cluster.attach(0, "a").value()}, write_count));
  cluster.run_for(100ms);
  const WallTime time = cluster.get_wall_time();
  const Sequences sequences = cluster.cut({"a"}, time).value();
  EXPECT_LT(cluster.get_wall_time(), time + 400ms);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.cut({"a"}, time).value(), sequences);
}

TEST(CutTest, HoldEndsWithoutASecondPass) {
  CutCluster cluster;
  const TestClient client = cluster.attach(0, "a").value();
  const Duration start_time = cluster.get_time();
  ASSERT_OK(cluster.send_pass(0, client.get_attachment().get_info().disk_id, true));
  ASSERT_OK(cluster.write_text(client, "x"));
  EXPECT_GT(cluster.get_time() - start_time, max_cut_hold_duration - 10ms);
  EXPECT_LT(cluster.get_time() - start_time, max_cut_hold_duration + 100ms);
}

TEST(CutTest, TakesOverTheDisksOfAFailedOwner) {
  CutCluster cluster;
  for (const char* name : {"a", "b", "c"})
    ASSERT_OK(cluster.write_text(cluster.attach(0, name).value(), "x"));
  const WallTime time = cluster.get_wall_time();
  cluster.get_host(0).cut_power();
  EXPECT_THAT(cluster.cut({"a", "b", "c"}, time).value(), ElementsAre(1, 1, 1));
  EXPECT_THAT(cluster.cut({"a", "b", "c"}).value(), ElementsAre(1, 1, 1));
}

TEST(CutTest, SecondPassFindsAWriteThatTheFirstMissed) {
  expect_rule_is_necessary("disk.cut_reads_twice", "lacks the earlier write", []() -> Status {
    CutCluster cluster;
    const TestClient later_client = cluster.attach(1, "b").value();
    Task<Result<Sequences>> cut = cluster.start_cut({"a", "b"});
    // The store serves the head of "a" from another node meanwhile.
    const auto block =
        cluster.get_network().block_one_way(cluster.get_host(admin_index), cluster.get_host(1));
    std::optional<Result<Sequences>> result;
    Condition is_done;
    TaskGroup tasks;
    tasks.spawn(store_result(std::move(cut), result, is_done));
    cluster.run_for(100ms);
    VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.attach(0, "a").value(), "earlier"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(later_client, "later"));
    cluster.get_network().unblock(block);
    if (!cluster.run_until([&] { return result.has_value(); })) return absl::UnknownError("no cut");
    VARVE_RETURN_IF_ERROR(result->status());
    return **result == Sequences{1, 1} ? Status() : absl::DataLossError("lacks the earlier write");
  });
}

TEST(CutTest, FormerOwnerAnswersNoPass) {
  expect_rule_is_necessary(
      "disk.owner_request_needs_confirmation", "stale sequence", []() -> Status {
        CutCluster cluster;
        const DiskId disk_id = cluster.attach(0, "a")->get_attachment().get_info().disk_id;
        const Duration pause_time = cluster.get_time();
        cluster.get_host(0).pause();
        cluster.get_network().isolate(cluster.get_host(0));
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.attach(1, "a").value(), "x"));
        cluster.get_host(0).rewind_monotonic_clock(cluster.get_time() - pause_time);
        cluster.get_host(0).resume();
        for (const bool is_first_pass : {true, false}) {
          if (cluster.send_pass(0, disk_id, is_first_pass).ok())
            return absl::DataLossError("the former owner has returned a stale sequence");
        }
        return {};
      });
}

}  // namespace
}  // namespace varve::disk
