#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

// Nodes that start without the device of their log. The timeouts are the defaults, in virtual time.

namespace varve {
namespace {

using testing::HasSubstr;

constexpr Duration lost_after = 5min;

// Five nodes, each with its log and metadata journal in /data, and a second device with its store.
class LogDeviceCluster : public NodeCluster {
 public:
  explicit LogDeviceCluster(uint64_t seed = 1) : NodeCluster(seed, /*node_count=*/5) {
    set_node_configurator(std::bind_front(&LogDeviceCluster::configure_node, this));
    restart_all_nodes();
    run_for(10s);
    EXPECT_OK(create_disk("a"));
  }

  // It takes effect at the next start, and its end within seconds.
  void set_log_device_failed(size_t index, bool has_failed) {
    has_failed_log_device_[&get_host(index)] = has_failed;
  }
  void restart_node(size_t index) {
    get_host(index).cut_power();
    start_node_if_stopped(get_host(index));
  }

  Status create_disk(const std::string& name) {
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(mebibyte);
    return run(apply_change(change));
  }
  Result<std::unique_ptr<nbd::NbdClient>> connect_to_disk(std::string address = "") {
    if (address.empty()) address = draw_nbd_address(/*uses_gateway=*/true);
    return run(nbd::NbdClient::connect(get_driver(), address, "a"), 10min);
  }
  Status write_block(nbd::NbdClient& client, char value) {
    return run(client.write(0, Buffer::copy_from(to_bytes(std::string(block_size, value)))), 1min);
  }
  Status check_block(char expected_value) {
    VARVE_ASSIGN_OR_RETURN(const auto client, connect_to_disk());
    VARVE_ASSIGN_OR_RETURN(const Buffer bytes, run(client->read(0, block_size), 1min));
    if (to_string_view(bytes) == std::string(block_size, expected_value)) return {};
    return absl::DataLossError("an acknowledged write is lost");
  }
  meta::NodeRecord get_record(size_t index) {
    meta::NodeRecord record;
    const NodeId id{get_node_id(get_host(index))};
    record.ParseFromString(get_etcd().get_store().get(meta::get_node_key(id)).value);
    return record;
  }

  // Only nodes 1 to 3 store the write of 'n'. Then all stop, and node 3 is rolled back to before
  // it, so that the logs of nodes 1 and 2 have the only copies.
  Status write_to_two_logs_and_stop() {
    VARVE_ASSIGN_OR_RETURN(const auto client, connect_to_disk("node1:10809"));
    VARVE_RETURN_IF_ERROR(write_block(*client, 'o'));
    const simulator::SimulatedDisk::Snapshot snapshot = get_host(2).get_disk().take_snapshot();
    for (const size_t index : {3, 4}) get_host(index).cut_power();
    VARVE_RETURN_IF_ERROR(write_block(*client, 'n'));
    for (const size_t index : {0, 1, 2}) get_host(index).cut_power();
    get_host(2).get_disk().roll_back(snapshot);
    return {};
  }

 private:
  void configure_node(simulator::Host& host, node::NodeOptions& options,
                      node::NodeEnvironment& environment) {
    const health::Device log_device{.directory = "/data", .has_log = true};
    options.devices = {{.directory = "/second", .has_store = true}};
    options.store.local_store.directories = {"/second/store"};
    if (has_failed_log_device_[&host]) {
      options.excluded_devices = {{log_device, "the device of '/data' has failed"}};
    } else {
      options.devices.push_back(log_device);
    }
    environment.probe_excluded_log_device = std::bind_front(&LogDeviceCluster::probe, this, &host);
  }

  Task<Status> probe(const simulator::Host* host) {
    co_return has_failed_log_device_[host] ? absl::InternalError("I/O error") : Status();
  }

