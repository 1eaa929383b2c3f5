#pragma once

#include "vhost/message_io.h"
#include "vhost/request_table.h"

namespace varve::vhost {

// The disk behind a Device. Once it is open, it calls Device::set_disk_size.
class Disk : public RequestHandler {
 public:
  // For the configuration, which the hypervisor awaits.
  virtual Task<Status> open_disk() = 0;
  // For a queue. It does not wait, since that would block the hypervisor.
  virtual void start_opening_disk() = 0;
  // Calls Device::set_disk_size with the present size, unless the owner takes long to respond.
  virtual Task<> fetch_disk_size() = 0;
  // The inflight region of an earlier connection is about to replace the present one, which has had
  // no request. The disk is then opened again.
  virtual void close_disk() = 0;

 protected:
  ~Disk() = default;
};

// The back end of one vhost-user connection: a virtio block device. Thread: the loop of runtime.
class Device {
 public:
  // A stopped device is between two messages, and has no state that the hypervisor will not send
  // again, except for the back end's channel and the error events.
  using StateHandler = std::function<void(bool is_stopped)>;

  // name is for the log. disk outlives the device.
  Device(UringRuntime& runtime, SharedDescriptor socket, InflightRegion region, std::string name,
         Disk& disk);

  // Serves the connection until it ends or the hypervisor violates the protocol.
  Task<Status> run(StateHandler record_state);

  // Both are valid until Disk::close_disk.
  RequestTable& get_requests() { return *requests_; }
  MutableByteSpan get_disk_state() const { return region_.get_contents().disk_state; }
  bool can_announce_size() const { return back_end_channel_ != nullptr; }
  // Tells the guest if the disk has grown.
  void set_disk_size(uint64_t size_bytes);
  // The next set_disk_size tells the guest in any case. A migration's destination reads a size that
  // its guest has never seen.
  void forget_announced_size();

 private:
  struct Reply {
    std::string payload;
    std::vector<SharedDescriptor> descriptors = {};
  };
  struct QueueSettings {
    uint32_t size = 0;
    QueueAddresses addresses;
    bool is_enabled = false;
    SharedDescriptor call_event;
    SharedDescriptor error_event;
    TaskGroup kick_task;
  };
  using Response = Result<std::optional<Reply>>;

  Task<Response> handle_message(Message message);
  Response handle_immediate_message(const Message& message);
  Status set_features(uint64_t features);
  Status set_memory_table(const Message& message);
  Task<Response> set_log_base(Message message);
  Status set_queue_size(const Message& message);
  Task<Response> set_queue_enabled(Message message);
  Status set_queue_addresses(const Message& message);
  Status set_queue_event(const Message& message);
  Status start_queue(uint32_t index);
  Task<Response> stop_queue(Message message);
  Task<Response> get_config(Message message);
  Response get_inflight_file(const Message& message);
  Status set_inflight_file(const Message& message);
  Result<QueueSettings*> find_queue(uint32_t index);
  Task<> receive_kicks(uint32_t index, SharedDescriptor kick_event);
  void announce_size();

  UringRuntime& runtime_;
  const SharedDescriptor socket_;
  const std::string name_;
  Disk& disk_;
  uint64_t features_ = 0;
  // From the first message of a start until the last queue has stopped.
  bool is_started_ = false;
  uint64_t disk_size_bytes_ = 0;
  SharedDescriptor back_end_channel_;
  std::shared_ptr<const GuestMemory> memory_ = std::make_shared<GuestMemory>();
  DirtyLog log_;
  InflightRegion region_;
  std::optional<RequestTable> requests_;
  std::map<uint32_t, QueueSettings> queues_;
};

}  // namespace varve::vhost
