#include "bench/disk_driver.h"

#include "runtime/combinators.h"

namespace varve::bench {
namespace {

constexpr Duration reconnect_delay = 50ms;
constexpr uint64_t fill_request_size = mebibyte;
constexpr size_t fill_queue_depth = 4;
constexpr size_t sampled_write_count = 16;

Task<Status> disconnect_client(nbd::NbdClient& client) {
  co_await client.disconnect();
  co_return Status();
}

}  // namespace

DiskDriver::DiskDriver(DriverContext& context, std::string disk_name, uint32_t disk_index,
                       checker::ContentId initial_content)
    : context_(context),
      disk_name_(std::move(disk_name)),
      disk_index_(disk_index),
      address_index_(disk_index),
      verifier_(context.codec, {0, context.options.fill_size}, initial_content) {}

Task<Status> DiskDriver::attach() {
  const BenchOptions& options = context_.options;
  Runtime& runtime = context_.runtime;
  if (pending_requests_.empty()) progress_time_ = runtime.get_monotonic_time();
  while (status_.ok()) {
    const std::string& address =
        options.nbd_addresses[address_index_++ % options.nbd_addresses.size()];
    const MonotonicTime invoke_time = runtime.get_monotonic_time();
    if (invoke_time - progress_time_ > options.failure_timeout) {
      fail_disk(make_error(StatusCode::kUnavailable, "no progress for {} s: {}",
                           options.failure_timeout / 1s, connection_status_));
      break;
    }
    auto client = co_await run_with_timeout(
        options.request_timeout,
        nbd::NbdClient::connect(runtime, address, disk_name_, context_.tls));
    connection_status_ = client.status();
    if (client.ok()) {
      client_ = *std::move(client);
      attach_time_ = runtime.get_monotonic_time();
      attachment_ = context_.history.record_attach(context_.history.add_disk(disk_name_),
                                                   invoke_time.time_since_epoch(),
                                                   attach_time_.time_since_epoch());
      break;
    }
    if (!is_transient_error(client.status())) fail_disk(client.status());
    co_await sleep_for(reconnect_delay);
  }
  co_return status_;
}

Task<Status> DiskDriver::detach() {
  if (status_.ok() && client_ != nullptr) {
    (co_await run_with_timeout(context_.options.request_timeout, disconnect_client(*client_)))
        .IgnoreError();
  }
  client_.reset();
  co_return status_;
}

Task<Status> DiskDriver::reconnect() {
  client_.reset();
  context_.result.set_reconnect_count(context_.result.reconnect_count() + 1);
  VARVE_CO_RETURN_IF_ERROR(co_await attach());
  for (auto& [request_id, pending] : pending_requests_) send_request(request_id, pending);
  co_return Status();
}

Task<Status> DiskDriver::fill_disk(checker::ContentId content) {
  auto source = [content, filled_size = uint64_t{0},
                 layout = get_fill_layout(context_.options, disk_index_)](
                    MonotonicTime now) mutable -> std::optional<ScheduledRequest> {
    if (filled_size == layout.extent_count * layout.extent_size) return std::nullopt;
    const uint64_t extent_offset = filled_size % layout.extent_size;
    const uint64_t offset = filled_size / layout.extent_size * layout.stride + extent_offset;
    const auto length =
        static_cast<uint32_t>(std::min(fill_request_size, layout.extent_size - extent_offset));
    filled_size += length;
    return ScheduledRequest{{.offset = offset, .length = length, .content = content}, now};
  };
  return run_requests(source, fill_queue_depth);
}

Task<Status> DiskDriver::run_workload(MonotonicTime start_time) {
  const BenchOptions& options = context_.options;
  const MonotonicTime end_time = start_time + options.warmup + options.duration;
  recorder_.emplace(context_.result, start_time + options.warmup, options.duration,
                    options.interval);
  RequestGenerator generator(options, disk_index_);
  const auto source = [&](MonotonicTime now) -> std::optional<ScheduledRequest> {
    while (true) {
      const MonotonicTime due_time = *options.rate > 0 ? start_time + generator.generate_due_time()
                                                       : std::max(now, start_time);
      if (due_time >= end_time) return std::nullopt;
      const DiskRequest request = generator.generate_request();
      if (now < end_time) return ScheduledRequest{request, due_time};
      recorder_->record_unsent_request(request.is_read, due_time, now);
    }
  };
  const Status status = co_await run_requests(source, *options.queue_depth);
  recorder_.reset();
  co_return status;
}

Task<Status> DiskDriver::read_back_samples() {
  const auto source = [this](MonotonicTime now) -> std::optional<ScheduledRequest> {
    if (sampled_writes_.empty()) return std::nullopt;
    ScheduledRequest read{sampled_writes_.back(), now};
    read.request.is_read = true;
    sampled_writes_.pop_back();
    return read;
  };
  return run_requests(source, fill_queue_depth);
}

Task<Status> DiskDriver::run_requests(RequestSource source, size_t queue_depth) {
  std::optional<ScheduledRequest> next;
  bool is_exhausted = false;
  while (status_.ok() && !(is_exhausted && pending_requests_.empty())) {
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    const MonotonicTime timeout_time =
        pending_requests_.empty()
            ? MonotonicTime::max()
            : std::max(progress_time_, attach_time_) + context_.options.request_timeout;
    if (!connection_status_.ok()) {
      VARVE_CO_RETURN_IF_ERROR(co_await reconnect());
    } else if (next && next->due_time <= now) {
      start_request(*std::exchange(next, std::nullopt));
    } else if (!next && !is_exhausted && pending_requests_.size() < queue_depth) {
      next = source(now);
      is_exhausted = !next;
    } else if (now >= timeout_time) {
      connection_status_ = absl::DeadlineExceededError("the server did not reply");
    } else {
      co_await has_reply_.wait_until(next ? std::min(next->due_time, timeout_time) : timeout_time);
    }
  }
  co_return status_;
}

void DiskDriver::start_request(const ScheduledRequest& scheduled) {
  if (pending_requests_.empty()) progress_time_ = context_.runtime.get_monotonic_time();
  const uint64_t request_id = next_request_id_++;
  PendingRequest& pending =
      pending_requests_.try_emplace(pending_requests_.end(), request_id, PendingRequest{scheduled})
          ->second;
  if (pending.request.is_read) pending.read_ticket = verifier_.begin_read();
  send_request(request_id, pending);
}

void DiskDriver::send_request(uint64_t request_id, PendingRequest& pending) {
  const DiskRequest& request = pending.request;
  nbd::NbdRequest message{.offset = request.offset, .length = request.length};
  if (is_recording_history()) pending.send_time = context_.runtime.get_monotonic_time();
  if (!request.is_read) {
    message.command = nbd::NbdCommand::write;
    message.payload = Buffer::allocate(request.length);
    context_.codec.generate(request.content, request.offset, message.payload.get_span());
    pending.write_tickets.push_back(
        verifier_.begin_write({request.offset, request.offset + request.length}, request.content));
    if (is_recording_history()) {
      pending.record_index = context_.history.begin_write(
          attachment_, Operation::write, request.offset, request.length, request.content,
          pending.send_time.time_since_epoch());
    }
  }
  client_->submit(std::move(message), [this, request_id](const Result<nbd::NbdReply>& reply) {
    handle_reply(request_id, reply);
  });
}

void DiskDriver::handle_reply(uint64_t request_id, const Result<nbd::NbdReply>& reply) {
  has_reply_.notify_all();
  if (absl::IsUnavailable(reply.status())) {
    connection_status_ = reply.status();
    return;
  }
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const PendingRequest pending = std::move(pending_requests_.extract(request_id).mapped());
  const DiskRequest& request = pending.request;
  if (!request.is_read && is_recording_history()) {
    context_.history.complete_write(pending.record_index, reply.status(), now.time_since_epoch());
  }
  const Status status =
      reply.ok() && request.is_read ? verify_read(pending, reply->data, now) : reply.status();
  if (!status.ok()) {
    return fail_disk(make_error(status.code(), "{} of offset={} length={}: {}",
                                request.is_read ? "read" : "write", request.offset, request.length,
                                status));
  }
  for (const ReadVerifier::WriteTicket ticket : pending.write_tickets)
    verifier_.acknowledge_write(ticket);
  if (recorder_) {
    recorder_->record_completion(request.is_read, request.length, pending.due_time, now);
    recorder_->record_stall(progress_time_, now);
    if (!request.is_read) sample_write(request);
  }
  progress_time_ = now;
}

Status DiskDriver::verify_read(const PendingRequest& pending, const Buffer& data,
                               MonotonicTime now) {
  const uint64_t offset = pending.request.offset;
  const checker::ContentRuns runs = context_.codec.describe(offset, data);
  if (is_recording_history()) {
    context_.history.record_read(attachment_, offset, runs, pending.send_time.time_since_epoch(),
                                 now.time_since_epoch());
  }
  VARVE_RETURN_IF_ERROR(verifier_.finish_read(pending.read_ticket, offset, runs));
  context_.result.set_verified_read_count(context_.result.verified_read_count() + 1);
  return {};
}

// Reservoir sampling.
void DiskDriver::sample_write(const DiskRequest& request) {
  const uint64_t index = context_.runtime.get_random() % ++write_count_;
  if (sampled_writes_.size() < sampled_write_count) {
    sampled_writes_.push_back(request);
  } else if (index < sampled_write_count) {
    sampled_writes_[index] = request;
  }
}

void DiskDriver::fail_disk(const Status& cause) {
  if (!status_.ok()) return;
  status_ = make_error(cause.code(), "disk {}: {}", disk_name_, cause);
  if (recorder_) recorder_->record_stall(progress_time_, context_.runtime.get_monotonic_time());
  bench::BenchResult& result = context_.result;
  result.set_failed_disk_count(result.failed_disk_count() + 1);
  if (result.first_error().empty()) result.set_first_error(std::string(status_.message()));
}

}  // namespace varve::bench
