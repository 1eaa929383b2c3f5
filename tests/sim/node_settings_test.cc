#include <gmock/gmock.h>

#include "disk/catalog/catalog.h"
#include "sim_harness/node_cluster.h"
#include "store/placement/partition_table.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

// The nodes' configurations differ in their cluster keys.

namespace varve {
namespace {

using testing::Contains;
using testing::HasSubstr;

class SettingsCluster : public NodeCluster {
 public:
  // configure gets the index of each node that starts.
  SettingsCluster(uint64_t seed,
                  std::function<void(size_t, control::ControlPlaneOptions&)> configure)
      : NodeCluster(seed, /*node_count=*/5) {
    set_node_configurator([=, this](simulator::Host& host, node::NodeOptions& options,
                                    node::NodeEnvironment& /*environment*/) {
      configure(get_node_id(host) - 1, options.control);
    });
    restart_all_nodes();
    run_for(10s);
  }

  admin::ClusterStatus read_status() { return run(get_admin().get_status()).value(); }
  size_t find_controller_index() {
    const admin::ClusterStatus status = read_status();
    return std::ranges::find_if(
               status.nodes(),
               [](const admin::NodeStatus& node) { return node.report().is_controller(); })
               ->id() -
           1;
  }
  // Restarts controllers until the node at index has that role.
  void elect_controller(size_t index) {
    for (size_t current_index; (current_index = find_controller_index()) != index;) {
      get_host(current_index).kill();
      run_for(15s);
      start_node_if_stopped(get_host(current_index));
      run_for(15s);
    }
  }
  Result<admin::ChangeResponse> apply_on_node(size_t index, const admin::Change& change) {
    control::AdminClientOptions options{.cluster_id = get_options().cluster_id};
    options.control_addresses = {get_record(index).control_address()};
    control::AdminClient client(get_driver(), nullptr, options);
    return run(client.apply_change(change));
  }
  meta::NodeRecord get_record(size_t index) {
    const NodeId id{get_node_id(get_host(index))};
    return meta::parse_versioned<meta::NodeRecord>(
               get_etcd().get_store().get(meta::get_node_key(id)))
        ->value;
  }
};

TEST(NodeSettingsTest, EveryNodeUsesTheLongestRetentionAndRefusesAPurgeThatOneForbids) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SettingsCluster cluster(seed, [&](size_t index, control::ControlPlaneOptions& options) {
      options.policy.default_retention = index == seed % 5 ? Duration(30 * 24h) : Duration(5s);
      options.policy.allow_purge = index != seed / 2 % 5;
    });
    for (size_t index = 0; index < cluster.get_node_count(); ++index) {
      const std::string name = fmt::format("disk-{}", index);
      admin::Change change;
      admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
      disk.set_name(name);
      disk.set_size_bytes(mebibyte);
      EXPECT_EQ(
          Duration(cluster.apply_on_node(index, change).value().created_disk().retention_ns()),
          30 * 24h);
      change.mutable_delete_disks()->add_names(name);
      ASSERT_OK(cluster.apply_on_node(index, change));
      change.set_purge_disk(name);
      EXPECT_TRUE(absl::IsPermissionDenied(cluster.apply_on_node(index, change).status()));
    }
    EXPECT_THAT(
        cluster.read_status().warnings(),
        testing::UnorderedElementsAre(HasSubstr("'retention' is"), HasSubstr("'allow_purge' is")));
  }
}

TEST(NodeSettingsTest, ControllerWithOtherSettingsChangesNoLayoutAndLosesNoNodeEarly) {
  SettingsCluster cluster(
      get_first_seed(), [](size_t index, control::ControlPlaneOptions& options) {
        options.controller.block_layout =
            index == 0 ? store::BlockLayout::replicas : store::BlockLayout::stripes;
        if (index == 0) options.controller.failure_detector.lost_after = 20s;
      });
  cluster.elect_controller(0);
  EXPECT_THAT(cluster.read_status().warnings(),
              Contains(HasSubstr("'erasure_coding' is false on nodes [1]")));
  const auto table =
      store::PartitionTable::parse(cluster.get_etcd().get_store().get(store::partition_table_key));
  EXPECT_EQ(table.value().layout, store::BlockLayout::stripes);
  cluster.get_host(1).kill();
  cluster.run_for(4min);
  EXPECT_EQ(cluster.get_record(1).state(), meta::NODE_STATE_DOWN);
  cluster.run_for(2min);
  EXPECT_EQ(cluster.get_record(1).state(), meta::NODE_STATE_LOST);
}

}  // namespace
}  // namespace varve
