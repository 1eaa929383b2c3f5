#include "gateway/gateway_attachment.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"

namespace varve::gateway {
namespace {

// More would not be sent in the moment before the tick, and amortizes a send of its own.
constexpr uint64_t max_held_size = 64 * kibibyte;
constexpr Duration burst_duration = 20ms;
// The next successor is asked after the checks of one have failed for this long.
constexpr Duration successor_timeout = 1s;
constexpr Duration min_restart_timeout = 2s;
constexpr int restart_timeout_factor = 4;
// A probe sends one byte of the next reply's magic number.
constexpr size_t max_probe_count = sizeof(nbd::nbd_simple_reply_magic);
constexpr Duration last_probe_stall_timeout = 1min;

nbd::NbdCommand get_command(Operation operation) {
  if (operation == Operation::write) return nbd::NbdCommand::write;
  return operation == Operation::trim ? nbd::NbdCommand::trim : nbd::NbdCommand::write_zeroes;
}

// EPERM means "not applied", but a fence erases the record of what preceded it.
Status get_write_outcome(Status status, bool was_sent_before) {
  if (!absl::IsPermissionDenied(status) || !was_sent_before) return status;
  return make_error(StatusCode::kUnknown, "the write may have been applied before: {}", status);
}

// Fails, from then on, if the owner's last applied request number contradicts bounds.
// Above the bounds, another client has written on this attachment, and the owner would acknowledge
// later writes without applying them. Below them, the disk lacks acknowledged writes.
Status check_request_number(RequestNumberBounds& bounds, const exports::ExportInfo& owner_info) {
  const uint64_t number = owner_info.last_request_number.value_or(bounds.last_acknowledged);
  bounds.is_violated |= (number < bounds.last_acknowledged || number > bounds.last_sent) &&
                        is_rule_enforced("nbd.check_last_request_number");
  if (!bounds.is_violated) return {};
  return make_error(
      StatusCode::kDataLoss,
      "another client has used this attachment, or its writes are lost: the owner has "
      "last_request_number={}, the gateway last_acknowledged={} last_sent={}",
      number, bounds.last_acknowledged, bounds.last_sent);
}

}  // namespace

nbd::ExportChoice GatewayAttachment::make_choice(std::string export_name) {
  return {.export_name = std::move(export_name),
          .extension = nbd::NbdAttachOption{.flags = nbd::nbd_attach_flag_numbered},
          .origin = nbd::OriginOption{}};
}

GatewayAttachment::GatewayAttachment(GatewayRouter& router, ClientOrigin origin,
                                     exports::ExportInfo info,
                                     std::optional<nbd::OpenedExport> opened,
                                     std::string former_address, Status final_error)
    : router_(router),
      runtime_(router.get_runtime()),
      origin_(origin),
      info_(std::move(info)),
      former_address_(std::move(former_address)),
      final_error_(std::move(final_error)) {
  holder_.send_writes = [this] { send_writes(); };
  if (opened) adopt_connection(*std::move(opened));
  router.add_route(route_);
  tasks_.spawn(maintain_connection());
}

// NBD_CMD_DISC would complete the pending writes, whereas closing the connection withdraws those
// that the owner has not applied.
GatewayAttachment::~GatewayAttachment() {
  tasks_.cancel_all();
  connection_tasks_.cancel_all();
  router_.get_serial_writer().record_completion(writes_.size());
  if (!final_error_.ok()) router_.get_metrics().failed_attachment_count.Decrement();
  set_tracker(nullptr);  // It reports a loss before handle_end_ is called.
  if (!final_error_.ok() || is_suspended_) {
    handle_end_(final_error_.ok());
    return;
  }
  if (!is_connection_usable_ || !writes_.empty()) client_.reset();
  router_.detach(std::move(client_), make_resumption_choice(info_),
                 std::bind_front(std::move(handle_end_), false));
}

bool GatewayAttachment::try_admit(bool is_write, uint64_t payload_size) {
  if (is_write && floor_ && !floor_->try_skip_refresh()) return false;
  const uint64_t max_size = router_.get_options().front_end.max_connection_bytes;
  return !is_write || pending_payload_size_ == 0 ||
         pending_payload_size_ + payload_size <= max_size;
}

Task<Status> GatewayAttachment::admit(bool is_write, uint64_t payload_size) {
  if (is_write && floor_) co_await floor_->wait_for_refresh();
  while (!try_admit(is_write, payload_size)) co_await has_completed_write_.wait();
  co_return Status();
}

Result<SequenceNumber> GatewayAttachment::submit_write(const exports::WriteRequest& request) {
  const bool is_replayed = replay_buffer_ != nullptr && replay_buffer_->is_replayed(request.cookie);
  if (is_replayed) VARVE_RETURN_IF_ERROR(replay_buffer_->get_refusal(request.cookie));
  VARVE_RETURN_IF_ERROR(get_write_outcome(final_error_, is_replayed));
  last_write_number_ = replay_buffer_ != nullptr ? request.cookie : last_write_number_ + 1;
  pending_payload_size_ += request.payload.size();
  writes_.push_back({.request = {get_command(request.operation), 0, request.offset, request.length,
                                 Buffer::copy_from(request.payload), last_write_number_},
                     .start_time = add_pending_request(),
                     .send_count = is_replayed ? 1U : 0U});
  runtime_.poll_until(router_.get_serial_writer().record_arrival(1, writes_.back().start_time));
  ++held_write_count_;
  held_size_ += request.payload.size();
  if (held_size_ > max_held_size) burst_end_time_ = writes_.back().start_time + burst_duration;
  TickFollower& ticks = router_.get_ticks();
  const bool may_wait = is_connection_usable_ && channel_ != nullptr &&
                        channel_->do_writes_wait() && held_size_ <= max_held_size;
  // The socket of so busy a client could fill up within a period.
  do_writes_wait_ = may_wait && writes_.back().start_time >= burst_end_time_;
  if (may_wait) ticks.record_write();
  may_wait&& ticks.is_ticking() ? ticks.add_holder(holder_) : send_writes();
  return SequenceNumber{last_write_number_};
}

SequenceNumber GatewayAttachment::get_durable_sequence() const {
  return SequenceNumber{writes_.empty() ? last_write_number_ : writes_.front().request.cookie - 1};
}

Task<Status> GatewayAttachment::wait_until_durable(SequenceNumber sequence) {
  while (get_durable_sequence() < sequence) {
    if (std::optional<Status>& outcome = writes_.front().outcome) {
      Status error = std::exchange(*outcome, Status());
      drop_durable_writes();
      co_return error;
    }
    co_await has_completed_write_.wait();
  }
  co_return Status();
}

Task<Result<nbd::NbdReply>> GatewayAttachment::run_query(nbd::NbdCommand command, uint64_t offset,
                                                         uint64_t length, uint16_t flags) {
  VARVE_CO_RETURN_IF_ERROR(final_error_);
  runtime_.get_deferred_input().suspend();
  const PendingQuery query{.request = {.command = command,
                                       .flags = flags,
                                       .offset = offset,
                                       .length = static_cast<uint32_t>(length),
                                       .cookie = ++last_query_cookie_},
                           .start_time = add_pending_request()};
  queries_.emplace_hint(queries_.end(), last_query_cookie_, query);
  if (is_connection_usable_) send_query(query.request);
  co_return co_await query.reply.wait_for_value();
}

Task<Result<BufferChain>> GatewayAttachment::read(uint64_t offset, uint32_t length) {
  VARVE_CO_ASSIGN_OR_RETURN(nbd::NbdReply reply,
                            co_await run_query(nbd::NbdCommand::read, offset, length));
  co_return BufferChain{std::move(reply.data)};
}

Task<Result<std::vector<exports::AllocationExtent>>> GatewayAttachment::get_allocation(
    uint64_t offset, uint64_t length, size_t max_extent_count) {
  const uint16_t flags = max_extent_count == 1 ? nbd::nbd_command_flag_req_one : 0;
  VARVE_CO_ASSIGN_OR_RETURN(nbd::NbdReply reply, co_await run_query(nbd::NbdCommand::block_status,
                                                                    offset, length, flags));
  co_return std::move(reply.extents);
}

Task<Status> GatewayAttachment::prefetch(uint64_t offset, uint64_t length) {
  co_return (co_await run_query(nbd::NbdCommand::cache, offset, length)).status();
}

// An owner without floors refuses the command.
Task<exports::Floor> GatewayAttachment::read_floor() {
  const Result<nbd::NbdReply> reply =
      co_await run_query(nbd::NbdCommand::varve_refresh_floor, 0, 0);
  co_return reply.ok() ? reply->floor : exports::Floor();
}

Task<Status> GatewayAttachment::wait_until_closed() { return close_reason_.wait_for_value(); }

MonotonicTime GatewayAttachment::add_pending_request() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (pending_request_count_++ == 0) route_.last_progress_time = now;
  route_.has_pending_requests = true;
  return now;
}

