#pragma once

#include "store/client/store_client_options.h"
#include "store/index/index_options.h"
#include "store/local_store_types.h"
#include "store/server/repair_pacer.h"

namespace varve::store {

struct StoreNodeOptions {
  LocalStoreOptions local_store;
  IndexOptions index{};
  StoreClientOptions peers;  // For repair requests to other nodes.
  // local_store.directories omits a failed device, which may return with its objects.
  bool has_excluded_device = false;

  // Repair progress goes to etcd at this interval, which grows in proportion beyond 50 nodes.
  Duration publish_interval = 500ms;
  // The node publishes its durable offset and its pack list at this interval while they change.
  Duration write_mark_interval = 10s;
  // Each publication reserves this many further pack ids, of which a pack takes two. Writes wait
  // for etcd once they are used up, and a change of the node's devices skips the unused ones.
  uint32_t reserved_pack_id_count = 4096;
  // How long a write waits for etcd to record that this node holds its partition.
  Duration admission_timeout = 2s;

  Duration repair_retry_interval = 500ms;
  // Repair confirms its progress after each step, which costs every receiver a write to etcd.
  size_t repair_step_hash_count = 64 * 1024;
  size_t repair_batch_hash_count = 1024;
  size_t repair_concurrency = 16;  // Batches of probes and puts in flight, over all receivers.
  // What a node reads from all sources, under load, to decode stripes that lack one fragment.
  RepairPacerOptions stripe_repair_rate{};
  // A busy fallback node keeps an emptied partition in its inventory for this long after its last
  // write. A slow owner is usually late again soon, and each admission costs a write to etcd.
  Duration fallback_release_delay = 30s;

  Duration scrub_interval = 7 * 24h;
  // A periodic scrub reads faster only if it would otherwise take over half the interval.
  uint64_t periodic_scrub_bytes_per_second = 16 * mebibyte;
  uint64_t requested_scrub_bytes_per_second = 256 * mebibyte;
};

}  // namespace varve::store
