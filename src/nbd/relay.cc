#include "nbd/relay.h"

#include "nbd/first_result.h"
#include "nbd/peer_close.h"

namespace varve::nbd {
namespace {

// Returns status, the result of an operation on client. If that shows that the client has closed
// its socket, it first ends the output to owner, which then detaches the client.
Task<Status> forward_client_close(const Socket& client, OpenedExport& owner, Status status) {
  if (owner.channel != nullptr && is_closed_by_peer(client, status))
    co_await owner.channel->shutdown_output();
  co_return status;
}

Task<Status> forward_floor_requests(Channel& client, Channel& owner) {
  while (true) owner.request_floor(co_await client.receive_floor_request());
}

}  // namespace

Task<Status> Relay::run() {
  last_request_time_ = last_reply_time_ = server_.get_runtime().get_monotonic_time();
  FirstResult close_reason;
  close_reason.spawn(forward_requests());
  close_reason.spawn(copy_stream(owner_.connection, client_, last_reply_time_));
  close_reason.spawn(wait_until_owner_replaced());
  if (owner_.channel != nullptr) {
    close_reason.spawn(owner_.channel->forward_confirmations([this] { return confirm_client(); }));
  }
  if (auto* channel = dynamic_cast<Channel*>(&client_.get_socket());
      channel != nullptr && owner_.info.has_floor_frames) {
    close_reason.spawn(forward_floor_requests(*channel, *owner_.channel));
  }
  co_return co_await close_reason.wait_for_status();
}

// A client may end its output after NBD_CMD_DISC, as libnbd does, and still awaits its replies.
Task<Status> Relay::forward_requests() {
  (co_await copy_stream(client_, owner_.connection, last_request_time_)).IgnoreError();
  (co_await client_.discard_input(UINT64_MAX)).IgnoreError();
  has_client_input_ended_ = true;
  has_traffic_.notify_all();
  while (true) co_await sleep_until(MonotonicTime::max());
}

// Waits as NbdConnection::wait_for_end_of_input does, but forward_requests has the pending receive.
Task<> Relay::wait_for_end_of_client_input() {
  const MonotonicTime deadline =
      server_.get_runtime().get_monotonic_time() + NbdConnection::close_timeout;
  while (!has_client_input_ended_) {
    if (!co_await has_traffic_.wait_until(deadline)) break;
  }
}

Task<Status> Relay::copy_stream(NbdConnection& source, NbdConnection& destination,
                                MonotonicTime& last_receive_time) {
  SocketReader& reader = source.get_reader();
  while (true) {
    if (const Status status = co_await reader.fill(1); !status.ok()) {
      // The owner detaches a client whose stream ends.
      if (&source == &client_ && !is_closed_by_peer(source.get_socket(), status)) {
        destination.get_socket().shutdown();
        co_return status;
      }
      co_await destination.get_socket().shutdown_output();
      if (&destination == &client_) co_await wait_for_end_of_client_input();
      co_return status;
    }
    last_receive_time = server_.get_runtime().get_monotonic_time();
    has_traffic_.notify_all();
    BufferChain chain{reader.take(reader.get_buffered_bytes().size())};
    const Status status = co_await destination.get_socket().send(std::move(chain));
    if (status.ok()) continue;
    if (&destination != &client_) co_return status;
    co_return co_await forward_client_close(client_.get_socket(), owner_, status);
  }
}

// The bytes whose delivery is the proof precede the owner's request.
Task<Status> Relay::confirm_client() {
  while (!owner_.channel->is_reader_waiting()) co_await sleep_for(1ms);
  const Status status = co_await client_.get_socket().confirm_peer();
  co_return co_await forward_client_close(client_.get_socket(), owner_, status);
}

bool Relay::is_idle() const {
  const Duration idle_duration = server_.get_runtime().get_monotonic_time() - last_reply_time_;
  return !is_reply_expected() && idle_duration > 2 * server_.get_options().stall_timeout &&
         server_.get_unresponsive_duration() == Duration::zero();
}

// Without parsing, the relay cannot know that no request is outstanding. It therefore watches
// closely after any traffic, and pings once per max_check_interval when it is idle.
Task<Status> Relay::wait_until_owner_replaced() {
  Runtime& runtime = server_.get_runtime();
  const OwnerWatchOptions& options = server_.get_options();
  OwnerCheckSchedule schedule;
  MonotonicTime idle_end_time;
  while (true) {
    co_await sleep_for(options.ping_interval);
    if (is_idle()) {
      const bool has_traffic = co_await has_traffic_.wait_for(options.max_check_interval);
      if (!has_traffic) server_.request_ping();
      idle_end_time = runtime.get_monotonic_time();
      continue;
    }
    const Duration stall = runtime.get_monotonic_time() - std::max(idle_end_time, last_reply_time_);
    if (const auto unresponsive_duration =
            schedule.poll_owner(server_, stall, is_reply_expected())) {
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
