#include "disk/ownership/owner_decision.h"

namespace varve::disk {

Duration compute_response_timeout(const OwnerObservations& observed) {
  if (observed.is_refusing) return 2 * observed.get_step();
  if (observed.is_down) return observed.min_timeout;
  return std::max(observed.min_timeout, observed.takeover_timeout);
}

std::optional<OwnerState> decide_owner_state(const OwnerObservations& observed) {
  if (observed.response && !observed.response->is_stream_alive()) return OwnerState::stream_ended;
  if (observed.has_blocked_service) return OwnerState::unresponsive;
  if (observed.response) {
    // A writer that lacks a quorum first tries to roll to other members.
    const Duration max_stall = std::max(observed.takeover_timeout, observed.get_max_timeout() / 2);
    if (Duration(observed.response->stall_ns()) >= max_stall) return OwnerState::unresponsive;
    return observed.response->is_disk_idle() ? OwnerState::alive_with_idle_disk : OwnerState::alive;
  }
  if (observed.is_reachable_indirectly) return OwnerState::alive;
  const Duration active_writer_timeout =
      observed.get_max_timeout() +
      (observed.has_query_timed_out ? Duration::zero() : observed.contact_delay);
  const Duration timeout =
      observed.is_writer_active ? active_writer_timeout : compute_response_timeout(observed);
  if (observed.elapsed_time < timeout) return std::nullopt;
  return observed.is_refusing ? OwnerState::unreachable : OwnerState::unresponsive;
}

}  // namespace varve::disk
