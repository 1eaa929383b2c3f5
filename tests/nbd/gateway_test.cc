#include <numeric>

#include "nbd/nbd_cluster.h"

namespace varve::nbd {
namespace {

using testing::ElementsAre;

// Keeps writes to consecutive offsets in flight, and reads each back once it is acknowledged.
class Workload {
 public:
  explicit Workload(NbdCluster& cluster)
      : cluster_(cluster), client_(cluster.connect(NbdCluster::gateway_address)) {
    for (int index = 0; index < 8; ++index) tasks_.spawn(run_writer());
    cluster_.run_for(20ms);
  }

  // Returns an error unless every request succeeded and the disk applied each once, in order.
  Status finish() {
    is_stopping_ = true;
    if (!cluster_.run_until([&] { return tasks_.empty(); })) return absl::InternalError("stuck");
    VARVE_RETURN_IF_ERROR(status_);
    std::vector<uint64_t> expected_offsets(next_offset_);
    std::iota(expected_offsets.begin(), expected_offsets.end(), 0);
    if (cluster_.get_disk().applied_offsets == expected_offsets) return {};
    return make_error(StatusCode::kInternal, "applied_count={} for sent_count={}",
                      cluster_.get_disk().applied_offsets.size(), next_offset_);
  }
  Duration get_longest_stall() const { return longest_stall_; }

 private:
  Task<> run_writer() {
    while (!is_stopping_ && status_.ok()) {
      const Duration start_time = cluster_.get_elapsed_time();
      status_.Update(co_await write_and_verify(next_offset_++));
      longest_stall_ = std::max(longest_stall_, cluster_.get_elapsed_time() - start_time);
    }
  }
  Task<Status> write_and_verify(uint64_t offset) {
    const Buffer data = make_filled_buffer(1, 1 + offset % 255);
    VARVE_CO_RETURN_IF_ERROR(co_await client_->write(offset, data));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer read_data, co_await client_->read(offset, 1));
    co_return std::ranges::equal(data, read_data) ? Status() : absl::InternalError("wrong data");
  }

  NbdCluster& cluster_;
  std::unique_ptr<NbdClient> client_;
  uint64_t next_offset_ = 0;
  bool is_stopping_ = false;
  Status status_;
  Duration longest_stall_{};
  TaskGroup tasks_;
};

struct GatewayCluster : NbdCluster {
  explicit GatewayCluster(uint64_t seed = 1) : NbdCluster(seed), gateway_host(start_gateway()) {
    get_exports().io_delay = 10ms;
  }
  Status write_byte(NbdClient& client, uint64_t offset) {
    return run(client.write(offset, make_filled_buffer(1, 1)));
  }

