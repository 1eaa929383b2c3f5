#include "gateway/gateway_attachment.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"

namespace varve::gateway {
namespace {

nbd::NbdCommand get_command(Operation operation) {
  if (operation == Operation::write) return nbd::NbdCommand::write;
  return operation == Operation::trim ? nbd::NbdCommand::trim : nbd::NbdCommand::write_zeroes;
}

}  // namespace

nbd::ExportChoice GatewayAttachment::make_choice(std::string export_name) {
  return {.export_name = std::move(export_name),
          .extension = nbd::NbdAttachOption{.flags = nbd::nbd_attach_flag_numbered}};
}

GatewayAttachment::GatewayAttachment(GatewayRouter& router, nbd::OpenedExport opened)
    : router_(router),
      runtime_(router.get_monitor().get_runtime()),
      info_(opened.info),
      check_schedule_(router.get_monitor()) {
  adopt_connection(std::move(opened));
  tasks_.spawn(maintain_connection());
}

// Closing the connection instead withdraws the pending writes that the owner has not applied.
GatewayAttachment::~GatewayAttachment() {
  tasks_.cancel_all();
  connection_tasks_.cancel_all();
  if (client_ != nullptr && incomplete_writes_.empty()) router_.detach(std::move(client_));
}

bool GatewayAttachment::try_admit(bool is_write, uint64_t payload_size) {
  const uint64_t max_size = router_.get_options().front_end.max_connection_bytes;
  return !is_write || pending_payload_size_ == 0 ||
         pending_payload_size_ + payload_size <= max_size;
}

Task<Status> GatewayAttachment::admit(bool is_write, uint64_t payload_size) {
  while (!try_admit(is_write, payload_size)) co_await has_completed_write_.wait();
  co_return Status();
}

Result<SequenceNumber> GatewayAttachment::submit_write(const exports::WriteRequest& request) {
  VARVE_RETURN_IF_ERROR(final_error_);
  pending_payload_size_ += request.payload.size();
  const uint64_t number =
      add_request({.request = {get_command(request.operation), 0, request.offset, request.length,
                               Buffer::copy_from(request.payload)}});
  incomplete_writes_.emplace_hint(incomplete_writes_.end(), number, Status());
  return SequenceNumber{number};
}

SequenceNumber GatewayAttachment::get_durable_sequence() const {
  return SequenceNumber{incomplete_writes_.empty() ? last_number_
                                                   : incomplete_writes_.begin()->first - 1};
}

Task<Status> GatewayAttachment::wait_until_durable(SequenceNumber sequence) {
  while (get_durable_sequence() < sequence) {
    const auto first_write = incomplete_writes_.begin();
    if (Status status = first_write->second; !status.ok()) {
      incomplete_writes_.erase(first_write);
      co_return status;
    }
    co_await has_completed_write_.wait();
  }
  co_return Status();
}

Task<Result<nbd::NbdReply>> GatewayAttachment::run_query(nbd::NbdCommand command, uint64_t offset,
                                                         uint64_t length) {
  VARVE_CO_RETURN_IF_ERROR(final_error_);
  const Future<Result<nbd::NbdReply>> reply;
  add_request(
      {{.command = command, .offset = offset, .length = static_cast<uint32_t>(length)}, reply});
  co_return co_await reply.wait_for_value();
}

Task<Result<BufferChain>> GatewayAttachment::read(uint64_t offset, uint32_t length) {
  VARVE_CO_ASSIGN_OR_RETURN(nbd::NbdReply reply,
                            co_await run_query(nbd::NbdCommand::read, offset, length));
  co_return BufferChain{std::move(reply.data)};
}

Task<Result<std::vector<exports::AllocationExtent>>> GatewayAttachment::get_allocation(
    uint64_t offset, uint64_t length) {
  VARVE_CO_ASSIGN_OR_RETURN(nbd::NbdReply reply,
                            co_await run_query(nbd::NbdCommand::block_status, offset, length));
  co_return std::move(reply.extents);
}

Task<Status> GatewayAttachment::prefetch(uint64_t offset, uint64_t length) {
  co_return (co_await run_query(nbd::NbdCommand::cache, offset, length)).status();
}

Task<Status> GatewayAttachment::wait_until_closed() {
  while (true) co_await sleep_until(MonotonicTime::max());
}

uint64_t GatewayAttachment::add_request(PendingRequest pending) {
  if (pending_requests_.empty()) {
    last_progress_time_ = runtime_.get_monotonic_time();
    has_work_.notify_all();
  }
  pending.request.cookie = ++last_number_;
  if (is_connection_usable_) send_request(pending);
  pending_requests_.emplace_hint(pending_requests_.end(), last_number_, std::move(pending));
  return last_number_;
}

void GatewayAttachment::send_request(PendingRequest& pending) {
  ++pending.pending_send_count;
  const nbd::NbdRequest& request = pending.request;
  client_->submit(request, [this, number = request.cookie](Result<nbd::NbdReply> reply) {
    handle_reply(number, std::move(reply));
  });
}

void GatewayAttachment::handle_reply(uint64_t number, Result<nbd::NbdReply> reply) {
  if (absl::IsUnavailable(reply.status())) return abandon_connection();
  last_progress_time_ = runtime_.get_monotonic_time();
  router_.get_monitor().record_reply(server_address_);
  --pending_requests_.at(number).pending_send_count;
  // The owner ignores everything that follows a refused write on its connection.
  if (!reply.ok() && incomplete_writes_.contains(number)) abandon_connection();
  complete_request(number, std::move(reply));
}

void GatewayAttachment::complete_request(uint64_t number, Result<nbd::NbdReply> reply) {
  const auto entry = pending_requests_.find(number);
  if (entry->second.reply) {
    entry->second.reply->set_value(std::move(reply));
  } else {
    if (reply.ok()) {
      incomplete_writes_.erase(number);
    } else if (absl::IsPermissionDenied(reply.status()) && entry->second.pending_send_count > 0) {
      // EPERM means "not applied", but a fence erases the evidence of what preceded it.
      incomplete_writes_[number] = make_error(
          StatusCode::kUnknown, "the write may have been applied before: {}", reply.status());
    } else {
      incomplete_writes_[number] = reply.status();
    }
    pending_payload_size_ -= entry->second.request.payload.size();
    has_completed_write_.notify_all();
  }
  pending_requests_.erase(entry);
}

void GatewayAttachment::adopt_connection(nbd::OpenedExport opened) {
  connection_tasks_.cancel_all();
  server_address_ = opened.address;
  client_ = std::make_unique<nbd::NbdClient>(std::move(opened));
  is_connection_usable_ = true;
  last_progress_time_ = runtime_.get_monotonic_time();
  for (auto& [number, pending] : pending_requests_) send_request(pending);
  connection_tasks_.spawn(watch_connection());
}

Task<> GatewayAttachment::watch_connection() {
  (co_await client_->wait_until_closed()).IgnoreError();
  abandon_connection();
}

void GatewayAttachment::abandon_connection() {
  is_connection_usable_ = false;
  has_lost_connection_.notify_all();
  has_work_.notify_all();
}

nbd::ExportChoice GatewayAttachment::make_resumption_choice(
    Duration owner_unresponsive_duration) const {
  nbd::ExportChoice choice = make_choice(info_.canonical_name);
  choice.extension->owner_unresponsive_duration_ms = owner_unresponsive_duration / 1ms;
  // As a new attachment, the gateway would apply resent writes a second time, and would fence a
  // writer that had replaced it. An export without an attachment id is opened again by name.
  if (info_.attachment_id != AttachmentId{} && is_rule_enforced("nbd.resume_attachment")) {
    choice.extension->resumed_disk_id = get_value(info_.disk_id);
    choice.extension->resumed_attachment_id = get_value(info_.attachment_id);
  }
  return choice;
}

// TCP doubles its retransmission interval during an outage, so a connection can stay stalled for as
// long again after the owner has become reachable.
bool GatewayAttachment::has_outlasted_outage() {
  const GatewayOptions& options = router_.get_options();
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (router_.get_monitor().get_unresponsive_duration(server_address_) >= options.relay_delay) {
    last_outage_time_ = now;
    return false;
  }
  return last_outage_time_ > last_progress_time_ &&
         now - last_outage_time_ >= options.owner_watch.stall_timeout;
}

// A stalled connection stays in use until another is open, so a slow owner costs no reconnection.
Task<Result<nbd::OpenedExport>> GatewayAttachment::find_next_connection() {
  while (is_connection_usable_) {
    if (pending_requests_.empty()) {
      co_await has_work_.wait();
      continue;
    }
    co_await has_lost_connection_.wait_for(router_.get_options().owner_watch.ping_interval);
    if (!is_connection_usable_ || pending_requests_.empty()) continue;
    if (has_outlasted_outage()) break;
    const Duration stall = runtime_.get_monotonic_time() - last_progress_time_;
    const std::optional<Semaphore::Permit> slot = router_.try_acquire_check_slot();
    const std::optional<Duration> unresponsive_duration =
        check_schedule_.poll_owner(server_address_, stall, slot.has_value());
    if (!unresponsive_duration) continue;
    auto result = co_await router_.check_owner(make_resumption_choice(*unresponsive_duration),
                                               server_address_);
    if (absl::IsUnavailable(result.status())) continue;
    VARVE_CO_RETURN_IF_ERROR(result.status());
    if (*result) co_return std::move(**result);
  }
  co_return co_await router_.open_export(make_resumption_choice({}), server_address_,
                                         runtime_.get_monotonic_time());
}

Task<> GatewayAttachment::maintain_connection() {
  while (final_error_.ok()) {
    Result<nbd::OpenedExport> opened = co_await find_next_connection();
    if (!opened.ok()) {
      final_error_ = opened.status();
    } else if (opened->info.disk_id != info_.disk_id) {
      final_error_ = absl::NotFoundError("the name now belongs to another disk");
    } else {
      spdlog::info("resumed export={} old_address={} new_address={} resent_count={}",
                   info_.canonical_name, server_address_, opened->address,
                   pending_requests_.size());
      get_counter("varve_gateway_resumptions_total", "Attachments resumed on a new connection.")
          .Increment();
      adopt_connection(*std::move(opened));
    }
  }
  spdlog::error("failing all requests of export={} reason=\"{}\"", info_.canonical_name,
                final_error_);
  connection_tasks_.cancel_all();
  client_.reset();
  while (!pending_requests_.empty()) {
    complete_request(pending_requests_.begin()->first, final_error_);
  }
}

}  // namespace varve::gateway
