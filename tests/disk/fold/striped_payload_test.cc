// Large writes whose fragments are the payload of their log entries.

#include <gmock/gmock.h>

#include <random>

#include "base/metrics.h"
#include "disk/disk_cluster.h"
#include "disk/fold/stored_payload.h"
#include "gc/gc_requests.h"
#include "meta/gc_epoch.h"
#include "store/client/payload_stripes.h"

namespace varve::disk {
namespace {

constexpr size_t text_block_count = 100;
constexpr uint64_t text_size = text_block_count * block_size;

// Half of each block compresses.
std::string create_text(uint32_t seed) {
  std::mt19937 random(seed);
  std::string text(text_size, 'x');
  for (size_t offset = 0; offset < text.size(); offset += block_size)
    std::generate_n(&text[offset], block_size / 2, std::ref(random));
  return text;
}

std::vector<Hash> compute_block_hashes(const std::string& text) {
  std::vector<Hash> hashes;
  for (size_t offset = 0; offset < text.size(); offset += block_size)
    hashes.push_back(compute_hash(to_bytes(text).subspan(offset, block_size)));
  return hashes;
}

double get_reloaded_block_count() {
  return get_counter("varve_store_reloaded_payload_blocks_total", "").Value();
}

// Disks "a" and "b" on node 0, which folds only on request. Stripes have the code 3+2.
class StripedPayloadScenario : public DiskCluster {
 public:
  StripedPayloadScenario()
      : DiskCluster(1, {.max_fold_delay = 1h}, /*cache_bytes=*/0, store::BlockLayout::stripes) {
    for (const char* name : {"a", "b"}) EXPECT_OK(create_disk(name, 2 * text_size));
    client = attach(0, "a").value();
    other_client = attach(0, "b").value();
    run_for(1s);
    for (size_t index = 0; index < node_count; ++index)
      snapshots_[index] = get_host(index).get_disk().take_snapshot();
  }

  Status write_striped(const TestClient& writer, const std::string& contents) {
    const Buffer reference = store_text(writer, contents);
    if (reference.size() != log::get_reference_size(contents.size(), /*has_locators=*/true))
      return absl::InternalError("the reference has no locators");
    return write_reference(writer, contents, reference);
  }

  // The stripes of which any store node has a fragment.
  std::map<store::StripeId, store::StripeInventory> list_stripes() {
    const auto list =
        [](meta::NodeContext context) -> Task<std::map<store::StripeId, store::StripeInventory>> {
      store::PlacementView placement(context.meta);
      while (placement.get_table()->groups.empty()) co_await placement.wait_for_change();
      store::StorePeers peers(context, placement, {});
      store::FragmentClient fragments(context, placement, peers);
      const auto table = placement.get_table();
      std::map<store::StripeId, store::StripeInventory> stripes;
      for (store::GroupIndex index = 0; index < table->groups.size(); ++index) {
        const store::FragmentClient::Request request;
        auto page = co_await fragments.list_stripes(request, *table, store::get_group_range(index));
        stripes.merge(page.stripes);
      }
      co_return stripes;
    };
    return run(get_node(0).call(list(get_node(0).get_context())));
  }

  void claim_blocks(const std::string& contents) {
    const auto claim = [](meta::NodeContext context, std::vector<Hash> hashes) -> Task<> {
      store::PlacementView placement(context.meta);
      while (placement.get_table()->groups.empty()) co_await placement.wait_for_change();
      store::StorePeers peers(context, placement, {});
      store::FragmentClient fragments(context, placement, peers);
      const store::FragmentClient::Request request;
      co_await fragments.find_copies(request, store::find_or_claim_copies_method, hashes);
    };
    run(get_node(0).call(claim(get_node(0).get_context(), compute_block_hashes(contents))));
  }

  Status get_by_hash(const std::string& contents) {
    return run(get_node(0).call(get_store(0).get_many(compute_block_hashes(contents),
                                                      store::CachePolicy::verify)))
        .status();
  }