  std::map<const simulator::Host*, bool> has_failed_log_device_;
};

TEST(ExcludedLogTest, StoreAndServerKeepServingAndOnlyTheLogBecomesLost) {
  LogDeviceCluster cluster;
  cluster.set_log_device_failed(0, true);
  cluster.restart_node(0);
  cluster.run_for(10s);
  EXPECT_OK(cluster.write_block(*cluster.connect_to_disk("node1:10809").value(), 'n'));
  cluster.run_for(lost_after - 30s);
  EXPECT_FALSE(cluster.get_record(0).is_log_lost());
  cluster.run_for(1min);
  EXPECT_TRUE(cluster.get_record(0).is_log_lost());
  EXPECT_EQ(cluster.get_record(0).state(), meta::NODE_STATE_UP);
  const admin::ClusterStatus status = cluster.run(cluster.get_admin().get_status()).value();
  EXPECT_THAT(status.wait_reasons(),
              testing::ElementsAre("node 1: the device of '/data' has failed",
                                   HasSubstr("4 log nodes are usable")));
  EXPECT_EQ(status.under_replicated_partitions(), 0);

  cluster.set_log_device_failed(0, false);
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.get_record(0).is_log_lost());
  EXPECT_OK(cluster.run(cluster.check_health()));
  EXPECT_OK(cluster.check_block('n'));
}

TEST(ExcludedLogTest, ShortFailureOfTwoLogDevicesBesideOneRollbackLosesNoWrite) {
  expect_rule_is_necessary("control.failed_log_is_lost_after_timeout", "is lost", []() -> Status {
    LogDeviceCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_to_two_logs_and_stop());
    for (const size_t index : {0, 1}) cluster.set_log_device_failed(index, true);
    cluster.restart_all_nodes();
    cluster.run_for(1min);
    for (const size_t index : {0, 1}) cluster.set_log_device_failed(index, false);
    cluster.run_for(20s);
    return cluster.check_block('n');
  });
}

TEST(ExcludedLogTest, RecoveryStopsWaitingAfterLostAfterHoweverOftenTheNodeRestarts) {
  LogDeviceCluster cluster;
  ASSERT_OK(cluster.write_block(*cluster.connect_to_disk("node1:10809").value(), 'n'));
  cluster.set_log_device_failed(0, true);
  cluster.restart_all_nodes();
  // The first restart also moves the controller away from that node.
  for (int count = 0; count < 12; ++count) {
    cluster.get_host(0).cut_power();
    cluster.run_for(count == 0 ? 30s : 1s);
    cluster.restart_node(0);
    cluster.run_for(30s);
  }
  EXPECT_TRUE(cluster.get_record(0).is_log_lost());
  EXPECT_OK(cluster.check_block('n'));
}

TEST(ExcludedLogTest, WritesResumeSoonAfterThreeLogDevicesReturn) {
  LogDeviceCluster cluster;
  const auto client = cluster.connect_to_disk().value();
  ASSERT_OK(cluster.write_block(*client, 'o'));
  for (const size_t index : {0, 1, 2}) {
    cluster.set_log_device_failed(index, true);
    cluster.restart_node(index);
  }
  cluster.run_for(12s);
  for (const size_t index : {0, 1, 2}) cluster.set_log_device_failed(index, false);
  const Duration return_time = cluster.get_time();
  ASSERT_OK(cluster.write_block(*client, 'n'));
  EXPECT_LT(cluster.get_time() - return_time, 15s);
  EXPECT_OK(cluster.check_block('n'));
}

// Nodes 1 to 3 run without their log devices twice, and only they have journaled a change between.
TEST(ExcludedLogTest, RecoveryOfEtcdWaitsForJournalsOnLeftOutDevices) {
  expect_rule_is_necessary("meta.excluded_journal_counts_as_missing", "accepted", []() -> Status {
    LogDeviceCluster cluster;
    for (const size_t index : {0, 1, 2}) {
      for (const bool has_failed : {true, false}) {
        cluster.set_log_device_failed(index, has_failed);
        cluster.restart_node(index);
        cluster.run_for(20s);
      }
    }
    for (const size_t index : {3, 4}) cluster.get_host(index).cut_power();
    cluster.run_for(10s);
    VARVE_RETURN_IF_ERROR(cluster.create_disk("b"));
    cluster.get_etcd().lose_data();
    for (const size_t index : {0, 1, 2}) cluster.set_log_device_failed(index, true);
    cluster.restart_all_nodes();
    cluster.run_for(5s);
    const Status refusal = cluster.run(cluster.recover_etcd(cluster.get_host(3))).status();
    if (refusal.ok()) return absl::DataLossError("journals without the last change were accepted");
    EXPECT_THAT(refusal.message(), HasSubstr("nodes [1, 2, 3] are missing"));

    cluster.set_log_device_failed(0, false);
    cluster.restart_node(0);
    cluster.run_for(5s);
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.recover_etcd(cluster.get_host(3))));
    cluster.run_for(30s);
    EXPECT_EQ(cluster.create_disk("b").code(), StatusCode::kAlreadyExists);
    return {};
  });
}

}  // namespace
}  // namespace varve
