#pragma once

#include "api/service/admin_queries.h"
#include "meta/cluster/node_context.h"

namespace varve::rpc {
class TlsContext;
}

namespace varve::api {

// What the HTTP API takes from its node. Thread: the event loop of context.
struct Backend {
  meta::NodeContext context;
  // These reach the node's ControlPlane, as the requests of the command line do.
  QueryFunction run_query;
  std::function<Task<Result<admin::ChangeResponse>>(admin::ChangeRequest, std::string peer_name)>
      apply_change;
  std::function<Task<bool>()> is_controller;

  const rpc::TlsContext* tls = nullptr;
  std::string cluster_id;
  std::string nbd_address;  // Of this node, for uploads.
};

}  // namespace varve::api