  // Leaves the log of the node as it is.
  Status roll_back_store(size_t node_index) {
    simulator::Host& host = get_host(node_index);
    host.kill();
    simulator::SimulatedDisk::Snapshot state = host.get_disk().take_snapshot();
    const auto is_store_file = [](const auto& file) {
      return file.first.starts_with("/data/store");
    };
    std::erase_if(state.files, is_store_file);
    std::ranges::copy_if(snapshots_[node_index].files,
                         std::inserter(state.files, state.files.end()), is_store_file);
    host.get_disk().roll_back(state);
    return run(start_node(node_index));
  }

  // Two fragments of each stripe remain, and a third returns with node 3.
  Status make_stripes_unreadable() {
    for (const size_t index : {1, 2, 3}) get_host(index).kill();
    for (const size_t index : {1, 2}) VARVE_RETURN_IF_ERROR(roll_back_store(index));
    return {};
  }

  // A cycle waits for the stream of each failed server to be fenced.
  void recover_orphans() {
    for (int pass_index = 0; pass_index < 4; ++pass_index) {
      run_admin(get_admin().recover_orphans()).IgnoreError();
      run_for(3s);
    }
  }

  // Without the young stripe's put marks, only the marking of its entry can keep it.
  Status collect_twice() {
    for (int cycle_index = 0; cycle_index < 2; ++cycle_index)
      VARVE_RETURN_IF_ERROR(collect_garbage());
    return {};
  }

  bool has_degraded_entries() {
    return run(get_node(0).call(get_service(0).get_status())).has_degraded_entries;
  }

  const std::string text = create_text(1);
  TestClient client, other_client;

 private:
  std::array<simulator::SimulatedDisk::Snapshot, node_count> snapshots_;
};

TEST(StripedPayloadTest, FoldPublishesTheStripeWithoutReadingIt) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  EXPECT_EQ(cluster.get_by_hash(cluster.text).code(), StatusCode::kNotFound);
  EXPECT_OK(cluster.check_contents(0, "a", cluster.text));
  const auto stripes = cluster.list_stripes();
  ASSERT_EQ(stripes.size(), 1);
  const double reloaded_count = get_reloaded_block_count();
  ASSERT_OK(cluster.fold_disk("a"));
  EXPECT_EQ(get_reloaded_block_count(), reloaded_count);
  EXPECT_OK(cluster.get_by_hash(cluster.text));
  EXPECT_THAT(cluster.list_stripes(), testing::ElementsAre(testing::Key(stripes.begin()->first)));
}

TEST(StripedPayloadTest, ZerosRepeatedBlocksAndPartialWritesSurviveATakeover) {
  StripedPayloadScenario cluster;
  std::string text = cluster.text;
  text.replace(block_size, block_size, block_size, '\0');
  text.replace(5 * block_size, block_size, text, 0, block_size);
  ASSERT_OK(cluster.write_striped(cluster.client, text));
  ASSERT_OK(cluster.write_text(cluster.client, "patch"));
  const std::string expected = "patch" + text.substr(5);
  EXPECT_EQ(cluster.read_text(cluster.client, 3000, 20000).value(), expected.substr(3000, 20000));
  ASSERT_OK(cluster.write_striped(cluster.other_client, std::string(text_size, '\0')));
  for (const size_t index : {0, 2}) cluster.get_host(index).kill();
  EXPECT_OK(cluster.check_contents(1, "a", expected));
  EXPECT_OK(cluster.check_contents(1, "a@1", text));
  EXPECT_OK(cluster.check_contents(1, "a@2", expected));
  EXPECT_OK(cluster.check_contents(1, "b", std::string(text_size, '\0')));
}

// The second write shares a block with the first, and the last block of its stripe is all zeros.
TEST(StripedPayloadTest, UnalignedWritesKeepTheBytesAroundThem) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  ASSERT_OK(cluster.fold_disk("a"));
  std::vector<std::string> states{cluster.text};
  const std::string first = create_text(2).substr(0, 70 * block_size + 100);
  const std::string second = create_text(3).substr(0, 9000) + std::string(5000, '\0');
  for (uint64_t offset = 3584; const std::string& text : {first, second}) {
    std::string blocks = std::string(offset % block_size, '\0') + text;
    blocks.resize(align_up(blocks.size(), block_size));
    const Buffer reference = cluster.store_text(cluster.client, blocks);
    ASSERT_EQ(reference.size(), log::get_reference_size(blocks.size(), /*has_locators=*/true));
    ASSERT_OK(cluster.run(
        cluster.submit_and_wait(cluster.client, {.offset = offset,
                                                 .length = static_cast<uint32_t>(text.size()),
                                                 .payload = to_bytes(text),
                                                 .reference = reference})));
    states.push_back(std::string(states.back()).replace(offset, text.size(), text));
    offset += text.size();
  }
  for (const uint32_t offset : {0U, 3600U, 4096U, 290'000U, 300'000U}) {
    EXPECT_EQ(cluster.read_text(cluster.client, offset, 6000).value(),
              states.back().substr(offset, 6000));
  }
  ASSERT_OK(cluster.collect_twice());
  cluster.get_host(0).kill();
  EXPECT_OK(cluster.check_contents(1, "a", states.back()));
  for (size_t index = 0; index < states.size(); ++index)
    EXPECT_OK(cluster.check_contents(1, fmt::format("a@{}", index + 1), states[index]));
}

