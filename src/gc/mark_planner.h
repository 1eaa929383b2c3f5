#pragma once

#include <set>

#include "gc/gc_options.h"
#include "gc/gc_records.pb.h"
#include "gc/object_walker.h"
#include "history/history_context.h"

namespace varve::gc {

// The unit in which marks are assigned to workers, saved and repeated.
struct MarkTask {
  uint64_t id = 0;  // A digest of walks.
  std::vector<GcWalk> walks;
};

// Why a source could not be walked, by GcWalk::source.
using WalkErrors = std::map<std::string, Status>;

// Divides the marking of a cycle into tasks of about equal size, splitting long histories and large
// layers. The tasks depend only on the roots and worker_count, so a successor of the coordinator
// computes the same ones, and finds their end markers on the nodes. Thread: one event loop.
class MarkPlanner {
 public:
  MarkPlanner(store::ObjectStore& store, const GcOptions& options, uint32_t worker_count)
      : history_(store, /*cache_bytes=*/0), options_(options), worker_count_(worker_count) {}

  // Reads each head and its oldest checkpoint. Returns the heads for which that fails, unless
  // their damage is accepted. Call it once.
  Task<WalkErrors> read_roots(const google::protobuf::RepeatedPtrField<GcRoot>& roots);
  // The block references of the roots, without those of restore entries.
  uint64_t get_reference_count() const { return reference_count_; }

  std::vector<MarkTask> plan_roots() const;
  // Returns the tasks for the restored layers in findings that plan_roots does not cover.
  std::vector<MarkTask> plan_restored_layers(
      const google::protobuf::RepeatedPtrField<GcFinding>& findings);

  // Returns the disks that need the objects below source.
  std::set<std::string> list_disk_names(const std::string& source) const;

 private:
  // A walk before it is split.
  struct Source {
    GcWalk walk;
    uint64_t mark_count = 0;
  };

  Task<Status> read_head(const std::string& source);
  // True if every disk that needs the objects below source accepts damage.
  bool accepts_damage(const std::string& source) const;
  void append_layer_sources(const LayerSizes& layers, std::vector<Source>& sources) const;
  std::vector<MarkTask> create_tasks(const std::vector<Source>& sources) const;

  history::HistoryContext history_;
  const GcOptions& options_;
  uint32_t worker_count_;
  std::map<std::string, Source> root_sources_;
  LayerSizes base_layers_;
  uint64_t reference_count_ = 0;
  std::map<std::string, std::set<std::string>> disk_names_by_head_;
  std::set<std::string> strict_heads_;  // Some disk of each accepts no damage.
  std::multimap<std::string, std::string> heads_by_layer_;
};

}  // namespace varve::gc
