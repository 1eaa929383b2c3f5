#pragma once

#include <optional>

#include "base/check.h"
#include "history/layer_merge.h"
#include "store/client/object_writer.h"

namespace varve::disk {

// A merge whose layers are stored, waiting for the fold that installs it.
struct FinishedMerge {
  history::MergeResult result;
  std::shared_ptr<store::ObjectWriter> writer;
};

// The one merge that a disk can have. The valid transitions are idle -> running -> finished, and
// from either of those to idle.
class MergeState {
 public:
  bool is_idle() const { return !is_running_ && !finished_merge_; }
  bool is_running() const { return is_running_; }
  const std::optional<FinishedMerge>& get_finished() const { return finished_merge_; }

  void start() {
    VARVE_CHECK(is_idle(), "a merge starts while is_running={}", is_running_);
    is_running_ = true;
  }
  void finish(FinishedMerge merge) {
    VARVE_CHECK(is_running_, "a merge finishes while is_running={}", is_running_);
    is_running_ = false;
    finished_merge_ = std::move(merge);
  }
  // Ends a running merge without a result. Has no effect on a finished one.
  void abandon() { is_running_ = false; }
  // A fold has installed or dropped the finished merge.
  void clear_finished() { finished_merge_.reset(); }

 private:
  bool is_running_ = false;
  std::optional<FinishedMerge> finished_merge_;
};

}  // namespace varve::disk