// Each node receives the same bytes for a duplicate as for new data, so the latency reveals
// nothing.
TEST(StripedPayloadTest, DuplicateIsWrittenInFullAndItsFoldDiscardsIt) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  ASSERT_OK(cluster.fold_disk("a"));
  const auto stripes = cluster.list_stripes();
  ASSERT_OK(cluster.write_striped(cluster.other_client, cluster.text));
  EXPECT_EQ(cluster.list_stripes().size(), 2);
  const double reloaded_count = get_reloaded_block_count();
  ASSERT_OK(cluster.fold_disk("b"));
  cluster.run_for(1s);
  EXPECT_EQ(get_reloaded_block_count(), reloaded_count);
  EXPECT_THAT(cluster.list_stripes(), testing::ElementsAre(testing::Key(stripes.begin()->first)));
  EXPECT_OK(cluster.check_contents(0, "b", cluster.text));
}

TEST(StripedPayloadTest, FoldPutsOnlyTheNewBlocksOfAStripeWithADuplicate) {
  for (const bool shares_fold : {false, true}) {
    StripedPayloadScenario cluster;
    ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
    const store::StripeId first_id = cluster.list_stripes().begin()->first;
    if (!shares_fold) ASSERT_OK(cluster.fold_disk("a"));
    std::string text = create_text(2);
    text.replace(0, 3 * block_size, cluster.text, 0, 3 * block_size);
    ASSERT_OK(cluster.write_striped(cluster.client, text));
    auto stripes = cluster.list_stripes();
    stripes.erase(first_id);
    const double reloaded_count = get_reloaded_block_count();
    ASSERT_OK(cluster.fold_disk("a"));
    cluster.run_for(1s);
    EXPECT_EQ(get_reloaded_block_count(), reloaded_count + text_block_count - 3);
    EXPECT_THAT(
        cluster.list_stripes(),
        testing::AllOf(testing::SizeIs(2), testing::Contains(testing::Key(first_id)),
                       testing::Not(testing::Contains(testing::Key(stripes.begin()->first)))));
    EXPECT_OK(cluster.check_contents(0, "a", text));
    EXPECT_OK(cluster.check_contents(0, "a@1", cluster.text));
  }
}

// A publication that has failed leaves such claims.
TEST(StripedPayloadTest, FoldKeepsAStripeWhoseBlocksNobodyStoresAfterClaimingThem) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  cluster.claim_blocks(cluster.text);
  const double reloaded_count = get_reloaded_block_count();
  ASSERT_OK(cluster.fold_disk("a"));
  EXPECT_EQ(get_reloaded_block_count(), reloaded_count);
  EXPECT_OK(cluster.get_by_hash(cluster.text));
}

