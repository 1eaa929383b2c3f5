#pragma once

#include "control/change_executor.h"
#include "control/controller.h"
#include "control/disk_inspector.h"
#include "control/history_reader.h"
#include "rpc/revocation_list.h"
#include "rpc/rpc_server.h"

namespace varve::control {

struct ControlPlaneOptions {
  ChangePolicy policy;
  ChangeJournalOptions journal;
  ControllerOptions controller;
  gc::GcOptions gc;
  Duration probe_timeout = 1s;
  uint64_t history_cache_bytes = 64 * mebibyte;
  size_t log_page_entry_count = 32768;
  size_t list_page_disk_count = 100000;
};

// The admin API and the controller candidacy of one node with the server role.
// Thread: the control loop. Destroy the RpcServer first.
class ControlPlane {
 public:
  struct Services {
    DiskAdminProxy disks;
    store::ObjectStore& store;
    meta::SynchronizedClock& clock;
    // A client of each single etcd member, by endpoint.
    std::map<std::string, meta::MetaStore*> etcd_members;
    const rpc::RevocationList* revocations = nullptr;  // Null in a plaintext cluster.
  };

  ControlPlane(meta::NodeContext context, rpc::RpcServer& server, Services services,
               ControlPlaneOptions options);

  bool is_controller() const { return controller_.is_active(); }
  bool has_running_change() const { return journal_.has_running_change(); }

  // The caller has authorized the request. peer_name is for the audit log.
  Task<Result<admin::QueryResponse>> run_query(admin::Query query);
  Task<Result<admin::ChangeResponse>> apply_change(admin::ChangeRequest message,
                                                   std::string peer_name);

 private:
  // A hint; it may be empty.
  std::string find_controller_address() const;
  void register_handlers(rpc::RpcServer& server);
  Task<Result<BufferChain>> handle_query_request(rpc::RpcRequest request);
  Task<Result<BufferChain>> handle_change(rpc::RpcRequest request);
  Task<Status> handle_unpaged_query(const admin::Query& query, admin::QueryResponse& response);
  Task<Status> scrub_cluster(uint64_t nonce, admin::ScrubSummary& summary);

  meta::NodeContext context_;
  DiskAdminProxy disks_;
  const rpc::RevocationList* revocations_;
  history::HistoryContext history_;
  StatusCollector status_collector_;
  ChangeJournal journal_;
  ChangeExecutor executor_;
  DiskInspector inspector_;
  HistoryReader history_reader_;
  gc::GcCoordinator gc_coordinator_;
  Controller controller_;
};

}  // namespace varve::control
