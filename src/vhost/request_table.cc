#include "vhost/request_table.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "base/units.h"

namespace varve::vhost {

// Reading a page of a sparse file's mapping allocates it, so only the used queues are scanned.
RequestTable::RequestTable(InflightRegion::Contents& region, const DirtyLog& log,
                           RequestHandler& handler)
    : region_(region), log_(log), handler_(handler) {
  const uint64_t queue_count = std::min<uint64_t>(region.used_queue_count, max_queue_count);
  for (uint32_t index = 0; index < queue_count; ++index) {
    if (!is_all_zero(std::as_bytes(std::span(region.queues[index].numbers))))
      unrecovered_queue_indexes_.insert(index);
  }
  tasks_.spawn(process_queues());
}

Status RequestTable::start_queue(QueueOptions options, std::shared_ptr<const GuestMemory> memory,
                                 const QueueAddresses& addresses) {
  const uint32_t index = addresses.index;
  if (!std::has_single_bit(options.size) || options.size > max_queue_size) {
    return make_error(StatusCode::kInvalidArgument,
                      "queue size={} is not a power of two of at most {}", options.size,
                      max_queue_size);
  }
  VARVE_CHECK(index < max_queue_count && !is_started(index), "queue_index={}", index);
  Queue& queue =
      queues_.try_emplace(index, std::move(options), region_.queues[index], log_).first->second;
  if (Status status = queue.rings.map_rings(std::move(memory), addresses); !status.ok()) {
    queues_.erase(index);
    return status;
  }
  store_in_order(region_.used_queue_count, std::max<uint64_t>(region_.used_queue_count, index + 1));
  for (const uint16_t head : queue.rings.recover_state())
    resubmissions_.emplace(queue.rings.get_number(head), TakenRequest{&queue, head});
  unrecovered_queue_indexes_.erase(index);
  has_work_.notify_all();
  return {};
}

Status RequestTable::remap_queue(std::shared_ptr<const GuestMemory> memory,
                                 const QueueAddresses& addresses) {
  if (!is_started(addresses.index)) return {};
  return queues_.at(addresses.index).rings.map_rings(std::move(memory), addresses);
}

// A former process may have ended before an interrupt, or after it had consumed a kick.
void RequestTable::set_enabled(uint32_t queue_index, bool is_enabled) {
  if (!is_started(queue_index)) return;
  Queue& queue = queues_.at(queue_index);
  queue.is_enabled = is_enabled;
  if (!is_enabled) return;
  queue.options.interrupt_guest();
  kick_queue(queue);
}

void RequestTable::handle_kick(uint32_t queue_index) {
  if (is_started(queue_index)) kick_queue(queues_.at(queue_index));
}

void RequestTable::kick_queue(Queue& queue) {
  if (!std::exchange(queue.is_kicked, true)) kicked_queues_.push_back(&queue);
  has_work_.notify_all();
}

Task<> RequestTable::drain_queue(uint32_t queue_index) {
  if (!is_started(queue_index) || !unrecovered_queue_indexes_.empty() || !log_.is_ready())
    co_return;
  const Virtqueue& rings = queues_.at(queue_index).rings;
  while (rings.get_inflight_count() > 0) co_await has_completed_.wait();
}

Task<Result<std::optional<uint16_t>>> RequestTable::stop_queue(uint32_t queue_index) {
  if (!is_started(queue_index)) co_return std::nullopt;
  Queue& queue = queues_.at(queue_index);
  queue.is_enabled = false;
  co_await drain_queue(queue_index);
  if (queue.rings.get_inflight_count() > 0) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "queue_index={} has requests, and the device has not finished starting",
                         queue_index);
  }
  send_interrupts();
  std::erase(kicked_queues_, &queue);
  co_return queues_.extract(queue_index).mapped().rings.get_next_available_index();
}

void RequestTable::set_disk_size(uint64_t size_bytes) {
  disk_size_bytes_ = size_bytes;
  has_work_.notify_all();
}

bool RequestTable::has_inflight_requests() const {
  return has_memory_fault_ || !unrecovered_queue_indexes_.empty() || !resubmissions_.empty() ||
         !postponed_requests_.empty() || !pending_.empty();
}

bool RequestTable::can_submit() const {
  return disk_size_bytes_ && !has_memory_fault_ && log_.is_ready() &&
         pending_.size() < max_pending_count &&
         (unrecovered_queue_indexes_.empty() ||
          !is_rule_enforced("vhost.replay_waits_for_all_queues")) &&
         (!resubmissions_.empty() || !kicked_queues_.empty());
}

bool RequestTable::check_memory(const GuestMemory& memory) {
  if (memory.has_fault() && !std::exchange(has_memory_fault_, true)) handler_.report_memory_fault();
  return !has_memory_fault_;
}

// A piece is probed again if its frame has no space for all of it, so it is short.
ByteSpan RequestTable::get_payload(uint64_t number, uint32_t offset) {
  constexpr size_t max_size = 64 * kibibyte;
  const BlockRequest& request = get_request(number);
  const ByteSpan rest = request.get_payload(offset);
  const ByteSpan piece = rest.first(std::min(rest.size(), max_size));
  request.chain.memory->probe_range(piece);
  return check_memory(*request.chain.memory) ? piece : ByteSpan();
}

