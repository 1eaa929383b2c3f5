#include "nbd/relay.h"

#include "nbd/first_result.h"

namespace varve::nbd {

Task<Status> Relay::run() {
  last_request_time_ = last_reply_time_ = monitor_.get_runtime().get_monotonic_time();
  FirstResult close_reason;
  close_reason.spawn(forward_requests());
  close_reason.spawn(copy_stream(owner_.connection, client_, last_reply_time_));
  close_reason.spawn(wait_until_owner_replaced());
  co_return co_await close_reason.wait_for_status();
}

// A client may end its output after NBD_CMD_DISC, as libnbd does, and still awaits its replies.
Task<Status> Relay::forward_requests() {
  (co_await copy_stream(client_, owner_.connection, last_request_time_)).IgnoreError();
  while (true) co_await sleep_until(MonotonicTime::max());
}

Task<Status> Relay::copy_stream(NbdConnection& source, NbdConnection& destination,
                                MonotonicTime& last_receive_time) {
  SocketReader& reader = source.get_reader();
  while (true) {
    if (const Status status = co_await reader.fill(1); !status.ok()) {
      co_await destination.get_socket().shutdown_output();
      co_return status;
    }
    last_receive_time = monitor_.get_runtime().get_monotonic_time();
    has_traffic_.notify_all();
    BufferChain chain{reader.take(reader.get_buffered_bytes().size())};
    VARVE_CO_RETURN_IF_ERROR(co_await destination.get_socket().send(std::move(chain)));
  }
}

bool Relay::is_idle() const {
  const Duration quiet_time = monitor_.get_runtime().get_monotonic_time() - last_reply_time_;
  return !is_reply_expected() && quiet_time > 2 * monitor_.get_options().stall_timeout &&
         monitor_.get_unresponsive_duration(owner_.address) == Duration::zero();
}

// Without parsing, the relay cannot know that no request is outstanding. It therefore watches
// closely after any traffic, and pings once per max_check_interval when it is idle.
Task<Status> Relay::wait_until_owner_replaced() {
  Runtime& runtime = monitor_.get_runtime();
  const OwnerWatchOptions& options = monitor_.get_options();
  OwnerCheckSchedule schedule(monitor_);
  MonotonicTime idle_end_time;
  while (true) {
    co_await sleep_for(options.ping_interval);
    if (is_idle()) {
      const bool has_traffic = co_await has_traffic_.wait_for(options.max_check_interval);
      if (!has_traffic) monitor_.request_ping(owner_.address);
      idle_end_time = runtime.get_monotonic_time();
      continue;
    }
    const Duration stall = runtime.get_monotonic_time() - std::max(idle_end_time, last_reply_time_);
    if (const auto unresponsive_duration =
            schedule.poll_owner(owner_.address, stall, is_reply_expected())) {
      VARVE_CO_RETURN_IF_ERROR(co_await check_owner(*unresponsive_duration));
    }
  }
}

Task<Status> Relay::check_owner(Duration owner_unresponsive_duration) {
  const Result<exports::AttachResult> result =
      co_await provider_.attach({.export_name = owner_.info.canonical_name,
                                 .owner_unresponsive_duration = owner_unresponsive_duration});
  if (!result.ok()) co_return absl::IsUnavailable(result.status()) ? Status() : result.status();
  const auto* remote_owner = std::get_if<exports::RemoteOwner>(&*result);
  if (remote_owner != nullptr && remote_owner->nbd_address == owner_.address) co_return Status();
  co_return make_error(StatusCode::kAborted, "address={} no longer owns export={}", owner_.address,
                       owner_.info.canonical_name);
}

}  // namespace varve::nbd
