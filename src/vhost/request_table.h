#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "runtime/task_group.h"
#include "vhost/block_request.h"

namespace varve::vhost {

// Serves the requests of a guest.
class RequestHandler {
 public:
  // Numbers increase from call to call. A request keeps its number when a later process finds it
  // incomplete, and is then replayed. The call may complete the request, which invalidates it.
  virtual void submit_request(uint64_t number, const BlockRequest& request, bool is_replayed) = 0;
  // The guest's memory has had a fault. The table submits and completes nothing more, and leaves
  // its requests to a later connection.
  virtual void report_memory_fault() = 0;

 protected:
  ~RequestHandler() = default;
};

// The started queues of one device, and their pending requests. It takes requests from the queues
// in turn. A queue in which the guest has made an error yields no more until it is started again.
// Thread: one event loop.
class RequestTable {
 public:
  // Beyond this, further requests stay in their queues.
  static constexpr size_t max_pending_count = 1024;
  static constexpr Duration retry_delay = 1s;

  struct QueueOptions {
    uint32_t size = 0;
    bool has_event_indexes = false;
    std::function<void()> interrupt_guest;
    std::function<void(const Status&)> report_error;
  };

  // The arguments outlive the table.
  RequestTable(InflightRegion::Contents& region, const DirtyLog& log, RequestHandler& handler);

  Status start_queue(QueueOptions options, std::shared_ptr<const GuestMemory> memory,
                     const QueueAddresses& addresses);
  bool is_started(uint32_t queue_index) const { return queues_.contains(queue_index); }
  bool has_started_queues() const { return !queues_.empty(); }
  // These four do nothing for a queue that is not started.
  Status remap_queue(std::shared_ptr<const GuestMemory> memory, const QueueAddresses& addresses);
  void set_enabled(uint32_t queue_index, bool is_enabled);
  void handle_kick(uint32_t queue_index);
  // Waits for the requests of a queue that is disabled, unless the device has not finished
  // starting.
  Task<> drain_queue(uint32_t queue_index);
  // Waits for the queue's requests, and returns the next index of its available ring.
  Task<Result<std::optional<uint16_t>>> stop_queue(uint32_t queue_index);

  // No request is submitted before the first call.
  void set_disk_size(uint64_t size_bytes);
  // Follows a change of DirtyLog::is_ready.
  void check_queues() { has_work_.notify_all(); }
  // True unless every request that any process has taken is complete.
  bool has_inflight_requests() const;

  // These need the number of a pending request, and do not call the handler. The result is valid
  // until the next request is submitted or ends.
  const BlockRequest& get_request(uint64_t number) const { return pending_.at(number).request; }
  // Like BlockRequest::get_payload, but the bytes are readable. Empty after a memory fault.
  ByteSpan get_payload(uint64_t number, uint32_t offset);
  bool has_memory_fault() const { return has_memory_fault_; }
  // status is a VIRTIO_BLK_S_ value.
  void complete_request(uint64_t number, uint8_t status);
  // Submits the request again after retry_delay, with a new number.
  void postpone_request(uint64_t number);

 private:
  struct Queue {
    Queue(QueueOptions queue_options, InflightQueue& inflight, const DirtyLog& log)
        : options(std::move(queue_options)),
          rings(options.size, options.has_event_indexes, inflight, log) {}

    const QueueOptions options;
    Virtqueue rings;
    bool is_enabled = false;
    bool has_failed = false;
    bool is_kicked = false;        // It is an element of kicked_queues_.
    bool has_completions = false;  // It is an element of completed_queues_.
  };
  struct TakenRequest {
    Queue* queue = nullptr;
    uint16_t head = 0;
  };
  struct PendingRequest {
    TakenRequest source;
    BlockRequest request;
  };

  bool can_submit() const;
  // Returns false if this or an earlier check has found a fault.
  bool check_memory(const GuestMemory& memory);
  void kick_queue(Queue& queue);
  void fail_queue(Queue& queue, const Status& status);
  uint64_t allocate_number();
  Result<BlockRequest> read_request(TakenRequest source) const;
  void submit_request(uint64_t number, TakenRequest source, BlockRequest request, bool is_replayed);
  void resubmit_request();
  void submit_new_request();
  void complete_head(TakenRequest source, uint32_t written_size);
  void send_interrupts();
  Task<> process_queues();
  Task<> retry_postponed_requests();

  InflightRegion::Contents& region_;
  const DirtyLog& log_;
  RequestHandler& handler_;
  std::optional<uint64_t> disk_size_bytes_;
  bool has_memory_fault_ = false;
  std::map<uint32_t, Queue> queues_;
  // The queues that are not started, and in which a former process has left requests. The handler
  // must get those before any with a higher number.
  std::set<uint32_t> unrecovered_queue_indexes_;
  std::multimap<uint64_t, TakenRequest> resubmissions_;  // By number.
  std::vector<TakenRequest> postponed_requests_;
  absl::flat_hash_map<uint64_t, PendingRequest> pending_;
  std::deque<Queue*> kicked_queues_;
  std::vector<Queue*> completed_queues_;
  Condition has_work_;
  Condition has_completed_;
  TaskGroup retry_task_;
  TaskGroup tasks_;
};

}  // namespace varve::vhost
