#pragma once

#include "store/client/store_client_options.h"
#include "store/engine/local_store_types.h"

namespace varve::store {

struct StoreNodeOptions {
  LocalStoreOptions local_store;
  StoreClientOptions peers;  // For repair requests to other nodes.

  // The write mark and repair progress go to etcd at this interval, while they change. It grows
  // in proportion beyond 50 nodes.
  Duration publish_interval = 500ms;
  // How long a write waits for etcd to record that this node holds its partition.
  Duration admission_timeout = 2s;

  Duration repair_retry_interval = 500ms;
  size_t repair_batch_hash_count = 256;
  size_t idle_repair_concurrency = 16;
  // While either node is busy, this many full batches run at a time, for half of the time.
  size_t busy_repair_concurrency = 2;
  // A busy stand-in keeps an emptied partition in its inventory for this long after its last write.
  // A slow owner is usually late again soon, and each admission costs a write to etcd.
  Duration stand_in_release_delay = 30s;

  Duration scrub_interval = 7 * 24h;
  // A periodic scrub reads faster only if it would otherwise take over half the interval.
  uint64_t periodic_scrub_bytes_per_second = 16 * mebibyte;
  uint64_t requested_scrub_bytes_per_second = 256 * mebibyte;
};

}  // namespace varve::store
