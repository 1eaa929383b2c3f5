#include "gc/shadowed_blocks.h"

#include <absl/container/flat_hash_set.h>

#include "history/history_index.h"
#include "history/history_queries.h"
#include "history/map_scanner.h"
#include "history/page_tree.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

constexpr size_t max_concurrent_head_count = 16;
constexpr size_t max_leaf_batch_size = 64;

// Layers are named by the hashes of their root pages.
using LayerSet = absl::flat_hash_set<Hash>;

Task<Status> classify_layers(history::HistoryContext& context, history::Checkpoint checkpoint,
                             LayerSet& visible_layers, LayerSet& shadowed_layers) {
  const std::vector<history::LayerReference>& layers = checkpoint.layers;
  std::vector<uint64_t> visible_counts(layers.size());
  history::MapScanner scanner(context, history::MapStack::from_checkpoint(checkpoint),
                              history::ScanMode::addresses_only);
  while (layers.size() > 1 && !scanner.is_done()) {
    co_await yield_if_due(Priority::marking);
    VARVE_CO_ASSIGN_OR_RETURN(const auto extents, co_await scanner.read_batch());
    for (const history::Extent& extent : extents) {
      if (!extent.is_zero) visible_counts[extent.source_index] += extent.get_block_count();
    }
  }
  for (size_t index = 0; index < layers.size(); ++index) {
    const bool is_visible = index == 0 || visible_counts[index] >= layers[index].stored_block_count;
    (is_visible ? visible_layers : shadowed_layers).insert(layers[index].tree.root.hash);
  }
  co_return Status();
}

Task<Status> classify_head(history::HistoryContext& context, Hash head_hash,
                           LayerSet& visible_layers, LayerSet& shadowed_layers) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await load_disk_head(context, head_hash));
  VARVE_CO_ASSIGN_OR_RETURN(const auto oldest_interval,
                            co_await find_interval(context, head, head.oldest_sequence));
  VARVE_CO_RETURN_IF_ERROR(co_await classify_layers(context, oldest_interval->checkpoint,
                                                    visible_layers, shadowed_layers));
  // A restore entry closes its interval.
  for (uint64_t key = get_value(head.oldest_sequence); !head.index.empty();) {
    VARVE_CO_ASSIGN_OR_RETURN(const history::PageReferences leaves,
                              co_await find_leaves(context, head.index, key, max_leaf_batch_size));
    if (leaves.empty()) break;
    for (const history::PageReference& leaf : leaves) {
      key = leaf.end_key;
      VARVE_CO_ASSIGN_OR_RETURN(
          const auto entries, co_await read_history_entries(context, head, SequenceNumber{key}, 1));
      if (entries.empty() || entries.front().restored_checkpoint == nullptr) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await classify_layers(
          context, *entries.front().restored_checkpoint, visible_layers, shadowed_layers));
    }
  }
  co_return Status();
}

}  // namespace

Task<std::set<std::string>> list_disks_with_shadowed_blocks(history::HistoryContext& context,
                                                            disk::DiskRoots roots) {
  std::set<std::string> names;
  LayerSet visible_layers;
  std::vector<LayerSet> shadowed_layers(roots.heads.size());
  const auto classify_root = [&](size_t index) -> Task<Status> {
    const Status status = co_await classify_head(context, roots.heads[index].first, visible_layers,
                                                 shadowed_layers[index]);
    if (!status.ok()) names.insert(roots.heads[index].second);
    co_return Status();
  };
  (co_await for_each_concurrently(roots.heads.size(), max_concurrent_head_count, classify_root))
      .IgnoreError();
  const auto is_visible = [&](const Hash& layer) { return visible_layers.contains(layer); };
  for (size_t index = 0; index < roots.heads.size(); ++index) {
    if (!std::ranges::all_of(shadowed_layers[index], is_visible))
      names.insert(roots.heads[index].second);
  }
  co_return names;
}

}  // namespace varve::gc
