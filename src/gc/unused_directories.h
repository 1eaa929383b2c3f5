#pragma once

#include <string>
#include <vector>

#include "rpc/rpc_server.h"
#include "runtime/runtime.h"

namespace varve::gc {

// The directories of a log or a store on a node's devices that its process does not use, since it
// lacks the role or has that role's files elsewhere. They may hold the last copy of some data, so
// only an erasure deletes their files, once it has ruled that out.
struct UnusedDirectories {
  std::vector<std::string> log_paths;
  std::vector<std::string> store_paths;
  bool has_excluded_device = false;  // Nothing is known about that device's directories.
};

// Serves unused_directories_method, on the node's control address.
void serve_unused_directories(rpc::RpcServer& server, Runtime& runtime,
                              UnusedDirectories directories);

}  // namespace varve::gc
