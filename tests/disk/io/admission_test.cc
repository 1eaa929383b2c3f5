#include <random>

#include "disk/disk_cluster.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

Task<> write_repeatedly(DiskCluster& cluster, TestClient client, std::string payload,
                        uint64_t& written_bytes, uint64_t offset = 0) {
  const exports::WriteRequest request{.offset = offset,
                                      .length = static_cast<uint32_t>(payload.size()),
                                      .payload = to_bytes(payload)};
  while ((co_await cluster.submit_and_wait(client, request)).ok()) written_bytes += payload.size();
}

uint64_t get_unfolded_bytes(DiskCluster& cluster) {
  return cluster.run(cluster.get_node(0).call(cluster.get_service(0).get_status())).unfolded_bytes;
}

TEST(AdmissionTest, BoundsTheBacklogWithoutEtcdAndResumesWithIt) {
  const DiskServerOptions options = DiskCluster::get_small_options();
  DiskCluster cluster(1, options);
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  cluster.get_etcd().get_options().is_available = false;
  uint64_t written_bytes = 0;
  TaskGroup writers;
  writers.spawn(write_repeatedly(cluster, client, std::string(block_size, 'a'), written_bytes));
  cluster.run_for(5s);
  EXPECT_GT(written_bytes, options.max_unfolded_bytes / 2);
  EXPECT_LE(get_unfolded_bytes(cluster), options.max_unfolded_bytes);

  cluster.get_etcd().get_options().is_available = true;
  EXPECT_TRUE(
      cluster.run_until([&] { return written_bytes > 4 * options.max_unfolded_bytes; }, 10s));
}

TEST(AdmissionTest, DrainsABacklogThatTakesLongerToFoldThanACollectionCycle) {
  constexpr uint64_t disk_size = 16 * mebibyte;
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a", disk_size));
  const TestClient client = cluster.attach(0, "a").value();
  std::mt19937 random(cluster.get_node(0).get_context().runtime.get_random());
  std::string payload(128 * kibibyte, 0);
  for (uint64_t offset = 0; offset < disk_size; offset += payload.size()) {
    std::ranges::generate(payload, [&] { return static_cast<char>(random()); });
    const exports::WriteRequest request{.offset = offset,
                                        .length = static_cast<uint32_t>(payload.size()),
                                        .payload = to_bytes(payload)};
    ASSERT_OK(cluster.run(cluster.submit_and_wait(client, request)));
  }
  cluster.get_network().get_options().latency = {20ms, 20ms};
  cluster.get_network().get_options().buffer_size = 16 * kibibyte;
  for (int cycle_count = 0; cycle_count < 100 && get_unfolded_bytes(cluster) > 0; ++cycle_count) {
    cluster.collect_garbage().IgnoreError();
  }
  EXPECT_EQ(get_unfolded_bytes(cluster), 0);
}

struct WritePattern {
  size_t size = block_size;
  uint64_t offset = 0;
};

// Overloads two disks until the one at limited_index has written min_bytes. Returns the ratio of
// the first's bytes to the second's.
double measure_byte_ratio(std::array<WritePattern, 2> patterns, size_t limited_index,
                          uint64_t min_bytes) {
  DiskCluster cluster(1, DiskCluster::get_small_options());
  std::array<uint64_t, 2> written_bytes{};
  TaskGroup writers;
  for (size_t disk_index = 0; disk_index < 2; ++disk_index) {
    const std::string name = fmt::format("disk{}", disk_index);
    EXPECT_OK(cluster.create_disk(name));
    const TestClient client = cluster.attach(0, name).value();
    const auto [size, offset] = patterns[disk_index];
    for (int request_index = 0; request_index < 32; ++request_index) {
      writers.spawn(write_repeatedly(cluster, client, std::string(size, 'a'),
                                     written_bytes[disk_index], offset));
    }
  }
  written_bytes = {};
  EXPECT_TRUE(cluster.run_until([&] { return written_bytes[limited_index] > min_bytes; }));
  return static_cast<double>(written_bytes[0]) / written_bytes[1];
}

TEST(AdmissionTest, SharesBytesEquallyAmongOverloadingDisks) {
  EXPECT_NEAR(measure_byte_ratio({{{}, {.size = 8 * block_size}}}, 1, 8 * mebibyte), 1, 0.15);
}

TEST(AdmissionTest, ChargesPartialBlocksTheirRealCost) {
  EXPECT_NEAR(measure_byte_ratio({{{}, {.offset = 512}}}, 0, 16 * mebibyte), 4.8, 0.5);
}

// A gateway that restarts withdraws its waiting writes, and its successor sends them again.
TEST(AdmissionTest, WithdrawnWritesDoNotDelayTheNextWrite) {
  constexpr size_t write_size = 32 * block_size;
  const auto measure_overtaking_bytes = [](int withdrawal_count) {
    DiskCluster cluster(1, DiskCluster::get_small_options());
    EXPECT_OK(cluster.create_disk("loaded"));
    EXPECT_OK(cluster.create_disk("resent"));
    const TestClient loaded = cluster.attach(0, "loaded").value();
    const TestClient resent = cluster.attach(0, "resent").value();
    cluster.get_etcd().get_options().is_available = false;
    uint64_t loaded_bytes = 0;
    TaskGroup writers;
    for (int request_index = 0; request_index < 32; ++request_index)
      writers.spawn(write_repeatedly(cluster, loaded, std::string(block_size, 'a'), loaded_bytes));
    // Pacing slows the writes, so they take this long to fill the backlog.
    cluster.run_for(30s);
    for (int count = 0; count < withdrawal_count; ++count) {
      auto admission = run_with_timeout(10ms, resent.get_attachment().admit(true, write_size));
      EXPECT_FALSE(cluster.run(cluster.get_node(0).call(std::move(admission))).ok());
    }
    cluster.get_etcd().get_options().is_available = true;
    loaded_bytes = 0;
    EXPECT_OK(cluster.write_text(resent, std::string(write_size, 'b')));
    return loaded_bytes;
  };
  EXPECT_LE(measure_overtaking_bytes(20), measure_overtaking_bytes(0) + write_size);
}

