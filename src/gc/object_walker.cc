#include "gc/object_walker.h"

#include "base/safety_rule.h"
#include "base/slices.h"
#include "gc/gc_protocol.h"
#include "history/layer_page.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::gc {

using history::Chunk;
using history::ChunkHeader;
using history::DiskHead;
using history::HashPage;
using history::Interval;
using history::LayerLeaf;
using history::ObjectKind;
using history::PageReference;
using history::PageTree;
using history::TreePage;

namespace {

constexpr size_t objects_per_read = 16;
// Of one generation. Forgetting a visit only repeats work.
constexpr size_t max_visited_count = 14'000;
// In a VisitKey, represents a whole layer, whose root page is a TreePage or a LayerLeaf.
constexpr ObjectKind whole_layer_kind{0};

}  // namespace

void add_layers(const history::Checkpoint& checkpoint, LayerSizes& layers) {
  for (const history::LayerReference& layer : checkpoint.layers) {
    ByteWriter writer;
    write_page_tree(writer, layer.tree);
    layers.emplace(to_string_view(writer.get_bytes()), layer.stored_block_count);
  }
}

Result<PageTree> parse_layer(const std::string& source) {
  ByteReader reader(to_bytes(source));
  const PageTree layer = history::read_page_tree(reader);
  VARVE_RETURN_IF_ERROR(finish_object(TreePage::kind, reader));
  return layer;
}

bool ObjectWalker::begin_visit(ObjectKind kind, const Hash& hash) {
  if (recent_visits_.size() >= max_visited_count) older_visits_ = std::exchange(recent_visits_, {});
  const VisitKey key(kind, hash);
  return recent_visits_.insert(key).second && !older_visits_.contains(key);
}

bool ObjectWalker::is_in_range(const PageReference& reference, uint8_t height) const {
  const uint64_t last_leaf_key = height == 0 ? reference.first_key : reference.end_key - 1;
  return reference.first_key <= walk_.last_key() && last_leaf_key >= walk_.first_key();
}

void ObjectWalker::mark_hashes(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) {
    if (!hash.is_zero()) sink_.add_mark(hash);
  }
}

Task<Result<std::vector<Buffer>>> ObjectWalker::read_pages(std::vector<Hash> hashes) {
  Result<std::vector<Buffer>> batch = co_await store_.get_many(hashes, store::CachePolicy::bypass);
  if (!is_damage(batch.status())) co_return batch;
  if (hashes.size() == 1) {
    const store::PartitionIndex partition = store::get_partition(hashes.front());
    ++missing_page_count_;
    missing_page_partitions_.set(partition);
    const bool is_accepted = walk_.accepts_damage() && accepted_partitions_[partition];
    if (!is_accepted && is_rule_enforced("gc.abort_on_unreadable_object"))
      damage_.Update(batch.status());
    co_return std::vector<Buffer>();
  }
  std::vector<Task<Result<std::vector<Buffer>>>> reads;
  reads.reserve(hashes.size());
  for (const Hash& hash : hashes) reads.push_back(read_pages({hash}));
  std::vector<Buffer> pages;
  for (const auto& page : co_await wait_for_all(std::move(reads))) {
    VARVE_CO_RETURN_IF_ERROR(page);
    pages.insert(pages.end(), page->begin(), page->end());
  }
  co_return pages;
}

template <typename T, typename Visitor>
Task<Status> ObjectWalker::visit_objects(std::vector<Hash> hashes, Visitor visit) {
  mark_hashes(hashes);
  for (const std::span<Hash> batch : split_into_slices(std::span(hashes), objects_per_read)) {
    const Result<std::vector<Buffer>> objects =
        co_await read_pages(std::vector(batch.begin(), batch.end()));
    if (!objects.ok()) {
      // Skipping an object that is unreadable for now would sweep everything that it refers to.
      if (is_rule_enforced("gc.abort_on_unreadable_object")) co_return objects.status();
      continue;
    }
    const auto visit_object = [&](size_t index) -> Task<Status> {
      co_await yield_if_due(Priority::marking);
      VARVE_CO_ASSIGN_OR_RETURN(const T decoded, T::decode((*objects)[index]));
      VARVE_CO_RETURN_IF_ERROR(co_await visit(decoded));
      co_await sink_.flush_if_full();
      co_return Status();
    };
    // The visit of a leaf takes round trips of its own.
    const bool is_leaf = std::is_same_v<T, Interval> || std::is_same_v<T, LayerLeaf>;
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        objects->size(), is_leaf ? max_concurrent_leaf_count : 1, visit_object));
  }
  co_return Status();
}

template <typename Leaf, typename Predicate, typename Visitor>
Task<Status> ObjectWalker::visit_leaves(std::span<const PageReference> references, uint8_t height,
                                        const Predicate& is_selected, const Visitor& visit) {
  std::vector<Hash> hashes;
  for (const PageReference& reference : references) {
    if (is_selected(reference, height)) hashes.push_back(reference.hash);
  }
  if (height == 0) co_return co_await visit_objects<Leaf>(std::move(hashes), visit);
  co_return co_await visit_objects<TreePage>(std::move(hashes), [&](const TreePage& page) {
    return visit_leaves<Leaf>(page.children, height - 1, is_selected, visit);
  });
}

