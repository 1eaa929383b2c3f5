#pragma once

#include <functional>

#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"

// The conversions of etcd records that run when the cluster version rises. A new cluster runs none.
namespace varve::control {

enum class MigrationPhase {
  // Every node runs this release, but still writes the formats of the previous version.
  before_switch,
  // The new version is in etcd, although a node may not have read it yet. The work that requires
  // Membership::is_upgrade_complete has not begun.
  after_switch,
};

struct MigrationContext {
  meta::NodeContext node;
  // Every commit of a migration compares this, so that a former controller changes nothing.
  meta::OperationGuard guard;
};

// The controller runs the migrations of a phase in order, and repeats all of them after an error or
// a crash. Each must therefore be idempotent.
struct Migration {
  std::string name;
  MigrationPhase phase = MigrationPhase::before_switch;
  std::function<Task<Status>(MigrationContext)> run;
};

// The migrations from any earlier version to meta::supported_cluster_version.
std::vector<Migration> list_migrations();

}  // namespace varve::control
