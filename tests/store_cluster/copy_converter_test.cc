#include "store/stripe/copy_converter.h"

#include "store/object_encoding.h"
#include "store/stripe/stripe_node.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// Has blocks that are stored as three copies.
class CopiedBlockCluster : public StripeCluster {
 public:
  CopiedBlockCluster() {
    EXPECT_OK(call(get_client().put(blocks, ObjectClass::metadata, {}, Priority::fold)));
    epoch = begin_epoch();
  }

  // Runs the part of every node, which puts through a Client.
  template <typename Client = StoreClient>
  Status convert_copies(const Objects& live_objects, std::function<Task<>()> delay_lookup = {}) {
    const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
      if (delay_lookup) co_await delay_lookup();
      std::vector<bool> is_live;
      is_live.reserve(hashes.size());
      for (const Hash& hash : hashes)
        is_live.push_back(std::ranges::count(live_objects, hash, &EncodedObject::hash) > 0);
      co_return is_live;
    };
    Status status;
    for (const NodeId id : get_running_store_ids()) {
      SimulatedNode& node = get_store_node(id);
      StripeNode& stripes = find_store_role(id)->get_stripe_node();
      auto& client =
          node.create_object<Client>(node.get_context(), node.create_object<ObjectCache>(mebibyte),
                                     StoreClientOptions{.min_stripe_block_count = 1});
      run(node.call(client.wait_for_table()));
      auto& converter = node.create_object<CopyConverter>(
          node.get_context(), stripes.placement, stripes.peers, client,
          ConversionOptions{epoch, find_live_blocks, /*is_thorough=*/true, /*min_block_count=*/1});
      status.Update(run(node.call(converter.convert_copies())));
    }
    return status;
  }

  size_t count_copied(const Objects& objects) {
    return std::ranges::count_if(objects, [&](const EncodedObject& object) {
      return find_records(object.hash).contains(object.hash);
    });
  }

  const Objects blocks = create_objects(100);
  GcEpoch epoch{};
};

TEST(CopyConverterTest, LiveBlocksMoveIntoStripesAndAPageOfTheirHashesStays) {
  CopiedBlockCluster cluster;
  StoreCluster::Objects live_objects = cluster.blocks;
  const StoreCluster::Objects others = cluster.create_objects(28);
  std::vector<Hash> hashes = collect_hashes(live_objects);
  std::ranges::copy(collect_hashes(others), std::back_inserter(hashes));
  const auto pages = encode_objects(std::vector{encode_array(hashes)});
  ASSERT_EQ(pages[0].bytes.size(), block_size);
  ASSERT_OK(cluster.call(
      cluster.get_client().put(pages, ObjectClass::metadata, cluster.epoch, Priority::fold)));
  cluster.epoch = cluster.begin_epoch();
  live_objects.push_back(pages[0]);
  ASSERT_OK(cluster.convert_copies(live_objects));
  EXPECT_EQ(cluster.count_copied(cluster.blocks), 0);
  EXPECT_EQ(cluster.count_copied(pages), 1);
  EXPECT_OK(cluster.wait_and_check_redundancy(live_objects));
  ASSERT_OK(cluster.run_cycle(live_objects));
  EXPECT_EQ(cluster.count_copied(cluster.blocks), 0);
  EXPECT_OK(cluster.wait_and_check_redundancy(live_objects));
}

TEST(CopyConverterTest, CopiesThatAPutUsesDuringTheConversionStay) {
  CopiedBlockCluster cluster;
  const auto put_again = [&]() -> Task<> {
    const auto put = cluster.start_call(cluster.get_client().put(cluster.blocks, ObjectClass::block,
                                                                 cluster.epoch, Priority::fold));
    EXPECT_OK(co_await put.wait_for_value());
  };
  ASSERT_OK(cluster.convert_copies(cluster.blocks, put_again));
  for (const EncodedObject& block : cluster.blocks)
    EXPECT_EQ(cluster.find_records(block.hash)[block.hash].size(), copy_count);
}

TEST(CopyConverterTest, NothingIsConvertedWhileANodeIsDown) {
  CopiedBlockCluster cluster;
  cluster.get_store_host(NodeId{2}).kill();
  cluster.set_node_state(NodeId{2}, meta::NODE_STATE_DOWN);
  cluster.run_for(1s);
  ASSERT_OK(cluster.convert_copies(cluster.blocks));
  EXPECT_EQ(cluster.count_copied(cluster.blocks), cluster.blocks.size());
}

TEST(CopyConverterTest, CopiesStayIfTheStripeCannotBeWritten) {
  struct FullStore : StoreClient {
    using StoreClient::StoreClient;
    Task<Status> put(std::vector<EncodedObject> /*objects*/, ObjectClass /*object_class*/,
                     GcEpoch /*gc_epoch*/, Priority /*priority*/) override {
      co_return absl::ResourceExhaustedError("the store is full");
    }
  };
  expect_rule_is_necessary("stripe.conversion_precedes_drop", "lacks redundancy", [] {
    CopiedBlockCluster cluster;
    cluster.convert_copies<FullStore>(cluster.blocks).IgnoreError();
    return cluster.check_redundancy(cluster.blocks);
  });
}

}  // namespace
}  // namespace varve::store
