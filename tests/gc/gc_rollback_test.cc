// A node is rolled back during a cycle, to before a probe that only marked an object.

#include "gc/gc_cluster.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

struct RollbackScenario : GcCluster {
  // Leaves a cycle open, in which a put has found objects[0] present as garbage.
  RollbackScenario() {
    add_full_disk(200);
    EXPECT_OK(put(objects));
    start_controller();
    while (!read_record().has_open_cycle()) run_for(10ms);
    stop_controller();
    run_for(30s);
    snapshot = get_store_host(owners[0]).get_disk().take_snapshot();
    EXPECT_OK(put(objects, GcEpoch{read_record().open_cycle().summary().epoch()}));
  }

  Status roll_back_and_sweep() {
    get_store_host(owners[0]).kill();
    get_store_host(owners[0]).get_disk().roll_back(snapshot);
    VARVE_RETURN_IF_ERROR(restart_node(owners[0]));
    return call(get_coordinator().run_cycles({}, false)).status();
  }

  const Objects objects = create_objects(1);
  const Owners owners = get_owners(objects.front());
  simulator::SimulatedDisk::Snapshot snapshot;
};

TEST(GcRollbackTest, RecordedOffsetRevealsTheLossOfARecentMark) {
  expect_rule_is_necessary("store.start_compares_recorded_offsets", "no responsive store node has",
                           []() -> Status {
                             RollbackScenario scenario;
                             for (const size_t index : {1, 2})
                               scenario.get_store_host(scenario.owners[index]).kill();
                             VARVE_RETURN_IF_ERROR(scenario.roll_back_and_sweep());
                             VARVE_RETURN_IF_ERROR(scenario.read_and_compare(scenario.objects));
                             for (const size_t index : {1, 2})
                               VARVE_RETURN_IF_ERROR(scenario.restart_node(scenario.owners[index]));
                             return scenario.check_repair(scenario.objects);
                           });
}

TEST(GcRollbackTest, IntactNodeSweepsAfterARestartWithoutItsPeers) {
  RollbackScenario scenario;
  for (const size_t index : {1, 2}) scenario.get_store_host(scenario.owners[index]).kill();
  scenario.snapshot = scenario.get_store_host(scenario.owners[0]).get_disk().take_snapshot();
  ASSERT_OK(scenario.roll_back_and_sweep());
  EXPECT_EQ(scenario.read_record().last_summary().swept_node_count(), 3);
  EXPECT_OK(scenario.read_and_compare(scenario.objects));
}

TEST(GcRollbackTest, NodeThatHasLostARecentMarkKeepsItsGarbageForOneCycle) {
  RollbackScenario scenario;
  ASSERT_OK(scenario.roll_back_and_sweep());
  EXPECT_EQ(scenario.read_record().last_summary().swept_node_count(), 4);
  EXPECT_OK(scenario.check_copy_counts(scenario.objects, 3, 3));
  ASSERT_OK(scenario.call(scenario.get_coordinator().run_cycles({}, true)));
  EXPECT_OK(scenario.check_copy_counts(scenario.objects, 0, 0));
}

TEST(GcRollbackTest, EtcdRevealsTheLossOfAnOlderMark) {
  expect_rule_is_necessary("store.restart_detects_lost_marks", "copy_count=2", []() -> Status {
    RollbackScenario scenario;
    const GcEpoch epoch{scenario.read_record().open_cycle().summary().epoch()};
    // Probes of other objects make the node publish its position, and append no object.
    for (uint64_t remainder = 0; remainder < 8; ++remainder) {
      std::vector<Hash> hashes;
      for (const auto& [block, hash] : scenario.disks.at(0)->get_state(SequenceNumber{1}).blocks) {
        if (block % 8 == remainder) hashes.push_back(hash);
      }
      VARVE_RETURN_IF_ERROR(scenario.call(scenario.get_client().retain(hashes, epoch)));
      scenario.run_for(15s);
    }
    VARVE_RETURN_IF_ERROR(scenario.roll_back_and_sweep());
    return scenario.check_repair(scenario.objects);
  });
}

}  // namespace
}  // namespace varve::gc
