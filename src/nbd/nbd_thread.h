#pragma once

#include <functional>
#include <string>
#include <vector>

#include "exports/export_provider.h"
#include "rpc/tls.h"
#include "runtime/runtime.h"

namespace varve::nbd {

// One event loop of an NbdServer. The provider and the hooks are called only on that loop.
struct NbdThread {
  Runtime& runtime;
  exports::ExportProvider& provider;
  // Tells whether a peer with PeerRole::client may use the disk or image. Other roles may use every
  // disk. If it is empty, such a peer may use none.
  std::function<Task<Result<bool>>(rpc::PeerIdentity peer, std::string disk_name)> authorize;
  // Returns the NBD addresses of the cluster's servers, for gateways. It may be empty.
  std::function<std::vector<std::string>()> list_server_addresses;
};

}  // namespace varve::nbd