  simulator::Host& gateway_host;
};

using Fault = std::function<void(GatewayCluster&)>;

Status run_with_fault(uint64_t seed, const Fault& inject_fault, Duration max_stall) {
  GatewayCluster cluster(seed);
  Workload workload(cluster);
  inject_fault(cluster);
  cluster.run_for(2s);
  VARVE_RETURN_IF_ERROR(workload.finish());
  if (workload.get_longest_stall() <= max_stall) return {};
  return make_error(StatusCode::kInternal, "stall_ms={} with seed={}",
                    workload.get_longest_stall() / 1ms, seed);
}

void expect_fault_is_hidden(const Fault& inject_fault, Duration max_stall) {
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_OK(run_with_fault(seed, inject_fault, max_stall));
}

void kill_owner(GatewayCluster& cluster) { cluster.get_owner_host().kill(); }

// The takeover itself accounts for 500 ms of each stall.
TEST(GatewayTest, HidesKilledOwner) { expect_fault_is_hidden(kill_owner, 600ms); }

TEST(GatewayTest, HidesPausedOwner) {
  expect_fault_is_hidden([](GatewayCluster& cluster) { cluster.get_owner_host().pause(); }, 600ms);
}

TEST(GatewayTest, HidesOwnerWithoutPower) {
  expect_fault_is_hidden([](GatewayCluster& cluster) { cluster.get_owner_host().cut_power(); },
                         600ms);
}

TEST(GatewayTest, HidesPausedOwnerWhileSecondNodeIsPaused) {
  expect_fault_is_hidden(
      [](GatewayCluster& cluster) {
        cluster.get_owner_host().pause();
        cluster.get_host((cluster.get_owner_index() + 1) % NbdCluster::node_count).pause();
      },
      1s);
}

// A handshake with the successor lasts for most of its first pause.
TEST(GatewayTest, HidesPausedOwnerWhileItsSuccessorIsPausedAgain) {
  for (size_t distance = 1; distance < NbdCluster::node_count; ++distance) {
    const auto pause_twice = [&](GatewayCluster& cluster) {
      simulator::Host& host =
          cluster.get_host((cluster.get_owner_index() + distance) % NbdCluster::node_count);
      host.pause();
      cluster.run_for(9s);
      host.resume();
      cluster.run_for(500ms);
      host.pause();
      cluster.get_owner_host().pause();
    };
    EXPECT_OK(run_with_fault(1, pause_twice, 1500ms));
  }
}

TEST(GatewayTest, HidesOwnerThatRespondsToPingsWithoutProgress) {
  expect_fault_is_hidden(
      [](GatewayCluster& cluster) {
        cluster.get_exports().stalled_nodes = {cluster.get_owner_index()};
      },
      1s);
}

TEST(GatewayTest, HidesMoveOfDisk) {
  expect_fault_is_hidden(
      [](GatewayCluster& cluster) {
        const size_t node_index = (cluster.get_owner_index() + 1) % NbdCluster::node_count;
        cluster.get_exports().set_owner(cluster.get_disk(), MemoryOwner{node_index, 1});
      },
      50ms);
}

// TCP would retransmit after 12.6 s and 25.4 s.
TEST(GatewayTest, ResumesSoonAfterItsOwnPartitionEnds) {
  expect_fault_is_hidden(
      [](GatewayCluster& cluster) {
        cluster.get_network().get_options().has_retransmission_backoff = true;
        cluster.get_network().isolate(cluster.gateway_host);
        cluster.run_for(13s);
        cluster.get_network().unblock_all();
      },
      16s);
}

TEST(GatewayTest, ReachesOwnerThroughRelayWhenOnlyItsOwnLinkFails) {
  expect_fault_is_hidden(
      [](GatewayCluster& cluster) {
        cluster.get_network().partition(cluster.gateway_host, cluster.get_owner_host());
      },
      1500ms);
}

TEST(GatewayTest, WaitsThroughOutageOfAllNodes) {
  const auto restart_after_outage = [](GatewayCluster& cluster) {
    for (size_t index = 0; index < NbdCluster::node_count; ++index) cluster.get_host(index).kill();
    cluster.run_for(5min);
    cluster.start_node(3);
  };
  EXPECT_OK(run_with_fault(1, restart_after_outage, 5min + 2s));
}

TEST(GatewayTest, AppliesEachWriteOnceUnderRandomFaults) {
  const auto inject_random_faults = [](GatewayCluster& cluster) {
    cluster.get_network().get_options().loss_probability = 0.002;
    for (int round = 0; round < 10; ++round) {
      const size_t node_index = cluster.get_owner_index();
      simulator::Host& host = cluster.get_host(node_index);
      const uint64_t random = cluster.get_driver().get_random();
      if (random % 3 == 0) host.kill();
      if (random % 3 == 1) host.pause();
      if (random % 3 == 2) cluster.get_network().block_one_way(host, cluster.gateway_host);
      cluster.run_for(random % 1500 * 1ms);
      host.is_running() ? host.resume() : cluster.start_node(node_index);
      cluster.get_network().unblock_all();
      cluster.run_for(random % 100 * 1ms);
      cluster.get_network().reset_connections({.source = &cluster.get_owner_host()});
      cluster.run_for(random % 7 * 1ms);
    }
  };
  expect_fault_is_hidden(inject_random_faults, 20s);
}

// After each partition the old connections deliver their data late, beside their replacements.
TEST(GatewayTest, AppliesEachWriteOnceWhileLinksFailAtRandom) {
  const auto fail_random_links = [](GatewayCluster& cluster) {
    cluster.get_network().get_options().has_retransmission_backoff = true;
    for (int round = 0; round < 5; ++round) {
      const uint64_t random = cluster.get_driver().get_random();
      const simulator::Host& other_host = cluster.get_host(random % NbdCluster::node_count);
      cluster.get_network().partition(cluster.gateway_host, cluster.get_owner_host());
      cluster.run_for(random % 1500 * 1ms);
      cluster.get_network().block_one_way(cluster.get_owner_host(), other_host);
      cluster.run_for(random % 8001 * 1ms);
      cluster.get_network().unblock_all();
      cluster.run_for(random % 999 * 1ms);
    }
  };
  expect_fault_is_hidden(fail_random_links, 10s);
}

// The node starts these requests in its receive buffer, until one has to take the reader's path.
TEST(GatewayTest, NodeStartsNoMoreThanMaxConnectionRequests) {
  NbdCluster cluster(1, {.max_connection_requests = 4});
  cluster.start_gateway();
  cluster.get_exports().io_delay = 100ms;
  const auto client = cluster.connect(NbdCluster::gateway_address);
  for (uint64_t offset = 0; offset < 6; ++offset) {
    client->submit({NbdCommand::write, 0, offset, 1, make_filled_buffer(1, 1)},
                   [](const Result<NbdReply>& reply) { EXPECT_OK(reply); });
    cluster.run_for(10ms);
  }
  EXPECT_EQ(cluster.get_disk().applied_offsets.size(), 4);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_disk().applied_offsets.size(), 6);
}

