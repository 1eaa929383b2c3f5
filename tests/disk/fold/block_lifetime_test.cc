// Blocks that become garbage at different times go into different stripes.

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

class BlockLifetimeTest : public testing::Test {
 protected:
  static constexpr size_t block_count = 320, blocks_per_write = 32;

  TestClient create_disk(const std::string& name, Duration retention) {
    NewDisk disk = DiskCluster::make_new_disk(name, block_count * block_size);
    disk.settings.set_retention_ns(retention.count());
    EXPECT_OK(cluster_.run_admin(cluster_.get_admin().create_disk(std::move(disk))));
    return cluster_.attach(0, name).value();
  }

  // Returns the hashes of the new blocks.
  std::vector<Hash> overwrite_disk(TestClient client) {
    std::vector<Hash> hashes;
    std::string text(blocks_per_write * block_size, 'x');
    for (uint64_t offset = 0; offset < block_count * block_size; offset += text.size()) {
      for (size_t position = 0; position < text.size(); position += block_size) {
        std::memcpy(&text[position], &++content_id_, sizeof(content_id_));
        hashes.push_back(compute_hash(to_bytes(text).subspan(position, block_size)));
      }
      EXPECT_OK(cluster_.run(cluster_.submit_and_wait(
          client, {.offset = offset, .length = uint32_t(text.size()), .payload = to_bytes(text)})));
    }
    return hashes;
  }

  std::set<store::StripeId> list_stripes(const std::vector<Hash>& hashes) {
    std::vector<store::LocationHint> hints(hashes.size());
    cluster_.get_store(0).find_cached_locations(hashes, hints);
    std::set<store::StripeId> ids;
    for (const store::LocationHint& hint : hints) {
      if (hint.size > 0) ids.insert(hint.fragment_id.stripe_id);
    }
    return ids;
  }

  // The first puts of a stream are small.
  void open_upload_window() {
    const TestClient client = create_disk("first", 72h);
    for (int count = 0; count < 6; ++count) overwrite_disk(client);
    EXPECT_OK(cluster_.fold_disk("first"));
  }

  DiskCluster cluster_{1, {}, 64 * mebibyte, store::BlockLayout::stripes};
  uint64_t content_id_ = 0;
};

TEST_F(BlockLifetimeTest, OverwrittenBlocksAndEachRetentionHaveTheirOwnStripes) {
  open_upload_window();
  const TestClient client = create_disk("long", 72h), other_client = create_disk("short", 1h);
  const std::vector<Hash> groups[] = {overwrite_disk(client), overwrite_disk(client),
                                      overwrite_disk(other_client)};
  cluster_.run_for(15s);
  std::set<store::StripeId> all_ids;
  for (const std::vector<Hash>& hashes : groups) {
    std::set<store::StripeId> ids = list_stripes(hashes);
    EXPECT_EQ(ids.size(), 1);
    all_ids.merge(ids);
  }
  EXPECT_EQ(all_ids.size(), std::size(groups));
}

}  // namespace
}  // namespace varve::disk
