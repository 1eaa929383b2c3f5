#pragma once

#include "history/history_context.h"
#include "history/tree_page.h"
#include "store/client/object_writer.h"

// Searches and updates of a PageTree. An update shares the unchanged pages with the old tree.
namespace varve::history {

using PageReferences = std::vector<PageReference>;

// Returns the first leaf whose end_key is above key, and its following siblings: at most max_count
// leaves, and none only if there is no such leaf.
Task<Result<PageReferences>> find_leaves(HistoryContext& context, PageTree tree, uint64_t key,
                                         size_t max_count);
// Returns the first leaf whose end_time is after time, if any.
Task<Result<PageReferences>> find_leaf_after_time(HistoryContext& context, PageTree tree,
                                                  WallTime time);

// Returns tree without the leaves that end at or before first_kept_key, and with appended_leaves
// at its end. It reads only pages of tree, on its leftmost and rightmost remaining paths.
Task<Result<PageTree>> update_page_tree(HistoryContext& context, PageTree tree,
                                        uint64_t first_kept_key, PageReferences appended_leaves,
                                        store::ObjectWriter& writer);

// Builds a tree from leaves in key order, holding one partial page per level.
class PageTreeBuilder {
 public:
  PageTreeBuilder(HistoryContext& context, store::ObjectWriter& writer)
      : context_(context), writer_(writer) {}

  void add_child(const PageReference& child, size_t level = 0);
  PageTree finish();

 private:
  void write_level(size_t level);

  HistoryContext& context_;
  store::ObjectWriter& writer_;
  std::vector<PageReferences> levels_;
};

}  // namespace varve::history
