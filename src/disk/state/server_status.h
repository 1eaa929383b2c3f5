#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace varve::disk {

struct DiskServerStatus {
  uint64_t unfolded_bytes = 0;
  uint64_t owned_disk_count = 0;
  uint64_t attachment_count = 0;
  // True if unfolded entries have fewer than three live copies.
  bool has_degraded_entries = false;
  // True if writes wait for a quorum, or disks for the recovery of a stream.
  bool has_unavailable_disks = false;
  // What takeovers and folds are waiting for, as text.
  std::vector<std::string> wait_reasons;
};

}  // namespace varve::disk
