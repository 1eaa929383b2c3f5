#pragma once

#include <functional>
#include <string>
#include <vector>

#include "exports/export_provider.h"
#include "exports/grant_checker.h"
#include "nbd/client_handshake.h"
#include "runtime/runtime.h"

namespace varve::nbd {

// One event loop of an NbdServer. The provider and the hooks are called only on that loop.
struct NbdThread {
  Runtime& runtime;
  exports::ExportProvider& provider;
  // Decides which disks a peer with PeerRole::client may use: none if it is null. Other roles may
  // use every disk.
  std::shared_ptr<exports::GrantChecker> grants;
  // Returns the NBD addresses of the cluster's servers, for gateways. It may be empty.
  std::function<std::vector<std::string>()> list_server_addresses;

  // The hooks of a gateway. The first serves a ForwardedSession. The second serves `disk reconnect`
  // and `vhost`, whose options have only an export name. The third serves `disk unblock`.
  std::function<Task<Status>(NbdConnection&, ExportChoice, exports::Session&, Buffer acceptance)>
      run_session;
  std::function<Task<Status>(NbdOption, std::string export_name)> handle_export_option;
  std::function<Task<Result<std::vector<std::string>>>(std::string disk_name, std::string origin)>
      unblock_origins;
};

}  // namespace varve::nbd
