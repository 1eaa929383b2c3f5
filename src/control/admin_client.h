#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/admin.pb.h"
#include "control/compat/request_fields.h"
#include "rpc/rpc_client.h"
#include "runtime/task_group.h"

namespace varve::control {

inline constexpr int max_disks_per_change = 1000;

struct AdminClientOptions {
  std::string cluster_id;  // A node of another cluster is not used.
  std::vector<std::string> control_addresses;
  // The node that is tried first; a random one if absent.
  std::optional<size_t> first_address_index;
  // A request fails with kUnavailable after no node has responded for this long.
  Duration connect_timeout = 5s;
  // A request that runs has no time limit, but moves to another node if its own is unresponsive
  // this long.
  Duration response_timeout = 2s;
};

// Calls the admin API on whichever node responds first, and fails over to another node. Calls may
// run concurrently. Thread: one event loop.
class AdminClient {
 public:
  AdminClient(Runtime& runtime, const rpc::TlsContext* tls, AdminClientOptions options);

  // For a process that may outlast the configured nodes. It ignores a known address.
  void add_address(const std::string& control_address);

  Task<Result<admin::QueryResponse>> run_query(admin::Query query);
  // Applies change at most once. kUnknown means that it may or may not have taken effect. Nothing
  // of it is applied after the return, unless the error names an id for settle_change.
  Task<Result<admin::ChangeResponse>> apply_change(admin::Change change);
  // Like apply_change, but no node begins change once issued_at_ns, a cluster time, is older than
  // ChangeJournalOptions::max_change_age.
  Task<Result<admin::ChangeResponse>> apply_change_issued_at(admin::Change change,
                                                             std::optional<int64_t> issued_at_ns);
  Task<Result<int64_t>> read_cluster_time_ns();
  // Returns the outcome of the change with that id, once nothing of it can be applied any more. A
  // change that has not begun is cancelled.
  Task<Status> settle_change(std::string id_text);

  Task<Result<admin::ClusterStatus>> get_status();
  Task<Result<admin::DiskDetails>> describe_disk(std::string name);
  // Returns kAlreadyExists if a disk or image has name.
  Task<Status> check_name_is_free(std::string name);
  // Reads all pages, sorted by name.
  Task<Result<std::vector<admin::Disk>>> list_disks(admin::ListDisks filter);

 private:
  struct Peer {
    std::string address;
    int64_t cluster_time_ns = 0;
    bool lacks_etcd = false;
    std::string etcd_refusal;
    bool is_down = false;
    meta::ClusterVersion known_version{};   // The node's release supports at least this one.
    RequiredRelease required_release = {};  // By the request for which it was selected.
  };
  struct Attempt {
    bool was_node_unresponsive = false;
    Result<Buffer> response;
  };

  // Prefers a node that reaches etcd.
  Task<Result<Peer>> select_peer(RequiredRelease release = {});
  Task<Result<Peer>> send_hello(std::string address, Duration timeout, bool probes_etcd);
  Task<Result<admin::ChangeResponse>> prepare_and_apply_change(admin::Change change,
                                                               std::optional<int64_t> issued_at_ns);
  // Both replace peer with the node that they fail over to.
  Task<Result<admin::ChangeResponse>> send_change(Peer& peer, admin::ChangeRequest request);
  Task<Result<Buffer>> call_with_failover(Peer& peer, rpc::Method method, Buffer body);
  Task<Attempt> call_while_responsive(std::string address, rpc::Method method, Buffer body);

  Runtime& runtime_;
  AdminClientOptions options_;
  rpc::RpcClient rpc_;
  size_t first_address_index_;
};

}  // namespace varve::control
