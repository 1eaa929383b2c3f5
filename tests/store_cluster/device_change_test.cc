// A store node whose set of devices changes. Each device may return with its packs.

#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr NodeId victim_id{2};
using Directories = std::vector<std::string>;

const Directories all_directories{"/data/store", "/b", "/c"};
const std::vector<Directories> directory_sets{all_directories, {"/b"},       {"/c"},
                                              {"/data/store"}, {"/b", "/c"}, all_directories};

// Three store nodes, which hold every object.
class DeviceCluster : public StoreCluster {
 public:
  explicit DeviceCluster(uint32_t reserved_pack_id_count)
      : StoreCluster(
            {.store_node_count = 3, .node = {.reserved_pack_id_count = reserved_pack_id_count}}) {}

  Status restart_with(Directories directories) {
    get_cluster_options().node.local_store.directories = std::move(directories);
    get_store_host(victim_id).cut_power();
    return restart_node(victim_id);
  }
  // Creates a pack on the victim, and returns false if that waits for longer than timeout.
  bool create_pack(Duration timeout = 2s) {
    LocalStore& store = *find_store(victim_id);
    const PackId next_pack_id = store.get_next_pack_id();
    while (store.get_next_pack_id() == next_pack_id) {
      const Future<Status> status =
          start_call(store.put(create_objects(1), ObjectClass::block, store.get_epoch()),
                     &get_store_node(victim_id));
      if (!run_until([&] { return status.is_ready(); }, timeout)) return false;
    }
    return true;
  }
};

TEST(DeviceChangeTest, KeepsObjectsOfDevicesThatWereUsedWithoutEachOther) {
  expect_rule_is_necessary("store.changed_devices_skip_reserved_ids", "different stores", [] {
    DeviceCluster cluster(/*reserved_pack_id_count=*/4096);
    StoreCluster::Objects objects;
    for (const Directories& directories : directory_sets) {
      // Each start begins a pack, so sets that continue at similar ids collide.
      for (int count = 0; count < 4; ++count) {
        VARVE_RETURN_IF_ERROR(cluster.restart_with(directories));
        VARVE_RETURN_IF_ERROR(cluster.wait_until_repaired());
        objects.push_back(cluster.create_objects(1).front());
        VARVE_RETURN_IF_ERROR(cluster.put({objects.back()}));
      }
    }
    return cluster.check_repair(objects);
  });
}

// No other node has these objects, so repair cannot hide a loss.
TEST(DeviceChangeTest, KeepsLastCopiesOnDevicesThatWereUsedWithoutEachOther) {
  DeviceCluster cluster(/*reserved_pack_id_count=*/4096);
  for (const NodeId id : cluster.get_store_ids()) {
    if (id != victim_id)
      cluster.get_network().partition(cluster.get_store_host(victim_id),
                                      cluster.get_store_host(id));
  }
  SimulatedNode& victim = cluster.get_store_node(victim_id);
  StoreCluster::Objects objects;
  for (const Directories& directories : directory_sets) {
    for (int count = 0; count < 4; ++count) {
      ASSERT_OK(cluster.restart_with(directories));
      LocalStore& store = *cluster.find_store(victim_id);
      objects.push_back(cluster.create_objects(1).front());
      ASSERT_OK(cluster.run(
          victim.call(store.put({objects.back()}, ObjectClass::block, store.get_epoch()))));
    }
  }
  EXPECT_OK(cluster.check_copy_counts(objects, 1, 1));
}

TEST(DeviceChangeTest, StartsAfterAThousandChangesOfItsDevices) {
  constexpr uint32_t change_count = 1000;
  const uint32_t reserved_id_count = StoreNodeOptions().reserved_pack_id_count;
  DeviceCluster cluster(reserved_id_count);
  const StoreCluster::Objects objects = cluster.create_objects(10);
  ASSERT_OK(cluster.put(objects));
  for (uint32_t count = 0; count < change_count; ++count) {
    ASSERT_OK(cluster.restart_with(count % 2 == 0 ? Directories{"/data/store", "/b"}
                                                  : Directories{"/data/store"}));
  }
  EXPECT_OK(cluster.put(cluster.create_objects(10)));
  EXPECT_OK(cluster.check_repair(objects));
  EXPECT_LT(cluster.find_store(victim_id)->get_next_pack_id(),
            PackId{(change_count + 1) * reserved_id_count});
}

TEST(DeviceChangeTest, RestartsWithTheSameDevicesUseUpNoPackIds) {
  DeviceCluster cluster(/*reserved_pack_id_count=*/4096);
  for (int count = 0; count < 20; ++count) ASSERT_OK(cluster.restart_with({"/data/store"}));
  EXPECT_LT(cluster.find_store(victim_id)->get_next_pack_id(), PackId{100});
}

TEST(DeviceChangeTest, PacksOfANodeWithoutEtcdStayWithinItsReservation) {
  expect_rule_is_necessary("store.pack_ids_are_reserved", "different stores", []() -> Status {
    constexpr int pack_count = 10;
    DeviceCluster cluster(/*reserved_pack_id_count=*/8);
    LocalStoreOptions& options = cluster.get_cluster_options().node.local_store;
    options.min_pack_size = options.max_pack_size = io_alignment;
    VARVE_RETURN_IF_ERROR(cluster.restart_with({"/data/store"}));
    cluster.get_network().block({{.source = &cluster.get_store_host(victim_id),
                                  .destination = &cluster.get_etcd().get_host()}});
    for (int count = 0; count < pack_count && cluster.create_pack();) ++count;
    cluster.get_store_host(victim_id).cut_power();
    cluster.get_network().unblock_all();

    VARVE_RETURN_IF_ERROR(cluster.restart_with({"/b"}));
    // The node renews its reservation.
    for (int count = 0; count < pack_count; ++count) EXPECT_TRUE(cluster.create_pack());
    return cluster.restart_with({"/data/store", "/b"});
  });
}

}  // namespace
}  // namespace varve::store
