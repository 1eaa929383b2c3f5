// The marks of puts and of the walk through restarts, damage and a full device.

#include "store/local_store_harness.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr uint64_t seed_count = 10;
constexpr const char* put_marks_name = "marks-0000000000";
constexpr const char* walk_marks_name = "marks-0000000001";

// A store that held the objects 0 to 199 when its current epoch began.
struct MarkScenario : LocalStoreHarness {
  explicit MarkScenario(uint64_t seed = 1) : LocalStoreHarness(seed) {
    EXPECT_OK(start());
    EXPECT_OK(put(make_number_range(0, 200)));
    epoch = get_next(epoch);
    EXPECT_OK(count_present({}));
    simulator.run_for(1s);
  }

  std::shared_ptr<const Subscription> subscribe() {
    return run(store->get_saved_marks().subscribe(epoch, ~PartitionSet())).value();
  }
  Status add_marks(SubscriptionId id, const ObjectNumbers& numbers) {
    return run(
        store->get_saved_marks().add_marks(id, compute_marks(get_numbered_hashes(numbers), epoch)));
  }
  Status finish_task(SubscriptionId id, uint64_t number) {
    return run(store->get_saved_marks().finish_task(id, MarkTaskId{number}));
  }
  // Runs the task that marks only the object number, unless the store has its end marker.
  Status run_task(uint64_t number) {
    const auto subscription = subscribe();
    if (subscription->finished_task_ids.contains(MarkTaskId{number})) return {};
    VARVE_RETURN_IF_ERROR(add_marks(subscription->id, {number}));
    return finish_task(subscription->id, number);
  }
  Status complete_and_sweep(std::vector<MarkTaskId> task_ids = {}) {
    subscribe();
    VARVE_RETURN_IF_ERROR(run(store->get_saved_marks().complete_marks(epoch, std::move(task_ids))));
    return run(store->sweep(epoch)).status();
  }
  void damage_frame(const char* file_name, uint64_t frame_index) {
    disk.get_contents(disk.list_files(file_name).front())
        .flip_bit(frame_index * io_alignment + 20, 0);
  }
};

template <typename Scenario>
void expect_mark_rule(std::string_view rule_name, Scenario run_scenario) {
  expect_rule_is_necessary(rule_name, "is absent or wrong", [&] {
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
      MarkScenario scenario(seed);
      VARVE_RETURN_IF_ERROR(run_scenario(scenario));
    }
    return Status();
  });
}

TEST(SavedMarksTest, SavesTheMarkOfAnOldObjectBeforeReplying) {
  for (const bool is_probe : {false, true}) {
    expect_mark_rule("store.save_marks_before_replying", [&](MarkScenario& scenario) {
      VARVE_RETURN_IF_ERROR(is_probe ? scenario.count_present({1}).status() : scenario.put({1}));
      VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
      VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep());
      VARVE_RETURN_IF_ERROR(scenario.verify_absent({2}));
      return scenario.verify_present({1});
    });
  }
}

TEST(SavedMarksTest, KeepsTheNewObjectsOfAnEarlierProcess) {
  expect_mark_rule("store.restart_marks_new_locations", [](MarkScenario& scenario) {
    for (const uint64_t number : {200, 201}) {
      VARVE_RETURN_IF_ERROR(scenario.put({number}));
      VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    }
    VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep());
    VARVE_RETURN_IF_ERROR(scenario.verify_absent({199}));
    return scenario.verify_present({200, 201});
  });
}

TEST(SavedMarksTest, KeepsTheNewObjectsOfAPackThatWasOpenWhenTheEpochBegan) {
  expect_mark_rule("store.open_packs_are_not_old", [](MarkScenario& scenario) {
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    VARVE_RETURN_IF_ERROR(scenario.put({200}));
    scenario.epoch = get_next(scenario.epoch);
    VARVE_RETURN_IF_ERROR(scenario.put({201}));
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep());
    VARVE_RETURN_IF_ERROR(scenario.verify_absent({199, 200}));
    return scenario.verify_present({201});
  });
}

