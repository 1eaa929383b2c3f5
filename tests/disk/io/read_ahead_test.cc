#include <random>

#include "base/metrics.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

constexpr uint64_t disk_size = 8 * mebibyte;
constexpr uint64_t block_count = disk_size / block_size;

double get_fetched_object_count() {
  return get_counter("varve_store_fetched_objects_total", "Objects received from store nodes.")
      .Value();
}

// Disk "a" on node 0, whose unique blocks are all in the store.
class ReadAheadScenario : public DiskCluster {
 public:
  ReadAheadScenario() : DiskCluster(1, {}, 8 * disk_size) {
    std::ranges::generate(text, std::mt19937(1));
    EXPECT_OK(create_disk("a", disk_size));
    client = attach(0, "a").value();
    for (uint64_t offset = 0; offset < disk_size; offset += mebibyte / 4)
      write_range(offset, mebibyte / 4);
    EXPECT_OK(fold_disk("a"));
  }

  void write_range(uint64_t offset, uint32_t length) {
    const exports::WriteRequest request{.operation = Operation::write,
                                        .offset = offset,
                                        .length = length,
                                        .payload = to_bytes(text).subspan(offset, length)};
    EXPECT_OK(run(get_node(0).call(submit_and_wait(client, request))));
  }
  // Returns the number of objects that were fetched meanwhile.
  double read_sequentially(uint64_t offset, uint64_t end, uint32_t request_size) {
    const double initial_count = get_fetched_object_count();
    for (; offset < end; offset += request_size) {
      const uint32_t length = std::min<uint64_t>(request_size, end - offset);
      EXPECT_TRUE(read_text(client, offset, length).value() == text.substr(offset, length))
          << "offset=" << offset;
    }
    return get_fetched_object_count() - initial_count;
  }
  bool is_last_block_cached() {
    return get_store(0).find_cached(compute_hash(to_bytes(text).last(block_size))).has_value();
  }

  std::string text = std::string(disk_size, '\0');
  TestClient client;
};

TEST(ReadAheadTest, FirstPassFetchesEachBlockOnceAndOnlyTheSecondCachesIt) {
  for (const uint32_t request_size : {128 * kibibyte, 100 * kibibyte + 512}) {
    ReadAheadScenario cluster;
    EXPECT_LT(cluster.read_sequentially(0, disk_size, request_size), 1.05 * block_count);
    EXPECT_FALSE(cluster.is_last_block_cached());
    cluster.read_sequentially(0, disk_size, request_size);
    EXPECT_TRUE(cluster.is_last_block_cached());
  }
}

TEST(ReadAheadTest, SlowLargeReadsFetchEachBlockOnceAndBypassTheCache) {
  ReadAheadScenario cluster;
  const double initial_count = get_fetched_object_count();
  for (uint64_t offset = 0; offset < disk_size; offset += mebibyte) {
    cluster.read_sequentially(offset, offset + mebibyte, mebibyte);
    cluster.run_for(1s);
  }
  EXPECT_LT(get_fetched_object_count() - initial_count, 1.05 * block_count);
  EXPECT_FALSE(cluster.is_last_block_cached());
}

TEST(ReadAheadTest, WithoutMemoryForScansOnlySmallReadsUseTheCache) {
  for (const uint32_t request_size : {128 * kibibyte, mebibyte}) {
    ReadAheadScenario cluster;
    std::vector<Hash> hashes(2 * block_count);  // They reserve a quarter of the cache's size.
    hashes.front() = compute_hash(to_bytes(cluster.text).first(block_size));
    const Result<store::ScannedBlocks> scanned =
        cluster.run(cluster.get_node(0).call(cluster.get_store(0).scan({hashes})));
    ASSERT_OK(scanned);
    ASSERT_NE(scanned->reservation, nullptr);
    EXPECT_LT(cluster.read_sequentially(0, disk_size, request_size), 1.05 * block_count);
    EXPECT_EQ(cluster.is_last_block_cached(), request_size < mebibyte);
  }
}

TEST(ReadAheadTest, ReadSeesWritesThatFollowedItsReadAhead) {
  ReadAheadScenario cluster;
  cluster.read_sequentially(0, disk_size / 2, 128 * kibibyte);
  const auto overwrite = [&](uint64_t offset) {
    cluster.text.replace(offset, 10240, 10240, 'x');
    cluster.write_range(offset, 10240);
  };
  overwrite(5 * mebibyte + 512);
  ASSERT_OK(cluster.fold_disk("a"));
  overwrite(6 * mebibyte + 512);
  EXPECT_LT(cluster.read_sequentially(disk_size / 2, disk_size, 128 * kibibyte), block_count / 4);
}

TEST(ReadAheadTest, ReleasesTheBlocksOfAReaderThatHasStopped) {
  ReadAheadScenario cluster;
  cluster.read_sequentially(0, disk_size / 2, 128 * kibibyte);
  cluster.run_for(2s);
  EXPECT_GE(cluster.read_sequentially(disk_size / 2, disk_size, 128 * kibibyte), block_count / 2);
}

}  // namespace
}  // namespace varve::disk
