#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

const std::string replayed_text(block_size, 'r');

Status create_source_and_target(DiskCluster& cluster) {
  for (const char* name : {"source", "target"}) VARVE_RETURN_IF_ERROR(cluster.create_disk(name));
  VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(0, "source"));
  return cluster.write_text(client, replayed_text);
}

TEST(ReplayTest, FencesTheWritersOfItsTarget) {
  expect_rule_is_necessary(
      "disk.replay_fences_attachments", "wrote over the replay", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(create_source_and_target(cluster));
        VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(1, "target"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(client, "before"));
        VARVE_RETURN_IF_ERROR(
            cluster.run_admin(cluster.get_admin().replay_entries("source", {}, "target", true)));
        if (cluster.write_text(client, "after").ok())
          return absl::DataLossError("an earlier attachment wrote over the replay");
        return cluster.check_contents(1, "target", replayed_text);
      });
}

TEST(ReplayTest, WaitsForBlocksWhoseNodesAreUnreachable) {
  DiskCluster cluster(1, {}, /*cache_bytes=*/block_size);
  for (const char* name : {"source", "target"}) ASSERT_OK(cluster.create_disk(name));
  std::string text;
  for (char letter = 'A'; letter <= 'z'; ++letter) text.append(block_size, letter);
  ASSERT_OK(cluster.write_text(cluster.attach(1, "source").value(), text));
  ASSERT_OK(cluster.attach(1, "target"));
  const auto replay = [&] {
    return cluster.get_admin().replay_entries("source", {}, "target", true);
  };
  // The owner then has the source's history in its cache.
  ASSERT_OK(cluster.run_admin(replay()));
  for (const size_t index : {0, 2, 3}) cluster.get_host(index).pause();
  std::optional<Result<SequenceNumber>> result;
  Condition has_result;
  TaskGroup tasks;
  tasks.spawn(store_result(cluster.get_node(4).call(replay()), result, has_result));
  cluster.run_for(15s);
  for (const size_t index : {0, 2, 3}) cluster.get_host(index).resume();
  cluster.run_until([&] { return result.has_value(); });
  ASSERT_OK(result.value());
  EXPECT_EQ(cluster.get_last_sequence("target").value(), SequenceNumber{2});
  EXPECT_OK(cluster.check_contents(1, "target", text));
}

TEST(ReplayTest, StopsIfAClientWritesBetweenItsSteps) {
  expect_rule_is_necessary(
      "disk.replay_is_contiguous", "interleaved with the replay", []() -> Status {
        DiskCluster cluster;
        VARVE_RETURN_IF_ERROR(create_source_and_target(cluster));
        // Each replay doubles the source, to the 32,768 entries of two steps.
        for (int count = 0; count < 15; ++count)
          VARVE_RETURN_IF_ERROR(
              cluster.run_admin(cluster.get_admin().replay_entries("source", {}, "source", true)));
        VARVE_ASSIGN_OR_RETURN(const TestClient observer, cluster.attach(1, "target"));
        std::optional<Result<SequenceNumber>> result;
        Condition has_result;
        TaskGroup tasks;
        tasks.spawn(store_result(
            cluster.get_node(3).call(cluster.get_admin(3).replay_entries("source", {}, "target")),
            result, has_result));
        cluster.run_until(
            [&] { return observer.get_attachment().get_durable_sequence() > SequenceNumber{}; });
        cluster.get_host(3).pause();
        VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(1, "target"));
        VARVE_RETURN_IF_ERROR(cluster.write_text(client, "between"));
        cluster.get_host(3).resume();
        cluster.run_until([&] { return result.has_value(); });
        if (result.value().ok())
          return absl::DataLossError("a write is interleaved with the replay");
        EXPECT_THAT(result->status().ToString(),
                    testing::HasSubstr("varve disk restore target --sequence 0 --in-place"));
        return cluster.check_contents(1, "target", "between");
      });
}

}  // namespace
}  // namespace varve::disk
