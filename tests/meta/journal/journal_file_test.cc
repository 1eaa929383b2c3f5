#include "meta/journal/journal_file.h"

#include "meta/journal/recovery_plan.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

constexpr size_t key_count = 20;

// The change at revision puts one of key_count keys.
JournalEntries make_change(int64_t revision) {
  JournalEntries changes;
  JournalEntry& entry = *changes.add_entries();
  entry.set_key(fmt::to_string(revision % key_count));
  entry.set_value(fmt::format("{:>20000}", revision));
  entry.set_revision(revision);
  return changes;
}

// Sets synced_revision after each revision through last_revision.
Task<Status> write_revisions(JournalWriter& writer, int64_t last_revision,
                             int64_t& synced_revision) {
  while (synced_revision < last_revision) {
    const int64_t revision = synced_revision + 1;
    Task<Status> write = revision == 1
                             ? writer.write_listing({{}, Revision{1}}, make_change(1))
                             : writer.append_changes(Revision{revision}, make_change(revision));
    VARVE_CO_RETURN_IF_ERROR(co_await write);
    synced_revision = revision;
  }
  co_return Status();
}

Status check_contents(const JournalContents& contents, int64_t synced_revision) {
  const int64_t revision = get_value(contents.position.revision);
  if (revision < synced_revision) {
    return make_error(StatusCode::kDataLoss, "revision={} is below synced_revision={}", revision,
                      synced_revision);
  }
  JournalEntries expected_keys;
  for (int64_t index = std::max<int64_t>(1, revision + 1 - key_count); index <= revision; ++index)
    expected_keys.MergeFrom(make_change(index));
  if (contents.keys.SerializeAsString() != expected_keys.SerializeAsString())
    return make_error(StatusCode::kDataLoss, "the keys differ at revision={}", revision);
  return contents.damage;
}

TEST(JournalFileTest, PowerLossKeepsEverySyncedRevision) {
  expect_rule_is_necessary(
      "meta.journal_keeps_previous_file", "below synced_revision", []() -> Status {
        for (uint64_t seed = 1; seed <= 200; ++seed) {
          simulator::Simulator simulator(seed);
          simulator::Host& host = simulator.add_host("node");
          int64_t synced_revision = 0;
          auto& writer =
              host.create_object<JournalWriter>(host.get_runtime(), host.get_disk(), "/data");
          const auto write_continually = [&]() -> Task<> {
            EXPECT_OK(co_await write_revisions(writer, INT64_MAX, synced_revision));
          };
          host.get_runtime().spawn(write_continually());
          simulator.run_for(simulator.get_random().draw_duration({0s, 40ms}));
          host.cut_power();
          VARVE_RETURN_IF_ERROR(check_contents(
              simulator.run(host.get_runtime().call(read_journal(host.get_disk(), "/data"))),
              synced_revision));
        }
        return {};
      });
}

TEST(JournalFileTest, FullDeviceAcceptsChanges) {
  expect_rule_is_necessary("meta.journal_reserves_space", "space", []() -> Status {
    simulator::Simulator simulator;
    simulator::SimulatedDisk& disk = simulator.get_driver().get_host().get_disk();
    JournalWriter writer(disk, "/data");
    int64_t synced_revision = 0;
    VARVE_RETURN_IF_ERROR(simulator.run(write_revisions(writer, 1, synced_revision)));
    disk.get_options().capacity_bytes = disk.get_used_bytes();
    VARVE_RETURN_IF_ERROR(simulator.run(write_revisions(writer, 200, synced_revision)));
    return check_contents(simulator.run(read_journal(disk, "/data")), 200);
  });
}

TEST(JournalFileTest, BitFlipYieldsAnEarlierStateAndIsReported) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    simulator::Simulator simulator(seed);
    simulator::SimulatedDisk& disk = simulator.get_driver().get_host().get_disk();
    JournalWriter writer(disk, "/data");
    int64_t synced_revision = 0;
    ASSERT_OK(simulator.run(write_revisions(writer, 10, synced_revision)));
    ASSERT_TRUE(disk.flip_random_bit("keys-"));
    JournalContents contents = simulator.run(read_journal(disk, "/data"));
    const bool is_reported = !std::exchange(contents.damage, {}).ok();
    EXPECT_OK(check_contents(contents, is_reported ? 0 : 10)) << "seed=" << seed;
  }
}

