#include <absl/strings/numbers.h>

#include "disk/delayed_store_client.h"
#include "disk/disk_cluster.h"
#include "health/successors.h"
#include "meta/gc_epoch.h"

namespace varve::disk {
namespace {

// Folding a full backlog takes about 20 s, as it does with the default bound at 25 MB/s.
constexpr uint64_t max_unfolded_bytes = 32 * mebibyte;
constexpr uint64_t store_bytes_per_second = 3 * mebibyte / 2;
constexpr Duration max_quiet_stall = 500ms;
constexpr Duration max_busy_stall = 5s;

// A client with one write in flight. Each write fills the start of its disk with a new byte.
struct Writer {
  std::string disk_name;
  bool is_busy = false;
  TestClient client;
  uint64_t write_count = 0;
  WallTime last_reply_time;
  Duration longest_stall{};
  std::optional<TaskGroup> task;

  // A busy disk offers 6 MiB/s, which is still within the guaranteed rate.
  uint64_t get_write_size() const { return is_busy ? 8 * block_size : block_size; }
  Duration get_write_interval() const { return is_busy ? 5ms : 200ms; }
  std::string make_payload(uint64_t write_number) const {
    return std::string(get_write_size(), static_cast<char>(1 + write_number % 255));
  }
};

// Runs busy and quiet disks on nodes whose folds are the bottleneck.
class OverloadedCluster : public DiskCluster {
 public:
  OverloadedCluster()
      : DiskCluster(1, {.fold_threshold_bytes = max_unfolded_bytes / 8,
                        .max_unfolded_bytes = max_unfolded_bytes}) {
    for (size_t node_index = 0; node_index < node_count; ++node_index)
      get_slow_store(node_index).limit_block_rate(store_bytes_per_second);
  }

  DelayedStoreClient& get_slow_store(size_t node_index) {
    return dynamic_cast<DelayedStoreClient&>(get_store(node_index));
  }

  // Adds busy_count busy disks and a quiet one.
  Status add_writers(size_t node_index, size_t busy_count) {
    for (size_t index = 0; index <= busy_count; ++index) {
      Writer& writer = writers_.emplace_back();
      writer.disk_name = fmt::format("disk{}", writers_.size());
      writer.is_busy = index < busy_count;
      VARVE_RETURN_IF_ERROR(create_disk(writer.disk_name));
      writer.last_reply_time = get_wall_time();
      VARVE_RETURN_IF_ERROR(start_writer(writer, node_index));
    }
    return {};
  }

  // Kills the node at node_index, and resumes all its disks at successor_index.
  Status fail_over(size_t node_index, size_t successor_index) {
    for (Writer& writer : writers_) {
      if (writer.client.node_index == node_index) writer.task.reset();
    }
    get_host(node_index).kill();
    for (Writer& writer : writers_) {
      if (writer.client.node_index == node_index)
        VARVE_RETURN_IF_ERROR(start_writer(writer, successor_index));
    }
    return {};
  }

  // Recovered entries count with their size in the log, which is negligible for these payloads.
  uint64_t get_unfolded_bytes(size_t node_index) {
    return run(get_node(node_index).call(get_service(node_index).get_status())).unfolded_bytes;
  }

  ThreadLoad get_thread_load(size_t node_index) {
    return run_admin(call_server_node<LoadResponse>(get_node(node_count - 1).get_context(),
                                                    get_node(node_index).get_id(), load_method,
                                                    LoadRequest(), 1s))
        .value()
        .threads(0);
  }

  // Returns the bytes that were acknowledged during duration.
  uint64_t measure_written_bytes(Duration duration) {
    const uint64_t initial_bytes = written_bytes_;
    run_for(duration);
    return written_bytes_ - initial_bytes;
  }

  Status check_stalls(Duration busy_limit = max_busy_stall) {
    for (const Writer& writer : writers_) {
      const Duration stall =
          std::max(writer.longest_stall, get_wall_time() - writer.last_reply_time);
      if (stall > (writer.is_busy ? busy_limit : max_quiet_stall)) {
        return make_error(StatusCode::kInternal, "{} {} stalled for stall_ms={}",
                          writer.is_busy ? "busy" : "quiet", writer.disk_name, stall / 1ms);
      }
    }
    return {};
  }

  void stop_writers() { is_stopping_ = true; }

  // Stops the writers, folds everything, and reads each disk's last acknowledged write.
  Status check_last_writes() {
    stop_writers();
    run_for(60s);
    for (Writer& writer : writers_) {
      if (get_unfolded_bytes(writer.client.node_index) > 0)
        return absl::InternalError("the backlog has not drained");
      VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, get_last_sequence(writer.disk_name));
      VARVE_RETURN_IF_ERROR(check_contents(2, fmt::format("{}@{}", writer.disk_name, sequence),
                                           writer.make_payload(writer.write_count - 1)));
    }
    return {};
  }

