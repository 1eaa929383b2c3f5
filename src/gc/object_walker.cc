#include "gc/object_walker.h"

#include "base/safety_rule.h"
#include "history/disk_head.h"
#include "history/layer_page.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::gc {

namespace {

constexpr size_t objects_per_read = 16;
// Of one generation. Forgetting a visit only repeats work.
constexpr size_t max_visited_count = 14'000;
// Stands in a VisitKey for a whole layer, whose root page is a TreePage or a LayerLeaf.
constexpr history::ObjectKind whole_layer_kind{0};

}  // namespace

bool ObjectWalker::begin_visit(history::ObjectKind kind, const Hash& hash, WalkMode mode) {
  // With the hash alone as the key, a layer of which one disk needs only the pages would hide its
  // blocks from a disk that needs them.
  if (!is_rule_enforced("gc.visited_key_has_kind_and_mode")) mode = WalkMode::full;
  if (recent_visits_.size() >= max_visited_count) older_visits_ = std::exchange(recent_visits_, {});
  for (const VisitKey& key : {VisitKey{kind, hash, WalkMode::full}, VisitKey{kind, hash, mode}}) {
    if (!recent_visits_.contains(key) && !older_visits_.contains(key)) continue;
    recent_visits_.insert(key);
    return false;
  }
  recent_visits_.emplace(kind, hash, mode);
  return true;
}

void ObjectWalker::add_base_layers(const history::Checkpoint& checkpoint) {
  for (const history::LayerReference& layer : checkpoint.layers) {
    if (!begin_visit(whole_layer_kind, layer.tree.root.hash, WalkMode::full)) continue;
    // A layer is walked once for all stacks, and what this one shadows another may read.
    if (is_rule_enforced("gc.mark_shadowed_entries") ||
        layer.shadowed_block_count < layer.stored_block_count) {
      base_layers_.push_back(layer.tree);
    }
  }
}

void ObjectWalker::mark_blocks(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) {
    if (!hash.is_zero()) sink_.add_mark(hash);
  }
}

template <typename T, typename Visitor>
Task<Status> ObjectWalker::visit_objects(std::vector<Hash> hashes, Visitor visit) {
  mark_blocks(hashes);
  for (size_t index = 0; index < hashes.size(); index += objects_per_read) {
    const auto first = hashes.begin() + index;
    std::vector<Hash> batch(first, first + std::min(objects_per_read, hashes.size() - index));
    const Result<std::vector<Buffer>> objects =
        co_await store_.get_many(std::move(batch), store::CachePolicy::bypass);
    if (!objects.ok()) {
      // Skipping an object that is unreadable for now would sweep everything that it refers to.
      if (is_rule_enforced("gc.abort_on_unreadable_object")) co_return objects.status();
      continue;
    }
    const auto visit_object = [&](size_t position) -> Task<Status> {
      co_await yield_if_due(Priority::marking);
      VARVE_CO_ASSIGN_OR_RETURN(const T decoded, T::decode((*objects)[position]));
      VARVE_CO_RETURN_IF_ERROR(co_await visit(decoded));
      co_return co_await sink_.flush_if_full();
    };
    // Each interval takes several round trips, and a long history has thousands of them.
    const size_t concurrency =
        std::is_same_v<T, history::Interval> ? max_concurrent_interval_count : 1;
    VARVE_CO_RETURN_IF_ERROR(
        co_await for_each_concurrently(objects->size(), concurrency, visit_object));
  }
  co_return Status();
}

template <typename Leaf, typename Visitor>
Task<Status> ObjectWalker::visit_leaves(std::span<const history::PageReference> references,
                                        uint8_t height, WalkMode mode, Visitor& visit) {
  std::vector<Hash> hashes;
  for (const history::PageReference& reference : references) {
    // Leaves are too many to remember, and layers seldom share one without its parent.
    if (height == 0 || Leaf::kind == history::ObjectKind::interval ||
        begin_visit(history::TreePage::kind, reference.hash, mode)) {
      hashes.push_back(reference.hash);
    }
  }
  if (height == 0) co_return co_await visit_objects<Leaf>(std::move(hashes), visit);
  co_return co_await visit_objects<history::TreePage>(
      std::move(hashes), [&](const history::TreePage& page) {
        return visit_leaves<Leaf>(page.children, height - 1, mode, visit);
      });
}

Task<Status> ObjectWalker::walk_layer_in_mode(history::PageTree layer, WalkMode mode) {
  const auto visit_hash_page = [this](const history::HashPage& page) -> Task<Status> {
    mark_blocks(page.hashes);
    co_return Status();
  };
  auto visit_leaf = [&](const history::LayerLeaf& leaf) -> Task<Status> {
    if (mode == WalkMode::full) {
      co_return co_await visit_objects<history::HashPage>(leaf.hash_pages, visit_hash_page);
    }
    mark_blocks(leaf.hash_pages);
    co_return Status();
  };
  co_return co_await visit_leaves<history::LayerLeaf>({&layer.root, 1}, layer.height, mode,
                                                      visit_leaf);
}

Task<Status> ObjectWalker::walk_layer(history::PageTree layer) {
  return walk_layer_in_mode(layer, WalkMode::full);
}

Task<Status> ObjectWalker::walk_interval(const history::Interval& interval,
                                         SequenceNumber oldest_sequence) {
  const Semaphore::Permit permit = co_await interval_slots_.acquire();
  if (interval.start.sequence <= oldest_sequence) add_base_layers(interval.checkpoint);
  for (const history::LayerReference& layer : interval.checkpoint.layers) {
    if (!begin_visit(whole_layer_kind, layer.tree.root.hash, WalkMode::pages_only)) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await walk_layer_in_mode(layer.tree, WalkMode::pages_only));
  }
  std::vector<Hash> chunk_hashes;
  chunk_hashes.reserve(interval.chunks.size());
  for (const history::ChunkReference& chunk : interval.chunks) chunk_hashes.push_back(chunk.hash);
  const auto visit_chunk = [this](const history::Chunk& chunk) -> Task<Status> {
    for (const history::HistoryEntry& entry : chunk.entries) {
      mark_blocks(entry.block_hashes);
      // A restore brings back blocks whose chunks and checkpoints may have expired.
      if (entry.restored_checkpoint != nullptr && is_rule_enforced("gc.mark_restore_entries")) {
        add_base_layers(*entry.restored_checkpoint);
      }
    }
    co_return Status();
  };
  co_return co_await visit_objects<history::Chunk>(std::move(chunk_hashes), visit_chunk);
}

Task<Status> ObjectWalker::walk_head(Hash head_hash) {
  const auto visit_head = [this](const history::DiskHead& head) -> Task<Status> {
    auto visit_interval = [&](const history::Interval& interval) {
      return walk_interval(interval, head.oldest_sequence);
    };
    // Intervals are never skipped as visited: two heads of one disk differ in which is the oldest.
    if (!head.index.empty()) {
      VARVE_CO_RETURN_IF_ERROR(co_await visit_leaves<history::Interval>(
          {&head.index.root, 1}, head.index.height, WalkMode::full, visit_interval));
    }
    co_return co_await visit_interval(head.open_interval);
  };
  std::vector<Hash> hashes{head_hash};
  co_return co_await visit_objects<history::DiskHead>(std::move(hashes), visit_head);
}

}  // namespace varve::gc