MonotonicTime GatewayAttachment::record_reply() {
  route_.has_pending_requests = --pending_request_count_ > 0;
  route_.last_progress_time = runtime_.get_monotonic_time();
  route_.server->record_reply(route_.last_progress_time);
  return route_.last_progress_time;
}

void GatewayAttachment::send_writes() {
  if (!is_connection_usable_ ||
      (!queries_.empty() && queries_.begin()->first <= last_awaited_query_cookie_))
    return;
  const auto is_complete = [](const PendingWrite& write) { return write.outcome.has_value(); };
  for (held_size_ = 0; held_write_count_ > 0; --held_write_count_) {
    const auto position = writes_.end() - static_cast<ptrdiff_t>(held_write_count_);
    PendingWrite& write = *position;
    if (write.outcome) {
      // The client gets this refusal only after the replies of earlier writes. Until then, each
      // further refusal would cost a resumption, whose probe counts against max_probe_count.
      if (!std::all_of(writes_.begin(), position, is_complete)) return;
      continue;
    }
    send_floor();
    ++write.send_count;
    number_bounds_->last_sent = std::max(number_bounds_->last_sent, write.request.cookie);
    client_->submit(write.request, [this, &write](const Result<nbd::NbdReply>& reply) {
      if (floor_ && reply.ok()) floor_->record_write_reply(reply->floor);
      handle_write_reply(write, reply.status());
    });
  }
}

