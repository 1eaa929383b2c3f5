#pragma once

#include "checker/disk_observations.h"

namespace varve::checker {

struct CheckSummary {
  uint64_t acknowledged_write_count = 0;
  uint64_t unknown_write_count = 0;
  uint64_t applied_unknown_write_count = 0;
  uint64_t read_count = 0;
  uint64_t restored_range_count = 0;
};

// Checks what clients observed against the logs and past states of their disks:
// - The log is gapless. Each entry is exactly one request that was not refused, and each
//   acknowledged request is exactly one entry, in an order that agrees with real time and with
//   the order of sending on each attachment.
// - Unless the disk is shared, no attachment writes after a newer one has, or after a restore.
// - Reads are linearizable per 4 KiB block against that log, and every restored range is exact.
// Disks are settled one at a time, so give a clone's origin a restored range at that sequence.
// Every disk of history needs an element of disks. Returns the first violation as kDataLoss, with
// a message that begins with its kind. Time is O(n log n) and memory about 150 bytes per record of
// the largest disk.
Result<CheckSummary> check_history(const ClientHistory& history,
                                   const std::vector<DiskObservations>& disks);

}  // namespace varve::checker
