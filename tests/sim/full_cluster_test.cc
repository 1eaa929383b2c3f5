// Whatever happens to a full cluster, deletion and expiry bring writes back.

#include "nbd/nbd_client.h"
#include "runtime/combinators.h"
#include "sim_harness/node_cluster.h"
#include "sim_harness/simulation_log.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

constexpr size_t node_count = 5;
constexpr uint64_t store_capacity_bytes = 16 * mebibyte;
constexpr uint64_t disk_size = 64 * mebibyte;
constexpr uint32_t write_size = 256 * kibibyte;
constexpr Duration short_retention = 5min;
constexpr int operation_count = 12;

using Parameters = std::tuple<store::BlockLayout, uint64_t>;

// "large" fills the cluster. "kept" and its clones never expire.
class FullClusterSimulationTest : public testing::TestWithParam<Parameters> {
 protected:
  void SetUp() override { log_with_virtual_time(spdlog::level::off); }

  uint64_t draw_below(uint64_t limit) { return cluster_.get_random().draw_between(0, limit - 1); }

  Buffer draw_bytes(size_t size) {
    Buffer bytes = Buffer::allocate_zeroed(size);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = cluster_.get_random().draw_word();
      std::memcpy(bytes.data() + offset, &word, sizeof(word));
    }
    return bytes;
  }

  Status apply_change(const admin::Change& change) {
    return cluster_.run(cluster_.apply_change(change));
  }

  Status create_disk(const std::string& name, Duration retention) {
    admin::Change change;
    admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name(name);
    disk.set_size_bytes(disk_size);
    disk.set_retention_ns(retention.count());
    return apply_change(change);
  }

  Task<Result<std::unique_ptr<nbd::NbdClient>>> connect_to_disk(const std::string& name) {
    return nbd::NbdClient::connect(cluster_.get_driver(), cluster_.draw_nbd_address(true), name);
  }

  // Sends request_count requests, and stops at the first error.
  Task<Status> send_requests(std::string name, size_t request_count,
                             std::function<nbd::NbdRequest(size_t)> make_request) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_disk(name));
    Status status;
    for (size_t index = 0; index < request_count && status.ok(); ++index) {
      const Duration start_time = cluster_.get_time();
      status = (co_await client->call(make_request(index))).status();
      max_latency_ = std::max(max_latency_, cluster_.get_time() - start_time);
    }
    co_await client->disconnect();
    co_return status;
  }

  Status fill_cluster() {
    return cluster_.run(send_requests("large", disk_size / write_size, [&](size_t index) {
      return nbd::NbdRequest{.command = nbd::NbdCommand::write,
                             .offset = index * write_size,
                             .length = write_size,
                             .payload = draw_bytes(write_size)};
    }));
  }

  // Sends write_count writes to the first 4 MiB of a disk, without a pause between them.
  Status overwrite_disk(const std::string& name, size_t write_count) {
    return cluster_.run(send_requests(name, write_count, [&](size_t index) {
      return nbd::NbdRequest{.command = nbd::NbdCommand::write,
                             .offset = index % 16 * write_size,
                             .length = write_size,
                             .payload = draw_bytes(write_size)};
    }));
  }

  // Many copies of the same blocks make a large map, which each clone stores again.
  Status write_kept_disk() {
    return cluster_.run(send_requests("kept", disk_size / write_size / 2, [&](size_t index) {
      Buffer payload = Buffer::allocate_zeroed(write_size);
      for (size_t offset = 0; offset < write_size; offset += block_size) {
        const Buffer block = kept_blocks_.slice(draw_below(64) * block_size, block_size);
        std::ranges::copy(block, payload.data() + offset);
      }
      if (index == 0) payload = kept_blocks_;
      return nbd::NbdRequest{.command = nbd::NbdCommand::write,
                             .offset = index * write_size + index * 7 % 32 * block_size,
                             .length = write_size - 32 * block_size,
                             .payload = payload.slice(0, write_size - 32 * block_size)};
    }));
  }

  Task<Status> verify_kept_disk() {
    constexpr uint32_t size = 16 * block_size;
    VARVE_CO_ASSIGN_OR_RETURN(const auto client, co_await connect_to_disk("kept"));
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer data, co_await client->read(0, size));
    co_await client->disconnect();
    co_return std::ranges::equal(data, kept_blocks_.slice(0, size))
        ? Status()
        : absl::DataLossError("the disk differs from its writes");
  }

  Status zero_ranges(uint32_t length) {
    return cluster_.run(send_requests("large", 1 + draw_below(2000), [&](size_t /*index*/) {
      return nbd::NbdRequest{.command = nbd::NbdCommand::write_zeroes,
                             .offset = draw_below(3000) * block_size,
                             .length = length};
    }));
  }

  Status clone_kept_disk() {
    for (uint64_t count = draw_below(60); count > 0; --count) {
      admin::Change change;
      admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
      disk.set_name(fmt::format("clone-{}", ++clone_count_));
      disk.mutable_version()->set_name("kept");
      disk.mutable_version()->mutable_point()->set_sequence(64 + draw_below(64));
      VARVE_RETURN_IF_ERROR(apply_change(change));
    }
    return {};
  }

  Status drain_and_cancel() {
    admin::Change change;
    const uint32_t node_id = cluster_.get_node_id(cluster_.draw_host());
    change.set_drain_node(node_id);
    VARVE_RETURN_IF_ERROR(apply_change(change));
    cluster_.run_for(draw_below(30) * 1s);
    change.set_cancel_drain(node_id);
    EXPECT_OK(apply_change(change));
    return {};
  }

  // An outage of more than five minutes makes the node lost.
  Status restart_node() {
    simulator::Host& host = cluster_.draw_host();
    host.cut_power();
    cluster_.run_for(draw_below(4) == 0 ? 6min : draw_below(20) * 1s);
    cluster_.start_node_if_stopped(host);
    cluster_.run_for(10s);
    return {};
  }

  Status collect_garbage() {
    admin::Query query;
    query.mutable_collect_garbage();
    return cluster_.run(cluster_.get_admin().run_query(query)).status();
  }

  Status run_random_operation() {
    const std::array<std::function<Status()>, 7> operations{
        [&] { return fill_cluster(); },     [&] { return zero_ranges(512); },
        [&] { return zero_ranges(4096); },  [&] { return clone_kept_disk(); },
        [&] { return drain_and_cancel(); }, [&] { return restart_node(); },
        [&] { return collect_garbage(); }};
    return operations[draw_below(operations.size())]();
  }

  NodeCluster cluster_{std::get<1>(GetParam()), node_count, std::get<0>(GetParam()),
                       store_capacity_bytes};
  const Buffer kept_blocks_ = draw_bytes(write_size);
  int clone_count_ = 0;
  Duration max_latency_{};
};

