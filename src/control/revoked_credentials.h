#pragma once

#include "control/revocation_file.h"
#include "meta/prefix_watcher.h"
#include "rpc/revocation_list.h"
#include "rpc/rpc_server.h"

// Each node adds the revoked_credentials of its configuration to its list in etcd, and refuses the
// names of all such lists, including those of removed nodes. No node removes a name from etcd.
// Until a process has read etcd, it refuses the names that its directories or its peers have.
namespace varve::control {

// Call it before any port opens.
Task<> refuse_saved_names(FileSystem& file_system, std::vector<std::string> directories,
                          rpc::RevocationList& revocations);

// Thread: the control loop. Destroy the RpcServer first.
class RevocationFollower {
 public:
  struct Options {
    meta::RecoveryCount recovery_count{};  // Of meta.
    std::vector<std::string> directories = {};
  };

  RevocationFollower(meta::MetaStore& meta, rpc::RevocationList& revocations, Options options);

  // Serves the names, and asks the nodes at peer_addresses for theirs until etcd has been read.
  void exchange_names(rpc::RpcServer& server, const rpc::TlsContext* tls,
                      const std::string& cluster_id,
                      const std::vector<std::string>& peer_addresses);
  // Returns once the node's own list is published, and revocations has exactly the lists that were
  // published before it, and any later ones. It waits through etcd outages.
  Task<Status> publish_and_load(NodeId node_id);

 private:
  void add_lists(const std::vector<meta::KeyValue>& entries);
  Task<> poll_peer(const rpc::TlsContext* tls, std::string cluster_id, std::string address);
  Task<> save_names_continually(std::string directory, SavedRevocations saved);

  meta::MetaStore& meta_;
  rpc::RevocationList& revocations_;
  const Options options_;
  std::set<std::string> published_names_;
  size_t unsaved_directory_count_ = 0;
  Condition has_new_names_;
  Condition has_saved_names_;
  meta::PrefixWatcher watcher_;
  TaskGroup peer_polls_;
  TaskGroup savers_;
};

}  // namespace varve::control
