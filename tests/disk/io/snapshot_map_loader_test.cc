#include "disk/catalog/catalog.h"
#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

// Only the overlays that are reserved for each disk fit.
class SnapshotMapLoaderTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b"}) {
      ASSERT_OK(cluster_.create_disk(name));
      const TestClient client = cluster_.attach(0, name).value();
      for (const char* text : {"1", "2", "3"}) ASSERT_OK(cluster_.write_text(client, text));
      cluster_.detach(client);
    }
  }

  DiskCluster cluster_{1, {.history_cache_bytes = 1}};
};

TEST_F(SnapshotMapLoaderTest, AttachmentsOfOneStateShareItsOverlayAcrossFolds) {
  const TestClient writer = cluster_.attach(0, "a").value();
  ASSERT_OK(cluster_.attach(1, "a@1"));  // No further overlay fits beside that of a@2.
  for (int count = 0; count < 10; ++count) {
    const Result<TestClient> client = cluster_.attach(1, "a@2");
    ASSERT_OK(client);
    EXPECT_EQ(cluster_.read_text(*client, 0, 1).value(), "2");
    ASSERT_OK(cluster_.write_text(writer, "4"));
    ASSERT_OK(cluster_.fold_disk("a"));
  }
}

TEST_F(SnapshotMapLoaderTest, RefusesFurtherStatesOfADiskUntilOneCloses) {
  const TestClient client = cluster_.attach(1, "a@1").value();
  ASSERT_OK(cluster_.attach(1, "a@2"));
  EXPECT_THAT(cluster_.attach(1, "a@3").status().ToString(),
              testing::ContainsRegex("UNAVAILABLE.*too many past states"));
  EXPECT_OK(cluster_.check_contents(1, "b@3", "3"));
  EXPECT_OK(cluster_.check_contents(2, "a@3", "3"));
  cluster_.detach(client);
  EXPECT_OK(cluster_.check_contents(1, "a@3", "3"));
}

TEST_F(SnapshotMapLoaderTest, RefusalLeavesNoPin) {
  ASSERT_OK(cluster_.attach(1, "a@1"));
  ASSERT_OK(cluster_.attach(1, "a@2"));
  ASSERT_FALSE(cluster_.attach(1, {.export_name = "a@3", .is_resumable = true}).ok());
  cluster_.run_for(1s);
  meta::MetaStore& meta = cluster_.get_node(DiskCluster::node_count - 1).get_context().meta;
  EXPECT_EQ(cluster_.run_admin(meta.list(pin_key_prefix)).value().entries.size(), 2);
}

}  // namespace
}  // namespace varve::disk
