#pragma once

#include "base/priority.h"
#include "base/units.h"

namespace varve::store {

struct StoreClientOptions {
  // Selects the etcd key of the recorded offsets. A node's busy clients should not share one.
  uint32_t client_index = 0;
  Priority read_priority = Priority::client;  // The highest that a read has.
  // A request is late after the node's smoothed latency plus four deviations, but at least this.
  Duration min_get_hedge_delay = 10ms;
  Duration min_put_hedge_delay = 250ms;
  // For puts the smoothed latency counts this many times. A fallback node's copies are written
  // twice and recorded in etcd, which prolongs an overload.
  int put_latency_multiple = 4;
  Duration request_timeout = 5s;
  // A client that receives no response for this long pings a node for its free space.
  Duration headroom_poll_interval = 2s;
  // How long a put or a get is retried after it has first run out of nodes.
  Duration retry_timeout = 3s;
  Duration retry_delay = 100ms;

  uint64_t max_put_message_size = mebibyte;
  uint64_t max_put_bytes_per_node = 8 * mebibyte;  // In flight; enough to fill a commit.
  // In flight and not late, over all nodes. Log batches queue behind these bytes in the network.
  uint64_t max_bytes_per_put = 5 * mebibyte;
  uint64_t max_get_count_per_node = 1024;  // Objects in flight.
  // In flight for all sequential readers of a loop. More would only take memory and fill queues.
  uint64_t max_scan_bytes = 8 * mebibyte;
  // Fewer new blocks are replicated, since they would not repay a stripe's round trips and records.
  size_t min_stripe_block_count = 64;
  // How long a small put waits for another that is about to store the same blocks.
  Duration max_claim_wait = 500ms;
  // Puts probe first while at least this share of the probed objects is present.
  double min_duplicate_ratio_for_probing = 0.25;
};

}  // namespace varve::store