void GatewayAttachment::send_floor() {
  if (!floor_ || !client_->get_info().has_floors) return;
  if (const auto floor = floor_->take_floor_to_send()) client_->send_floor(*floor);
}

void GatewayAttachment::handle_write_reply(PendingWrite& write, const Status& status) {
  // The owner ignores everything that follows a refused write on its connection.
  if (!status.ok()) abandon_connection();
  if (absl::IsUnavailable(status)) return;
  // The next write is probably refused too, which would restart these queries again.
  if (!status.ok()) last_awaited_query_cookie_ = last_query_cookie_;
  router_.get_metrics().writes.record_reply(record_reply() - write.start_time,
                                            write.request.payload.size(), status);
  --write.send_count;
  if (status.ok()) {
    number_bounds_->last_acknowledged =
        std::max(number_bounds_->last_acknowledged, write.request.cookie);
  }
  complete_write(write, status);
  if (writes_.front().outcome) probe_count_ = 0;  // Otherwise no reply goes to the client yet.
  drop_durable_writes();
  if (!writes_.empty() && writes_.front().outcome) send_writes();
}

void GatewayAttachment::complete_write(PendingWrite& write, Status status) {
  const Status& outcome =
      write.outcome.emplace(get_write_outcome(std::move(status), write.send_count > 0));
  if (!outcome.ok() && replay_buffer_ != nullptr)
    replay_buffer_->record_refusal(write.request.cookie, outcome);
  pending_payload_size_ -= std::exchange(write.request.payload, {}).size();
  has_completed_write_.notify_all();
}

void GatewayAttachment::drop_durable_writes() {
  while (!writes_.empty() && writes_.front().outcome == Status()) {
    writes_.pop_front();
    router_.get_serial_writer().record_completion(1);
  }
  held_write_count_ = std::min(held_write_count_, writes_.size());
}

void GatewayAttachment::send_query(const nbd::NbdRequest& request) {
  client_->submit(request, [this, cookie = request.cookie](Result<nbd::NbdReply> reply) {
    if (absl::IsUnavailable(reply.status())) return abandon_connection();
    const PendingQuery query = std::move(queries_.extract(cookie).mapped());
    probe_count_ = 0;
    router_.get_metrics().reads.record_reply(record_reply() - query.start_time,
                                             reply.ok() ? reply->data.size() : 0, reply.status());
    if (cookie <= last_awaited_query_cookie_) send_writes();
    query.reply.set_value(std::move(reply));
  });
}