TEST(SavedMarksTest, WritesNoRecordForNewObjectsOrAfterTheCycle) {
  MarkScenario scenario;
  const auto get_file_size = [&] {
    return scenario.disk.get_contents(scenario.disk.list_files(put_marks_name).front()).get_size();
  };
  ASSERT_OK(scenario.count_present({1}));
  const uint64_t size = get_file_size();
  ASSERT_OK(scenario.put({200}));
  ASSERT_OK(scenario.count_present({1, 200}));
  EXPECT_EQ(get_file_size(), size);

  ASSERT_OK(scenario.run_task(1));
  scenario.host.get_runtime().run_in_scope([&] { scenario.store->end_cycle(scenario.epoch); });
  for (uint64_t number = 2; number < 10; ++number) ASSERT_OK(scenario.count_present({number}));
  scenario.simulator.run_for(1s);
  EXPECT_EQ(get_file_size(), io_alignment);
  EXPECT_TRUE(scenario.disk.list_files(walk_marks_name).empty());
}

TEST(SavedMarksTest, SweepsNothingInAnEpochWhosePutMarksAreDamaged) {
  expect_mark_rule("store.lost_marks_mark_all", [](MarkScenario& scenario) {
    VARVE_RETURN_IF_ERROR(scenario.count_present({1}));
    scenario.damage_frame(put_marks_name, 1);
    for (int count = 0; count < 2; ++count) {
      VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
      scenario.complete_and_sweep().IgnoreError();
      VARVE_RETURN_IF_ERROR(scenario.verify_present({1}));
    }
    VARVE_RETURN_IF_ERROR(scenario.sweep({}));
    return scenario.verify_absent({1});
  });
}

TEST(SavedMarksTest, SweepsNothingAfterARollbackAndAnotherRestart) {
  for (const bool is_epoch_lost : {false, true}) {
    MarkScenario scenario;
    if (is_epoch_lost) scenario.epoch = get_next(scenario.epoch);
    scenario.host.get_runtime().run_in_scope(
        [&] { scenario.store->distrust_put_marks(scenario.epoch); });
    ASSERT_OK(scenario.count_present({}));
    ASSERT_OK(scenario.restart_after_power_loss());
    EXPECT_EQ(scenario.complete_and_sweep().code(), StatusCode::kFailedPrecondition);
    EXPECT_OK(scenario.verify_present({1}));
    ASSERT_OK(scenario.sweep({}));
    EXPECT_OK(scenario.verify_absent({1}));
  }
}

TEST(SavedMarksTest, ForgetsTheUnusedKeysOfADamagedFile) {
  MarkScenario scenario;
  const auto is_used = [&]() -> bool {
    return scenario.run(scenario.store->find_used(get_numbered_hashes({200}), scenario.epoch))
        .value()
        .front();
  };
  ASSERT_OK(scenario.run(scenario.store->put_unused(get_numbered_object(200), ObjectClass::block,
                                                    scenario.epoch, Priority::repair)));
  ASSERT_OK(scenario.count_present({}));
  ASSERT_OK(scenario.restart_after_power_loss());
  ASSERT_FALSE(is_used());
  // The second frame has the unused_key record, and the third the used_key record.
  ASSERT_OK(scenario.count_present({200}));
  scenario.damage_frame(put_marks_name, 2);
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(scenario.restart_after_power_loss());
    EXPECT_TRUE(is_used());
    scenario.simulator.run_for(1s);
  }
}

TEST(SavedMarksTest, RemovesTheFileIfAFullDeviceCannotSaveAMark) {
  expect_mark_rule("store.unsaved_marks_remove_file", [](MarkScenario& scenario) {
    const uint64_t capacity_bytes = std::exchange(scenario.disk.get_options().capacity_bytes, 0);
    VARVE_RETURN_IF_ERROR(scenario.count_present({1}));
    scenario.disk.get_options().capacity_bytes = capacity_bytes;
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    scenario.complete_and_sweep().IgnoreError();
    return scenario.verify_present({1});
  });
}

TEST(SavedMarksTest, CollectsOnAFullDevice) {
  MarkScenario scenario;
  scenario.disk.get_options().capacity_bytes = 0;
  ASSERT_OK(scenario.count_present({1}));
  ASSERT_OK(scenario.run_task(2));
  ASSERT_OK(scenario.complete_and_sweep({MarkTaskId{2}}));
  EXPECT_OK(scenario.verify_present({1, 2}));
  EXPECT_OK(scenario.verify_absent({3}));
}