void RequestTable::fail_queue(Queue& queue, const Status& status) {
  if (!std::exchange(queue.has_failed, true)) queue.options.report_error(status);
}

uint64_t RequestTable::allocate_number() {
  store_in_order(region_.last_number, region_.last_number + 1);
  return region_.last_number;
}

Result<BlockRequest> RequestTable::read_request(TakenRequest source) const {
  VARVE_ASSIGN_OR_RETURN(DescriptorChain chain, source.queue->rings.read_chain(source.head));
  return parse_block_request(std::move(chain), *disk_size_bytes_);
}

void RequestTable::submit_request(uint64_t number, TakenRequest source, BlockRequest request,
                                  bool is_replayed) {
  const auto [entry, is_new] = pending_.try_emplace(number, source, std::move(request));
  if (!is_new) {
    fail_queue(*source.queue, absl::DataLossError("the inflight region has a number twice"));
    return complete_head(source, 0);
  }
  const BlockRequest& pending = entry->second.request;
  if (pending.refusal != VIRTIO_BLK_S_OK) return complete_request(number, pending.refusal);
  handler_.submit_request(number, pending, is_replayed);
}

// The request has been valid, unless the guest has changed it since.
void RequestTable::resubmit_request() {
  auto [number, source] = std::pair(*resubmissions_.begin());
  resubmissions_.erase(resubmissions_.begin());
  Result<BlockRequest> request = read_request(source);
  if (!check_memory(source.queue->rings.get_memory())) return;
  if (!request.ok()) {
    fail_queue(*source.queue, request.status());
    return complete_head(source, 0);
  }
  const bool is_replayed = number != InflightQueue::no_number;
  if (!is_replayed) source.queue->rings.set_number(source.head, allocate_number());
  submit_request(source.queue->rings.get_number(source.head), source, *std::move(request),
                 is_replayed);
}

void RequestTable::submit_new_request() {
  Queue& queue = *kicked_queues_.front();
  kicked_queues_.pop_front();
  queue.is_kicked = false;
  if (!queue.is_enabled || queue.has_failed) return;
  const Result<std::optional<uint16_t>> head = queue.rings.peek_head();
  if (!check_memory(queue.rings.get_memory())) return;
  if (!head.ok()) return fail_queue(queue, head.status());
  if (!*head) return;
  const TakenRequest source{&queue, **head};
  Result<BlockRequest> request = read_request(source);
  if (!check_memory(queue.rings.get_memory())) return;
  if (!request.ok()) return fail_queue(queue, request.status());
  const uint64_t number = allocate_number();
  queue.rings.take_head(source.head, number);
  kick_queue(queue);
  submit_request(number, source, *std::move(request), /*is_replayed=*/false);
}

void RequestTable::complete_request(uint64_t number, uint8_t status) {
  const auto entry = pending_.extract(number);
  const auto& [source, request] = entry.mapped();
  const uint32_t written_size = request.write_status(status, log_);
  if (check_memory(*request.chain.memory)) return complete_head(source, written_size);
  // See postpone_request.
  if (status != VIRTIO_BLK_S_OK)
    source.queue->rings.set_number(source.head, InflightQueue::no_number);
}

void RequestTable::complete_head(TakenRequest source, uint32_t written_size) {
  source.queue->rings.complete_head(source.head, written_size);
  if (!std::exchange(source.queue->has_completions, true))
    completed_queues_.push_back(source.queue);
  has_work_.notify_all();
  has_completed_.notify_all();
}

// With its former number, the write would count as applied as soon as a later one has been.
void RequestTable::postpone_request(uint64_t number) {
  const TakenRequest source = pending_.extract(number).mapped().source;
  if (is_rule_enforced("vhost.refused_write_loses_its_number"))
    source.queue->rings.set_number(source.head, InflightQueue::no_number);
  postponed_requests_.push_back(source);
  if (retry_task_.empty()) retry_task_.spawn(retry_postponed_requests());
  has_work_.notify_all();
}

Task<> RequestTable::retry_postponed_requests() {
  co_await sleep_for(retry_delay);
  for (const TakenRequest& source : std::exchange(postponed_requests_, {}))
    resubmissions_.emplace(InflightQueue::no_number, source);
  has_work_.notify_all();
}

void RequestTable::send_interrupts() {
  for (Queue* queue : completed_queues_) {
    queue->has_completions = false;
    if (queue->rings.take_interrupt()) queue->options.interrupt_guest();
    // See UsedRing::publish_head.
    if (!queue->options.has_event_indexes) kick_queue(*queue);
  }
  completed_queues_.clear();
}

// It runs after the task that has completed a batch of requests, so they share an interrupt. A
// guest can refill its queues for ever, so each pass is bounded.
Task<> RequestTable::process_queues() {
  constexpr int max_steps_per_pass = 64;
  while (true) {
    for (int step = 0; step < max_steps_per_pass && can_submit(); ++step)
      resubmissions_.empty() ? submit_new_request() : resubmit_request();
    send_interrupts();
    if (can_submit()) {
      co_await Scheduler::get_current().wait_for_next_iteration();
    } else {
      co_await has_work_.wait();
    }
  }
}

}  // namespace varve::vhost
