#include "base/metrics.h"
#include "runtime/combinators.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

double read_counter(const std::string& name) { return get_counter(name, "").Value(); }

// The parameter is the number of blocks per read. Reads of 16 or more take the bulk path.
class LocationHintTest : public testing::TestWithParam<size_t>, public StripeCluster {
 protected:
  static constexpr size_t block_count = 400;

  LocationHintTest() : StripeCluster({.cache_bytes = 16 * mebibyte}) {
    EXPECT_OK(put(blocks_));
    get_client().find_cached_locations(collect_hashes(blocks_), hints_);
  }

  uint64_t count_lookups() {
    uint64_t count = 0;
    for (const auto& [id, node] : read_status().nodes)
      count += node.report.requested_object_count();
    return count;
  }

  // Reads all blocks through a client with empty caches, and returns the number of look-ups.
  uint64_t read_with_hints() {
    StoreClient& client = create_client();
    run_for(1s);
    const uint64_t initial_count = count_lookups();
    for (size_t index = 0; index < block_count; index += GetParam()) {
      const auto expected_blocks = std::span(blocks_).subspan(index, GetParam());
      const auto hints = std::span(hints_).subspan(index, GetParam());
      const BlockReferences references{collect_hashes(expected_blocks),
                                       {hints.begin(), hints.end()}};
      std::vector<Buffer> contents(GetParam());
      EXPECT_OK(call(run_with_timeout(1s, read_blocks(client, references, contents))));
      EXPECT_EQ(collect_hashes(encode_objects(contents)), references.hashes);
    }
    return count_lookups() - initial_count;
  }

  static Task<Status> read_blocks(StoreClient& client, const BlockReferences& references,
                                  std::span<Buffer> contents) {
    co_return co_await client.read_blocks(references, contents);
  }

  Objects blocks_ = create_objects(block_count);
  std::vector<LocationHint> hints_ = std::vector<LocationHint>(block_count);
};

TEST_P(LocationHintTest, ValidHintsSaveEveryLookup) { EXPECT_EQ(read_with_hints(), 0); }

TEST_P(LocationHintTest, HintedReadDecodesWhileItsHolderIsPaused) {
  get_store_host(get_members(blocks_[0])[0]).pause();
  read_with_hints();
}

TEST_P(LocationHintTest, HintOfAnotherBlockOrOfNoGroupYieldsTheRightBlock) {
  std::ranges::rotate(hints_, hints_.begin() + 1);
  hints_[5].fragment_id.stripe_id.group_index = max_stripe_group_count - 1;
  hints_[6].fragment_id.index = 200;
  hints_[7].offset = max_object_size - 1;
  EXPECT_GT(read_with_hints(), 0);
}

TEST_P(LocationHintTest, HintsOfADroppedStripeAreNeitherDecodedNorFollowedForLong) {
  for (LocationHint& hint : hints_) ++hint.fragment_id.stripe_id.nonce;
  const double initial_count = read_counter("varve_store_stale_hint_reads_total");
  const double initial_decoded_bytes = read_counter("varve_store_decoded_bytes_total");
  read_with_hints();
  const double stale_count = read_counter("varve_store_stale_hint_reads_total") - initial_count;
  EXPECT_GT(stale_count, 0);
  EXPECT_LE(stale_count, HintPolicy::max_score + block_count / HintPolicy::reads_per_sample);
  EXPECT_EQ(read_counter("varve_store_decoded_bytes_total"), initial_decoded_bytes);
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, LocationHintTest, testing::Values(1, 5, 20, 200));

TEST(LocateBlocksTest, FindsTheBlocksOfAStripeWithoutTheCache) {
  StripeCluster cluster({.cache_bytes = 16 * mebibyte});
  const auto blocks = cluster.create_objects(400);
  ASSERT_OK(cluster.put(blocks));
  StoreClient& client = cluster.create_client();
  cluster.run_for(1s);
  const auto hints = cluster.call(client.locate_blocks(collect_hashes(blocks))).value();
  ASSERT_EQ(hints.size(), blocks.size());
  for (size_t index = 0; index < blocks.size(); index += 37) {
    EXPECT_EQ(hints[index], cluster.get_locator(blocks[index])) << "index=" << index;
  }
}

TEST(LocateBlocksTest, YieldsNoHintWhileANodeCouldNotParseItsPage) {
  StripeCluster cluster({.cluster_version = meta::ClusterVersion::v2, .cache_bytes = mebibyte});
  const auto blocks = cluster.create_objects(100);
  ASSERT_OK(cluster.put(blocks));
  std::vector<LocationHint> hints(blocks.size());
  cluster.get_client().find_cached_locations(collect_hashes(blocks), hints);
  EXPECT_EQ(hints, std::vector<LocationHint>(blocks.size()));
  EXPECT_TRUE(cluster.call(cluster.get_client().locate_blocks(collect_hashes(blocks)))->empty());
}

TEST(HintPolicyTest, StaleOldHintsNeitherStopYoungOnesNorStayIgnored) {
  const WallTime now(1'800'000'000s);
  const LocationHint old_hint{{{1'700'000'000}}, 0, 1}, young_hint{{{1'799'999'000}}, 0, 1};
  HintPolicy policy;
  for (int count = 0; count < 100; ++count) policy.record_result(old_hint, now, false);
  EXPECT_FALSE(policy.should_follow(old_hint, now));
  EXPECT_TRUE(policy.should_follow(young_hint, now));
  int followed_count = 0;
  for (int count = 0; count < 1000; ++count) {
    if (!policy.should_follow(old_hint, now)) continue;
    policy.record_result(old_hint, now, true);
    ++followed_count;
  }
  EXPECT_GT(followed_count, 700);
}

}  // namespace
}  // namespace varve::store
