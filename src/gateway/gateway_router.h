#pragma once

#include "gateway/gateway_options.h"
#include "nbd/nbd_client.h"
#include "nbd/server_monitor.h"
#include "runtime/semaphore.h"

namespace varve::gateway {

// A handshake that hangs must not keep others waiting for its permit for longer than timeout.
Task<> release_after(Semaphore::Permit permit, Duration timeout);

// Finds the owners of disks for a gateway. Any node answers, by serving the disk or by naming its
// owner. Thread: one event loop.
class GatewayRouter {
 public:
  GatewayRouter(Runtime& runtime, GatewayOptions options);

  // Tries one node after another until one accepts or refuses; it never gives up. failed_address
  // is tried last. The owner is reported as silent since failure_time, if that is given.
  Task<Result<nbd::OpenedExport>> open_export(nbd::ExportChoice choice,
                                              std::string failed_address = {},
                                              std::optional<MonotonicTime> failure_time = {});
  // Asks another node than owner_address to open the export. Returns nothing if that node names
  // owner_address, and kUnavailable if it does not answer.
  Task<Result<std::optional<nbd::OpenedExport>>> check_owner(nbd::ExportChoice choice,
                                                             std::string owner_address);
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name);
  Task<Result<std::vector<std::string>>> list_exports();

  // Tells the server of client that its attachment will not be resumed.
  void detach(std::unique_ptr<nbd::NbdClient> client);

  // Bounds the checks of owners that answer pings. Each check costs a TLS handshake, so those of
  // all disks at once would prolong the overload that has made the owners slow.
  std::optional<Semaphore::Permit> try_acquire_check_slot() { return check_slots_.try_acquire(); }

  nbd::ServerMonitor& get_monitor() { return monitor_; }
  const GatewayOptions& get_options() const { return options_; }

 private:
  std::vector<std::string> get_candidates(const std::string& last_address,
                                          const std::string& first_address = {});
  template <typename T>
  Task<T> run_attempt(std::string address, Duration response_timeout, Task<T> task);
  template <typename T, typename Query>
  Task<Result<T>> query_any_server(Query query);
  Task<Result<std::optional<nbd::OpenedExport>>> follow_redirects(std::string address,
                                                                  nbd::ExportChoice choice,
                                                                  Duration response_timeout,
                                                                  std::string known_owner_address);
  Task<> refresh_server_list();

  Runtime& runtime_;
  GatewayOptions options_;
  nbd::ServerMonitor monitor_;
  std::vector<std::string> learned_addresses_;
  Semaphore check_slots_{4};
  Semaphore handshake_slots_{64};
  TaskGroup tasks_;
};

}  // namespace varve::gateway
