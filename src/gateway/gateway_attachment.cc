#include "gateway/gateway_attachment.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"

namespace varve::gateway {
namespace {

// The next successor is asked after the checks of one have failed for this long.
constexpr Duration successor_timeout = 1s;
constexpr Duration min_restart_timeout = 2s;
constexpr int restart_timeout_factor = 4;
constexpr Duration last_probe_stall_timeout = 1min;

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
  if (opened) adopt_connection(*std::move(opened));
  router.add_route(route_);
  tasks_.spawn(maintain_connection());
}

GatewayAttachment::~GatewayAttachment() {
  tasks_.cancel_all();
  connection_tasks_.cancel_all();
  next_connection_.set_value(absl::CancelledError("the session has ended"));
  router_.set_pending(route_, false, runtime_.get_monotonic_time());
  if (!final_error_.ok()) router_.get_metrics().failed_attachment_count.Decrement();
  set_tracker(nullptr);  // It reports a loss before handle_end_ is called.
  if (!final_error_.ok() || is_suspended_) {
    handle_end_(final_error_.ok());
    return;
  }
  router_.detach(forwarder_.release_connection(), make_resumption_choice(info_),
                 std::bind_front(std::move(handle_end_), false));
}

void GatewayAttachment::set_address_recorder(std::function<void(std::string_view)> record_address) {
  record_address_ = std::move(record_address);
  if (record_address_ && route_.server != nullptr) record_address_(route_.server->get_address());
}

Future<Status> GatewayAttachment::replace_connection() {
  forwarder_.abandon_connection();
  return next_connection_;
}

Status GatewayAttachment::check_resumed_export(const exports::ExportInfo& info) {
  if (info.disk_id != info_.disk_id)
    return absl::NotFoundError("the name now belongs to another disk");
  return check_request_number(forwarder_.get_number_bounds(), info);
}

void GatewayAttachment::adopt_connection(nbd::OpenedExport opened) {
  connection_tasks_.cancel_all();
  route_.server = &router_.get_server(opened.address);
  if (record_address_) record_address_(opened.address);
  // The pending requests are watched as new ones are.
  const MonotonicTime now = route_.last_progress_time = runtime_.get_monotonic_time();
  const bool has_pending_requests = route_.has_pending_requests;
  router_.set_pending(route_, false, now);
  router_.set_pending(route_, has_pending_requests, now);
  successor_index_ = 0;
  first_failed_check_time_.reset();
  does_check_restart_requests_ = info_.is_read_only || opened.may_be_relayed;
  handle_size_(opened.info.size_bytes);
  std::exchange(next_connection_, {}).set_value({});
  forwarder_.use_connection(std::move(opened));
  OwnerConnection& connection = *forwarder_.get_connection();
  connection_tasks_.spawn(abandon_connection_after(connection.wait_until_closed()));
  connection_tasks_.spawn(abandon_connection_after(
      connection.get_channel().forward_confirmations([this] { return confirm_client(); })));
}

Task<Status> GatewayAttachment::confirm_client() {
  FrontEnd* const front_end = forwarder_.get_front_end();
  if (front_end == nullptr) co_return absl::UnavailableError("the session has no client to probe");
  Status status = co_await front_end->probe_client();
  if (!status.ok()) {
    spdlog::info("closing the client of export={} reason=\"{}\"", info_.canonical_name, status);
    close_reason_.set_value(status);
  }
  co_return status;
}

Task<> GatewayAttachment::abandon_connection_after(Task<Status> task) {
  (co_await task).IgnoreError();
  forwarder_.abandon_connection();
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
  if (router_.has_outage(*route_.server)) {
    last_outage_time_ = now;
    return false;
  }
  return last_outage_time_ > route_.last_progress_time &&
         now - last_outage_time_ >= options.owner_watch.stall_timeout;
}

// A part of a request or of a reply is progress too.
Duration GatewayAttachment::measure_stall() {
  const nbd::Channel& channel = forwarder_.get_connection()->get_channel();
  route_.last_progress_time = std::max(route_.last_progress_time, channel.get_last_progress_time());
  return runtime_.get_monotonic_time() - route_.last_progress_time;
}

int64_t GatewayAttachment::get_timeout_factor() const {
  return restarted_request_time_ && restarted_request_time_ == forwarder_.get_oldest_request_time()
             ? timeout_factor_
             : 1;
}

// Each new owner probes the client, and a probe beyond the last possible one closes it. A write
// that has stalled several owners in a row, as on a full log, would probably stall the next one
// too.
bool GatewayAttachment::may_replace_responsive_owner(Duration stall) const {
  const FrontEnd* const front_end = forwarder_.get_front_end();
  const size_t count = front_end != nullptr ? front_end->get_remaining_probe_count() : SIZE_MAX;
  return count > 1 || (count == 1 && stall >= last_probe_stall_timeout);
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
  while (forwarder_.is_connection_usable()) {
    co_await route_.needs_check.wait();
    const Duration stall = measure_stall();
    if (!forwarder_.is_connection_usable() || has_outlasted_outage()) break;
    const std::optional<Semaphore::Permit> slot = router_.try_acquire_check_slot();
    const std::optional<Duration> unresponsive_duration = poll_owner(stall, slot.has_value());
    if (!unresponsive_duration) continue;
    VARVE_CO_ASSIGN_OR_RETURN(std::optional<nbd::OpenedExport> opened,
                              co_await check_owner(*unresponsive_duration));
    if (!opened) continue;
    if (does_check_restart_requests_) {
      timeout_factor_ = get_timeout_factor() * restart_timeout_factor;
      restarted_request_time_ = forwarder_.get_oldest_request_time();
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
                   opened->address, forwarder_.get_pending_count());
      router_.get_metrics().resumption_count.Increment();
      adopt_connection(*std::move(opened));
    }
  }
  spdlog::error("failing all requests of export={} reason=\"{}\"", info_.canonical_name,
                final_error_);
  connection_tasks_.cancel_all();
  next_connection_.set_value(final_error_);
  forwarder_.fail_all_requests(final_error_);
  route_.unlink();
  router_.get_metrics().failed_attachment_count.Increment();
}

}  // namespace varve::gateway
