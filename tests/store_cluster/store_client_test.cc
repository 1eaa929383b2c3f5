#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store_cluster/store_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

double get_fetched_object_count() {
  return get_counter("varve_store_fetched_objects_total", "Objects received from store nodes.")
      .Value();
}

TEST(StoreClientTest, StoresThreeCopiesOfDuplicatesAndReadsThemBack) {
  StoreCluster cluster;
  auto objects = cluster.create_objects(1500);
  const std::vector<Buffer> extreme_sizes{Buffer::allocate_zeroed(1),
                                          Buffer::allocate_zeroed(max_object_size)};
  for (const EncodedObject& object : encode_objects(extreme_sizes)) objects.push_back(object);
  const size_t unique_count = objects.size();
  objects.push_back(objects[3]);
  for (int repetition = 0; repetition < 3; ++repetition) ASSERT_OK(cluster.put(objects));
  EXPECT_EQ(cluster.count_all_copies(), copy_count * unique_count);
  EXPECT_OK(cluster.read_and_compare(objects));
  EXPECT_TRUE(is_all_zero(cluster.call(cluster.get_client().get(Hash{})).value()));
}

TEST(StoreClientTest, MissingObjectIsNotFoundOnlyIfEveryNodeResponds) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(1);
  EXPECT_EQ(cluster.read_and_compare(objects).code(), StatusCode::kNotFound);
  const NodeId id = cluster.get_non_owners(objects[0])[0];
  cluster.get_store_host(id).kill();
  EXPECT_EQ(cluster.read_and_compare(objects).code(), StatusCode::kUnavailable);
  cluster.set_node_state(id, meta::NODE_STATE_LOST);
  EXPECT_EQ(cluster.read_and_compare(objects).code(), StatusCode::kUnavailable);
  cluster.remove_node(id);
  EXPECT_EQ(cluster.read_and_compare(objects).code(), StatusCode::kNotFound);
}

TEST(StoreClientTest, GetWaitsForThreeLostOwners) {
  expect_rule_is_necessary("store.absence_needs_every_node", "store node has hash", [] {
    StoreCluster cluster({.store_node_count = 7});
    const auto objects = cluster.create_objects(1);
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    const StoreCluster::Owners owners = cluster.get_owners(objects[0]);
    for (const NodeId id : owners) cluster.get_store_host(id).kill();
    for (const NodeId id : owners) cluster.set_node_state(id, meta::NODE_STATE_LOST);
    cluster.run_for(5s);
    const Status status = cluster.read_and_compare(objects);
    if (!absl::IsUnavailable(status)) return make_error(StatusCode::kInternal, "get={}", status);
    cluster.set_node_state(owners[0], meta::NODE_STATE_UP);
    VARVE_RETURN_IF_ERROR(cluster.restart_node(owners[0]));
    return cluster.read_and_compare(objects);
  });
}

TEST(StoreClientTest, GetAfterPutDoesNotShareTheFailureOfAnEarlierSearch) {
  StoreCluster cluster({.client = {.retry_timeout = 0s}});
  const auto objects = cluster.create_objects(1);
  cluster.get_store_host(cluster.get_non_owners(objects[0])[0]).pause();
  const Status early_status =
      cluster.call(run_with_timeout(1s, cluster.get_client().get(objects[0].hash))).status();
  ASSERT_EQ(early_status.code(), StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster.put(objects));
  EXPECT_OK(cluster.read_and_compare(objects));
}