 private:
  Status start_writer(Writer& writer, size_t node_index) {
    VARVE_ASSIGN_OR_RETURN(writer.client, attach(node_index, writer.disk_name));
    writer.task.emplace().spawn(write_repeatedly(writer));
    return {};
  }

  Task<> write_repeatedly(Writer& writer) {
    const TestClient client = writer.client;
    while (!is_stopping_) {
      const std::string payload = writer.make_payload(writer.write_count);
      const exports::WriteRequest request{.length = static_cast<uint32_t>(payload.size()),
                                          .payload = to_bytes(payload)};
      if (!(co_await submit_and_wait(client, request)).ok()) co_return;
      ++writer.write_count;
      written_bytes_ += payload.size();
      writer.longest_stall =
          std::max(writer.longest_stall, get_wall_time() - writer.last_reply_time);
      // The interval is the client's own, so it is no part of a stall.
      writer.last_reply_time = get_wall_time() + writer.get_write_interval();
      co_await sleep_for(writer.get_write_interval());
    }
  }

  bool is_stopping_ = false;
  uint64_t written_bytes_ = 0;
  std::deque<Writer> writers_;
};

// The busy disks are within their guaranteed rate too, so they compete for the reserve.
TEST(PacingTest, QuietDiskPassesBusyOnesWhileNothingIsFolded) {
  expect_rule_is_necessary("disk.reserve_is_shared", "quiet disk. stalled", []() -> Status {
    OverloadedCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.add_writers(0, 4));
    cluster.run_for(1s);
    cluster.get_etcd().get_options().is_available = false;
    cluster.run_for(15s);
    return cluster.check_stalls(Duration::max());
  });
}

TEST(PacingTest, QuietDiskContinuesWhileBusyOnesWaitForSpace) {
  expect_rule_is_necessary(
      "disk.quiet_disk_passes_wait_for_space", "quiet disk. stalled", []() -> Status {
        OverloadedCluster cluster;
        VARVE_RETURN_IF_ERROR(cluster.add_writers(0, 4));
        cluster.run_for(1s);
        cluster.get_slow_store(0).start_wait_for_space();
        EXPECT_LE(cluster.measure_written_bytes(5s), max_unfolded_bytes / 16 + 5 * 8 * block_size);
        return cluster.check_stalls(Duration::max());
      });
}

// A fold reports no progress while it stores its metadata.
TEST(PacingTest, BusyDisksContinueThroughAPauseOfTheFold) {
  expect_rule_is_necessary("disk.writes_are_paced", "busy disk. stalled", []() -> Status {
    OverloadedCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.add_writers(0, 4));
    cluster.run_for(15s);
    cluster.get_slow_store(0).delay_next_put(store::ObjectClass::metadata, 8s);
    cluster.run_for(20s);
    return cluster.check_stalls();
  });
}

TEST(PacingTest, WritesSettleAtTheRateOfTheFold) {
  OverloadedCluster cluster;
  ASSERT_OK(cluster.add_writers(0, 4));
  cluster.run_for(20s);
  const uint64_t written_bytes = cluster.measure_written_bytes(20s);
  EXPECT_NEAR(static_cast<double>(written_bytes) / (20 * store_bytes_per_second), 1, 0.1);
  EXPECT_TRUE(cluster.get_thread_load(0).is_congested());
}

// Two nodes are overloaded, and one takes over all disks of the other.
Status fail_over_at_bound(OverloadedCluster& cluster) {
  VARVE_RETURN_IF_ERROR(cluster.add_writers(0, 4));
  VARVE_RETURN_IF_ERROR(cluster.add_writers(1, 4));
  cluster.run_for(20s);
  if (cluster.get_unfolded_bytes(0) < max_unfolded_bytes / 2)
    return absl::InternalError("the node that fails is not overloaded");
  return cluster.fail_over(0, 1);
}

TEST(PacingTest, TakeoverAtTheBoundStallsNoDiskAndKeepsTheBound) {
  expect_rule_is_necessary("disk.takeover_leaves_backlog_space", "stalled", []() -> Status {
    OverloadedCluster cluster;
    VARVE_RETURN_IF_ERROR(fail_over_at_bound(cluster));
    for (Duration time{}; time < 40s; time += 100ms) {
      cluster.run_for(100ms);
      if (cluster.get_unfolded_bytes(1) > max_unfolded_bytes)
        return absl::InternalError("the backlog exceeds max_unfolded_bytes");
    }
    VARVE_RETURN_IF_ERROR(cluster.check_stalls());
    return cluster.check_last_writes();
  });
}