TEST_P(FullClusterSimulationTest, DeletionAndExpiryBringWritesBack) {
  cluster_.run_for(10s);
  ASSERT_OK(create_disk("kept", 72h));
  ASSERT_OK(create_disk("large", short_retention));
  ASSERT_OK(write_kept_disk());
  ASSERT_EQ(fill_cluster().code(), StatusCode::kResourceExhausted);
  for (int count = 0; count < operation_count; ++count) run_random_operation().IgnoreError();

  admin::Change deletion;
  deletion.mutable_delete_disks()->add_names("large");
  deletion.mutable_delete_disks()->set_is_forced(true);
  ASSERT_OK(apply_change(deletion));
  cluster_.run_for(short_retention + 10s);
  // Repair may keep garbage through one cycle.
  for (int cycle_count = 0; cycle_count < 3; ++cycle_count) {
    collect_garbage().IgnoreError();
    cluster_.run_for(70s);
  }
  EXPECT_OK(cluster_.run(verify_kept_disk()));
  EXPECT_OK(write_kept_disk());
  EXPECT_OK(cluster_.run(cluster_.check_health()));
}

// The writes total the capacity of all stores, and each disk is purged after its share. No history
// expires, so the writes are not paced, and fill the stores before a cycle starts.
TEST_P(FullClusterSimulationTest, WritesWaitForCollection) {
  constexpr size_t disk_count = 20;
  const auto write_and_purge_disk = [&](const std::string& name) -> Status {
    VARVE_RETURN_IF_ERROR(
        overwrite_disk(name, node_count * store_capacity_bytes / write_size / disk_count));
    admin::Change deletion, purge;
    deletion.mutable_delete_disks()->add_names(name);
    deletion.mutable_delete_disks()->set_is_forced(true);
    purge.set_purge_disk(name);
    VARVE_RETURN_IF_ERROR(apply_change(deletion));
    return apply_change(purge);
  };
  expect_rule_is_necessary("store.write_awaits_collection", "ENOSPC", [&]() -> Status {
    cluster_.run_for(30s);
    for (size_t index = 0; index < disk_count; ++index)
      VARVE_RETURN_IF_ERROR(create_disk(fmt::format("disk-{}", index), 72h));
    for (size_t index = 0; index < disk_count; ++index) {
      const Status status = write_and_purge_disk(fmt::format("disk-{}", index));
      if (absl::IsResourceExhausted(status)) return absl::UnknownError("a write got ENOSPC");
      VARVE_RETURN_IF_ERROR(status);
    }
    return {};
  });
}

// The writes total the capacity of all stores. Without pacing they fill the stores in about the
// retention of 1 s, before which collection can free nothing.
TEST_P(FullClusterSimulationTest, NoWriteWaitsASecondForCollection) {
  cluster_.run_for(10s);
  ASSERT_OK(create_disk("large", 1s));
  expect_rule_is_necessary(
      "disk.writes_are_paced_by_free_space", "a write waited", [&]() -> Status {
        VARVE_RETURN_IF_ERROR(
            overwrite_disk("large", node_count * store_capacity_bytes / write_size));
        if (max_latency_ <= 1s) return {};
        return make_error(StatusCode::kInternal, "a write waited for latency_ms={}",
                          max_latency_ / 1ms);
      });
}

TEST_P(FullClusterSimulationTest, WritesFailOnceCollectionHasFreedNothing) {
  cluster_.run_for(10s);
  ASSERT_OK(create_disk("large", 72h));
  const Duration start_time = cluster_.get_time();
  EXPECT_EQ(fill_cluster().code(), StatusCode::kResourceExhausted);
  // The verdict of a cycle ends the wait, before its timeout of a minute.
  EXPECT_LT(cluster_.get_time() - start_time, 50s);
}

TEST_P(FullClusterSimulationTest, DrainThatDoesNotFitIsRefused) {
  cluster_.run_for(10s);
  ASSERT_OK(create_disk("large", 72h));
  admin::Change drain, cancellation;
  drain.set_drain_node(1);
  cancellation.set_cancel_drain(1);
  ASSERT_OK(apply_change(drain));
  ASSERT_OK(apply_change(cancellation));
  ASSERT_EQ(fill_cluster().code(), StatusCode::kResourceExhausted);
  const Status status = apply_change(drain);
  EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(status.message().find("on 4 nodes, which have") != std::string::npos) << status;
}

INSTANTIATE_TEST_SUITE_P(
    Seeds, FullClusterSimulationTest,
    testing::Combine(testing::Values(store::BlockLayout::replicas, store::BlockLayout::stripes),
                     testing::Range(get_first_seed(), get_first_seed() + get_seed_count(1))));

}  // namespace
}  // namespace varve
