#include "nbd/client_probe.h"

#include "base/safety_rule.h"
#include "runtime/unix_peer.h"

namespace varve::nbd {
namespace {

// Writes need the other two bytes of a reply's magic number for their own probes.
constexpr size_t max_tracker_probe_count = 2;

}  // namespace

bool does_probe_need_output(const Socket& socket) {
  return !socket.get_peer_address().starts_with(unix_peer_prefix);
}

// A gateway of an older release may have sent bytes ahead on a kept connection to a shared disk.
bool can_send_ahead(const exports::Session& session, const Socket& socket) {
  const exports::ExportInfo& info = session.get_info();
  if (info.is_read_only) return does_probe_need_output(socket) && session.get_tracker() != nullptr;
  return does_probe_need_output(socket) || info.allows_multiple_connections;
}

Task<Status> probe_client(ReplyStream& replies, Socket& socket, const exports::ExportInfo& info) {
  // Earlier output proves nothing here, and the client may read it only after its write is done.
  if (!does_probe_need_output(socket)) co_return co_await socket.confirm_peer();
  if (!info.is_read_only) {
    if (replies.get_sent_ahead_size() < max_sent_ahead_size) {
      replies.send_byte_ahead();
    } else if (is_rule_enforced("nbd.probe_needs_output")) {
      co_return absl::UnavailableError("cannot check again whether the client is still connected");
    }
  }
  VARVE_CO_RETURN_IF_ERROR(co_await replies.wait_for_earlier_output());
  co_return co_await socket.confirm_peer();
}

Task<Status> probe_client_for_tracker(ReplyStream& replies, Socket& socket) {
  if (does_probe_need_output(socket)) {
    if (replies.get_sent_ahead_size() >= max_tracker_probe_count)
      co_return absl::ResourceExhaustedError("the idle connection has no byte left for a probe");
    replies.send_byte_ahead();
    VARVE_CO_RETURN_IF_ERROR(co_await replies.wait_for_earlier_output());
  }
  co_return co_await socket.confirm_peer();
}

}  // namespace varve::nbd
