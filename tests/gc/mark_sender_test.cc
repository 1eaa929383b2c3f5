#include "gc/mark_sender.h"

#include <set>

#include "history_model/model_disk.h"
#include "store/mark.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

// A subscriber to the even partitions, which can refuse its first batch.
struct MarkSenderHarness {
  MarkSenderHarness() {
    options.marks_per_batch = 100;
    EXPECT_OK(cluster.run(cluster.start_stopped_nodes()));
    rpc::RpcServer& server = cluster.get_node(1).get_rpc_server();
    server.register_message_handler<GcMarkBatch>(
        add_marks_method, [this](GcMarkBatch batch) -> Task<Result<GcEmpty>> {
          if (std::exchange(refuses_batch, false)) co_return absl::DeadlineExceededError("late");
          for (const uint64_t mark : batch.marks()) received_marks.insert(store::Mark{mark});
          co_return GcEmpty();
        });
    server.register_message_handler<GcEndMarker>(
        finish_task_method, [this](GcEndMarker /*marker*/) -> Task<Result<GcEmpty>> {
          marks_at_end_marker = received_marks;
          co_return GcEmpty();
        });
    request.set_epoch(9);
    GcSubscription& subscription = *request.add_subscriptions();
    subscription.set_address(cluster.get_node(1).get_address());
    for (store::PartitionIndex index = 0; index < store::partition_count; index += 2) {
      subscription.add_partitions(index);
    }
  }

  Task<GcTaskResponse> send_marks() {
    MarkSender sender(cluster.get_node(0).get_context().rpc, options, request);
    for (uint64_t id = 1; id <= 1000; ++id) {
      const Hash hash = history::get_model_hash(id);
      if (store::get_partition(hash) % 2 == 0)
        expected_marks.insert(store::compute_mark(hash, GcEpoch{9}));
      sender.add_mark(hash);
      co_await sender.flush_if_full();
    }
    co_return co_await sender.finish();
  }
  GcTaskResponse run_mark_task() { return cluster.run(cluster.get_node(0).call(send_marks())); }

  GcOptions options;
  GcTaskRequest request;
  bool refuses_batch = false;
  std::set<store::Mark> expected_marks;
  std::set<store::Mark> received_marks;
  std::optional<std::set<store::Mark>> marks_at_end_marker;
  SimulatedCluster cluster{1, 2};
};

TEST(MarkSenderTest, SendsTheSubscribedMarksBeforeTheEndMarkerAtTheLimitedRate) {
  MarkSenderHarness harness;
  harness.options.max_marks_per_second = 100;
  const Duration start_time = harness.cluster.get_time();
  EXPECT_EQ(harness.run_mark_task().mark_count(), 1000);
  EXPECT_EQ(harness.marks_at_end_marker, harness.expected_marks);
  EXPECT_GE(harness.cluster.get_time() - start_time, 8s);  // The last batch is not delayed.
}

TEST(MarkSenderTest, WithholdsTheEndMarkerAfterALostBatch) {
  expect_rule_is_necessary("gc.end_marker_follows_all_marks", "would sweep", []() -> Status {
    MarkSenderHarness harness;
    harness.refuses_batch = true;
    const GcTaskResponse response = harness.run_mark_task();
    if (!harness.marks_at_end_marker && response.failed_addresses_size() == 1) return {};
    return absl::InternalError("the subscriber would sweep without the marks of the lost batch");
  });
}

}  // namespace
}  // namespace varve::gc
