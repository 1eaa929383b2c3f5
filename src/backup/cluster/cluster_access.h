#pragma once

#include "backup/format.pb.h"
#include "control/admin_client.h"
#include "nbd/nbd_client.h"
#include "runtime/semaphore.h"

// The backup reaches a cluster as any client does. Thread: one event loop.
namespace varve::backup {

struct ClusterAccess {
  Runtime& runtime;
  control::AdminClient& admin;
  const rpc::TlsContext* tls;  // Null for a plaintext cluster.
  std::string cluster_id;
};

// Returns all pages of control::list_disk_heads as one, and passes the addresses of the cluster's
// nodes to cluster.admin.
Task<Result<admin::QueryResponse>> list_heads(ClusterAccess cluster);

// An NBD connection that continues on another server when its own fails. It repeats requests, so
// overlapping writes must have equal contents.
class ExportConnection {
 public:
  ExportConnection(ClusterAccess cluster, std::string disk_name, std::string export_name)
      : cluster_(std::move(cluster)),
        disk_name_(std::move(disk_name)),
        export_name_(std::move(export_name)) {}

  // Returns the size of the export.
  Task<Result<uint64_t>> open_export();
  // Each attempt increments sent_count, unless that is null.
  Task<Result<nbd::NbdReply>> send_request(nbd::NbdRequest request, uint64_t* sent_count = nullptr);
  Task<> close_export();

 private:
  Task<Result<std::shared_ptr<nbd::NbdClient>>> get_client();
  Task<Status> connect_client();

  ClusterAccess cluster_;
  std::string disk_name_;
  std::string export_name_;
  std::shared_ptr<nbd::NbdClient> client_;
  size_t attempt_count_ = 0;
  uint64_t reply_count_ = 0;
  Status connect_error_;  // Once it is set, every request fails.
  Semaphore connect_mutex_{1};
};

}  // namespace varve::backup
