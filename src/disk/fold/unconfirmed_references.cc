#include "disk/fold/unconfirmed_references.h"

#include "base/safety_rule.h"
#include "disk/fold/stored_payload.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

// The status of a node waits this long for each of its server threads.
constexpr Duration session_check_timeout = 200ms;

template <typename Predicate>
bool has_reference(const StreamState& stream, Predicate predicate) {
  for (const auto& [disk_id, disk] : stream.disks) {
    if (disk->is_closed()) continue;
    for (const UnfoldedEntry& entry : disk->unfolded.get_entries()) {
      if (entry.header.has_reference && predicate(entry.payload)) return true;
    }
  }
  return false;
}

}  // namespace

bool has_references_outside_session(const StreamState& stream, store::PutSession session) {
  // The payload of a recovered entry is empty until it is loaded.
  return has_reference(stream, [session](const Buffer& reference) {
    return reference.empty() || get_reference_header(reference).put_session != get_value(session);
  });
}

Task<bool> has_unconfirmed_references(const StreamState& stream) {
  if (!has_reference(stream, [](const Buffer& /*reference*/) { return true; }) ||
      !is_rule_enforced("disk.unconfirmed_references_are_degraded")) {
    co_return false;
  }
  if (stream.context.meta.lacks_etcd()) co_return true;
  const Result<store::PutSession> session =
      co_await run_with_timeout(session_check_timeout, stream.context.store.check_put_session());
  co_return !session.ok() || has_references_outside_session(stream, *session);
}

}  // namespace varve::disk