TEST(StoreClientTest, TwoPausedNodesCostOneDelayAndAreThenAvoided) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(200);
  ASSERT_OK(cluster.put(objects));
  cluster.get_store_host(NodeId{2}).pause();
  cluster.get_store_host(NodeId{3}).pause();
  const auto measure_time = [&](const std::function<Status()>& operation) {
    const Duration start_time = cluster.get_time();
    EXPECT_OK(operation());
    return cluster.get_time() - start_time;
  };
  const auto read_objects = [&] { return cluster.read_and_compare(objects); };
  const auto put_objects = [&] { return cluster.put(cluster.create_objects(200)); };
  const StoreClientOptions options;
  EXPECT_LT(measure_time(read_objects), 5 * options.min_get_hedge_delay);
  EXPECT_LT(measure_time(put_objects), 3 * options.min_put_hedge_delay);
  for (int repetition = 0; repetition < 3; ++repetition) {
    cluster.run_for(4s);
    EXPECT_LT(measure_time(read_objects), options.min_get_hedge_delay);
    EXPECT_LT(measure_time(put_objects), options.min_put_hedge_delay);
  }
}

TEST(StoreClientTest, PutFailsWithoutThreeNodesAndSucceedsWhenTheyReturn) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(50);
  for (const uint32_t id : {2, 3, 4}) cluster.get_store_host(NodeId{id}).pause();
  EXPECT_EQ(cluster.put(objects).code(), StatusCode::kUnavailable);
  EXPECT_FALSE(cluster.read_status().is_writable);
  cluster.get_store_host(NodeId{2}).resume();
  EXPECT_OK(cluster.put(objects));
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
}

TEST(StoreClientTest, ShortPauseInLargeClusterCausesFallbackNodeOnlyForClientWrites) {
  for (const Priority priority : {Priority::fold, Priority::client}) {
    StoreCluster cluster({.store_node_count = 40});
    const auto objects = cluster.create_objects(1);
    simulator::Host& owner = cluster.get_store_host(cluster.get_owners(objects[0]).front());
    owner.pause();
    const Future<Status> put =
        cluster.start_call(cluster.get_client().put(objects, ObjectClass::block, {}, priority));
    cluster.run_for(2 * StoreClientOptions().min_put_hedge_delay);
    EXPECT_EQ(put.is_ready(), priority == Priority::client);
    cluster.run_for(1s);
    ASSERT_TRUE(put.is_ready());
    EXPECT_OK(cluster.call(put.wait_for_value()));
  }
}

TEST(StoreClientTest, FindsObjectWhoseOnlyReachableCopyIsOnFallbackNode) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(1);
  const auto [first, second, third] = cluster.get_owners(objects[0]);
  cluster.get_store_host(first).kill();
  ASSERT_OK(cluster.put(objects));
  cluster.get_store_host(second).pause();
  cluster.get_store_host(third).cut_power();
  const Duration start_time = cluster.get_time();
  EXPECT_OK(cluster.read_and_compare(objects));
  EXPECT_LT(cluster.get_time() - start_time, 100ms);
}

TEST(StoreClientTest, ConcurrentReadersShareOneFetchAndTheCache) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  StoreClient& client = cluster.get_client();
  const double initial_count = get_fetched_object_count();
  const auto read_object = [&](size_t index) -> Task<Status> {
    co_return (co_await client.get(objects[index % objects.size()].hash)).status();
  };
  EXPECT_OK(cluster.call(for_each_concurrently(5000, 1000, read_object)));
  EXPECT_EQ(get_fetched_object_count() - initial_count, objects.size());
  EXPECT_TRUE(client.find_cached(objects[0].hash).has_value());
}

// Two clients of the client node with one cache, like two of its server threads.
struct ClientPair {
  ClientPair(StoreCluster& cluster, uint64_t cache_bytes, StoreClientOptions options = {})
      : node(cluster.get_client_node()),
        cache(node.create_object<ObjectCache>(cache_bytes)),
        first(node.create_object<std::optional<StoreClient>>(std::in_place, node.get_context(),
                                                             cache, options)),
        second(node.create_object<StoreClient>(node.get_context(), cache, options)) {
    cluster.call(first->wait_for_table());
    cluster.call(second.wait_for_table());
  }

