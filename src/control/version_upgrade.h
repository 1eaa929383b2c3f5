#pragma once

#include "control/migrations.h"
#include "meta/cluster/cluster_version.h"
#include "rpc/incarnation_table.h"

namespace varve::control {

// Raises the cluster version to that of this binary, once every node that is not removed supports
// it. The version record passes through these states, from any of which a successor continues:
//
//   version=3 min_join_version=3                 older binaries may start
//   version=3 min_join_version=4                 the before_switch migrations run
//   version=4 min_join_version=4 is_migrating=1  the after_switch migrations run
//   version=4 min_join_version=4                 the upgrade is complete
//
// Version 2 rises to 4 in the same steps.
// Several instances may run at once. Each rewrites the record before a phase, and so invalidates
// the guards of the others. Thread: the control loop.
class VersionUpgrade {
 public:
  VersionUpgrade(meta::NodeContext context, std::vector<Migration> migrations)
      : context_(context), migrations_(std::move(migrations)) {}

  // Takes every step that is possible now. A node of an older release is no error. It repeats a
  // request that etcd has failed, since on a lossy network a whole attempt would rarely succeed.
  Task<Status> advance_upgrade();

 private:
  // revision is that of the version record.
  Task<Status> run_migrations(MigrationPhase phase, meta::Revision revision);

  meta::NodeContext context_;
  const std::vector<Migration> migrations_;
};

// Fails with kFailedPrecondition if the cluster needs a newer binary. Gives a cluster without nodes
// the version of this binary. Call it before a node registers.
Task<Status> join_cluster_version(meta::MetaStore& meta);

// Runs for the life of a node. From version 3, the node exchanges no request with a process that
// does not support the cluster's version, such as one that was paused between its check and its
// registration. Without peers, that process gets no cluster time, and so neither serves a disk nor
// is elected.
Task<> refuse_older_peers(meta::Membership& membership, rpc::IncarnationTable& peers);

// This binary cannot run beside releases 0.1.0 and 0.2.0. Fails with kFailedPrecondition, and
// changes nothing, if such a node is running. Otherwise keeps all older binaries from starting, if
// some node last ran one of those releases. Waits through an etcd outage, and for a paused node.
Task<Status> exclude_unsupported_releases(meta::MetaStore& meta, rpc::RpcClient& rpc, NodeId own_id,
                                          std::string cluster_id);

}  // namespace varve::control
