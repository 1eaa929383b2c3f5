#pragma once

#include <functional>
#include <string>
#include <vector>

#include "nbd/batch_transport.h"
#include "nbd/nbd_options.h"
#include "rpc/tls.h"

namespace varve::gateway {

struct GatewayOptions {
  std::string cluster_id = {};  // A node of another cluster is not used.
  // NBD addresses of some nodes. The gateway learns the others from them.
  std::vector<std::string> seed_addresses;
  // Gets each new list of the cluster's servers, which are seeds for the next start. It may be
  // empty.
  std::function<void(const std::vector<std::string>&)> save_server_list;
  // The node that is asked first for a new attachment, and so gets the disk if it has no owner.
  std::string preferred_address;
  // Otherwise that is one node until it has this many of the gateway's disks, and then another.
  size_t max_disks_per_home = 128;
  // The credential for connections to the nodes; null is plaintext.
  const rpc::TlsContext* tls = nullptr;
  WallTime credential_expiry_time = WallTime::max();  // Of tls.
  // If it is empty, the gateway uses only its own thread.
  nbd::HelperChooser choose_helper;
  // The time that one node gets to complete a handshake, including a takeover.
  Duration attempt_timeout = 5s;
  // An owner that is unresponsive for this long, but healthy according to another node, is reached
  // through that node.
  Duration relay_delay = 1s;
  Duration server_list_refresh_interval = 30s;
  // A handshake waits this long for other clients of its origin to prove that they are connected.
  Duration confirmation_timeout = 2s;
  // How often the gateway checks whether the processes that have lost a connection have exited.
  Duration exit_poll_interval = 250ms;
  nbd::OwnerWatchOptions owner_watch;
  // Only the quota of each disk bounds the buffers. A request holds its space until the owner
  // replies, so a few rate-limited disks would exhaust any pool that all disks share.
  nbd::NbdServerOptions front_end{.allows_multiplexing = false,
                                  .shared_buffer_bytes = 1024 * gibibyte};
};

}  // namespace varve::gateway
