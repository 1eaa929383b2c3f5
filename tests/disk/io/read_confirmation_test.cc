#include "base/metrics.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

TEST(ReadConfirmationTest, StoreRequestsOfColdReadsReplaceHeartbeats) {
  constexpr size_t read_count = 8;
  constexpr size_t read_size = 16 * block_size;
  DiskCluster cluster(/*seed=*/1, {}, /*cache_bytes=*/0);
  ASSERT_OK(cluster.create_disk("a", read_count * read_size));
  const TestClient client = cluster.attach(0, "a").value();
  std::string contents;
  for (size_t index = 0; contents.size() < read_count * read_size; ++index) {
    contents += fmt::format("{:<{}}", index, block_size);
  }
  ASSERT_OK(cluster.write_text(client, contents));
  ASSERT_OK(cluster.fold_disk("a"));
  const auto read_disk = [&] {
    for (size_t offset = 0; offset < contents.size(); offset += read_size) {
      const size_t reverse_offset = contents.size() - read_size - offset;  // Avoids read-ahead.
      EXPECT_EQ(cluster.read_text(client, reverse_offset, read_size).value(),
                contents.substr(reverse_offset, read_size));
    }
  };
  read_disk();
  const prometheus::Counter& heartbeats = get_counter("varve_log_read_heartbeats_total", "");
  const double initial_count = heartbeats.Value();
  read_disk();
  EXPECT_LE(heartbeats.Value() - initial_count, read_count);
}

}  // namespace
}  // namespace varve::disk
