#pragma once

#include <map>
#include <mutex>

#include "control/admin.pb.h"
#include "meta/cluster/node_context.h"

namespace varve::control {

// The grants whose removal a node has announced to this one within the last minute. The removal may
// not have been committed, so a notice applies only while etcd does not respond. Thread: any loop.
class RevocationNotices {
 public:
  void add_notice(const admin::RevocationNotice& notice);
  // Drops the notice for key if it concerns a grant that is older than revision.
  void drop_superseded_notice(const std::string& key, meta::Revision revision);
  bool has_notice(const std::string& key) const;

 private:
  struct Notice {
    meta::Revision revision{};
    MonotonicTime expiry_time;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Notice> notices_;  // By the grant's key.
};

// Sends notice to every server, including this one, and ignores failures.
Task<> broadcast_revocation_notice(meta::NodeContext context, admin::RevocationNotice notice);

}  // namespace varve::control
