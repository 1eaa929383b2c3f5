#pragma once

#include "meta/prefix_watcher.h"
#include "rpc/revocation_list.h"

// Each node adds the revoked_credentials of its configuration to its list in etcd, and refuses the
// names of all such lists, including those of removed nodes. No node removes a name.
namespace varve::control {

// Thread: the control loop.
class RevocationFollower {
 public:
  RevocationFollower(meta::MetaStore& meta, rpc::RevocationList& revocations);

  // Returns once the node's own list is published, and revocations has every list that was
  // published before it. It waits through etcd outages.
  Task<Status> publish_and_load(NodeId node_id);

 private:
  void add_lists(const std::vector<meta::KeyValue>& entries);

  meta::MetaStore& meta_;
  rpc::RevocationList& revocations_;
  meta::PrefixWatcher watcher_;
};

}  // namespace varve::control
