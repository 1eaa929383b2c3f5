#include "history/page_tree.h"

#include <deque>

#include "history_model/history_harness.h"

namespace varve::history {
namespace {

class PageTreeTest : public testing::Test, public HistoryHarness {
 protected:
  PageTreeTest() : HistoryHarness(1, tiny_page_geometry, /*cache_bytes=*/0) {}

  static PageReference create_leaf(uint64_t index) {
    return {get_model_hash(index + 1), 10 * index, 10 * index + 7, WallTime(1s * index)};
  }

  PageTree update_tree(const PageTree& tree, uint64_t first_kept_key, PageReferences leaves) {
    const auto result = run(update_page_tree(context, tree, first_kept_key, leaves, writer));
    EXPECT_OK(result);
    EXPECT_OK(run(writer.flush()));
    return result.value_or(PageTree());
  }

  std::deque<PageReference> list_leaves(const PageTree& tree) {
    std::deque<PageReference> leaves;
    while (true) {
      const uint64_t key = leaves.empty() ? 0 : leaves.back().end_key;
      const PageReferences siblings = run(find_leaves(context, tree, key, 2)).value();
      if (siblings.empty()) return leaves;
      leaves.insert(leaves.end(), siblings.begin(), siblings.end());
    }
  }
};

TEST_F(PageTreeTest, AppendsAndPrefixDropsMatchAQueueAndLeaveOldVersionsIntact) {
  simulator::Random random(7);
  std::vector<std::pair<PageTree, std::deque<PageReference>>> versions(1);
  for (uint64_t leaf_count = 0; versions.size() < 200;) {
    auto [tree, leaves] = versions.back();
    uint64_t first_kept_key = 0;
    for (auto count = random.draw_one_of({0, 0, 0, 0, 1, 2, 60}); count > 0 && !leaves.empty();
         --count) {
      first_kept_key = leaves.front().end_key;
      leaves.pop_front();
    }
    PageReferences appended(random.draw_one_of({0, 1, 1, 2, 40}));
    for (PageReference& leaf : appended) leaves.push_back(leaf = create_leaf(leaf_count++));
    versions.emplace_back(update_tree(tree, first_kept_key, appended), leaves);
  }
  for (const auto& [tree, leaves] : versions) {
    ASSERT_EQ(list_leaves(tree), leaves);
    if (leaves.size() == 1) EXPECT_EQ(tree.height, 0);
  }
}

TEST_F(PageTreeTest, AnAppendOrASearchTouchesOnePagePerLevel) {
  PageTree tree;
  for (uint64_t index = 0; index < 500; ++index) tree = update_tree(tree, 0, {create_leaf(index)});
  ASSERT_EQ(tree.height, 6);  // 3^5 < 500 <= 3^6.

  store.counters = {};
  tree = update_tree(tree, 0, {create_leaf(500)});
  EXPECT_EQ(store.counters.put_object_count, 6);

  store.counters = {};
  EXPECT_EQ(run(find_leaf_after_time(context, tree, WallTime(123s))).value(),
            PageReferences{create_leaf(124)});
  EXPECT_LE(store.counters.get_object_count, 6);
  EXPECT_TRUE(run(find_leaf_after_time(context, tree, WallTime(500s))).value().empty());
}

}  // namespace
}  // namespace varve::history