Status GatewayAttachment::check_resumed_export(const exports::ExportInfo& info) {
  if (info.disk_id != info_.disk_id)
    return absl::NotFoundError("the name now belongs to another disk");
  return check_request_number(*number_bounds_, info);
}

void GatewayAttachment::adopt_connection(nbd::OpenedExport opened) {
  connection_tasks_.cancel_all();
  route_.server = &router_.get_server(opened.address);
  if (replay_buffer_ != nullptr) replay_buffer_->set_server_address(opened.address);
  route_.last_progress_time = runtime_.get_monotonic_time();
  channel_ = opened.channel;
  successor_index_ = 0;
  first_failed_check_time_.reset();
  does_check_restart_requests_ = info_.is_read_only || opened.may_be_relayed;
  client_ = std::make_unique<nbd::NbdClient>(std::move(opened));
  is_connection_usable_ = true;
  if (floor_) floor_->forget_sent_floor();
  held_write_count_ = writes_.size();
  send_writes();
  for (const auto& [cookie, query] : queries_) send_query(query.request);
  connection_tasks_.spawn(abandon_connection_after(client_->wait_until_closed()));
  if (channel_ == nullptr) return;
  connection_tasks_.spawn(abandon_connection_after(
      channel_->forward_confirmations([this] { return confirm_client(); })));
}

Task<Status> GatewayAttachment::confirm_client() {
  ++probe_count_;
  Status status = co_await probe_client_();
  if (!status.ok()) {
    spdlog::info("closing the client of export={} reason=\"{}\"", info_.canonical_name, status);
    close_reason_.set_value(status);
  }
  co_return status;
}

Task<> GatewayAttachment::abandon_connection_after(Task<Status> task) {
  (co_await task).IgnoreError();
  abandon_connection();
}

void GatewayAttachment::abandon_connection() {
  is_connection_usable_ = false;
  route_.needs_check.notify_all();
}

nbd::ExportChoice GatewayAttachment::make_resumption_choice(const exports::ExportInfo& info,
                                                            Duration owner_unresponsive_duration) {
  nbd::ExportChoice choice = make_choice(info.canonical_name);
  choice.extension->owner_unresponsive_duration_ms = owner_unresponsive_duration / 1ms;
  // In a new session, the gateway would apply resent writes a second time, and would fence a
  // writer that had replaced it. An export without a session id is opened again by name.
  if (info.session_id != SessionId{} && is_rule_enforced("nbd.resume_attachment")) {
    choice.extension->resumed_disk_id = get_value(info.disk_id);
    choice.extension->resumed_session_id = get_value(info.session_id);
    choice.resumption_secret = info.resumption_secret;
    if (get_value(info.attachment_id) != get_value(info.session_id))
      choice.join = {.disk_id = get_value(info.disk_id),
                     .attachment_id = get_value(info.attachment_id)};
  }
  return choice;
}

// TCP doubles its retransmission interval during an outage, so a connection can stay stalled for as
// long again after the owner has become reachable.
bool GatewayAttachment::has_outlasted_outage() {
  const GatewayOptions& options = router_.get_options();
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (route_.server->get_unresponsive_duration() >= options.relay_delay) {
    last_outage_time_ = now;
    return false;
  }
  return last_outage_time_ > route_.last_progress_time &&
         now - last_outage_time_ >= options.owner_watch.stall_timeout;
}

// A part of a request or of a reply is progress too.
Duration GatewayAttachment::measure_stall() {
  if (channel_ != nullptr) {
    route_.last_progress_time =
        std::max(route_.last_progress_time, channel_->get_last_progress_time());
  }
  return runtime_.get_monotonic_time() - route_.last_progress_time;
}

std::optional<MonotonicTime> GatewayAttachment::get_oldest_request_time() const {
  if (writes_.empty() && queries_.empty()) return std::nullopt;
  return std::min(writes_.empty() ? MonotonicTime::max() : writes_.front().start_time,
                  queries_.empty() ? MonotonicTime::max() : queries_.begin()->second.start_time);
}

int64_t GatewayAttachment::get_timeout_factor() const {
  return restarted_request_time_ && restarted_request_time_ == get_oldest_request_time()
             ? timeout_factor_
             : 1;
}