  Task<Status> read_with_both(std::vector<Hash> hashes) {
    co_return co_await for_each_concurrently(2, 2, [&](size_t index) -> Task<Status> {
      StoreClient& client = index == 0 ? *first : second;
      VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Buffer> contents,
                                co_await client.get_many(hashes, CachePolicy::retain));
      EXPECT_EQ(collect_hashes(encode_objects(contents)), hashes);
      co_return Status();
    });
  }

  SimulatedNode& node;
  ObjectCache& cache;
  std::optional<StoreClient>& first;
  StoreClient& second;
};

TEST(StoreClientTest, ClientsOfOneCacheShareFetchesUnlessItKeepsNothing) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  for (const auto& [cache_bytes, expected_count] : {std::pair{mebibyte, 100}, {0, 200}}) {
    ClientPair clients(cluster, cache_bytes);
    const double initial_count = get_fetched_object_count();
    EXPECT_OK(cluster.call(clients.read_with_both(collect_hashes(objects))));
    EXPECT_EQ(get_fetched_object_count() - initial_count, expected_count);
  }
}

TEST(StoreClientTest, GetAfterPutDoesNotShareTheFailureOfAnotherClient) {
  StoreCluster cluster;
  ClientPair clients(cluster, mebibyte, {.retry_timeout = 0s});
  const auto objects = cluster.create_objects(1);
  cluster.get_store_host(cluster.get_non_owners(objects[0])[0]).pause();
  ASSERT_EQ(cluster.call(run_with_timeout(1s, clients.first->get(objects[0].hash))).status().code(),
            StatusCode::kDeadlineExceeded);
  ASSERT_OK(cluster.put(objects));
  EXPECT_OK(cluster.call(clients.second.get(objects[0].hash)).status());
}

TEST(StoreClientTest, DestroyedClientReleasesItsClaims) {
  StoreCluster cluster;
  ClientPair clients(cluster, mebibyte);
  const auto objects = cluster.create_objects(1);
  ASSERT_OK(cluster.put(objects));
  const auto abandon_fetch = [&]() -> Task<Status> {
    const auto contents = co_await run_with_timeout(1ns, clients.first->get(objects[0].hash));
    clients.first.reset();
    co_return contents.status();
  };
  ASSERT_EQ(cluster.call(abandon_fetch()).code(), StatusCode::kDeadlineExceeded);
  EXPECT_OK(cluster.call(run_with_timeout(1s, clients.second.get(objects[0].hash))).status());
}

TEST(StoreClientTest, PrefetchBySiblingFillsTheCacheAndReportsErrors) {
  StoreCluster cluster;
  ClientPair clients(cluster, mebibyte);
  clients.first->add_sibling(clients.second);
  const auto objects = cluster.create_objects(100);
  EXPECT_EQ(cluster.call(clients.first->prefetch({collect_hashes(objects)})).code(),
            StatusCode::kNotFound);
  ASSERT_OK(cluster.put(objects));
  ASSERT_OK(cluster.call(clients.first->prefetch({collect_hashes(objects)})));
  for (const EncodedObject& object : objects) {
    EXPECT_TRUE(clients.first->find_cached(object.hash).has_value());
  }
}

TEST(StoreClientTest, OneBusyServerLeavesNoNodeAboveTwiceTheMeanLoad) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(1000);
  ASSERT_OK(cluster.put(objects));
  SimulatedNode& server = cluster.get_store_node(NodeId{2});
  auto& client =
      server.create_object<StoreClient>(server.get_context(), server.create_object<ObjectCache>(0));
  cluster.run(server.call(client.wait_for_table()));
  const auto read_object = [&](size_t index) -> Task<Status> {
    co_return (co_await client.get(objects[index].hash)).status();
  };
  ASSERT_OK(cluster.run(server.call(for_each_concurrently(objects.size(), 64, read_object))));
  for (const auto& [id, node] : cluster.read_status().nodes) {
    EXPECT_LT(node.report.requested_object_count(), 2 * objects.size() / 5) << get_value(id);
  }
}