TEST(GatewayTest, KeepsConnectionToSlowOwner) {
  GatewayCluster cluster;
  Workload workload(cluster);
  cluster.get_exports().io_delay = 2s;
  cluster.run_for(1min);
  EXPECT_OK(workload.finish());
  EXPECT_EQ(cluster.get_disk().resumption_count, 0);
  EXPECT_LT(cluster.get_exports().attach_call_count, 25);
}

TEST(GatewayTest, GivesUnownedDiskToPreferredNodeUnlessThatIsDown) {
  for (const bool is_down : {false, true}) {
    NbdCluster cluster;
    cluster.start_gateway(nullptr, NbdCluster::get_address(2));
    if (is_down) cluster.get_host(2).kill();
    const auto client = cluster.connect(NbdCluster::gateway_address);
    EXPECT_EQ(cluster.get_owner_index() == 2, !is_down);
  }
}

// Creates one more disk, and connects to it.
std::unique_ptr<NbdClient> connect_new_disk(NbdCluster& cluster, std::string address) {
  const std::string name = fmt::format("disk-{}", cluster.get_exports().disks.size());
  cluster.get_exports().add_disk(name, block_size);
  return cluster.connect(std::move(address), name);
}

std::multiset<size_t> count_disks_per_owner(NbdCluster& cluster) {
  std::map<size_t, size_t> counts_by_node;
  for (const auto& [name, disk] : cluster.get_exports().disks) {
    if (disk.owner) ++counts_by_node[disk.owner->node_index];
  }
  std::multiset<size_t> counts;
  for (const auto& [node_index, count] : counts_by_node) counts.insert(count);
  return counts;
}

TEST(GatewayTest, FillsOneHomeNodeBeforeTheNext) {
  GatewayCluster cluster;
  std::vector<std::unique_ptr<NbdClient>> clients(130);
  for (auto& client : clients) client = connect_new_disk(cluster, NbdCluster::gateway_address);
  EXPECT_THAT(count_disks_per_owner(cluster), ElementsAre(2, 128));
}

TEST(GatewayTest, GatewaysSpreadEvenlyOverTheNodes) {
  NbdCluster cluster;
  std::vector<std::unique_ptr<NbdClient>> clients;
  for (int index = 0; index < 12; ++index) {
    const std::string name = fmt::format("gateway{}", index);
    cluster.add_gateway(name, {.seed_addresses = {NbdCluster::get_address(0)}});
    cluster.run_for(100ms);
    clients.push_back(connect_new_disk(cluster, name + ":10809"));
  }
  EXPECT_THAT(count_disks_per_owner(cluster), ElementsAre(3, 3, 3, 3));
}

TEST(GatewayTest, ResumesEvenIdleDisksOfAPausedOwnerOnOneSuccessor) {
  GatewayCluster cluster;
  std::vector<std::unique_ptr<NbdClient>> clients(20);
  for (auto& client : clients) client = connect_new_disk(cluster, NbdCluster::gateway_address);
  clients.push_back(cluster.connect(NbdCluster::gateway_address));
  const size_t paused_index = cluster.get_owner_index();
  cluster.get_host(paused_index).pause();
  cluster.run_for(2500ms);
  EXPECT_NE(cluster.get_owner_index(), paused_index);
  EXPECT_THAT(count_disks_per_owner(cluster), ElementsAre(21));
}

