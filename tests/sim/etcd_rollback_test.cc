#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "meta/cluster/progress_file.h"
#include "meta/journal/journal_file.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

// Nothing is served from, collected by or dropped for an etcd that was restored from a snapshot.

namespace varve {
namespace {

constexpr std::string_view refusal_text = "etcd has lost changes";

// Disk "a" holds "old" at the time of old_snapshot_, and "new" since.
class RollbackCluster : public NodeCluster {
 public:
  // The cluster runs for idle_duration after the last write.
  explicit RollbackCluster(uint64_t seed = 1, Duration idle_duration = 30s) : NodeCluster(seed, 5) {
    run_for(5s);
    EXPECT_OK(create_disk("a"));
    EXPECT_OK(run(write_text("a", "old")));
    run_for(30s + get_random().draw_duration({0s, 5s}));
    old_snapshot_ = get_etcd().get_store();
    EXPECT_OK(run(write_text("a", "new")));
    run_for(idle_duration);
  }

  Status create_disk(const std::string& name) {
    admin::Change change;
    auto& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(mebibyte);
    return run(apply_change(change));
  }

  Task<Result<std::unique_ptr<nbd::NbdClient>>> connect_to_disk(std::string name) {
    return nbd::NbdClient::connect(get_driver(), draw_nbd_address(/*uses_gateway=*/true),
                                   std::move(name));
  }
  Task<Status> write_text(std::string name, std::string text) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_disk(name));
    VARVE_CO_RETURN_IF_ERROR(co_await client->write(0, Buffer::copy_from(to_bytes(text))));
    co_await client->disconnect();
    co_return Status();
  }
  Task<Result<std::string>> read_text(std::string name) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_disk(name));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await client->read(0, 3));
    co_await client->disconnect();
    co_return std::string(to_string_view(bytes));
  }

  void cut_power_of_all_nodes() {
    for (size_t index = 0; index < get_node_count(); ++index) get_host(index).cut_power();
  }
  void start_stopped_nodes() {
    for (size_t index = 0; index < get_node_count(); ++index)
      start_node_if_stopped(get_host(index));
  }
  void remove_saved_progress(size_t node_index) {
    simulator::SimulatedDisk& disk = get_host(node_index).get_disk();
    simulator::SimulatedDisk::Snapshot files = disk.take_snapshot();
    EXPECT_EQ(files.files.erase(fmt::format("/data/{}", meta::progress_file_name)), 1);
    for (const std::string& path : disk.list_files(meta::journal_directory_name))
      files.files.erase(path);
    disk.roll_back(files);
  }

  void restore_old_snapshot() {
    newest_snapshot_ = get_etcd().get_store();
    get_etcd().restore_snapshot(old_snapshot_);
  }
  // As another user of the same etcd would.
  void pass_the_lost_revisions() {
    while (get_etcd().get_store().get_revision() < newest_snapshot_.get_revision())
      get_etcd().put("unrelated", "");
  }

  Status check_refusal() {
    run_for(20s);
    const Result<admin::DiskDetails> details = run(get_admin().describe_disk("a"));
    if (details.ok() && details->last_sequence() < 2)
      return absl::DataLossError("a read lacks a write");
    const Result<std::string> text = run(read_text("a"), 20s);
    if (text.ok() && *text != "new") return absl::DataLossError("a read lacks a write");
    const Result<admin::ClusterStatus> status = run(get_admin().get_status());
    if (status.ok() && status->health() != "unavailable")
      return make_error(StatusCode::kInternal, "the etcd is in use at health={}", status->health());
    const std::string reasons = status.ok() ? fmt::to_string(fmt::join(status->wait_reasons(), ";"))
                                            : std::string(status.status().message());
    const Status creation = create_disk("refused");
    for (const std::string& message : {reasons, std::string(creation.message())}) {
      if (!absl::StrContains(message, std::string(refusal_text)))
        return make_error(StatusCode::kInternal, "the cause is missing from '{}'", message);
    }
    return {};
  }

  // No node is restarted for this.
  Status check_recovery_with_newest_data() {
    get_etcd().restore_snapshot(newest_snapshot_);
    run_for(1min);
    VARVE_ASSIGN_OR_RETURN(const std::string text, run(read_text("a"), 1min));
    if (text != "new") return absl::DataLossError("the newest data lacks a write");
    return run(check_health());
  }

  Status check_refusal_and_recovery() {
    VARVE_RETURN_IF_ERROR(check_refusal());
    return check_recovery_with_newest_data();
  }

 private:
  simulator::RevisionedStore old_snapshot_;
  simulator::RevisionedStore newest_snapshot_;
};