TEST(StoreClientTest, GetsOfOneTurnUseTheFewestNodes) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(200);
  ASSERT_OK(cluster.put(objects));
  ASSERT_OK(cluster.read_and_compare(objects));
  // Any three of the five nodes include an owner of every object.
  const auto was_asked = [](const auto& node) {
    return node.second.report.requested_object_count() > 0;
  };
  EXPECT_EQ(std::ranges::count_if(cluster.read_status().nodes, was_asked), 3);
}

TEST(StoreClientTest, DoesNotHedgeGetsThatWaitInAnAdvancingQueue) {
  // Each object takes a device read of its own.
  StoreCluster cluster({.node = {.local_store = {.max_io_size = block_size}}});
  const auto objects = cluster.create_objects(3000);
  ASSERT_OK(cluster.put(objects));
  for (const NodeId id : cluster.get_store_ids()) {
    cluster.get_store_host(id).get_disk().get_options().latency = {2ms, 2ms};
  }
  const double initial_count = get_fetched_object_count();
  const Duration start_time = cluster.get_time();
  ASSERT_OK(cluster.read_and_compare(objects));
  ASSERT_GT(cluster.get_time() - start_time, 2 * StoreClientOptions().min_get_hedge_delay);
  cluster.run_for(1s);
  EXPECT_EQ(get_fetched_object_count() - initial_count, objects.size());
}

TEST(StoreClientTest, DoesNotHedgePutsWhileAllDevicesSlowDownTogether) {
  const prometheus::Counter& timed_out_requests =
      get_counter("varve_store_late_requests_total", "Store requests that were hedged.");
  const auto count_hedges = [&](StoreClientOptions options) {
    StoreCluster cluster({.client = options});
    // A new pack or run takes many device requests, so that one node would be late by itself.
    LocalStoreOptions& store_options = cluster.get_cluster_options().node.local_store;
    store_options.min_pack_size = 64 * mebibyte;
    store_options.memtable_entry_count = 100'000;
    for (const NodeId id : cluster.get_store_ids()) EXPECT_OK(cluster.restart_node(id));
    cluster.run_for(1min);
    const auto put_repeatedly = [&](Duration device_latency, int put_count) {
      for (const NodeId id : cluster.get_store_ids()) {
        cluster.get_store_host(id).get_disk().get_options().latency = {device_latency,
                                                                       device_latency};
      }
      for (int index = 0; index < put_count; ++index)
        EXPECT_OK(cluster.put(cluster.create_objects(50)));
    };
    const double initial_count = timed_out_requests.Value();
    put_repeatedly(40ms, 10);
    put_repeatedly(100ms, 40);
    put_repeatedly(250ms, 10);
    return timed_out_requests.Value() - initial_count;
  };
  EXPECT_EQ(count_hedges({}), 0);
  EXPECT_GT(count_hedges({.put_latency_multiple = 1}), 0);
}

TEST(StoreClientTest, ToleratesCancellationAtAnyPoint) {
  StoreCluster cluster;
  StoreClient& client = cluster.get_client();
  for (Duration timeout = 1us; timeout < 10ms; timeout = timeout * 3 / 2) {
    const auto objects = cluster.create_objects(40);
    const auto hashes = collect_hashes(objects);
    cluster
        .call(
            run_with_timeout(timeout, client.put(objects, ObjectClass::block, {}, Priority::fold)))
        .IgnoreError();
    ASSERT_OK(cluster.put(objects));
    cluster.call(run_with_timeout(timeout, client.retain(hashes, {}))).IgnoreError();
    cluster.call(run_with_timeout(timeout, client.get_many(hashes, CachePolicy::retain)))
        .IgnoreError();
    ASSERT_OK(cluster.read_and_compare(objects));
  }
}

