#pragma once

#include <deque>

#include "api/service/api_server.h"
#include "control/health_agent.h"
#include "control/revocation_receiver.h"
#include "control/revoked_credentials.h"
#include "gc/gc_service.h"
#include "log/log_node.h"
#include "meta/cluster/rollback_check.h"
#include "meta/journal/metadata_journal.h"
#include "nbd/nbd_server.h"
#include "node/node_loop.h"
#include "store/client/object_cache.h"
#include "store/node/store_node.h"

namespace varve::node {

// One node with all its roles: the same wiring in production and in the simulator. It starts in
// the background, and waits through an etcd outage and for two other nodes' clocks.
// Thread: create and use it on the control loop. It may be destroyed at any point of its lifetime,
// but only when no loop runs and no callback that was posted to them will run.
class Node {
 public:
  Node(NodeOptions options, NodeEnvironment environment);
  ~Node();

  // Returns when every role serves, or with the reason why the node cannot start.
  Task<Status> wait_until_ready() const { return start_status_.wait_for_value(); }
  // Returns when the process should exit: the node failed to start, or was removed. kAborted
  // asks for a restart, after an I/O error or a rollback of etcd. A superseded error forbids one.
  Task<Status> wait_for_failure();
  bool is_ready() const { return is_ready_; }
  // True if the failure is a recovery of etcd, which asks for a restart even during the start.
  bool is_etcd_rebuilt() const { return metadata_journal_->requires_restart(); }
  // True if the failure asks for a restart because the left-out device of the log works again.
  bool has_log_device_returned() const { return has_log_device_returned_; }
  // Not empty if the failure asks for a restart without the devices of these directories.
  const std::vector<std::string>& get_stalled_directories() const { return stalled_directories_; }
  // For the options of the next process, after such a failure.
  const log::LogHandover& get_log_handover() const { return log_handover_; }
  // Fails if the loop of a role does not respond.
  Task<Result<admin::NodeReport>> collect_report();

 private:
  Task<> start_node();
  Task<Status> start_roles();
  Task<Status> start_control_loop();
  Task<Status> listen_and_join_etcd();
  Task<Status> watch_for_recovery();
  Task<> exclude_older_releases(std::string directory);
  // Ends the node with the error of task.
  Task<> fail_after(Task<Status> task);
  Task<Status> start_log_role();
  Task<Status> serve_without_log();
  // Reports the fault, and returns kAborted once the log opens.
  Task<Status> watch_unopened_log(Status error);
  // Retries after an I/O error, unless a device fails its probe.
  Task<Status> open_store_node(meta::NodeContext context, store::StoreNodeOptions options);
  // Returns kAborted once that device works again.
  Task<Status> watch_excluded_log_device();
  Task<Status> start_store_role();
  Task<gc::GcWorker::Services> open_collection_loop();
  store::StoreClient& open_collection_client(NodeLoop& loop, meta::NodeContext context);
  Task<Status> start_server_role();
  Task<Status> open_admin_loop();
  void start_control_plane();
  Task<Status> start_api_server();
  Task<meta::NodeContext> open_loop(NodeLoop& loop);
  Task<disk::DiskService::Thread> open_store_client(NodeLoop& loop, NodeLoop* upload_loop);
  std::string describe_start_phase() const;
  Task<Result<admin::HelloResponse>> handle_hello(bool probes_etcd);
  // Returns kAborted if a restart would bring back a stopped role, or exclude a failed device.
  Task<Status> find_recoverable_error();
  Task<Status> add_log_report(admin::NodeReport& report);
  Task<Status> add_server_report(admin::NodeReport& report);
  NodeId get_id() const { return NodeId{options_.record.id()}; }

  const NodeOptions options_;
  const NodeEnvironment environment_;
  store::ObjectCache object_cache_;
  control::GrantCache grant_cache_;
  meta::RevisionFloor revision_floor_{get_id()};
  meta::EtcdSession session_{get_id(), &revision_floor_};
  Status failure_;
  Future<Status> start_status_;
  std::string_view start_phase_;
  bool is_ready_ = false;
  bool has_log_device_returned_ = false;
  std::vector<std::string> stalled_directories_;
  log::LogHandover log_handover_;
  bool is_log_stopped_ = false;  // Thread: the log's loop.
  std::atomic<MonotonicTime> last_append_time_ =
      MonotonicTime::min();  // From the log to the store.

  std::optional<meta::SynchronizedClock> clock_;
  std::optional<control::HealthAgent> health_agent_;
  std::optional<control::RevocationFollower> revocation_follower_;
  std::optional<control::RevocationReceiver> revocation_receiver_;
  health::PeerHealth health_{environment_.control_runtime};
  std::atomic<meta::SealToken> seal_token_{};
  NodeLoop control_loop_;
  std::optional<meta::WatchHub> watch_hub_;
  std::optional<meta::RollbackCheck> rollback_check_;
  std::optional<meta::MetadataJournal> metadata_journal_;
  std::optional<NodeLoop> log_loop_;
  std::optional<NodeLoop> store_loop_;
  std::optional<NodeLoop> admin_loop_;
  std::optional<NodeLoop> collection_loop_;
  std::deque<NodeLoop> store_helper_loops_;
  std::deque<NodeLoop> upload_loops_;
  std::deque<NodeLoop> server_loops_;

  std::unique_ptr<log::LogNode> log_node_;  // Null if it is excluded, or has failed to open.
  std::unique_ptr<store::StoreNode> store_node_;
  std::optional<store::PlacementView> collection_placement_;
  std::optional<store::StorePeers> collection_peers_;
  std::optional<gc::GcService> gc_service_;
  std::optional<disk::DiskService> disk_service_;
  std::optional<nbd::NbdServer> nbd_server_;
  std::shared_ptr<disk::DiskAdmin> remote_admin_;
  std::optional<api::ApiServer> api_server_;
  std::vector<std::unique_ptr<meta::MetaStore>> etcd_members_;
  std::optional<control::ControlPlane> control_plane_;
};

}  // namespace varve::node
