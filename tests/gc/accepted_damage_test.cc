#include "gc/accepted_damage.h"

#include <gmock/gmock.h>

#include "gc/gc_cluster.h"
#include "history/block_map.h"
#include "store/object_encoding.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

using testing::HasSubstr;

constexpr uint64_t block_count = 200;

// Disks 0 and 1 are live, and a third one is garbage.
class DamagedCluster : public GcCluster {
 public:
  DamagedCluster() {
    add_full_disk(block_count);
    add_full_disk(block_count);
    EXPECT_OK(call(delete_disk(add_full_disk(block_count))));
  }

  Status accept_damage(std::string name) {
    return call(record_accepted_damage(get_client_node().get_context().meta, std::move(name)));
  }
  Status verify_disk(size_t disk_id) {
    return call(disks.at(disk_id)->verify_history(create_client()));
  }
  Status read_latest_blocks(size_t disk_id) {
    const history::ModelDisk& disk = *disks.at(disk_id);
    std::vector<Hash> hashes;
    for (const auto& [block, hash] : disk.get_state(disk.get_head().last_sequence).blocks)
      hashes.push_back(hash);
    return call(create_client().get_many(hashes, store::CachePolicy::bypass)).status();
  }
  // Returns the page that it has destroyed.
  std::vector<Buffer> lose_first_chunk(size_t disk_id) {
    const Hash hash = find_first_chunk(disk_id);
    std::vector<Buffer> page =
        call(create_client().get_many({hash}, store::CachePolicy::bypass)).value();
    drop_all_copies(hash);
    return page;
  }
};

TEST(AcceptedDamageTest, GarbageOfOtherDisksIsCollected) {
  DamagedCluster cluster;
  EXPECT_THAT(cluster.accept_damage("heads/0").ToString(), HasSubstr("no page missing"));
  cluster.lose_first_chunk(0);
  EXPECT_THAT(cluster.run_cycle().status().ToString(), HasSubstr("disk accept-damage"));
  EXPECT_THAT(cluster.accept_damage("heads/1").ToString(), HasSubstr("no object of 'heads/1'"));
  ASSERT_OK(cluster.accept_damage("heads/0"));
  const Result<GcSummary> summary = cluster.run_cycle();
  ASSERT_OK(summary);
  EXPECT_GT(summary->deleted_object_count(), 2 * block_count);
  EXPECT_OK(cluster.verify_disk(1));
  ASSERT_EQ(cluster.read_record().damage().disks_size(), 1);
  EXPECT_EQ(cluster.read_record().damage().disks(0).name(), "heads/0");
}

TEST(AcceptedDamageTest, CheckpointKeepsTheBlocksOfAMissingChunk) {
  expect_rule_is_necessary("gc.damaged_disk_keeps_all_layers", "blocks: .*no store node has", [] {
    DamagedCluster cluster;
    cluster.lose_first_chunk(0);
    cluster.run_cycle().IgnoreError();
    VARVE_RETURN_IF_ERROR(cluster.accept_damage("heads/0"));
    for (int count = 0; count < 2; ++count) VARVE_RETURN_IF_ERROR(cluster.run_cycle());
    const Status status = cluster.read_latest_blocks(0);
    return status.ok() ? status : make_error(status.code(), "reading the blocks: {}", status);
  });
}

TEST(AcceptedDamageTest, EveryDamagedDiskNeedsConsent) {
  DamagedCluster cluster;
  cluster.lose_first_chunk(0);
  const std::vector<Buffer> page = cluster.lose_first_chunk(1);
  ASSERT_FALSE(cluster.run_cycle().ok());
  ASSERT_OK(cluster.accept_damage("heads/0"));
  EXPECT_THAT(cluster.run_cycle().status().ToString(), HasSubstr("pages of 'heads/1',"));
  ASSERT_OK(cluster.put(store::encode_objects(page)));
  EXPECT_OK(cluster.run_cycle());
  EXPECT_OK(cluster.verify_disk(1));
}

TEST(AcceptedDamageTest, SharedLayerNeedsTheConsentOfEachOfItsDisks) {
  DamagedCluster cluster;
  for (int count = 0; count < 2; ++count)
    ASSERT_OK(cluster.call(cluster.add_clone(*cluster.disks.at(0), SequenceNumber{1})));
  ASSERT_OK(cluster.call(cluster.delete_disk(0)));
  cluster.drop_all_copies(
      cluster.disks.at(3)->get_head().open_interval.checkpoint.layers.front().tree.root.hash);
  ASSERT_FALSE(cluster.run_cycle().ok());
  ASSERT_OK(cluster.accept_damage("heads/3"));
  EXPECT_THAT(cluster.run_cycle().status().ToString(), HasSubstr("'heads/4'"));
  ASSERT_OK(cluster.accept_damage(all_disks_name));
  EXPECT_OK(cluster.run_cycle());
  EXPECT_OK(cluster.verify_disk(1));
}

TEST(AcceptedDamageTest, LaterLossInAnotherPartitionNeedsNewConsent) {
  DamagedCluster cluster;
  const Hash head_hash = cluster.disks.at(0)->get_history().get_head_hash();
  ASSERT_NE(store::get_partition(head_hash), store::get_partition(cluster.find_first_chunk(0)));
  cluster.lose_first_chunk(0);
  ASSERT_FALSE(cluster.run_cycle().ok());
  ASSERT_OK(cluster.accept_damage("heads/0"));
  ASSERT_OK(cluster.run_cycle());
  cluster.drop_all_copies(head_hash);
  EXPECT_EQ(cluster.run_cycle().status().code(), StatusCode::kNotFound);
  ASSERT_OK(cluster.accept_damage("heads/0"));
  EXPECT_OK(cluster.run_cycle());
}

TEST(AcceptedDamageTest, ConsentEndsOnceThePageHasReturned) {
  DamagedCluster cluster;
  const std::vector<Buffer> page = cluster.lose_first_chunk(0);
  ASSERT_FALSE(cluster.run_cycle().ok());
  ASSERT_OK(cluster.accept_damage("heads/0"));
  ASSERT_OK(cluster.put(store::encode_objects(page)));
  ASSERT_OK(cluster.run_cycle());
  EXPECT_OK(cluster.verify_disk(0));
  cluster.lose_first_chunk(0);
  EXPECT_EQ(cluster.run_cycle().status().code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace varve::gc