TEST(EtcdRollbackTest, RestartedNodesRefuseAnOlderEtcd) {
  expect_rule_is_necessary("meta.progress_outlives_process", "a read lacks a write", [] {
    RollbackCluster cluster;
    cluster.cut_power_of_all_nodes();
    cluster.restore_old_snapshot();
    cluster.start_stopped_nodes();
    return cluster.check_refusal_and_recovery();
  });
}

TEST(EtcdRollbackTest, RunningNodesRefuseAnOlderEtcd) {
  expect_rule_is_necessary("meta.requests_require_floor", "a read lacks a write", [] {
    RollbackCluster cluster;
    cluster.restore_old_snapshot();
    return cluster.check_refusal_and_recovery();
  });
}

TEST(EtcdRollbackTest, OlderEtcdIsRefusedAfterItHasPassedTheLostRevisions) {
  expect_rule_is_necessary("meta.commit_raises_identity", "a read lacks a write", [] {
    RollbackCluster cluster;
    cluster.cut_power_of_all_nodes();
    cluster.restore_old_snapshot();
    cluster.pass_the_lost_revisions();
    cluster.start_stopped_nodes();
    return cluster.check_refusal_and_recovery();
  });
}

TEST(EtcdRollbackTest, OneNodeWithItsProgressKeepsAllOthersFromStarting) {
  expect_rule_is_necessary("meta.peers_share_progress", "a read lacks a write", [] {
    RollbackCluster cluster;
    cluster.cut_power_of_all_nodes();
    for (size_t index = 1; index < 5; ++index) cluster.remove_saved_progress(index);
    cluster.restore_old_snapshot();
    cluster.start_stopped_nodes();
    return cluster.check_refusal_and_recovery();
  });
}

TEST(EtcdRollbackTest, LateNodeWithItsProgressStopsNodesThatHaveAcceptedTheOlderEtcd) {
  RollbackCluster cluster;
  cluster.cut_power_of_all_nodes();
  cluster.restore_old_snapshot();
  for (size_t index = 1; index < 5; ++index) {
    cluster.remove_saved_progress(index);
    cluster.start_node_if_stopped(cluster.get_host(index));
  }
  cluster.run_for(30s);
  ASSERT_OK(cluster.create_disk("b"));
  cluster.start_stopped_nodes();
  EXPECT_OK(cluster.check_refusal());
}

// The snapshot is a second old, and any two nodes have lost their data with it.
TEST(EtcdRollbackTest, RecentSnapshotIsRefusedWithoutTheNodesThatMadeTheLostChanges) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(10); ++seed) {
    RollbackCluster cluster(seed, /*idle_duration=*/1s);
    cluster.cut_power_of_all_nodes();
    cluster.get_host(seed % 5).get_disk().wipe();
    cluster.get_host((seed + 1 + seed / 5 % 2) % 5).get_disk().wipe();
    cluster.restore_old_snapshot();
    cluster.start_stopped_nodes();
    EXPECT_OK(cluster.check_refusal_and_recovery()) << "seed=" << seed;
  }
}

TEST(EtcdRollbackTest, AttachedDiskKeepsWorkingAndLosesNothing) {
  RollbackCluster cluster;
  ASSERT_OK(cluster.create_disk("b"));
  const auto client = cluster.run(cluster.connect_to_disk("b")).value();
  ASSERT_OK(cluster.run(client->write(0, Buffer::copy_from(to_bytes("one")))));
  cluster.restore_old_snapshot();
  ASSERT_OK(cluster.check_refusal());
  ASSERT_OK(cluster.run(client->write(0, Buffer::copy_from(to_bytes("two"))), 1s));
  ASSERT_OK(cluster.check_recovery_with_newest_data());
  cluster.restart_all_nodes();
  EXPECT_EQ(cluster.run(cluster.read_text("b")).value(), "two");
}

TEST(EtcdRollbackTest, DamagedProgressFileStopsNoNode) {
  RollbackCluster cluster;
  cluster.cut_power_of_all_nodes();
  for (size_t index = 0; index < 5; ++index) {
    for (int flip_count = 0; flip_count < 2000; ++flip_count)
      ASSERT_TRUE(cluster.get_host(index).get_disk().flip_random_bit(meta::progress_file_name));
  }
  cluster.start_stopped_nodes();
  cluster.run_for(1min);
  EXPECT_OK(cluster.run(cluster.check_health()));
}

}  // namespace
}  // namespace varve
