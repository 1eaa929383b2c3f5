// Puts, gets and garbage collection under random faults. VARVE_SEED_COUNT sets the number of seeds.

#include "store/client/object_writer.h"
#include "store_cluster/stripe_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

template <typename Cluster>
class FaultScenario {
 public:
  explicit FaultScenario(uint64_t seed, size_t node_count)
      : cluster_({.seed = seed, .store_node_count = node_count}) {
    // The victims of one round can still be listed as refilling in the next.
    cluster_.get_cluster_options().confirms_empty_directories = true;
    cluster_.enable_random_fault_points();
    simulator::SimulatedEtcdOptions& etcd_options = cluster_.get_etcd().get_options();
    etcd_options.stale_read_probability = random_.draw_one_of({0.0, 0.2});
    etcd_options.commit_fault_probability = random_.draw_one_of({0.0, 0.03});
    cluster_.get_network().get_options().loss_probability = random_.draw_one_of({0.0, 0.002});
    cluster_.get_client_node().get_runtime().spawn(write_continuously());
    cluster_.get_client_node().get_runtime().spawn(read_continuously());
  }

  // In each round two nodes may lose their data, and every node may suffer any other fault.
  Status run_rounds() {
    for (int round = 0; round < 3; ++round) {
      std::vector<NodeId> ids = cluster_.get_store_ids();
      const NodeId first_victim = random_.draw_element(ids);
      std::erase(ids, first_victim);
      const std::array victims{first_victim, random_.draw_element(ids)};
      for (int step = 0; step < 8; ++step) {
        if (step % 4 == 1) destroy_data(victims[step / 4]);
        inject_fault();
        cluster_.run_for(random_.draw_duration({1ms, 700ms}));
        if (random_.draw_bool(0.3)) collect_garbage();
      }
      VARVE_RETURN_IF_ERROR(heal_and_check_status());
      VARVE_RETURN_IF_ERROR(read_error_);
    }
    if (live_objects_.empty()) return make_error(StatusCode::kInternal, "no put has succeeded");
    return cluster_.read_and_compare(StoreCluster::Objects(live_objects_));
  }

  uint64_t get_trace_digest() const { return cluster_.get_trace_digest(); }

 private:
  static constexpr bool has_stripes = std::is_same_v<Cluster, StripeCluster>;

  // Like a fold, it publishes objects only under the epoch for which they are marked, and once
  // their offsets are recorded.
  Task<> write_continuously() {
    while (true) {
      StoreCluster::Objects objects = cluster_.create_objects(random_.draw_between(1, 8));
      // Contents that are written again just as they are collected.
      if (!dead_objects_.empty()) objects.push_back(random_.draw_element(dead_objects_));
      ObjectWriter writer(cluster_.get_client(), epoch_);
      writer.add_stored_objects(collect_hashes(objects));
      Status status = co_await cluster_.get_client().put(objects, ObjectClass::block,
                                                         writer.get_gc_epoch(), Priority::fold);
      while (status.ok()) {
        status = co_await writer.prepare_publication();
        if (!status.ok() || writer.get_gc_epoch() == epoch_) break;
        status = co_await writer.renew(epoch_);
      }
      auto& list = status.ok() && random_.draw_bool(0.7) ? live_objects_ : dead_objects_;
      list.insert(list.end(), objects.begin(), objects.end());
      co_await sleep_for(random_.draw_duration({1ms, 200ms}));
    }
  }

  Task<> read_continuously() {
    while (true) {
      co_await sleep_for(random_.draw_duration({1ms, 50ms}));
      if (live_objects_.empty()) continue;
      std::vector<Hash> hashes{random_.draw_element(live_objects_).hash};
      const size_t death_count = death_counts_[hashes.front()];
      const auto contents = co_await cluster_.get_client().get_many(hashes, CachePolicy::bypass);
      if (death_counts_[hashes.front()] != death_count) continue;
      if (!absl::IsUnavailable(contents.status())) read_error_.Update(contents.status());
      if (contents.ok()) EXPECT_EQ(compute_hash(contents->front()), hashes.front());
    }
  }

