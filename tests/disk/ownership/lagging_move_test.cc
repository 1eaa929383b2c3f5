// Moves of a disk whose server thread folds slowly.

#include "disk/delayed_store_client.h"
#include "disk/disk_cluster.h"
#include "runtime/combinators.h"
#include "support/discard_result.h"

namespace varve::disk {
namespace {

constexpr Duration max_stall = 1s;
constexpr Duration fold_duration = 4s;

// Node 0 owns "moved". Each of the first owner_count nodes owns one other disk.
class LaggingCluster : public DiskCluster {
 public:
  static constexpr size_t owner_count = 3;

  LaggingCluster() {
    EXPECT_OK(create_disk("moved"));
    client_ = attach(0, "moved").value();
    for (size_t index = 0; index < owner_count; ++index) {
      const std::string name = fmt::format("other{}", index);
      EXPECT_OK(create_disk(name));
      other_clients_.push_back(attach(index, name).value());
      dynamic_cast<DelayedStoreClient&>(get_store(index)).delay_large_puts(2, fold_duration);
    }
    run_for(1s);
  }

  // The next fold of the node then has a delayed put.
  Status add_backlog(size_t node_index) {
    return write_text(other_clients_[node_index], create_block() + create_block());
  }

  Status start_slow_fold(size_t node_index) {
    VARVE_RETURN_IF_ERROR(add_backlog(node_index));
    tasks_.spawn(discard_result(
        get_node(4).call(get_admin().resolve_range(fmt::format("other{}", node_index), {}))));
    run_for(100ms);
    return {};
  }

  Status write_block(bool has_reference) {
    const std::string text = create_block();
    const Buffer reference = has_reference ? store_text(client_, text) : Buffer();
    const Duration start_time = get_time();
    const Status status = write_reference(client_, text, reference);
    longest_stall = std::max(longest_stall, get_time() - start_time);
    if (status.ok()) {
      states_.push_back(text);
    } else {
      unacknowledged_text_ = text;
    }
    return status;
  }

  // The client writes until the disk leaves, and then attaches to the destination.
  Status move_disk(size_t node_index, bool is_writing = false) {
    std::optional<Status> status;
    Condition has_status;
    TaskGroup move;
    move.spawn(store_result(
        get_node(4).call(get_admin().move_disk("moved", get_node(node_index).get_id())), status,
        has_status));
    while (is_writing && !status) {
      VARVE_RETURN_IF_ERROR(add_backlog(client_.node_index));
      if (!write_block(/*has_reference=*/true).ok()) break;
      run_for(100ms);
    }
    const Duration start_time = get_time();
    if (!run_until([&] { return status.has_value(); }, 2min))
      return absl::DeadlineExceededError("the move has not ended");
    VARVE_RETURN_IF_ERROR(*status);
    VARVE_ASSIGN_OR_RETURN(client_, attach(node_index, "moved"));
    longest_stall = std::max(longest_stall, get_time() - start_time);
    // A write that was in flight when the disk left may have been applied.
    if (const auto text = std::exchange(unacknowledged_text_, std::nullopt);
        text && read_text(client_, 0, block_size).value_or("") == *text) {
      states_.push_back(*text);
    }
    return {};
  }

  // Checks the disk and its history after the loss of its owner.
  Status check_after_takeover() {
    get_host(client_.node_index).kill();
    VARVE_RETURN_IF_ERROR(check_contents(3, "moved", states_.back()));
    EXPECT_EQ(get_last_sequence("moved").value(), SequenceNumber{states_.size()});
    for (size_t index = 0; index < states_.size(); index += 1 + states_.size() / 16)
      VARVE_RETURN_IF_ERROR(check_contents(3, fmt::format("moved@{}", index + 1), states_[index]));
    return {};
  }

  size_t get_owner_index() const { return client_.node_index; }

  Duration longest_stall{};

 private:
  std::string create_block() {
    return fmt::format("{:<{}}", ++block_count_, static_cast<size_t>(block_size));
  }

  TestClient client_;
  std::vector<TestClient> other_clients_;
  std::vector<std::string> states_;
  std::optional<std::string> unacknowledged_text_;
  uint64_t block_count_ = 0;
  TaskGroup tasks_;
};

// The fold that is running at the return has a head of the disk, which lacks the second write.
TEST(LaggingMoveTest, DiskReturnsBeforeTheFoldOfItsFormerEntries) {
  expect_rule_is_necessary("disk.returned_disk_keeps_its_head", "differs from the expected", [] {
    LaggingCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_block(/*has_reference=*/false));
    VARVE_RETURN_IF_ERROR(cluster.start_slow_fold(0));
    VARVE_RETURN_IF_ERROR(cluster.move_disk(3));
    VARVE_RETURN_IF_ERROR(cluster.write_block(/*has_reference=*/false));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("moved"));
    VARVE_RETURN_IF_ERROR(cluster.move_disk(0));
    EXPECT_LT(cluster.longest_stall, max_stall);
    cluster.run_for(fold_duration + 1s);
    return cluster.check_after_takeover();
  });
}

TEST(LaggingMoveTest, DiskWritesWhileItsReferencesAreFolded) {
  LaggingCluster cluster;
  ASSERT_OK(cluster.write_block(/*has_reference=*/true));
  ASSERT_OK(cluster.move_disk(1, /*is_writing=*/true));
  EXPECT_LT(cluster.longest_stall, max_stall);
  for (int cycle_index = 0; cycle_index < 2; ++cycle_index) ASSERT_OK(cluster.collect_garbage());
  EXPECT_OK(cluster.check_after_takeover());
}

TEST(LaggingMoveTest, MoveSucceedsAfterAFoldThatOutlastsItsTimeout) {
  LaggingCluster cluster;
  ASSERT_OK(cluster.write_block(/*has_reference=*/true));
  ASSERT_OK(cluster.add_backlog(0));
  dynamic_cast<DelayedStoreClient&>(cluster.get_store(0))
      .delay_next_put(store::ObjectClass::block, DiskServerOptions().operation_timeout);
  ASSERT_OK(cluster.move_disk(1));
  EXPECT_OK(cluster.check_after_takeover());
}

TEST(LaggingMoveTest, RandomMovesNeitherStallNorLoseAWrite) {
  LaggingCluster cluster;
  simulator::Random& random = cluster.get_random();
  ASSERT_OK(cluster.write_block(/*has_reference=*/false));
  for (int step_index = 0; step_index < 40; ++step_index) {
    const size_t owner_index = cluster.get_owner_index();
    if (random.draw_between(0, 1) == 0) ASSERT_OK(cluster.start_slow_fold(owner_index));
    const bool has_reference = random.draw_between(0, 5) == 0;
    if (has_reference || random.draw_between(0, 3) > 0)
      ASSERT_OK(cluster.write_block(has_reference));
    cluster.run_for(Duration(100ms) * random.draw_between(0, 10));
    const size_t destination_index =
        (owner_index + random.draw_between(1, 2)) % LaggingCluster::owner_count;
    ASSERT_OK(cluster.move_disk(destination_index, /*is_writing=*/has_reference));
    ASSERT_LT(cluster.longest_stall, max_stall) << "step_index=" << step_index;
    if (random.draw_between(0, 9) == 0) ASSERT_OK(cluster.collect_garbage());
  }
  EXPECT_OK(cluster.check_after_takeover());
}

}  // namespace
}  // namespace varve::disk
