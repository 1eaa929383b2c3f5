// A scrub reports and restores only what is missing or wrong.

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "store/object_encoding.h"
#include "store_cluster/stripe_cluster.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class ScrubFindingsTest : public testing::Test, public StripeCluster {
 protected:
  void SetUp() override { ASSERT_OK(put(blocks)); }

  Status put_record(NodeId id, EncodedObject record) {
    return run(
        get_store_node(id).call(find_store(id)->put({std::move(record)}, ObjectClass::block, {})));
  }

  Result<ScrubSummary> run_scrub() { return call(scrub_store(get_client_node().get_context())); }

  const Objects blocks = create_objects(30);
};

TEST_F(ScrubFindingsTest, SupersededLocatorThatCannotBeCheckedIsNotCopied) {
  const EncodedObject& block = blocks.front();
  FragmentRange locator = get_locator(block);
  const NodeId holder_id = get_members(block)[locator.fragment_id.index];
  // An owner that misses a compaction keeps the locator of the dropped stripe.
  locator.fragment_id.stripe_id.nonce ^= 1;
  const Hash obsolete_key = encode_locator_key(block.hash, locator);
  ASSERT_OK(put_record(get_owners(block).front(), create_record(obsolete_key)));
  // Without this node, the absence of that stripe cannot be proved.
  std::vector<NodeId> other_ids = get_non_owners(block);
  std::erase(other_ids, holder_id);
  get_store_host(other_ids.front()).kill();
  ASSERT_OK(run_scrub());
  EXPECT_EQ(find_records(block.hash)[obsolete_key].size(), 1);
}

TEST_F(ScrubFindingsTest, IntactFragmentIsNotBlamedForAnother) {
  const FragmentId id{get_locator(blocks.front()).fragment_id.stripe_id, 0};
  const NodeId member_id = get_members(blocks.front())[id.index];
  const Hash key = encode_fragment_key(id);
  const auto records = run(get_store_node(member_id).call(find_store(member_id)->get({key})));
  const size_t size = records.value().front().value().bytes.size();
  drop_fragment(id);
  ASSERT_OK(put_record(member_id, create_fragment_record(id, Buffer::allocate_zeroed(size))));

  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "capture", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  const Result<ScrubSummary> summary = run_scrub();
  spdlog::set_default_logger(previous_logger);

  EXPECT_EQ(summary.value().damaged_copy_count, 1);
  for (FragmentIndex index = 0; index < get_members(blocks.front()).size(); ++index) {
    const std::string text = fmt::format("fragment_key={} disagrees",
                                         format_hash(encode_fragment_key({id.stripe_id, index})));
    EXPECT_EQ(log.str().find(text) != std::string::npos, index == id.index) << log.str();
  }
}

}  // namespace
}  // namespace varve::store