TEST(StoreClientTest, RetainMarksThreeCopiesWhileOwnerIsDown) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(100), garbage = cluster.create_objects(100);
  ASSERT_OK(cluster.put(objects));
  ASSERT_OK(cluster.put(garbage));
  cluster.get_store_host(NodeId{2}).kill();
  const GcEpoch epoch = cluster.increment_gc_epoch();
  ASSERT_OK(cluster.call(cluster.get_client().retain(collect_hashes(objects), epoch)));
  cluster.collect_garbage(epoch, {});
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
  EXPECT_EQ(cluster.call(cluster.get_client().retain(collect_hashes(garbage), epoch)).code(),
            StatusCode::kNotFound);
}

TEST(StoreClientTest, ReadRestoresCopyThatOwnerLacks) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(1);
  ASSERT_OK(cluster.put(objects));
  const StoreCluster::Owners owners = cluster.get_owners(objects[0]);
  for (const NodeId id : {owners[0], owners[1]}) {
    ASSERT_OK(cluster.run(cluster.get_store_node(id).call(
        cluster.find_store(id)->drop(collect_hashes(objects), {}))));
  }
  cluster.get_store_host(owners[2]).get_disk().get_options().latency = {50ms, 50ms};
  ASSERT_OK(cluster.read_and_compare(objects));
  cluster.run_for(1s);
  EXPECT_OK(cluster.check_copy_counts(objects, 3, 3));
}

TEST(StoreClientTest, NodeRejectsMalformedRequestsAndKeepsServing) {
  StoreCluster cluster;
  const auto objects = cluster.create_objects(1);
  const auto send_request = [&](rpc::Method method, BufferChain body) {
    const std::string& address = cluster.get_store_node(NodeId{2}).get_address();
    rpc::RpcClient& rpc = cluster.get_client_node().get_context().rpc;
    return cluster.call(rpc.call(address, method, std::move(body), 1s)).status().code();
  };
  const StoreRequestHeader header{.table_version = cluster.read_table().version,
                                  .node_id = NodeId{2}};
  for (const rpc::Method method : {put_objects_method, probe_objects_method, get_objects_method}) {
    EXPECT_EQ(send_request(method, {}), StatusCode::kInvalidArgument);
    EXPECT_EQ(send_request(method, encode_store_message(header, {Buffer::allocate_zeroed(33)})),
              StatusCode::kInvalidArgument);
  }
  auto corrupt_objects = objects;
  corrupt_objects[0].checksum ^= 1;
  EXPECT_EQ(send_request(put_objects_method,
                         encode_store_message(header, encode_object_list(corrupt_objects))),
            StatusCode::kInvalidArgument);
  EXPECT_OK(cluster.put(objects));
}

TEST(StoreClientTest, NodeAtAddressOfAnotherCountsAsOneCopy) {
  expect_rule_is_necessary("store.requests_name_node", "has copy_count=[012]", []() -> Status {
    StoreCluster cluster;
    SimulatedNode& replaced_node = cluster.get_store_node(NodeId{3});
    replaced_node.get_host().kill();
    replaced_node.update_record([&](meta::NodeRecord& record) {
      record.set_store_address(cluster.get_store_node(NodeId{2}).get_address());
    });
    cluster.run_for(100ms);
    const auto objects = cluster.create_objects(100);
    VARVE_RETURN_IF_ERROR(cluster.put(objects));
    return cluster.check_copy_counts(objects, 3, 4);
  });
}

TEST(ProbePolicyTest, ProbesOnlyWhileDuplicatesAreFrequent) {
  ProbePolicy policy(0.25);
  const auto count_probes = [&](bool is_duplicate) {
    int probe_count = 0;
    for (int message_index = 0; message_index < 1000; ++message_index) {
      if (!policy.should_probe(mebibyte)) continue;
      policy.record_probe({is_duplicate});
      ++probe_count;
    }
    return probe_count;
  };
  EXPECT_LT(count_probes(false), 50);
  EXPECT_GT(count_probes(true), 950);
  EXPECT_LT(count_probes(false), 50);
}

}  // namespace
}  // namespace varve::store