TEST(SavedMarksTest, ResumesTheWalkAndTheSweepAfterPowerLosses) {
  MarkScenario scenario;
  for (const uint64_t number : {1, 2}) {
    ASSERT_OK(scenario.run_task(number));
    ASSERT_OK(scenario.restart_after_power_loss());
    EXPECT_EQ(scenario.subscribe()->finished_task_ids.size(), number);
  }
  const auto find_mark = [&](uint64_t number) {
    const Mark mark = compute_mark(get_numbered_object(number).hash, scenario.epoch);
    return scenario.store->get_saved_marks().find_mark(scenario.epoch, mark);
  };
  EXPECT_EQ(find_mark(3), std::nullopt);
  ASSERT_OK(scenario.run(scenario.store->get_saved_marks().complete_marks(
      scenario.epoch, {MarkTaskId{1}, MarkTaskId{2}})));
  EXPECT_EQ(scenario.run(scenario.store->sweep(scenario.epoch)).value().deleted_count, 198);

  ASSERT_OK(scenario.restart_after_power_loss());
  EXPECT_EQ(scenario.store->get_usage().object_count, 2);
  EXPECT_EQ(scenario.run(scenario.store->sweep(scenario.epoch)).value().deleted_count, 198);
  EXPECT_EQ(find_mark(1), true);
  EXPECT_EQ(find_mark(3), false);
  EXPECT_OK(scenario.verify_present({1, 2}));
}

TEST(SavedMarksTest, SweepFindsThePartitionOfAMarkWithoutAnObject) {
  MarkScenario scenario;
  const SweepResult result = scenario.sweep(make_number_range(0, 201)).value();
  EXPECT_EQ(~result.intact_partitions,
            PartitionSet().set(get_partition(get_numbered_object(200).hash)));
}

TEST(SavedMarksTest, SweepsOnlyWithEveryEndMarker) {
  expect_mark_rule("store.sweep_requires_end_markers", [](MarkScenario& scenario) {
    VARVE_RETURN_IF_ERROR(scenario.run_task(1));
    scenario.complete_and_sweep({MarkTaskId{1}, MarkTaskId{2}}).IgnoreError();
    scenario.run(scenario.store->sweep(scenario.epoch)).IgnoreError();
    return scenario.verify_present({2});
  });
}

TEST(SavedMarksTest, IgnoresLateDuplicatesOfAFinishedCycle) {
  MarkScenario scenario;
  const SubscriptionId id = scenario.subscribe()->id;
  ASSERT_OK(scenario.run_task(1));
  ASSERT_OK(scenario.complete_and_sweep({MarkTaskId{1}}));
  scenario.host.get_runtime().run_in_scope([&] { scenario.store->end_cycle(scenario.epoch); });
  for (int start_count = 1; start_count <= 2; ++start_count) {
    // Every request arrives again, except that with the marks.
    SavedMarks& marks = scenario.store->get_saved_marks();
    scenario.run(marks.subscribe(scenario.epoch, ~PartitionSet())).IgnoreError();
    EXPECT_FALSE(scenario.finish_task(id, 1).ok());
    scenario.run(marks.complete_marks(scenario.epoch, {MarkTaskId{1}})).IgnoreError();
    scenario.run(scenario.store->sweep(scenario.epoch)).IgnoreError();
    EXPECT_OK(scenario.verify_present({1}));
    ASSERT_OK(scenario.restart_after_power_loss());
  }
}

TEST(SavedMarksTest, RefusesTheEndMarkerOfATaskThatBeganBeforeARestart) {
  expect_mark_rule("store.restart_ends_running_tasks", [](MarkScenario& scenario) {
    VARVE_RETURN_IF_ERROR(scenario.run_task(1));
    const SubscriptionId id = scenario.subscribe()->id;
    VARVE_RETURN_IF_ERROR(scenario.add_marks(id, {2}));
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    scenario.subscribe();
    scenario.finish_task(id, 2).IgnoreError();
    VARVE_RETURN_IF_ERROR(scenario.run_task(2));
    VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep({MarkTaskId{1}, MarkTaskId{2}}));
    return scenario.verify_present({1, 2});
  });
}