TEST(AdmissionTest, LowRateDiskPassesAFullBacklogWithinTheReserve) {
  const DiskServerOptions options{.fold_threshold_bytes = mebibyte,
                                  .max_unfolded_bytes = 4 * mebibyte};
  DiskCluster cluster(1, options);
  ASSERT_OK(cluster.create_disk("loaded"));
  ASSERT_OK(cluster.create_disk("low_rate"));
  const TestClient loaded = cluster.attach(0, "loaded").value();
  const TestClient low_rate = cluster.attach(0, "low_rate").value();
  cluster.get_etcd().get_options().is_available = false;
  uint64_t loaded_bytes = 0, low_rate_bytes = 0;
  TaskGroup writers;
  writers.spawn(write_repeatedly(cluster, loaded, std::string(8 * block_size, 'a'), loaded_bytes));
  cluster.run_for(2s);
  writers.spawn(write_repeatedly(cluster, low_rate, std::string(block_size, 'b'), low_rate_bytes));
  cluster.run_for(2s);
  EXPECT_GT(low_rate_bytes, options.max_unfolded_bytes / 20);
  EXPECT_LE(get_unfolded_bytes(cluster), options.max_unfolded_bytes);
}

TEST(AdmissionTest, RequestStopsWaitingWhenItsLimitIsLifted) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  DiskAdmin& admin = cluster.get_admin();
  ASSERT_OK(cluster.run_admin(admin.change_settings("a", {.max_bytes_per_second = 1})));
  uint64_t written_bytes = 0;
  TaskGroup writers;
  writers.spawn(write_repeatedly(cluster, client, std::string(block_size, 'a'), written_bytes));
  cluster.run_for(5s);
  EXPECT_EQ(written_bytes, block_size);
  ASSERT_OK(cluster.run_admin(admin.change_settings("a", {.max_bytes_per_second = 0})));
  EXPECT_TRUE(cluster.run_until([&] { return written_bytes > block_size; }, 1s));
}

TEST(AdmissionTest, ConcurrentAttachesStayWithinTheDiskLimitOfAStream) {
  constexpr size_t max_disk_count = 4;
  DiskCluster cluster(1, {.max_stream_disk_count = max_disk_count});
  for (size_t index = 0; index < 3 * max_disk_count; ++index) {
    ASSERT_OK(cluster.create_disk(fmt::to_string(index)));
  }
  SimulatedNode& node = cluster.get_node(0);
  const auto attach = [&](size_t index) -> Task<Status> {
    exports::ExportProvider& provider = cluster.get_service(0).get_export_provider(0);
    co_return (co_await provider.attach({.export_name = fmt::to_string(index)})).status();
  };
  size_t attached_count = 0;
  const auto count_attach = [&](size_t index) -> Task<> {
    if ((co_await node.call(attach(index))).ok()) ++attached_count;
  };
  TaskGroup attaches;
  for (size_t index = 0; index < 3 * max_disk_count; ++index) attaches.spawn(count_attach(index));
  cluster.run_for(1s);
  EXPECT_EQ(attached_count, max_disk_count);
  EXPECT_EQ(cluster.run(node.call(cluster.get_service(0).get_status())).owned_disk_count,
            max_disk_count);
}

TEST(AdmissionTest, FoldsRecoveredEntriesInBoundedPieces) {
  DiskServerOptions options = DiskCluster::get_small_options();
  DiskCluster cluster(1, options);
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  cluster.get_etcd().set_commit_hook([&](const simulator::Host& host, const meta::Transaction&) {
    return &host == &cluster.get_host(0) ? simulator::CommitFault::hold
                                         : simulator::CommitFault::none;
  });
  constexpr uint64_t write_count = 80;
  for (uint64_t index = 1; index <= write_count; ++index) {
    ASSERT_OK(cluster.write_text(client, std::string(block_size, static_cast<char>(index))));
  }
  cluster.get_host(0).kill();

  std::set<std::string> roots;
  cluster.get_etcd().set_commit_hook(
      [&](const simulator::Host& host, const meta::Transaction& transaction) {
        for (const auto& [key, value] : transaction.mutations) {
          if (&host != &cluster.get_host(1) || !key.starts_with(log::stream_key_prefix)) continue;
          const log::StreamRecord record =
              parse_message<log::StreamRecord>(to_bytes(value.value())).value();
          if (!record.is_fenced() && !record.root().empty()) roots.insert(record.root());
        }
        return simulator::CommitFault::none;
      });
  const TestClient successor = cluster.attach(1, "a").value();
  ASSERT_OK(cluster.write_text(successor, "new"));
  ASSERT_OK(cluster.fold_disk("a"));
  // One fold takes a quarter of max_unfolded_bytes.
  EXPECT_GE(roots.size(),
            divide_rounding_up(write_count * block_size, options.max_unfolded_bytes / 4));
  for (uint64_t index = 1; index <= write_count; ++index) {
    EXPECT_OK(cluster.check_contents(2, fmt::format("a@{}", index),
                                     std::string(block_size, static_cast<char>(index))));
  }
  EXPECT_OK(cluster.check_contents(2, fmt::format("a@{}", write_count + 1), "new"));
}

}  // namespace
}  // namespace varve::disk
