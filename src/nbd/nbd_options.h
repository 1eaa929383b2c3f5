#pragma once

#include "base/units.h"

namespace varve::nbd {

// When a gateway or a relay suspects the owner of a disk.
struct OwnerWatchOptions {
  // A server is pinged at this interval while a reply from it is later than this.
  Duration ping_interval = 25ms;
  // Another node is asked who owns the disk after this long without any response from the owner,
  Duration response_timeout = 100ms;
  // or after this long without a reply for that disk.
  Duration stall_timeout = 250ms;
  // While the owner responds to pings, the interval between such queries doubles up to this.
  Duration max_check_interval = 4s;
  // A pending ping is abandoned, with its connection, after this long.
  Duration ping_timeout = 2s;
};

struct NbdServerOptions {
  size_t max_connections = 16384;  // A channel counts as one.
  bool allows_multiplexing = true;
  // The total time that a handshake may wait for the client.
  Duration handshake_timeout = 10s;
  // The time that one option may wait for the cluster, for example through a takeover.
  Duration attach_timeout = 60s;
  // After NBD_CMD_DISC, the server closes once its origin's record shows that, or after this long.
  Duration disconnect_timeout = 5s;

  // A connection is not read while it has this many pending requests or bytes of reads.
  size_t max_connection_requests = 1024;
  uint64_t max_connection_bytes = 32 * mebibyte;
  // Each connection may buffer private_buffer_bytes of payloads and of replies. Anything more comes
  // from the SharedBufferPool of its thread, of which payloads can take shared_buffer_bytes. The
  // receive windows of the thread's channels can grow by as much again, and the payloads of disks
  // that have stalled by half as much.
  uint64_t private_buffer_bytes = 256 * kibibyte;
  uint64_t shared_buffer_bytes = 256 * mebibyte;
  // While others wait for shared buffer space, a connection that holds some is closed if its client
  // takes this long to finish a payload or to accept a send.
  Duration slow_client_timeout = 3s;

  OwnerWatchOptions relay;
  std::string cluster_id = {};  // Peers that name another are refused, as are relays to its nodes.
};

}  // namespace varve::nbd
