#pragma once

#include "control/admin_client.h"

namespace varve::bench {

// How a benchmark reaches its cluster. Thread: one event loop.
struct BenchContext {
  Runtime& runtime;
  const rpc::TlsContext* tls;
  control::AdminClient& admin;
  // For reading etcd's CPU time: the URL of each member, and credentials that it accepts.
  std::vector<std::string> etcd_urls;
  std::optional<rpc::TlsFiles> etcd_tls;
};

}  // namespace varve::bench
