#include "disk/io/snapshot_resumption.h"

#include "disk/catalog/head_pins.h"
#include "disk/protocol/owner_protocol.h"
#include "disk/state/rate_limiter.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

Task<Result<bool>> query_throttling(ServerContext& context, DiskId disk_id, SessionId session_id,
                                    StreamId own_stream_id) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionedDisk disk,
      co_await read_record<DiskRecord>(context.meta, get_disk_key(disk_id), ReadMode::hint));
  // A purged disk keeps its last limits.
  if (disk.exists() && !RateLimiter::has_limits(disk.value.settings())) co_return false;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await context.meta.list(get_pin_prefix(get_value(session_id))));
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    const StreamId stream_id{pin.value.stream_id()};
    if (stream_id == StreamId{} || stream_id == own_stream_id) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                              co_await read_record<log::StreamRecord>(
                                  context.meta, log::get_stream_key(stream_id), ReadMode::hint));
    if (!stream.exists() || stream.value.is_fenced()) continue;
    const Result<ProbeResponse> response = co_await probe_stream(
        context, stream_id, stream.value, disk_id, context.options.owner_timeout, session_id);
    if (response.ok() && response->is_attachment_throttled()) co_return true;
  }
  co_return false;
}

}  // namespace

// A resumption is always safe, so a failed query permits it.
Task<Status> check_snapshot_is_not_throttled(ServerContext& context, DiskId disk_id,
                                             SessionId session_id, StreamId own_stream_id) {
  const Result<bool> is_throttled =
      co_await run_with_timeout(2 * context.options.owner_timeout,
                                query_throttling(context, disk_id, session_id, own_stream_id));
  if (!is_throttled.value_or(false)) co_return Status();
  co_return absl::UnavailableError("the attachment waits for its rate limit on another server");
}

}  // namespace varve::disk
