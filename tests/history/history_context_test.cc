#include "history/layer_page.h"
#include "history_model/history_harness.h"

namespace varve::history {
namespace {

TEST(HistoryContextTest, StaysWithinItsCapacityAndKeepsHeldAndHotPages) {
  HistoryHarness harness(1, PageGeometry(), 64 * kibibyte);
  HistoryContext& context = harness.context;
  const Hash held_hash = harness.writer.add_object(Buffer::allocate_zeroed(64));
  ASSERT_OK(harness.run(harness.writer.flush()));
  const auto held_page = harness.run(context.load_page<HashPage>(held_hash));
  HashPage page;
  page.hashes.resize(128);
  for (uint64_t id = 1; id < 200; ++id) {
    context.cache_page(get_model_hash(id), page);
    ASSERT_NE(context.find_page<HashPage>(get_model_hash(1)), nullptr);
    ASSERT_LE(context.get_cached_bytes(), 64 * kibibyte);
  }
  EXPECT_EQ(context.find_page<HashPage>(get_model_hash(2)), nullptr);
  EXPECT_EQ(context.find_page<HashPage>(held_hash), held_page->get());
  EXPECT_EQ(context.find_page<LayerLeaf>(held_hash), nullptr);
}

}  // namespace
}  // namespace varve::history