  void collect_garbage() {
    for (size_t count = has_stripes ? live_objects_.size() / 5 : 0; count > 0; --count) {
      std::swap(live_objects_[random_.draw_below(live_objects_.size())], live_objects_.back());
      dead_objects_.push_back(live_objects_.back());
      live_objects_.pop_back();
      ++death_counts_[dead_objects_.back().hash];
    }
    const StoreCluster::Objects roots = live_objects_;
    epoch_ = cluster_.increment_gc_epoch();
    cluster_.run_for(random_.draw_duration({0ms, 300ms}));
    cluster_.collect_garbage(epoch_, roots);
    // It goes on during later faults and cycles.
    if constexpr (has_stripes) cluster_.start_collection(epoch_, roots);
  }

  void destroy_data(NodeId id) {
    simulator::Host& host = cluster_.get_store_host(id);
    if (random_.draw_bool(0.3)) {
      const simulator::SimulatedDisk::Snapshot snapshot = host.get_disk().take_snapshot();
      cluster_.run_for(random_.draw_duration({1ms, 1s}));
      host.kill();
      host.get_disk().roll_back(snapshot);
    } else {
      host.kill();
      host.get_disk().wipe();
      if (random_.draw_bool(0.4)) cluster_.set_node_state(id, meta::NODE_STATE_LOST);
    }
  }

  void inject_fault() {
    const std::vector<NodeId> ids = cluster_.get_store_ids();
    const NodeId id = random_.draw_element(ids);
    simulator::Host& host = cluster_.get_store_host(id);
    switch (random_.draw_below(8)) {
      case 0:
        return host.kill();
      case 1:
        return host.cut_power();
      case 2:
        return host.is_running() ? host.pause() : void();
      case 3:
        return void(cluster_.get_network().isolate(host));
      case 4:
        return void(cluster_.get_network().block_one_way(host, cluster_.get_client_host()));
      case 5:
        return cluster_.get_store_node(id).update_record(
            [](meta::NodeRecord& record) { record.set_is_draining(!record.is_draining()); });
      default:
        return heal_faults();
    }
  }

  void heal_faults() {
    cluster_.get_network().unblock_all();
    for (const NodeId id : cluster_.get_store_ids()) cluster_.get_store_host(id).resume();
    EXPECT_OK(cluster_.run(cluster_.start_stopped_nodes()));
  }

  // As soon as the status reports full redundancy, every published object must have it.
  Status heal_and_check_status() {
    heal_faults();
    for (const NodeId id : cluster_.get_store_ids())
      cluster_.set_node_state(id, meta::NODE_STATE_UP);
    const Duration deadline = cluster_.get_time() + 2min;
    while (cluster_.get_time() < deadline) {
      const StoreCluster::Objects objects = live_objects_;
      const auto status = cluster_.call(get_store_status(cluster_.get_client_node().get_context()));
      if (status.ok() && status->under_replicated_partition_count == 0) {
        if constexpr (has_stripes) return cluster_.check_redundancy(objects);
        return cluster_.check_copy_counts(objects, copy_count, SIZE_MAX);
      }
      cluster_.run_for(300ms);
    }
    return cluster_.wait_until_repaired();
  }

  StoreCluster::Objects live_objects_, dead_objects_;
  std::map<Hash, size_t> death_counts_;
  GcEpoch epoch_{};
  Status read_error_;
  Cluster cluster_;
  simulator::Random& random_ = cluster_.get_random();
};

class StoreFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(StoreFaultTest, KeepsEveryPublishedObject) {
  EXPECT_OK(FaultScenario<StoreCluster>(GetParam(), 5 + GetParam() % 3).run_rounds());
}

TEST_P(StoreFaultTest, KeepsEveryStripedBlock) {
  constexpr std::array<size_t, 6> node_counts{5, 6, 7, 8, 10, 16};
  EXPECT_OK(FaultScenario<StripeCluster>(GetParam(), node_counts[GetParam() % node_counts.size()])
                .run_rounds());
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreFaultTest, testing::Range<uint64_t>(0, get_seed_count(6)));

TEST(StoreFaultReplayTest, SeedDeterminesRun) {
  const auto compute_digest = [] {
    FaultScenario<StoreCluster> scenario(1000, 6);
    EXPECT_OK(scenario.run_rounds());
    return scenario.get_trace_digest();
  };
  EXPECT_EQ(compute_digest(), compute_digest());
}

}  // namespace
}  // namespace varve::store