TEST(JournalFileTest, AppendWaitsForOneSync) {
  simulator::Simulator simulator;
  simulator::SimulatedDisk& disk = simulator.get_driver().get_host().get_disk();
  disk.get_options().latency = {100ms, 100ms};
  JournalWriter writer(disk, "/data");
  int64_t synced_revision = 0;
  ASSERT_OK(simulator.run(write_revisions(writer, 1, synced_revision)));
  const WallTime start_time = simulator.get_wall_time();
  ASSERT_OK(simulator.run(write_revisions(writer, 11, synced_revision)));
  // A write and its sync take 200 ms.
  EXPECT_LT(simulator.get_wall_time() - start_time, 10 * 210ms);
}

// A power loss tears the next frame and its copy, and the file of keys also loses its last frames.
TEST(JournalFileTest, LostFramesAreRestoredOrReportedAfterAPowerLoss) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    simulator::Simulator simulator(seed);
    simulator::Host& host = simulator.add_host("node");
    simulator::SimulatedDisk& disk = host.get_disk();
    int64_t synced_revision = 0;
    auto& writer = host.create_object<JournalWriter>(host.get_runtime(), disk, "/data");
    const auto write_through = [&](int64_t revision) -> Task<> {
      EXPECT_OK(co_await write_revisions(writer, revision, synced_revision));
    };
    simulator.run(host.get_runtime().call(write_through(5)));
    const simulator::SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
    host.get_runtime().spawn(write_through(15));
    simulator.run_for(simulator.get_random().draw_duration({0s, 4ms}));
    host.cut_power();
    simulator::SimulatedDisk::Snapshot damaged_state = disk.take_snapshot();
    for (const std::string& path : disk.list_files("keys-"))
      damaged_state.files.at(path) = snapshot.files.at(path);
    disk.roll_back(damaged_state);
    JournalContents contents = simulator.run(host.get_runtime().call(read_journal(disk, "/data")));
    const bool is_reported = !std::exchange(contents.damage, {}).ok();
    EXPECT_OK(check_contents(contents, is_reported ? 0 : synced_revision)) << "seed=" << seed;
  }
}

TEST(JournalFileTest, LaterProcessRefusesAnOlderListing) {
  simulator::Simulator simulator;
  simulator::SimulatedDisk& disk = simulator.get_driver().get_host().get_disk();
  JournalWriter writer(disk, "/data");
  int64_t synced_revision = 0;
  ASSERT_OK(simulator.run(write_revisions(writer, 50, synced_revision)));
  JournalWriter later_writer(disk, "/data");
  EXPECT_TRUE(simulator.run(later_writer.load_position()));
  EXPECT_FALSE(simulator.run(later_writer.write_listing({{}, Revision{49}}, {})).ok());
  EXPECT_OK(check_contents(simulator.run(read_journal(disk, "/data")), 50));
}

TEST(RecoveryPlanTest, RefusesJournalsOfDifferentEtcdClusters) {
  RecoverRequest request;
  JournalsByNode journals;
  for (uint32_t id = 1; id <= 5; ++id) {
    (*request.mutable_control_addresses())[id] = "";
    JournalDescription& journal = journals[NodeId{id}];
    journal.set_node_id(id);
    // Node 5 has begun a cluster of its own in an empty etcd.
    journal.set_revision(id == 5 ? 200 : 100);
    for (uint32_t listed_id = id == 5 ? 5 : 1; listed_id <= 5; ++listed_id)
      journal.add_nodes()->set_id(listed_id);
  }
  EXPECT_THAT(plan_recovery(request, journals).refusal(),
              testing::HasSubstr("nodes 5 and 1 have journals of different etcd clusters"));
}

}  // namespace
}  // namespace varve::meta
