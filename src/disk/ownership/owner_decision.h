#pragma once

#include "disk/ownership/owner_checker.h"
#include "health/peer_health.h"

// What an OwnerChecker concludes from its observations. These functions perform no I/O.

namespace varve::disk {

struct OwnerObservations {
  Duration min_timeout{};       // At least the stream's lease period.
  Duration takeover_timeout{};  // From PeerHealth.
  Duration elapsed_time{};      // Since the owner last responded to the caller.
  // The elapsed_time at which the log's members last failed to respond. Until then, the checking
  // node may have been cut off.
  Duration contact_delay{};
  std::optional<ProbeResponse> response = {};
  // An overloaded owner responds late, but does not refuse connections.
  bool is_refusing = false;
  // The controller, which reaches a majority, has had no response for seconds either.
  bool is_down = false;
  bool is_writer_active = false;     // The log's members receive its batches or heartbeats.
  bool has_query_timed_out = false;  // The last query of the log's members.
  bool is_reachable_indirectly = false;
  bool has_blocked_service = false;  // See health::ServiceVerdict.

  // The interval between two decisions.
  Duration get_step() const { return min_timeout / 4; }
  Duration get_max_timeout() const { return health::PeerHealth::max_timeout_factor * min_timeout; }
};

// The elapsed_time after which an owner has failed if neither it nor its writer shows activity.
Duration compute_response_timeout(const OwnerObservations& observed);
// Returns nothing if the check must continue.
std::optional<OwnerState> decide_owner_state(const OwnerObservations& observed);

}  // namespace varve::disk
