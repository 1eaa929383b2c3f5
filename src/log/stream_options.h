#pragma once

#include "base/units.h"

namespace varve::log {

struct StreamOptions {
  // A writer lengthens its lease, up to eight times, to ten times the latency of its log. A shorter
  // one needs more heartbeats, and fences a writer after a shorter pause
  // (journal/disk/decisions/takeover.md).
  Duration lease_period = 200ms;
  // A writer acknowledges writes and confirms reads for at least this long without etcd. It then
  // waits, so that an administrator can give up a stream whose nodes are all cut off.
  Duration max_time_without_etcd = 5min;
  // A folded stream is recorded as idle after this long without an entry.
  Duration idle_mark_delay = 1s;

  // Bounds a batch, unless it has a single entry.
  uint64_t max_batch_size = 1 * mebibyte;
  // A batch of this size or more goes to four members as fragments of half its size. For a smaller
  // one, the fourth message costs more than the saved bytes (journal/log/decisions/coded-log.md).
  uint64_t min_coded_batch_size = 64 * kibibyte;
  // The longest period of TickSchedule. Nodes are in phase only if it is equal on all of them.
  Duration max_batch_delay = 2800us;
  // A batch that is not full leaves only while fewer batches than this are in flight.
  size_t pipeline_depth = 8;
  // A full batch leaves while fewer bytes than this are in flight.
  uint64_t max_in_flight_bytes = 4 * mebibyte;
  // The unit in which memory for payloads is allocated.
  uint64_t arena_chunk_size = 1 * mebibyte;

  // An append times out no sooner than this after another member has stored the same batch.
  Duration min_hedge_delay = 10ms;
  // A member that has been suspect for this long is left out of the next segment.
  Duration member_failure_timeout = 1s;
  Duration roll_check_interval = 500ms;

  // Of probes, heartbeats and seals.
  Duration short_request_timeout = 1s;
  // Of requests that transfer batches.
  Duration long_request_timeout = 5s;
  // Bounds the response to one request for recovered payloads, unless it has a single payload.
  uint64_t max_read_size = 1 * mebibyte;
};

}  // namespace varve::log