TEST(StripedPayloadTest, EntryWaitsForEveryFragment) {
  expect_rule_is_necessary("stripe.write_awaits_every_fragment", "store node has", []() -> Status {
    StripedPayloadScenario cluster;
    for (const size_t index : {3, 4})
      cluster.get_network().block_one_way(cluster.get_host(0), cluster.get_host(index));
    const Buffer reference = cluster.store_text(cluster.client, cluster.text);
    VARVE_RETURN_IF_ERROR(cluster.write_reference(cluster.client, cluster.text, reference));
    for (const size_t index : {3, 4})
      cluster.get_network().reset_connections({&cluster.get_host(0), &cluster.get_host(index)});
    cluster.get_network().unblock_all();
    for (const size_t index : {1, 2}) cluster.get_host(index).kill();
    for (const size_t index : {1, 2}) VARVE_RETURN_IF_ERROR(cluster.roll_back_store(index));
    return cluster.check_contents(0, "a", cluster.text);
  });
}

TEST(StripedPayloadTest, CycleKeepsTheStripeOfALiveStream) {
  expect_rule_is_necessary("disk.mark_references_of_live_streams", "store node has", [] {
    StripedPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_striped(cluster.client, cluster.text));
    VARVE_RETURN_IF_ERROR(cluster.collect_twice());
    VARVE_RETURN_IF_ERROR(cluster.check_contents(0, "a", cluster.text));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    EXPECT_EQ(cluster.list_stripes().size(), 1);
    return cluster.get_by_hash(cluster.text);
  });
}

TEST(StripedPayloadTest, CycleKeepsTheStripeOfAFencedStream) {
  expect_rule_is_necessary("disk.mark_references_of_fenced_streams", "store node has", [] {
    StripedPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_striped(cluster.client, cluster.text));
    // The takeover of "b" fences the stream, and leaves "a" in it.
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(0)));
    VARVE_RETURN_IF_ERROR(cluster.attach(1, "b").status());
    VARVE_RETURN_IF_ERROR(cluster.collect_twice());
    return cluster.check_contents(1, "a", cluster.text);
  });
}

TEST(StripedPayloadTest, StripeThatACycleHasOvertakenIsNotLogged) {
  expect_rule_is_necessary("disk.reference_needs_current_epoch", "store node has", [] {
    StripedPayloadScenario cluster;
    const Buffer reference = cluster.store_text(cluster.client, cluster.text);
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    VARVE_RETURN_IF_ERROR(cluster.write_reference(cluster.client, cluster.text, reference));
    return cluster.check_contents(0, "a", cluster.text);
  });
}

// The cycle finds every block in another stripe, and drops the one that the entry names.
TEST(StripedPayloadTest, UnfoldedDuplicateIsReadByHashAfterACycle) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.other_client, cluster.text));
  ASSERT_OK(cluster.fold_disk("b"));
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  ASSERT_OK(cluster.collect_twice());
  EXPECT_EQ(cluster.list_stripes().size(), 1);
  EXPECT_OK(cluster.check_contents(0, "a", cluster.text));
  ASSERT_OK(cluster.run(cluster.start_node(0)));
  EXPECT_OK(cluster.check_contents(1, "a", cluster.text));
  EXPECT_OK(cluster.check_contents(1, "a@1", cluster.text));
}

TEST(StripedPayloadTest, FoldDiscardsNoStripeThatACycleHasPublished) {
  expect_rule_is_necessary("disk.discard_needs_private_stripe", "discarded", []() -> Status {
    StripedPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_striped(cluster.client, cluster.text));
    const store::StripeId id = cluster.list_stripes().begin()->first;
    VARVE_RETURN_IF_ERROR(cluster.collect_garbage());
    // The fold cannot confirm the stripe, and puts its blocks again.
    cluster.get_host(2).kill();
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    cluster.run_for(1s);
    return cluster.list_stripes()[id].count_fragments() == 4
               ? Status()
               : absl::DataLossError("a stripe with locators was discarded");
  });
}

