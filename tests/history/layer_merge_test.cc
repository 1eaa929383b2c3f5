#include "history_model/history_harness.h"

namespace varve::history {
namespace {

class LayerMergeTest : public testing::Test, public HistoryHarness {
 protected:
  // Writes one layer of blocks that no other call with another layer_index writes.
  void write_layer(ModelDisk& disk, uint64_t layer_index) {
    write_blocks(disk, 40 * layer_index, 40);
    ASSERT_OK(run_maintenance(disk));
  }
};

TEST(LayerMergeRuleTest, AMergeThatARestoreOvertakesIsNotInstalled) {
  expect_rule_is_necessary(
      "history.merge_inputs_in_stack", "a hash differs from the model", []() -> Status {
        HistoryHarness harness;
        ModelDisk& disk = harness.create_disk(64);
        for (int count = 0; count < 3; ++count) harness.write_blocks(disk, 0, 50);
        VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));
        const MergePlan plan = disk.get_history().plan_merge().value();
        disk.add_restore(harness.now.wall_time, SequenceNumber{1});
        VARVE_RETURN_IF_ERROR(harness.fold_entries(disk));

        HistoryChange change{.now = harness.now, .retention = {harness.retention}};
        VARVE_ASSIGN_OR_RETURN(change.merge,
                               harness.run(merge_layers(harness.context, plan, harness.writer)));
        VARVE_ASSIGN_OR_RETURN(
            const HistoryUpdate update,
            harness.run(disk.get_history().prepare_update(change, harness.writer)));
        VARVE_RETURN_IF_ERROR(harness.run(harness.writer.flush()));
        return harness.run(
            disk.verify_map(BlockMap(harness.context, update.stack), SequenceNumber{4}));
      });
}

TEST(InstallMergeTest, AMergeWithoutZeroExtentsIsInstalledOnlyAtTheBottom) {
  const auto create_layer = [](uint64_t id) {
    return LayerReference{.tree = {.root = {.hash = get_model_hash(id)}}};
  };
  const MergeResult merge{{{create_layer(1), create_layer(2)}, true, {}}, {create_layer(9)}};
  std::vector layers{create_layer(1), create_layer(2), create_layer(3)};
  install_merge(merge, layers);
  EXPECT_EQ(layers.size(), 3);
  layers = {create_layer(3), create_layer(1), create_layer(2)};
  install_merge(merge, layers);
  EXPECT_EQ(layers, (std::vector{create_layer(3), create_layer(9)}));
}

TEST(MergePolicyTest, ChoosesTheLongestRunOfSimilarSizes) {
  const uint64_t sizes[] = {10, 1000, 900, 1100, 1000, 100'000, 10'000'000};
  const IndexRange range = choose_merge_range(sizes);
  EXPECT_LE(range.first_index, 1);
  EXPECT_EQ(range.first_index + range.count, 5);
}

TEST_F(LayerMergeTest, NewLayersAreReadAndMergedWithoutTheStore) {
  ModelDisk& disk = create_disk(64);
  for (int count = 0; count < 3; ++count) write_blocks(disk, 0, 50);
  ASSERT_OK(fold_entries(disk));
  const MergePlan plan = disk.get_history().plan_merge().value();
  store.counters = {};
  ASSERT_OK(run(disk.get_history().get_block_map().get_hashes(0, 64)));
  ASSERT_OK(run(merge_layers(context, plan, writer)));
  EXPECT_EQ(store.counters.get_call_count, 0);
}

TEST_F(LayerMergeTest, StacksStayShallowThroughClonesImagesAndRestores) {
  ModelDisk* disk = &create_disk(4000);
  for (uint64_t layer_index = 0; layer_index < 100; ++layer_index) {
    write_layer(*disk, layer_index);
    ASSERT_LE(get_layers(*disk).size(), 12) << "layer_index=" << layer_index;
    write_blocks(*disk, layer_index, 1);
    ASSERT_OK(fold_entries(*disk));
    const SequenceNumber last_sequence = disk->get_head().last_sequence;
    if (layer_index % 2 == 0) {
      disk->add_restore(now.wall_time, last_sequence);
    } else {
      disk = &create_clone(*disk, last_sequence, DiskId{layer_index % 10 == 9 ? layer_index : 0});
    }
  }
  EXPECT_OK(run(disk->verify_history(store)));
}

TEST_F(LayerMergeTest, LeavesTheLayersOfAnImageAloneUntilItIsDeleted) {
  ModelDisk& source = create_disk(400);
  for (uint64_t layer_index = 0; layer_index < 8; ++layer_index) write_layer(source, layer_index);
  ModelDisk& image = create_clone(source, SequenceNumber{8}, DiskId{7});
  ASSERT_EQ(get_layers(image).size(), max_image_layer_count);

  ModelDisk& clone = create_clone(image, SequenceNumber{0});
  EXPECT_FALSE(clone.get_history().plan_merge());
  for (uint64_t count = 0; count < 24; ++count) write_layer(clone, count % 8);
  EXPECT_TRUE(std::ranges::equal(std::span(get_layers(clone)).last(4), get_layers(image)));

  clone.is_image_live = [](DiskId /*image_id*/) { return false; };
  ASSERT_OK(run_maintenance(clone));
  ASSERT_EQ(get_layers(clone).size(), 1);
  EXPECT_EQ(get_layers(clone).front().stored_block_count, 320);
  EXPECT_OK(verify_all_disks());
}

TEST_F(LayerMergeTest, MergesAShallowStackOnlyWhenItsBlocksAreShadowed) {
  ModelDisk& disk = create_disk(400);
  for (uint64_t layer_index = 0; layer_index < 3; ++layer_index) write_layer(disk, layer_index);
  EXPECT_EQ(get_layers(disk).size(), 3);
  write_layer(disk, 1);
  EXPECT_EQ(get_layers(disk).size(), 1);

  disk.add_trim(now.wall_time, 0, 400 * block_size, 0);
  ASSERT_OK(fold_entries(disk));
  advance_time(retention / 8);
  ASSERT_OK(run_maintenance(disk));
  EXPECT_TRUE(get_layers(disk).empty());
  EXPECT_OK(verify_all_disks());
}

}  // namespace
}  // namespace varve::history