Task<Status> ObjectWalker::mark_layer_pages(PageTree layer) {
  // Leaves are too many to remember, and layers seldom share one without its parent.
  const auto is_unvisited = [this](const PageReference& reference, uint8_t height) {
    return height == 0 || begin_visit(TreePage::kind, reference.hash);
  };
  const auto visit_leaf = [this](const LayerLeaf& leaf) -> Task<Status> {
    mark_hashes(leaf.hash_pages);
    co_return Status();
  };
  co_return co_await visit_leaves<LayerLeaf>({&layer.root, 1}, layer.height, is_unvisited,
                                             visit_leaf);
}

Task<Status> ObjectWalker::mark_layer_blocks(PageTree layer) {
  const auto visit_hash_page = [this](const HashPage& page) -> Task<Status> {
    mark_hashes(page.hashes);
    co_return Status();
  };
  const auto visit_leaf = [&](const LayerLeaf& leaf) -> Task<Status> {
    const Semaphore::Permit permit = co_await leaf_slots_.acquire();
    co_return co_await visit_objects<HashPage>(leaf.hash_pages, visit_hash_page);
  };
  const auto is_selected = std::bind_front(&ObjectWalker::is_in_range, this);
  co_return co_await visit_leaves<LayerLeaf>({&layer.root, 1}, layer.height, is_selected,
                                             visit_leaf);
}

// A later checkpoint can hold the only remaining reference to the blocks of a missing page. No walk
// of an intact disk reads its hash pages, so no consent is needed to skip one that is missing too.
Task<Status> ObjectWalker::mark_remaining_layer_blocks(PageTree layer) {
  GcWalk whole_layer;
  whole_layer.set_last_key(UINT64_MAX);
  // The caller holds one of leaf_slots_.
  Semaphore leaf_slots(max_concurrent_leaf_count);
  ObjectWalker walker(store_, sink_, whole_layer, leaf_slots);
  co_return co_await walker.mark_layer_blocks(layer);
}

Task<Status> ObjectWalker::walk_chunk(const ChunkHeader& header) {
  std::vector<Buffer> pages;
  if (std::vector<Hash> page_hashes = header.list_page_hashes(); !page_hashes.empty()) {
    if (is_rule_enforced("gc.mark_chunk_pages")) mark_hashes(page_hashes);
    VARVE_CO_ASSIGN_OR_RETURN(pages, co_await read_pages(page_hashes));
    if (pages.size() < page_hashes.size()) co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Chunk chunk, Chunk::decode(header, pages));
  for (const history::HistoryEntry& entry : chunk.entries) {
    mark_hashes(entry.block_hashes);
    // A restore brings back blocks whose chunks and checkpoints may have expired.
    if (entry.restored_checkpoint != nullptr && is_rule_enforced("gc.mark_restore_entries")) {
      add_layers(*entry.restored_checkpoint, restored_layers_);
    }
  }
  co_return Status();
}

Task<Status> ObjectWalker::walk_interval(const Interval& interval) {
  const Semaphore::Permit permit = co_await leaf_slots_.acquire();
  for (const history::LayerReference& layer : interval.checkpoint.layers) {
    if (!begin_visit(whole_layer_kind, layer.tree.root.hash)) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await mark_layer_pages(layer.tree));
    if (walk_.accepts_damage() && is_rule_enforced("gc.damaged_disk_keeps_all_layers"))
      VARVE_CO_RETURN_IF_ERROR(co_await mark_remaining_layer_blocks(layer.tree));
  }
  std::vector<Hash> chunk_hashes;
  chunk_hashes.reserve(interval.chunks.size());
  for (const history::ChunkReference& chunk : interval.chunks) chunk_hashes.push_back(chunk.hash);
  co_return co_await visit_objects<ChunkHeader>(std::move(chunk_hashes),
                                                std::bind_front(&ObjectWalker::walk_chunk, this));
}

Task<Status> ObjectWalker::walk_head(const DiskHead& head) {
  for (const std::string& encoded_hash : walk_.base_layer_hashes()) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(encoded_hash));
    begin_visit(whole_layer_kind, hash);
  }
  if (!head.index.empty()) {
    const auto is_selected = std::bind_front(&ObjectWalker::is_in_range, this);
    const auto visit_interval = std::bind_front(&ObjectWalker::walk_interval, this);
    VARVE_CO_RETURN_IF_ERROR(co_await visit_leaves<Interval>(
        {&head.index.root, 1}, head.index.height, is_selected, visit_interval));
  }
  if (!is_in_range({.first_key = get_value(head.open_interval.start.sequence)}, 0)) {
    co_return Status();
  }
  co_return co_await walk_interval(head.open_interval);
}

Task<Status> ObjectWalker::mark_objects() {
  VARVE_CO_RETURN_IF_ERROR(co_await walk_source());
  co_return damage_;
}

Task<Status> ObjectWalker::walk_source() {
  if (walk_.kind() == GcWalk::LAYER) {
    VARVE_CO_ASSIGN_OR_RETURN(const PageTree layer, parse_layer(walk_.source()));
    co_return co_await mark_layer_blocks(layer);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(walk_.source()));
  std::vector<Hash> hashes{hash};
  if (walk_.kind() == GcWalk::OBJECT) {
    mark_hashes(hashes);
    co_return Status();
  }
  co_return co_await visit_objects<DiskHead>(std::move(hashes),
                                             std::bind_front(&ObjectWalker::walk_head, this));
}

}  // namespace varve::gc
