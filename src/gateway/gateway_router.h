#pragma once

#include <set>
#include <tuple>

#include "gateway/gateway_metrics.h"
#include "gateway/gateway_options.h"
#include "gateway/owner_connection.h"
#include "gateway/retry_pacer.h"
#include "gateway/tick_follower.h"
#include "nbd/remote_server.h"
#include "runtime/serial_writer_detector.h"

namespace varve::gateway {

// What the router knows of one attachment. One timer watches all of them.
struct AttachmentRoute : ListHook {
  nbd::RemoteServer* server = nullptr;  // Null until the first connection after a restart.
  bool has_pending_requests = false;
  // It is in the router's list while has_pending_requests.
  struct PendingEntry : ListHook {
    AttachmentRoute* route = nullptr;
  } pending_entry;
  MonotonicTime last_progress_time;
  // Notified every ping_interval while a reply is overdue, or the server has long been
  // unresponsive.
  Condition needs_check;
};

// Finds the owners of disks for a gateway. Any node responds, by serving the disk or by naming its
// owner. Disks without an owner go to one home node, and those of a failed node to one successor,
// because each further node costs both sides a send per batch. Thread: one event loop.
class GatewayRouter {
 public:
  GatewayRouter(Runtime& runtime, GatewayOptions options);

  // These try one node after another until one accepts or refuses; they never give up. A refused
  // credential fails a new client at once, while a running one waits for its renewal.
  Task<Result<nbd::OpenedExport>> open_export(nbd::ExportChoice choice, bool has_running_client);
  Task<Result<nbd::OpenedExport>> resume_export(nbd::ExportChoice choice,
                                                std::string failed_address);
  // Call it before the event loop next runs. The list of servers then waits for those resumptions,
  // and uses one of their connections.
  void expect_resumptions() { expects_resumptions_ = true; }
  // former_address may be empty.
  Task<Result<nbd::OpenedExport>> resume_after_restart(nbd::ExportChoice choice,
                                                       std::string former_address);
  // Asks a successor of owner_address to open the export; successor_index wraps around. Returns
  // nothing if that node names owner_address, and kUnavailable if it cannot tell.
  Task<Result<std::optional<nbd::OpenedExport>>> check_owner(nbd::ExportChoice choice,
                                                             std::string owner_address,
                                                             size_t successor_index);
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name);
  Task<Result<std::vector<std::string>>> list_exports();

  // True if server has been unresponsive for relay_delay, and for longer than the load explains.
  bool has_outage(const nbd::RemoteServer& server) const;
  // The route is watched until it is destroyed.
  void add_route(AttachmentRoute& route) { routes_.push_back(route); }
  // Sets route.has_pending_requests.
  void set_pending(AttachmentRoute& route, bool has_pending_requests, MonotonicTime now);
  // Tells the server of connection that its attachment will not be resumed. If the server does not
  // confirm that, it repeats it on another connection, which it opens with resumption. connection
  // is null for an attachment without a connection. handle_completion is called last.
  void detach(std::unique_ptr<OwnerConnection> connection, nbd::ExportChoice resumption,
              std::function<void()> handle_completion);
  // Bounds the checks of owners that respond to pings. Those of all disks at once would prolong the
  // overload that has made the owners slow.
  std::optional<Semaphore::Permit> try_acquire_check_slot() { return check_slots_.try_acquire(); }

  Runtime& get_runtime() const { return runtime_; }
  nbd::RemoteServer& get_server(const std::string& address) { return servers_.get_server(address); }
  SerialWriterDetector& get_serial_writer() { return serial_writer_; }
  TickFollower& get_ticks() { return ticks_; }
  GatewayMetrics& get_metrics() { return metrics_; }
  const GatewayOptions& get_options() const { return options_; }

 private:
  enum class OpenReason { new_client, gateway_restart, lost_connection };
  // A server's address, a disk id and an attachment id.
  using Resumption = std::tuple<std::string, uint64_t, uint64_t>;
  // An attempt ends once its server has opened no disk of this gateway for the total time, or has
  // been unresponsive for the other.
  struct AttemptTimeouts {
    Duration response{};
    Duration total{};
  };

  // The checks of one owner by the disks of this gateway.
  struct OwnerChecks {
    size_t pending_count = 0;
    MonotonicTime confirmation_time = MonotonicTime::min();  // A successor last named the owner.
  };

