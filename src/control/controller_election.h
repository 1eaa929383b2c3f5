#pragma once

#include <functional>

#include "control/admin.pb.h"
#include "meta/cluster/node_context.h"
#include "meta/transactions.h"

namespace varve::control {

struct ElectionOptions {
  Duration check_interval = 500ms;
  // A candidate replaces a controller that has not confirmed its role for this long.
  Duration controller_timeout = 2s;
};

// Elects the controller by compare-and-swap on one key. Candidates ask the holder directly whether
// it is active, so a stable cluster writes nothing to etcd. Two nodes can briefly both hold the
// role; every task is safe under that. Thread: the control loop.
class ControllerElection {
 public:
  struct Callbacks {
    std::function<Task<bool>()> is_eligible;
    // Runs for the length of each term, and is then cancelled.
    std::function<Task<>()> run_leader_tasks;
  };

  ControllerElection(meta::NodeContext context, ElectionOptions options, Callbacks callbacks)
      : context_(context), options_(options), callbacks_(std::move(callbacks)) {}

  // Never returns.
  Task<> run_for_election();
  bool is_controller() const { return is_controller_; }
  // The last holder that this node knows of, or zero.
  NodeId get_holder_id() const { return is_controller_ ? context_.node_id : holder_id_; }

 private:
  using Record = meta::Versioned<admin::ControllerRecord>;

  Task<> wait_until_unresponsive();
  Task<> serve_as_leader(meta::Revision revision);

  meta::NodeContext context_;
  ElectionOptions options_;
  Callbacks callbacks_;
  NodeId holder_id_{};
  bool is_controller_ = false;
};

}  // namespace varve::control
