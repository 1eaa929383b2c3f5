#pragma once

#include <absl/container/flat_hash_set.h>

#include "history/chunk.h"
#include "history/interval.h"
#include "runtime/semaphore.h"
#include "store/object_store.h"

namespace varve::gc {

class MarkSink {
 public:
  virtual ~MarkSink() = default;

  // hash is not zero. It may have been added before.
  virtual void add_mark(const Hash& hash) = 0;
  // Bounds the buffered marks and their rate. An error ends the walk.
  virtual Task<Status> flush_if_full() = 0;
};

// Marks the objects that heads and layers refer to, reading past every cache.
//
// A head needs the blocks of its oldest checkpoint, its chunks and its restore entries; its later
// checkpoints add only pages. walk_head marks all of that except the layers whose blocks are
// needed. It collects those as base layers, so that one which many disks share is walked once.
// Invariant: a head is marked when walk_head, and walk_layer for every base layer, have succeeded.
// Thread: one event loop; calls may overlap. After any error the walker must be discarded.
class ObjectWalker {
 public:
  ObjectWalker(store::ObjectStore& store, MarkSink& sink) : store_(store), sink_(sink) {}

  Task<Status> walk_head(Hash head_hash);
  const std::vector<history::PageTree>& get_base_layers() const { return base_layers_; }
  // Marks the pages and all blocks of layer.
  Task<Status> walk_layer(history::PageTree layer);

 private:
  // Of all heads together, which bounds the reads in flight.
  static constexpr size_t max_concurrent_interval_count = 8;

  enum class WalkMode : uint8_t { pages_only, full };
  using VisitKey = std::tuple<history::ObjectKind, Hash, WalkMode>;

  // Returns false if the object has been visited in at least that mode.
  bool begin_visit(history::ObjectKind kind, const Hash& hash, WalkMode mode);
  void add_base_layers(const history::Checkpoint& checkpoint);
  void mark_blocks(std::span<const Hash> hashes);

  // Marks, reads and decodes objects of type T, and awaits visit(const T&) for each.
  template <typename T, typename Visitor>
  Task<Status> visit_objects(std::vector<Hash> hashes, Visitor visit);
  // Calls visit_objects on the leaves below references, which have that height.
  template <typename Leaf, typename Visitor>
  Task<Status> visit_leaves(std::span<const history::PageReference> references, uint8_t height,
                            WalkMode mode, Visitor& visit);
  Task<Status> walk_interval(const history::Interval& interval, SequenceNumber oldest_sequence);
  Task<Status> walk_layer_in_mode(history::PageTree layer, WalkMode mode);

  store::ObjectStore& store_;
  MarkSink& sink_;
  Semaphore interval_slots_{max_concurrent_interval_count};
  // The visited set, in two generations, so that it keeps the layers that are still being met.
  absl::flat_hash_set<VisitKey> recent_visits_;
  absl::flat_hash_set<VisitKey> older_visits_;
  std::vector<history::PageTree> base_layers_;
};

}  // namespace varve::gc