TEST(PacingTest, WritesKeepAShareOfTheFoldAfterATakeover) {
  const auto run_scenario = []() -> Status {
    OverloadedCluster cluster;
    VARVE_RETURN_IF_ERROR(fail_over_at_bound(cluster));
    constexpr Duration period = 5s;
    for (Duration time{}; time < 40s; time += period) {
      const uint64_t bytes_per_second = cluster.measure_written_bytes(period) / (period / 1s);
      if (bytes_per_second < store_bytes_per_second / 4) {
        return make_error(StatusCode::kInternal, "writes fell to bytes_per_second={} after {} s",
                          bytes_per_second, time / 1s);
      }
    }
    return {};
  };
  expect_rule_is_necessary("disk.fold_shares_with_recovered_entries", "writes fell", run_scenario);
}

TEST(PacingTest, BusyDisksContinueWhileAFoldPutsItsBlocksAgain) {
  expect_rule_is_necessary("disk.slow_fold_shortens_cut", "busy disk. stalled", []() -> Status {
    OverloadedCluster cluster;
    VARVE_RETURN_IF_ERROR(fail_over_at_bound(cluster));
    cluster.get_slow_store(1).rewrite_at_next_retention();
    cluster.get_etcd().put(meta::gc_epoch_key, "");
    cluster.run_for(30s);
    return cluster.check_stalls();
  });
}

// Node 0 fails with 2.5 MiB unfolded on each of eight disks, and with one write on a ninth. Those
// fit in the backlog without any progress of the first fold, whose size is random.
TEST(PacingTest, LargeBacklogsOfOneGatewaySpreadOverTheSuccessors) {
  OverloadedCluster cluster;
  cluster.get_slow_store(0).delay_next_put(store::ObjectClass::metadata, 1h);
  const std::string text(32 * block_size, 't');
  std::vector<exports::AttachRequest> resumptions;
  for (const uint64_t write_count : {1, 20, 20, 20, 20, 20, 20, 20, 20}) {
    const std::string name = fmt::format("disk{}", resumptions.size());
    NewDisk disk = DiskCluster::make_new_disk(name, test_disk_size);
    // Consecutive ids assign two large backlogs to each successor.
    disk.id = DiskId{1 + resumptions.size()};
    ASSERT_OK(cluster.run_admin(cluster.get_admin().create_disk(std::move(disk))));
    const TestClient client =
        cluster.attach(0, {.export_name = name, .is_resumable = true}).value();
    for (uint64_t number = 1; number <= write_count; ++number)
      ASSERT_OK(cluster.write_text(client, text, number));
    const exports::ExportInfo& info = client.get_attachment().get_info();
    resumptions.push_back({.export_name = info.canonical_name,
                           .is_resumable = true,
                           .resumed_disk_id = info.disk_id,
                           .resumed_session_id = info.session_id,
                           .resumption_secret = info.resumption_secret});
  }
  cluster.get_host(0).kill();
  ASSERT_OK(cluster.attach(1, resumptions.front()));
  std::set<size_t> owner_indexes;
  bool has_repeated_resumption = false;
  for (const exports::AttachRequest& resumption : std::span(resumptions).subspan(1)) {
    Result<TestClient> client = cluster.attach(1, resumption);
    // A gateway that the other successor fails returns to the first.
    if (!client.ok() && !std::exchange(has_repeated_resumption, true)) {
      client = cluster.attach(1, resumption);
    } else if (size_t node_id = 0; !client.ok()) {
      ASSERT_TRUE(absl::SimpleAtoi(client.status().message().substr(5, 1), &node_id))
          << client.status();
      client = cluster.attach(node_id - 1, resumption);
    }
    ASSERT_OK(client);
    EXPECT_EQ(cluster.read_text(*client, 0, text.size()).value_or(""), text);
    owner_indexes.insert(client->node_index);
  }
  EXPECT_TRUE(has_repeated_resumption);
  EXPECT_EQ(owner_indexes.size(), health::successor_count);
}

// The balancer moves no disk onto a thread that lags.
TEST(PacingTest, IdleSuccessorOfALargeBacklogReportsItsLag) {
  OverloadedCluster cluster;
  ASSERT_OK(cluster.add_writers(0, 4));
  cluster.run_for(20s);
  ASSERT_OK(cluster.fail_over(0, 1));
  cluster.stop_writers();
  cluster.run_for(5s);
  EXPECT_LT(cluster.get_unfolded_bytes(1), max_unfolded_bytes / 4);
  EXPECT_TRUE(cluster.get_thread_load(1).is_lagging());
}

}  // namespace
}  // namespace varve::disk