TEST(SavedMarksTest, SavesNoEndMarkerAfterAFailedWrite) {
  expect_mark_rule("store.failed_write_ends_marks", [](MarkScenario& scenario) {
    VARVE_RETURN_IF_ERROR(scenario.run_task(1));
    const SubscriptionId id = scenario.subscribe()->id;
    VARVE_RETURN_IF_ERROR(scenario.add_marks(id, {2}));
    for (const double error_probability : {1.0, 0.0}) {
      scenario.host.get_disk().get_options().write_error_probability = error_probability;
      EXPECT_FALSE(scenario.finish_task(id, 2).ok());
    }
    VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
    VARVE_RETURN_IF_ERROR(scenario.run_task(2));
    VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep({MarkTaskId{1}, MarkTaskId{2}}));
    return scenario.verify_present({1, 2});
  });
}

TEST(SavedMarksTest, DiscardsTheEndMarkersThatFollowDamagedMarks) {
  expect_mark_rule("store.marks_end_at_damage", [](MarkScenario& scenario) {
    // The second frame has the marks of both tasks, and the third the end marker of task 2.
    const SubscriptionId id = scenario.subscribe()->id;
    scenario.simulator.run_for(1s);
    VARVE_RETURN_IF_ERROR(scenario.add_marks(id, {2}));
    VARVE_RETURN_IF_ERROR(scenario.run_task(1));
    VARVE_RETURN_IF_ERROR(scenario.finish_task(id, 2));
    scenario.damage_frame(walk_marks_name, 1);
    for (const uint64_t number : {1, 2}) {
      VARVE_RETURN_IF_ERROR(scenario.restart_after_power_loss());
      VARVE_RETURN_IF_ERROR(scenario.run_task(number));
    }
    VARVE_RETURN_IF_ERROR(scenario.complete_and_sweep({MarkTaskId{1}, MarkTaskId{2}}));
    return scenario.verify_present({1, 2});
  });
}

// With data=writeback, a crash can leave the blocks of a deleted file inside a new file's length.
TEST(SavedMarksTest, IgnoresTheFramesOfAnEarlierFile) {
  MarkScenario scenario;
  const auto get_contents = [&]() -> simulator::FileContents& {
    return scenario.disk.get_contents(scenario.disk.list_files(walk_marks_name).front());
  };
  scenario.subscribe();
  scenario.simulator.run_for(1s);
  ASSERT_OK(scenario.run_task(1));
  ASSERT_OK(scenario.run(scenario.store->get_saved_marks().complete_marks(scenario.epoch, {})));
  const Buffer stale_frames = get_contents().read(io_alignment, get_contents().get_size());
  ASSERT_FALSE(stale_frames.empty());

  scenario.epoch = get_next(scenario.epoch);
  ASSERT_OK(scenario.count_present({}));
  scenario.subscribe();
  scenario.simulator.run_for(1s);
  scenario.host.kill();
  ASSERT_EQ(get_contents().get_size(), io_alignment);
  get_contents().write(io_alignment, stale_frames);
  ASSERT_OK(scenario.start());
  EXPECT_TRUE(scenario.subscribe()->finished_task_ids.empty());
  EXPECT_FALSE(scenario.run(scenario.store->sweep(scenario.epoch)).ok());
  EXPECT_OK(scenario.verify_present({1, 2}));
}

// Otherwise the first frame could be that of a deleted file too.
TEST(SavedMarksTest, MarksGetTheirNamesAfterTheirFirstFrameIsDurable) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    MarkScenario scenario(seed);
    scenario.spawn(scenario.store->probe({}, get_next(scenario.epoch)));
    for (int step_count = 0; step_count < 100; ++step_count) {
      scenario.simulator.run_for(50us);
      for (const auto& [path, contents] : scenario.disk.take_snapshot().files) {
        if (path.find("marks-") == std::string::npos) continue;
        ASSERT_OK(decode_envelope(FileKind::marks, contents.read(0, io_alignment))) << path;
      }
    }
    EXPECT_FALSE(scenario.disk.list_files("marks-").empty());
  }
}

}  // namespace
}  // namespace varve::store