TEST(StripedPayloadTest, FoldReplacesAStripeOfWhichAMemberHasLostItsFragment) {
  expect_rule_is_necessary("stripe.put_probes_every_fragment", "incomplete stripe", [] {
    StripedPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_striped(cluster.client, cluster.text));
    const store::StripeId payload_id = cluster.list_stripes().begin()->first;
    for (const size_t index : {1, 2}) VARVE_RETURN_IF_ERROR(cluster.roll_back_store(index));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    if (cluster.list_stripes().contains(payload_id))
      return absl::DataLossError("the fold has published an incomplete stripe");
    for (const size_t index : {3, 4}) cluster.get_host(index).kill();
    return cluster.get_by_hash(cluster.text);
  });
}

TEST(StripedPayloadTest, EntryIsDegradedFromARollbackUntilItsFold) {
  expect_rule_is_necessary("disk.unconfirmed_references_are_degraded", "not degraded", [] {
    StripedPayloadScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_striped(cluster.client, cluster.text));
    EXPECT_FALSE(cluster.has_degraded_entries());
    VARVE_RETURN_IF_ERROR(cluster.roll_back_store(2));
    if (!cluster.has_degraded_entries()) return absl::DataLossError("the entries are not degraded");
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.has_degraded_entries());
    for (const size_t index : {3, 4}) cluster.get_host(index).kill();
    return cluster.get_by_hash(cluster.text);
  });
}

TEST(StripedPayloadTest, FoldOfAnUndecodableStripeRequestsACheck) {
  StripedPayloadScenario cluster;
  ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
  ASSERT_OK(cluster.write_text(cluster.other_client, "text"));
  for (const size_t index : {1, 2, 3, 4}) cluster.get_host(index).kill();
  for (const size_t index : {1, 2, 3, 4}) ASSERT_OK(cluster.roll_back_store(index));
  ASSERT_OK(cluster.fold_disk("b"));
  const meta::KeyValue request = cluster.get_etcd().get_store().get(meta::lost_block_key);
  EXPECT_GT(gc::parse_requests({request}).check_revision(), 0);
  EXPECT_EQ(cluster.check_contents(0, "a", cluster.text).code(), StatusCode::kDataLoss);
}

TEST(StripedPayloadTest, UnreadableStripeStopsNoOtherDiskAndOutlastsCollection) {
  for (const bool has_later_epoch : {false, true}) {
    StripedPayloadScenario cluster;
    ASSERT_OK(cluster.write_striped(cluster.client, cluster.text));
    if (has_later_epoch) {
      meta::Transaction transaction;
      transaction.mutations.push_back({meta::gc_epoch_key, ""});
      ASSERT_OK(cluster.run_admin(cluster.get_node(4).get_context().meta.commit(transaction)));
    }
    ASSERT_OK(cluster.make_stripes_unreadable());
    ASSERT_OK(cluster.write_text(cluster.other_client, "text"));
    ASSERT_OK(cluster.fold_disk("b")) << "has_later_epoch=" << has_later_epoch;
    EXPECT_THAT(
        cluster.run(cluster.get_node(0).call(cluster.get_service(0).get_status())).wait_reasons,
        testing::Contains(testing::ContainsRegex("disk 'a:[0-9a-f]{16}' needs a missing object")));
    cluster.recover_orphans();
    EXPECT_THAT(cluster.collect_garbage().ToString(), testing::HasSubstr("store node has"));

    ASSERT_OK(cluster.run(cluster.start_node(0)));
    ASSERT_OK(cluster.check_contents(1, "b", "text"));
    ASSERT_OK(cluster.run(cluster.start_node(3)));
    cluster.recover_orphans();
    ASSERT_OK(cluster.collect_twice());
    EXPECT_OK(cluster.check_contents(1, "a", cluster.text));
    EXPECT_OK(cluster.check_contents(1, "a@1", cluster.text));
  }
}

}  // namespace
}  // namespace varve::disk
