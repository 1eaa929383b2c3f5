#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "gc/gc_messages.pb.h"
#include "history/chunk.h"
#include "history/disk_head.h"
#include "runtime/semaphore.h"
#include "store/object_store.h"
#include "store/partition.h"

namespace varve::gc {

class MarkSink {
 public:
  virtual ~MarkSink() = default;

  // hash is not zero. It may have been added before.
  virtual void add_mark(const Hash& hash) = 0;
  // Bounds the buffered marks and their rate.
  virtual Task<> flush_if_full() = 0;
};

// The stored block count of each layer, by GcWalk::source.
using LayerSizes = std::map<std::string, uint64_t>;

// Adds every layer of checkpoint, however shadowed, since a layer is walked once for all stacks.
void add_layers(const history::Checkpoint& checkpoint, LayerSizes& layers);

// Performs one GcWalk, reading past every cache.
//
// A head needs the blocks of its oldest checkpoint, its chunks and its restore entries; its later
// checkpoints add only pages. The walk of a history marks all of that except the layers whose
// blocks are needed. Those have walks of their own, so that one which many disks share is walked
// once. A missing page fails the walk, unless its loss is accepted. The walk continues after it in
// either case, to find the other missing ones. Thread: one event loop.
class ObjectWalker {
 public:
  // leaf_slots bounds the intervals or layer leaves whose objects are being read. Walks can share
  // it.
  ObjectWalker(store::ObjectStore& store, MarkSink& sink, const GcWalk& walk, Semaphore& leaf_slots,
               const store::PartitionSet& accepted_partitions = {})
      : store_(store),
        sink_(sink),
        walk_(walk),
        leaf_slots_(leaf_slots),
        accepted_partitions_(accepted_partitions) {}

  // Call it once.
  Task<Status> mark_objects();
  // The layers of the restore entries that the walk has read.
  const LayerSizes& get_restored_layers() const { return restored_layers_; }
  uint64_t get_missing_page_count() const { return missing_page_count_; }
  const store::PartitionSet& get_missing_page_partitions() const {
    return missing_page_partitions_;
  }

 private:
  // Of one page of a tree.
  static constexpr size_t max_concurrent_leaf_count = 8;

  using VisitKey = std::pair<history::ObjectKind, Hash>;

  // Returns false if the object has been visited.
  bool begin_visit(history::ObjectKind kind, const Hash& hash);
  bool is_in_range(const history::PageReference& reference, uint8_t height) const;
  void mark_hashes(std::span<const Hash> hashes);

  // Omits the pages that no node has.
  Task<Result<std::vector<Buffer>>> read_pages(std::vector<Hash> hashes);
  // Marks, reads and decodes objects of type T, and awaits visit(const T&) for each.
  template <typename T, typename Visitor>
  Task<Status> visit_objects(std::vector<Hash> hashes, Visitor visit);
  // Calls visit_objects on the leaves below references, which have that height, following only the
  // references for which is_selected(reference, height) holds.
  template <typename Leaf, typename Predicate, typename Visitor>
  Task<Status> visit_leaves(std::span<const history::PageReference> references, uint8_t height,
                            const Predicate& is_selected, const Visitor& visit);
  Task<Status> walk_source();
  Task<Status> walk_head(const history::DiskHead& head);
  Task<Status> walk_interval(const history::Interval& interval);
  Task<Status> walk_chunk(const history::ChunkHeader& header);
  Task<Status> mark_layer_pages(history::PageTree layer);
  Task<Status> mark_layer_blocks(history::PageTree layer);
  Task<Status> mark_remaining_layer_blocks(history::PageTree layer);

  store::ObjectStore& store_;
  MarkSink& sink_;
  const GcWalk& walk_;
  Semaphore& leaf_slots_;
  const store::PartitionSet accepted_partitions_;
  uint64_t missing_page_count_ = 0;
  store::PartitionSet missing_page_partitions_;
  Status damage_;  // Of the first missing page whose loss is not accepted.
  // The layers and interior pages whose pages are marked, in two generations, so that the set keeps
  // those that are still being met.
  absl::flat_hash_set<VisitKey> recent_visits_;
  absl::flat_hash_set<VisitKey> older_visits_;
  LayerSizes restored_layers_;
};

// Decodes the source of a GcWalk of kind LAYER.
Result<history::PageTree> parse_layer(const std::string& source);

}  // namespace varve::gc
