#pragma once

#include "gc/gc_records.pb.h"
#include "gc/object_walker.h"
#include "gc/owner_lookup.h"

namespace varve::gc {

// Passes the marks of one walk to another sink, and counts those whose objects no node has.
// Thread: one event loop; flush_if_full calls may overlap.
class ReferenceChecker final : public MarkSink {
 public:
  // What the checkers of one task share.
  struct Scope {
    meta::NodeContext context;
    store::ObjectStore& store;
    GcEpoch epoch;
    store::PartitionSet partitions;  // The objects of other partitions are not checked.
    store::PartitionTable table;
    // Why an object was neither found nor proved missing. It ends the checks of the task, since
    // each further one could wait for a timeout.
    Status error;
  };

  ReferenceChecker(Scope& scope, MarkSink& sink) : scope_(scope), sink_(sink) {}

  void add_mark(const Hash& hash) override;
  Task<> flush_if_full() override;
  // Checks the remaining objects, and returns the fields of a GcFinding that describe the outcome.
  Task<GcFinding> finish();

 private:
  Task<> check_objects();
  Task<Status> search_all_nodes(Hash hash);

  Scope& scope_;
  MarkSink& sink_;
  std::vector<Hash> unchecked_hashes_;
  uint64_t missing_object_count_ = 0;
  store::PartitionSet damaged_partitions_;
};

}  // namespace varve::gc