// Each new owner probes the client, and a probe beyond max_probe_count closes it. A write that has
// stalled several owners in a row, as on a full log, would probably stall the next one too.
bool GatewayAttachment::may_replace_responsive_owner(Duration stall) const {
  if (!has_limited_probes_ || probe_count_ + 1 < max_probe_count) return true;
  return probe_count_ < max_probe_count && stall >= last_probe_stall_timeout;
}

// Any node serves a read-only export, and any node relays, so there a check restarts the requests.
// Its timeouts grow with each restart of one request, until they cover it.
std::optional<Duration> GatewayAttachment::poll_owner(Duration stall, bool has_check_slot) {
  const int64_t factor = get_timeout_factor();
  const bool is_overdue = !does_check_restart_requests_ || stall >= factor * min_restart_timeout;
  const std::optional<Duration> unresponsive_duration =
      check_schedule_.poll_owner(*route_.server, stall,
                                 has_check_slot && route_.has_pending_requests && is_overdue &&
                                     may_replace_responsive_owner(stall));
  const Duration response_timeout = factor * router_.get_options().owner_watch.response_timeout;
  if (!is_overdue && unresponsive_duration < response_timeout) return std::nullopt;
  return unresponsive_duration;
}

// A successor can respond to pings although it reaches neither etcd nor the other nodes.
Task<Result<std::optional<nbd::OpenedExport>>> GatewayAttachment::check_owner(
    Duration unresponsive_duration) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  auto result = co_await router_.check_owner(make_resumption_choice(info_, unresponsive_duration),
                                             route_.server->get_address(), successor_index_);
  if (!absl::IsUnavailable(result.status())) {
    first_failed_check_time_.reset();
    co_return result;
  }
  first_failed_check_time_ = first_failed_check_time_.value_or(start_time);
  if (runtime_.get_monotonic_time() - *first_failed_check_time_ >= successor_timeout) {
    ++successor_index_;
    first_failed_check_time_.reset();
  }
  co_return std::nullopt;
}

// A stalled connection stays in use until another is open, so a slow owner costs no reconnection.
Task<Result<nbd::OpenedExport>> GatewayAttachment::find_next_connection() {
  while (is_connection_usable_) {
    co_await route_.needs_check.wait();
    const Duration stall = measure_stall();
    if (!is_connection_usable_ || has_outlasted_outage()) break;
    const std::optional<Semaphore::Permit> slot = router_.try_acquire_check_slot();
    const std::optional<Duration> unresponsive_duration = poll_owner(stall, slot.has_value());
    if (!unresponsive_duration) continue;
    VARVE_CO_ASSIGN_OR_RETURN(std::optional<nbd::OpenedExport> opened,
                              co_await check_owner(*unresponsive_duration));
    if (!opened) continue;
    if (does_check_restart_requests_) {
      timeout_factor_ = get_timeout_factor() * restart_timeout_factor;
      restarted_request_time_ = get_oldest_request_time();
    }
    co_return *std::move(opened);
  }
  if (route_.server == nullptr)
    co_return co_await router_.resume_after_restart(make_resumption_choice(info_), former_address_);
  co_return co_await router_.resume_export(make_resumption_choice(info_),
                                           route_.server->get_address());
}

Task<> GatewayAttachment::maintain_connection() {
  while (final_error_.ok()) {
    Result<nbd::OpenedExport> opened = co_await find_next_connection();
    final_error_ = opened.ok() ? check_resumed_export(opened->info) : opened.status();
    if (final_error_.ok()) {
      spdlog::info("resumed export={} address={} resent_count={}", info_.canonical_name,
                   opened->address, pending_request_count_);
      router_.get_metrics().resumption_count.Increment();
      adopt_connection(*std::move(opened));
    }
  }
  spdlog::error("failing all requests of export={} reason=\"{}\"", info_.canonical_name,
                final_error_);
  connection_tasks_.cancel_all();
  client_.reset();
  is_connection_usable_ = false;
  route_.unlink();
  router_.get_metrics().failed_attachment_count.Increment();
  for (PendingWrite& write : writes_) {
    if (!write.outcome) complete_write(write, final_error_);
  }
  for (const auto& [cookie, query] : std::exchange(queries_, {}))
    query.reply.set_value(final_error_);
}

}  // namespace varve::gateway