TEST(GatewayTest, ResumesReadOnlyExportByName) {
  GatewayCluster cluster;
  const auto client = cluster.connect(NbdCluster::gateway_address, "disk@0");
  kill_owner(cluster);
  EXPECT_OK(cluster.run(client->read(0, 1), 1s));
}

TEST(GatewayTest, ListsAndDescribesExportsWhileSeedIsDown) {
  GatewayCluster cluster;
  cluster.get_host(0).kill();
  ClientHandshake handshake = cluster.start_handshake(NbdCluster::gateway_address);
  EXPECT_THAT(cluster.run(handshake.list_exports()).value(), ElementsAre("disk"));
  EXPECT_EQ(cluster.run(handshake.describe_export("disk"))->size_bytes, NbdCluster::disk_size);
  EXPECT_THAT(cluster.try_connect(NbdCluster::gateway_address, "missing"),
              HasError(StatusCode::kNotFound, "name=missing"));
}

TEST(GatewayTest, FailsRequestsOnceDiskIsGone) {
  GatewayCluster cluster;
  const auto client = cluster.connect(NbdCluster::gateway_address);
  cluster.get_disk().is_deleted = true;
  cluster.get_exports().set_owner(cluster.get_disk(), std::nullopt);
  EXPECT_THAT(cluster.write_byte(*client, 0), HasError(StatusCode::kDataLoss, "no disk"));
  EXPECT_THAT(cluster.run(client->read(0, 1)), HasError(StatusCode::kDataLoss, "no disk"));
}

TEST(GatewayRuleTest, ResumptionAppliesResentWritesOnce) {
  expect_rule_is_necessary(
      "nbd.resume_attachment",
      "the fenced client's write was not refused|applied_count=[0-9]+ for sent_count",
      [] { return run_with_fault(1, kill_owner, 1s); });
}

// A write waits in a paused owner while another client takes the disk and writes.
TEST(GatewayRuleTest, ResumptionKeepsFencedClientFromOverwriting) {
  expect_rule_is_necessary(
      "nbd.resume_attachment",
      "the fenced client's write was not refused|applied_count=[0-9]+ for sent_count",
      []() -> Status {
        GatewayCluster cluster;
        const auto old_client = cluster.connect(NbdCluster::gateway_address);
        const size_t other_index = (cluster.get_owner_index() + 1) % NbdCluster::node_count;
        cluster.get_owner_host().pause();
        const auto new_client = cluster.connect(NbdCluster::get_address(other_index));
        VARVE_RETURN_IF_ERROR(cluster.write_byte(*new_client, 7));
        // The first write reached the paused owner, so the gateway cannot rule out that it was
        // applied.
        for (const StatusCode expected : {StatusCode::kDataLoss, StatusCode::kPermissionDenied}) {
          if (cluster.write_byte(*old_client, 7).code() != expected) {
            return absl::InternalError("the fenced client's write was not refused");
          }
        }
        return cluster.write_byte(*new_client, 8);
      });
}

// The refusal of the first write is lost with the connection, and the second could be applied.
TEST(GatewayRuleTest, RefusedWriteIsNeverAcknowledgedAfterResend) {
  expect_rule_is_necessary(
      "nbd.stop_after_refused_write", "the refused write was acknowledged", []() -> Status {
        GatewayCluster cluster;
        const auto client = cluster.connect(NbdCluster::gateway_address);
        cluster.get_disk().refused_offsets = {1};
        cluster.get_network().block_one_way(cluster.get_owner_host(), cluster.gateway_host);
        std::vector<StatusCode> codes;
        for (const uint64_t offset : {1, 2}) {
          client->submit({NbdCommand::write, 0, offset, 1, make_filled_buffer(1, 1)},
                         [&](Result<NbdReply> reply) { codes.push_back(reply.status().code()); });
        }
        cluster.run_for(20ms);
        kill_owner(cluster);
        cluster.run_for(5s);
        return codes == std::vector{StatusCode::kResourceExhausted, StatusCode::kOk}
                   ? Status()
                   : absl::InternalError("the refused write was acknowledged");
      });
}

}  // namespace
}  // namespace varve::nbd
