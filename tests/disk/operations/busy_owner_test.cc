#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Each fold takes longer than the interval at which a caller checks the owner.
TEST(BusyOwnerTest, RequestsThatNeedAFoldSucceedBesideAContinuousWriter) {
  DiskServerOptions options;
  options.owner_timeout = 10ms;
  DiskCluster cluster(1, options);
  ASSERT_OK(cluster.create_disk("a"));
  constexpr size_t owner_index = DiskCluster::node_count - 1;
  const TestClient client = cluster.attach(owner_index, "a").value();
  for (size_t index = 0; index < DiskCluster::node_count; ++index)
    cluster.get_host(index).get_disk().get_options().latency = {15ms, 20ms};
  const auto write_continuously = [&]() -> Task<> {
    for (uint64_t count = 0;; ++count) {
      const std::string text = fmt::to_string(count);
      const exports::WriteRequest request{.length = static_cast<uint32_t>(text.size()),
                                          .payload = to_bytes(text)};
      EXPECT_OK(co_await cluster.submit_and_wait(client, request));
    }
  };
  TaskGroup writer;
  writer.spawn(write_continuously());
  cluster.run_for(1s);

  EXPECT_OK(cluster.run_admin(cluster.get_admin().resolve_range("a", {})));
  EXPECT_OK(cluster.create_disk("clone", DiskVersion{"a", LatestPoint()}));
}

}  // namespace
}  // namespace varve::disk
