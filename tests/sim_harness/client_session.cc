#include "sim_harness/client_session.h"

#include <spdlog/spdlog.h>

namespace varve {

TrafficProfile TrafficProfile::draw(simulator::Random& random) {
  const auto queue_depth = random.draw_one_of<size_t>({1, 1, 4, 16});
  return {.queue_depth = queue_depth,
          .max_think_time = random.draw_one_of<Duration>({10ms, 40ms, 100ms, 200ms}) * queue_depth,
          .read_ratio = random.draw_one_of({0.1, 0.3, 0.6}),
          .unaligned_ratio = random.draw_one_of({0.0, 0.2, 0.9}),
          .duplicate_ratio = random.draw_one_of({0.0, 0.5, 0.95}),
          .max_block_count = random.draw_one_of<uint64_t>({1, 2, 4, 16})};
}

Task<Result<std::unique_ptr<ClientSession>>> ClientSession::open(WorkloadState& state,
                                                                 TrackedDisk& disk,
                                                                 std::string address) {
  const Duration invoke_time = state.get_time();
  VARVE_CO_ASSIGN_OR_RETURN(auto client, co_await nbd::NbdClient::connect(
                                             state.cluster.get_driver(), address, disk.get_name()));
  const checker::RecordedAttachment attachment = state.history.record_attach(
      state.history.add_disk(disk.get_name()), invoke_time, state.get_time());
  spdlog::debug("attached: disk={} attachment={} address={} invoke_time={}", disk.get_name(),
                attachment.attachment_index, address, invoke_time.count());
  co_return std::make_unique<ClientSession>(state, disk, std::move(client), attachment);
}

Task<Status> ClientSession::send_requests(TrafficProfile profile, size_t request_count) {
  for (size_t index = 0; index < request_count; ++index) {
    if (index % profile.queue_depth == 0) {
      co_await sleep_for(state_.random.draw_duration({0ns, profile.max_think_time}));
    }
    if (!(co_await wait_for_pending_count(profile.queue_depth - 1)).ok()) break;
    if (state_.random.draw_bool(profile.read_ratio)) {
      submit_read(draw_range(profile));
    } else {
      submit_write(draw_range(profile), profile);
    }
  }
  co_return co_await wait_for_pending_count(0);
}

Task<Status> ClientSession::read_whole_disk() {
  submit_read({.length = static_cast<uint32_t>(client_->get_info().size_bytes)});
  co_return co_await wait_for_pending_count(0);
}

Duration ClientSession::get_stall_duration() const {
  return pending_count_ == 0 ? Duration::zero() : state_.get_time() - progress_time_;
}

nbd::NbdRequest ClientSession::draw_range(const TrafficProfile& profile) {
  simulator::Random& random = state_.random;
  const uint64_t disk_size = client_->get_info().size_bytes;
  const uint64_t hot_size = std::min(disk_size, 6 * block_size);
  const uint64_t alignment = random.draw_bool(profile.unaligned_ratio)
                                 ? random.draw_one_of<uint64_t>({1, checker::sector_size})
                                 : block_size;
  const uint64_t offset =
      align_down(random.draw_below(random.draw_bool(0.4) ? hot_size : disk_size), alignment);
  const uint64_t max_length =
      random.draw_bool(0.01) ? disk_size : profile.max_block_count * block_size;
  const uint64_t length = align_up(random.draw_between(1, max_length), alignment);
  return {.offset = offset, .length = static_cast<uint32_t>(std::min(length, disk_size - offset))};
}

checker::ContentId ClientSession::draw_content(const TrafficProfile& profile) {
  simulator::Random& random = state_.random;
  if (random.draw_bool(0.02)) return {};
  if (!random.draw_bool(profile.duplicate_ratio)) {
    return checker::make_content_id(random.draw_one_of({checker::PayloadMode::incompressible,
                                                        checker::PayloadMode::compressible}),
                                    state_.next_write_id++);
  }
  // Each of these contents is written for a while, then overwritten, and returns at about the time
  // at which its old blocks become garbage.
  const auto phase = static_cast<uint64_t>(state_.get_time() * 2 / disk_.retention);
  return checker::make_repeating_content_id(phase % 5 * 2 + random.draw_below(2));
}

void ClientSession::submit_read(nbd::NbdRequest request) {
  begin_request();
  client_->submit(request, [this, offset = request.offset,
                            invoke_time = state_.get_time()](Result<nbd::NbdReply> reply) {
    if (reply.ok()) {
      state_.history.record_read(attachment_, offset, state_.codec.describe(offset, reply->data),
                                 invoke_time, state_.get_time());
    }
    // At most two nodes are ever lost, so every block has an intact copy.
    if (absl::IsDataLoss(reply.status())) {
      state_.report_failure(reply.status(), "a read of disk=" + disk_.get_name());
    }
    complete_request(reply.status());
  });
}

void ClientSession::submit_write(nbd::NbdRequest request, const TrafficProfile& profile) {
  Operation operation = Operation::write;
  checker::ContentId content{};
  if (state_.random.draw_bool(0.12)) {
    const bool is_trim = state_.random.draw_bool(0.5);
    operation = is_trim ? Operation::trim : Operation::write_zeroes;
    request.command = is_trim ? nbd::NbdCommand::trim : nbd::NbdCommand::write_zeroes;
  } else {
    content = draw_content(profile);
    request.command = nbd::NbdCommand::write;
    request.payload = Buffer::allocate(request.length);
    state_.codec.generate(content, request.offset, request.payload.get_span());
  }
  begin_request();
  disk_.request_times.push_back(state_.get_time());
  const size_t record_index = state_.history.begin_write(
      attachment_, operation, request.offset, request.length, content, state_.get_time());
  client_->submit(std::move(request), [this, record_index](Result<nbd::NbdReply> reply) {
    state_.history.complete_write(record_index, reply.status(), state_.get_time());
    const checker::OperationRecord& record = state_.history.get_records()[record_index];
    spdlog::trace(
        "write ends: disk={} attachment={} operation={} offset={} length={} content={:#x} "
        "invoke_time={} status={}",
        disk_.get_name(), record.attachment_index, record.kind, record.offset, record.length,
        get_value(record.content), record.invoke_time.count(), reply.status());
    complete_request(reply.status());
  });
}

void ClientSession::begin_request() {
  if (pending_count_++ == 0) progress_time_ = state_.get_time();
}

void ClientSession::complete_request(const Status& status) {
  // A range can be invalid only after a restore has undone a resize.
  if (absl::IsInvalidArgument(status) && disk_.observations.admin_changes.empty()) {
    state_.report_failure(status, "a request to disk=" + disk_.get_name());
  }
  if (absl::IsResourceExhausted(status)) ++state_.no_space_reply_count;
  --pending_count_;
  progress_time_ = state_.get_time();
  status_.Update(status);
  has_reply_.notify_all();
}

Task<Status> ClientSession::wait_for_pending_count(size_t max_count) {
  while (pending_count_ > max_count) co_await has_reply_.wait();
  co_return status_;
}

}  // namespace varve
