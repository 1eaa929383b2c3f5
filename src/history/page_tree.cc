#include "history/page_tree.h"

#include <algorithm>

namespace varve::history {

namespace {

PageReference write_tree_page(HistoryContext& context, std::span<const PageReference> children,
                              store::ObjectWriter& writer) {
  TreePage page;
  page.children.assign(children.begin(), children.end());
  const PageReference reference{writer.add_object(page.encode()), children.front().first_key,
                                children.back().end_key, children.back().end_time};
  context.cache_page(reference.hash, std::move(page));
  return reference;
}

// Descends to the first leaf whose member `bound` is above key.
template <typename Key>
Task<Result<PageReferences>> find_leaves_above(HistoryContext& context, PageTree tree,
                                               Key PageReference::* bound, Key key,
                                               size_t max_count) {
  if (tree.empty() || tree.root.*bound <= key) co_return PageReferences();
  PageReferences references{tree.root};
  for (uint8_t height = tree.height; height > 0; --height) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page,
                              co_await context.load_page<TreePage>(references.front().hash));
    const auto first = std::ranges::upper_bound(page->children, key, {}, bound);
    const size_t count = std::min<size_t>(page->children.end() - first, max_count);
    if (count == 0) co_return make_format_error(TreePage::kind, "it ends before its reference");
    references.assign(first, first + count);
  }
  co_return references;
}

struct TreeUpdate {
  // Returns the subtrees, of the same height, that replace siblings. appended follows the last.
  Task<Result<PageReferences>> update_level(std::span<const PageReference> siblings, uint8_t height,
                                            std::span<const PageReference> appended) {
    PageReferences result;
    for (const PageReference& sibling : siblings) {
      const bool is_extended = &sibling == &siblings.back() && !appended.empty();
      const bool is_kept = sibling.end_key > first_kept_key;
      if (height > 0 && (is_extended || (is_kept && sibling.first_key < first_kept_key))) {
        VARVE_CO_RETURN_IF_ERROR(co_await rewrite_page(
            sibling.hash, height, is_extended ? appended : appended.first(0), result));
      } else if (is_kept) {
        result.push_back(sibling);
      }
    }
    if (height == 0) result.insert(result.end(), appended.begin(), appended.end());
    co_return result;
  }

  Task<Status> rewrite_page(Hash hash, uint8_t height, std::span<const PageReference> appended,
                            PageReferences& output) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await context.load_page<TreePage>(hash));
    VARVE_CO_ASSIGN_OR_RETURN(const PageReferences children,
                              co_await update_level(page->children, height - 1, appended));
    const size_t fanout = context.get_geometry().tree_fanout;
    for (size_t index = 0; index < children.size(); index += fanout) {
      const size_t count = std::min(fanout, children.size() - index);
      output.push_back(write_tree_page(context, std::span(children).subspan(index, count), writer));
    }
    co_return Status();
  }

  HistoryContext& context;
  store::ObjectWriter& writer;
  uint64_t first_kept_key;
};

}  // namespace

Task<Result<PageReferences>> find_leaves(HistoryContext& context, PageTree tree, uint64_t key,
                                         size_t max_count) {
  return find_leaves_above(context, tree, &PageReference::end_key, key, max_count);
}

Task<Result<PageReferences>> find_leaf_after_time(HistoryContext& context, PageTree tree,
                                                  WallTime time) {
  return find_leaves_above(context, tree, &PageReference::end_time, time, 1);
}

Task<Result<PageTree>> update_page_tree(HistoryContext& context, PageTree tree,
                                        uint64_t first_kept_key, PageReferences appended_leaves,
                                        store::ObjectWriter& writer) {
  if (tree.root.end_key <= first_kept_key) tree = {};
  PageReferences top_level;
  if (!tree.empty()) top_level.push_back(tree.root);
  // Levels with one remaining page disappear, so the height follows the retained leaves.
  while (tree.height > 0 && top_level.size() == 1) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page,
                              co_await context.load_page<TreePage>(top_level.front().hash));
    const auto kept_children = page->get_children_from(first_kept_key);
    top_level.assign(kept_children.begin(), kept_children.end());
    --tree.height;
  }
  TreeUpdate update{context, writer, first_kept_key};
  VARVE_CO_ASSIGN_OR_RETURN(const PageReferences subtrees,
                            co_await update.update_level(top_level, tree.height, appended_leaves));
  PageTreeBuilder builder(context, writer);
  for (const PageReference& subtree : subtrees) builder.add_child(subtree, tree.height);
  co_return builder.finish();
}

void PageTreeBuilder::add_child(const PageReference& child, size_t level) {
  if (levels_.size() <= level) levels_.resize(level + 1);
  if (levels_[level].size() == context_.get_geometry().tree_fanout) write_level(level);
  levels_[level].push_back(child);
}

void PageTreeBuilder::write_level(size_t level) {
  const PageReferences children = std::exchange(levels_[level], {});
  if (!children.empty()) add_child(write_tree_page(context_, children, writer_), level + 1);
}

PageTree PageTreeBuilder::finish() {
  if (levels_.empty()) return {};
  size_t level = 0;
  while (level + 1 < levels_.size() || levels_[level].size() > 1) write_level(level++);
  return {levels_[level].front(), static_cast<uint8_t>(level)};
}

}  // namespace varve::history
