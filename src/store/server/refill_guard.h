#pragma once

#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"
#include "store/engine/local_store.h"
#include "store/server/store_node_options.h"

namespace varve::store {

inline constexpr const char* refill_key = "store/refills";
// In the first store directory, this file permits one start that RefillGuard would refuse.
inline constexpr const char* empty_confirmation_file_name = "confirm_empty";
std::string get_confirmation_path(std::string_view directory);

// True if a directory lacks an identity, unless it was added to a complete set. It changes no file,
// and leaves I/O errors to LocalStore::open.
Task<bool> has_empty_store_directory(FileSystem& file_system, const LocalStoreOptions& options);
// Makes the decision of RefillGuard::admit_store for such a store before it is opened, so that a
// refused node has not yet registered. Writes only refill_key. Waits through an etcd outage.
Task<Status> admit_empty_store(meta::MetaStore& meta, FileSystem& file_system, NodeId id,
                               std::string first_directory);

// An empty directory may be a replaced device, or a mistake that the operator later undoes, which
// discards what was stored meanwhile.
// Invariant: without a confirmation, at most two nodes start on empty directories before their
// refill is complete, so no object depends on such directories alone.
// Thread: owned by one event loop.
class RefillGuard {
 public:
  RefillGuard(meta::NodeContext context, LocalStore& store, const StoreNodeOptions& options)
      : context_(context), store_(store), options_(options) {}

  // Call it before the store publishes its id. entry is the value of refill_key. has_other_store
  // says that etcd lists partitions of this node under another store id. Returns
  // kFailedPrecondition for a refused start, also on later attempts.
  Task<Status> admit_store(meta::KeyValue entry, bool has_other_store);
  // True while etcd counts this node as one of the two.
  bool is_refilling() const { return is_refilling_; }

 private:
  bool has_empty_directory() const;
  Task<> record_end_of_refill();

  meta::NodeContext context_;
  LocalStore& store_;
  const StoreNodeOptions& options_;
  bool is_refilling_ = false;
  TaskGroup tasks_;
};

}  // namespace varve::store
