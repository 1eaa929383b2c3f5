#pragma once

#include "disk/operations/disk_admin.h"
#include "disk/protocol/disk_activity.pb.h"
#include "disk/protocol/origin_record.pb.h"
#include "disk/protocol/owner_protocol.h"
#include "disk/state/server_context.h"
#include "disk/state/server_status.h"
#include "exports/export_provider.h"
#include "rpc/rpc_server.h"

namespace varve::disk {

// The server role of one node: one DiskServer per server thread.
class DiskService {
 public:
  struct Thread {
    meta::NodeContext context;
    store::ObjectStore& store;
  };

  // Call it on the event loop of threads[0], to which rpc_server (on NodeRecord::server_address)
  // belongs. Destroy it only when none of the loops runs.
  DiskService(std::vector<Thread> threads, rpc::RpcServer& rpc_server, DiskServerOptions options);
  ~DiskService();

  // For use on that thread only.
  exports::ExportProvider& get_export_provider(uint32_t thread_index);

  // Returns a DiskAdmin for another event loop than those of the server threads: see
  // DiskServer::delegate_ownership. Destroy it before this object. Thread: that of thread.
  std::shared_ptr<DiskAdmin> create_remote_admin(Thread thread, uint64_t history_cache_bytes);

  // Thread: the event loop of threads[0].
  DiskAdmin& get_admin();
  Task<DiskServerStatus> get_status();

 private:
  // Returns the result of function(server), a Task that runs on the server's thread.
  template <typename Function>
  auto run_on_server(uint32_t thread_index, Function function);

  Task<Result<ProbeResponse>> handle_probe(ProbeRequest request);
  Task<Result<OwnerResponse>> handle_owner_request(OwnerRequest request);
  Task<Result<LoadResponse>> handle_load_request(LoadRequest request);
  Task<Result<ActivityResponse>> handle_activity_request(ActivityRequest request);
  Task<Result<ConfirmationResponse>> handle_confirmation(ConfirmationRequest request);
  Task<Result<MarkResponse>> handle_mark_request(MarkRequest request);
  Task<Result<MaintenanceResponse>> handle_maintenance(MaintenanceRequest request);

  ThreadAssignment thread_assignment_;
  std::vector<std::unique_ptr<DiskServer>> servers_;
  std::unique_ptr<DiskAdmin> admin_;
};

}  // namespace varve::disk