  // The disks that one server had before the restart of this gateway.
  struct RestartGroup {
    static constexpr size_t max_search_count = 2;

    explicit RestartGroup(std::string former_address) : address(std::move(former_address)) {}

    std::string address;    // Of that server, until a search finds that another has replaced it.
    size_t disk_count = 0;  // Of those that have yet to resume.
    Semaphore search_slots{max_search_count};
    Condition has_changed;
  };

  AttemptTimeouts get_timeouts(size_t failed_attempt_count, size_t timed_out_count = 0) const;
  bool is_responsive(const std::string& address);
  bool can_take_disks(const std::string& address);
  std::vector<std::string> order_candidates(std::vector<std::string> listed_addresses);
  std::vector<std::string> list_random_candidates();
  std::vector<std::string> list_successors(const std::string& failed_address);
  Task<std::string> choose_home();
  Task<std::string> claim_least_used_server(std::vector<std::string> addresses);

  template <typename T, typename GetTimeout>
  Task<T> run_while_opening(std::string address, GetTimeout get_timeout, Task<T> task);
  template <typename T>
  Task<T> run_attempt(std::string address, AttemptTimeouts timeouts, Task<T> task);
  template <typename T, typename Query>
  Task<Result<T>> query_server(std::string address, Query query, size_t failed_attempt_count = 0);
  template <typename T, typename Query>
  Task<Result<T>> query_any_server(Query query);
  Task<Result<nbd::OpenResult>> open_on_server(std::string address, nbd::ExportChoice choice,
                                               AttemptTimeouts timeouts);
  Task<Result<nbd::OpenedExport>> open_on_any_server(nbd::ExportChoice choice, std::string address,
                                                     OpenReason reason);
  bool has_restarting_disks() const;
  Task<Result<nbd::OpenedExport>> open_at_former_server(nbd::ExportChoice choice,
                                                        std::string address);
  Task<Result<nbd::OpenedExport>> search_for_group(nbd::ExportChoice choice, RestartGroup& group);
  Task<Result<nbd::OpenedExport>> open_or_wait(nbd::ExportChoice choice, std::string address,
                                               size_t attempt_count);
  Task<Result<nbd::OpenedExport>> poll_former_server(nbd::ExportChoice choice, std::string address);
  Task<Result<nbd::OpenedExport>> hedge_at_former_server(Task<Result<nbd::OpenedExport>> search,
                                                         nbd::ExportChoice choice,
                                                         std::string address);
  Task<Result<std::optional<nbd::OpenedExport>>> follow_redirects(std::string address,
                                                                  nbd::ExportChoice choice,
                                                                  AttemptTimeouts timeouts,
                                                                  std::string known_owner_address);
  Task<> watch_routes();
  bool is_scan_due(MonotonicTime now) const;
  // Returns when the next scan is due, or nothing if no route needs one.
  std::optional<MonotonicTime> scan_routes(MonotonicTime now);
  void ping_servers_and_update_metrics();
  Task<> refresh_server_list();

  Runtime& runtime_;
  GatewayOptions options_;
  const uint64_t gateway_id_;
  SerialWriterDetector serial_writer_;
  TickFollower ticks_;
  nbd::RemoteServers servers_;
  std::vector<std::string> discovered_addresses_;
  IntrusiveList<AttachmentRoute> routes_;
  IntrusiveList<AttachmentRoute::PendingEntry> pending_routes_;
  bool has_unresponsive_server_ = false;  // At the last scan.
  MonotonicTime last_idle_time_;          // When pending_routes_ last became empty.
  // Empty while no route needs to be watched closely.
  std::optional<MonotonicTime> next_scan_time_;
  Condition needs_watch_;
  std::map<std::string, OwnerChecks> owner_checks_;     // By the address of the owner.
  std::map<std::string, RestartGroup> restart_groups_;  // By the former address.
  std::map<std::string, uint64_t> open_counts_;  // Of the exports that each address has opened.
  std::set<Resumption> pending_resumptions_;
  bool expects_resumptions_ = false;
  bool is_server_list_suspect_ = false;
  RetryPacer retries_{runtime_};
  GatewayMetrics metrics_;
  Semaphore home_mutex_{1};
  Semaphore check_slots_{4};
  TaskGroup tasks_;
};

}  // namespace varve::gateway
