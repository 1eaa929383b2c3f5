#include "vhost/device.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/encoding.h"
#include "base/ids.h"
#include "runtime/uring_socket.h"

namespace varve::vhost {
namespace {

// QEMU offers it to a legacy driver without asking the back end.
constexpr uint64_t feature_any_layout = uint64_t{1} << VIRTIO_F_ANY_LAYOUT;
constexpr uint64_t feature_indirect_descriptors = uint64_t{1} << 28;
constexpr uint64_t feature_event_indexes = uint64_t{1} << 29;
constexpr uint64_t feature_version_1 = uint64_t{1} << VIRTIO_F_VERSION_1;
constexpr uint64_t transport_features = feature_log_all | feature_any_layout |
                                        feature_indirect_descriptors | feature_event_indexes |
                                        feature_protocol_features | feature_version_1;
constexpr uint64_t offered_protocol_features =
    protocol_feature_multiple_queues | protocol_feature_log_file |
    protocol_feature_acknowledgements | protocol_feature_back_end_channel |
    protocol_feature_config | protocol_feature_inflight_file;

Status make_message_error(const Message& message) {
  return make_error(StatusCode::kInvalidArgument,
                    "a message of type={} cannot have size={} and descriptor_count={}",
                    get_value(message.header.type), message.payload.size(),
                    message.descriptors.size());
}

// The payload may be longer than T.
template <typename T>
Result<T> parse_payload(const Message& message) {
  if (message.payload.size() < sizeof(T)) return make_message_error(message);
  return ByteReader(to_bytes(message.payload)).read<T>();
}

// No peer may block the event loop.
Result<SharedDescriptor> get_nonblocking_descriptor(const Message& message) {
  if (message.descriptors.size() != 1) return make_message_error(message);
  ::fcntl(message.descriptors[0]->get_number(), F_SETFL, O_NONBLOCK);
  return message.descriptors[0];
}

template <typename T>
std::string serialize_payload(const T& value) {
  return std::string(to_string_view(get_object_bytes(value)));
}

bool is_readable(const FileDescriptor& socket) {
  pollfd entry{.fd = socket.get_number(), .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

bool begins_start(MessageType type) {
  return type == MessageType::set_features || type == MessageType::get_inflight_file ||
         type == MessageType::set_inflight_file || type == MessageType::set_memory_table;
}

void signal_event(const SharedDescriptor& event) {
  if (event != nullptr) ::eventfd_write(event->get_number(), 1);
}

}  // namespace

Device::Device(UringRuntime& runtime, SharedDescriptor socket, InflightRegion region,
               std::string name, Disk& disk)
    : runtime_(runtime),
      socket_(std::move(socket)),
      name_(std::move(name)),
      disk_(disk),
      region_(std::move(region)),
      requests_(std::in_place, region_.get_contents(), log_, disk) {}

Task<Status> Device::run(StateHandler record_state) {
  while (true) {
    record_state(!is_started_);
    // The wake-up for a message can arrive after that message has been read.
    do {
      co_await poll_descriptor(runtime_, socket_, POLLIN);
    } while (!is_readable(*socket_));
    record_state(false);
    VARVE_CO_ASSIGN_OR_RETURN(Message message, co_await receive_message(runtime_, socket_));
    const MessageHeader header = message.header;
    is_started_ |= begins_start(header.type);
    VARVE_CO_ASSIGN_OR_RETURN(std::optional<Reply> reply,
                              co_await handle_message(std::move(message)));
    // QEMU 7.2 can reconnect without negotiating the acknowledgements again.
    if (!reply && (header.flags & needs_reply_flag) != 0) reply = {serialize_payload(uint64_t{0})};
    if (!reply) continue;
    VARVE_CO_RETURN_IF_ERROR(send_message(*socket_, {header.type, version_flags | reply_flag},
                                          to_bytes(reply->payload), reply->descriptors));
  }
}

Task<Device::Response> Device::handle_message(Message message) {
  if (message.header.type == MessageType::get_queue_base)
    co_return co_await stop_queue(std::move(message));
  if (message.header.type == MessageType::get_config)
    co_return co_await get_config(std::move(message));
  if (message.header.type == MessageType::set_queue_enabled)
    co_return co_await set_queue_enabled(std::move(message));
  if (message.header.type == MessageType::set_log_base)
    co_return co_await set_log_base(std::move(message));
  co_return handle_immediate_message(message);
}

Device::Response Device::handle_immediate_message(const Message& message) {
  const auto omit_reply = [](const Status& status) -> Response {
    VARVE_RETURN_IF_ERROR(status);
    return std::nullopt;
  };
  switch (message.header.type) {
    case MessageType::get_features:
      return Reply{serialize_payload(transport_features | get_block_features())};
    case MessageType::get_protocol_features:
      return Reply{serialize_payload(offered_protocol_features)};
    case MessageType::get_queue_count:
      return Reply{serialize_payload(uint64_t{max_queue_count})};
    case MessageType::set_features: {
      VARVE_ASSIGN_OR_RETURN(const auto features, parse_payload<uint64_t>(message));
      return omit_reply(set_features(features));
    }
    case MessageType::set_back_end_channel: {
      VARVE_ASSIGN_OR_RETURN(back_end_channel_, get_nonblocking_descriptor(message));
      return std::nullopt;
    }
    case MessageType::set_memory_table:
      return omit_reply(set_memory_table(message));
    case MessageType::set_queue_size:
      return omit_reply(set_queue_size(message));
    case MessageType::set_queue_addresses:
      return omit_reply(set_queue_addresses(message));
    case MessageType::set_queue_kick:
    case MessageType::set_queue_call:
    case MessageType::set_queue_error:
      return omit_reply(set_queue_event(message));
    case MessageType::get_inflight_file:
      return get_inflight_file(message);
    case MessageType::set_inflight_file:
      return omit_reply(set_inflight_file(message));
    // The base follows from the used ring and the inflight region. No setting is writable, and
    // each protocol feature takes effect by its own messages.
    case MessageType::set_queue_base:
    case MessageType::set_config:
    case MessageType::set_protocol_features:
    case MessageType::set_owner:
    case MessageType::reset_owner:
      return std::nullopt;
    default:
      return make_error(StatusCode::kUnimplemented, "message type={} was not negotiated",
                        get_value(message.header.type));
  }
}

Status Device::set_features(uint64_t features) {
  if (const uint64_t unknown_features = features & ~(transport_features | get_block_features())) {
    return make_error(StatusCode::kInvalidArgument, "features={:#x} were not offered",
                      unknown_features);
  }
  features_ = features;
  log_.set_enabled((features & feature_log_all) != 0);
  requests_->check_queues();
  return {};
}

Status Device::set_memory_table(const Message& message) {
  ByteReader reader(to_bytes(message.payload));
  const auto region_count = reader.read<uint32_t>();
  reader.read<uint32_t>();
  if (region_count != message.descriptors.size() ||
      reader.get_remaining_size() < region_count * sizeof(RegionDescription)) {
    return make_message_error(message);
  }
  auto memory = std::make_shared<GuestMemory>();
  for (const SharedDescriptor& file : message.descriptors)
    VARVE_RETURN_IF_ERROR(memory->add_region(reader.read<RegionDescription>(), *file, *memory_));
  memory_ = std::move(memory);
  for (const auto& [index, queue] : queues_)
    VARVE_RETURN_IF_ERROR(requests_->remap_queue(memory_, queue.addresses));
  return {};
}

Task<Device::Response> Device::set_log_base(Message message) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto range, parse_payload<FileRange>(message));
  if (message.descriptors.size() != 1) co_return make_message_error(message);
  VARVE_CO_ASSIGN_OR_RETURN(FileMapping bitmap,
                            FileMapping::create(*message.descriptors[0], range));
  log_.set_bitmap(std::move(bitmap));
  requests_->check_queues();
  // A migration begins. Its destination reads the present size, and QEMU 7.2 then ignores an
  // announcement of that size, so the guest must learn it here.
  if (can_announce_size() && (features_ & feature_log_all) == 0) co_await disk_.fetch_disk_size();
  // The reply has no specified payload, but Cloud Hypervisor awaits one of this size.
  co_return Reply{serialize_payload(range)};
}

Result<Device::QueueSettings*> Device::find_queue(uint32_t index) {
  if (index >= max_queue_count) {
    return make_error(StatusCode::kInvalidArgument, "queue_index={} is not below {}", index,
                      max_queue_count);
  }
  queues_[index].addresses.index = index;
  return &queues_[index];
}

Status Device::set_queue_size(const Message& message) {
  VARVE_ASSIGN_OR_RETURN(const auto setting, parse_payload<QueueValue>(message));
  VARVE_ASSIGN_OR_RETURN(QueueSettings* const queue, find_queue(setting.index));
  queue->size = setting.value;
  return {};
}

// Cloud Hypervisor saves the guest's memory once it has disabled the queues.
Task<Device::Response> Device::set_queue_enabled(Message message) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto setting, parse_payload<QueueValue>(message));
  VARVE_CO_ASSIGN_OR_RETURN(QueueSettings* const queue, find_queue(setting.index));
  queue->is_enabled = setting.value != 0;
  requests_->set_enabled(setting.index, queue->is_enabled);
  if (!queue->is_enabled) co_await requests_->drain_queue(setting.index);
  co_return std::nullopt;
}

Status Device::set_queue_addresses(const Message& message) {
  VARVE_ASSIGN_OR_RETURN(const auto addresses, parse_payload<QueueAddresses>(message));
  VARVE_ASSIGN_OR_RETURN(QueueSettings* const queue, find_queue(addresses.index));
  queue->addresses = addresses;
  return requests_->remap_queue(memory_, addresses);
}

Status Device::set_queue_event(const Message& message) {
  VARVE_ASSIGN_OR_RETURN(const auto value, parse_payload<uint64_t>(message));
  const uint32_t index = value % max_queue_count;
  VARVE_ASSIGN_OR_RETURN(QueueSettings* const queue, find_queue(index));
  SharedDescriptor event;
  // Without one, the hypervisor polls. This device does not.
  if (!message.descriptors.empty() || message.header.type == MessageType::set_queue_kick) {
    VARVE_ASSIGN_OR_RETURN(event, get_nonblocking_descriptor(message));
  }
  if (message.header.type == MessageType::set_queue_error) {
    queue->error_event = std::move(event);
  } else if (message.header.type == MessageType::set_queue_call) {
    queue->call_event = std::move(event);
    // The hypervisor may already have stopped watching the former one.
    if (requests_->is_started(index)) signal_event(queue->call_event);
  } else {
    if (!requests_->is_started(index)) VARVE_RETURN_IF_ERROR(start_queue(index));
    queue->kick_task.cancel_all();
    queue->kick_task.spawn(receive_kicks(index, std::move(event)));
  }
  return {};
}

Status Device::start_queue(uint32_t index) {
  const QueueSettings& queue = queues_.at(index);
  const auto report_error = [this, &queue, index](const Status& status) {
    spdlog::warn("a guest has broken a queue export={} queue_index={} reason=\"{}\"", name_, index,
                 status);
    signal_event(queue.error_event);
  };
  VARVE_RETURN_IF_ERROR(
      requests_->start_queue({.size = queue.size,
                              .has_event_indexes = (features_ & feature_event_indexes) != 0,
                              .interrupt_guest = [&queue] { signal_event(queue.call_event); },
                              .report_error = report_error},
                             memory_, queue.addresses));
  requests_->set_enabled(index, queue.is_enabled || (features_ & feature_protocol_features) == 0);
  disk_.start_opening_disk();
  announce_size();
  return {};
}

Task<> Device::receive_kicks(uint32_t index, SharedDescriptor kick_event) {
  eventfd_t count = 0;
  do {
    requests_->handle_kick(index);
    co_await poll_descriptor(runtime_, kick_event, POLLIN);
    errno = 0;
  } while (::eventfd_read(kick_event->get_number(), &count) == 0 || errno == EAGAIN);
}

// The hypervisor discards the dirty log when it stops the device, and sets another after it has
// started the queues again.
Task<Device::Response> Device::stop_queue(Message message) {
  VARVE_CO_ASSIGN_OR_RETURN(auto state, parse_payload<QueueValue>(message));
  VARVE_CO_ASSIGN_OR_RETURN(QueueSettings* const queue, find_queue(state.index));
  queue->kick_task.cancel_all();
  VARVE_CO_ASSIGN_OR_RETURN(const std::optional<uint16_t> next_index,
                            co_await requests_->stop_queue(state.index));
  is_started_ = requests_->has_started_queues();
  if (!is_started_) log_.set_bitmap({});
  state.value = next_index.value_or(0);
  co_return Reply{serialize_payload(state)};
}

Task<Device::Response> Device::get_config(Message message) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto header, parse_payload<ConfigHeader>(message));
  if (uint64_t{header.offset} + header.size > max_config_size) co_return Reply();
  VARVE_CO_RETURN_IF_ERROR(co_await disk_.open_disk());
  const virtio_blk_config config = make_block_config(disk_size_bytes_);
  std::string bytes(reinterpret_cast<const char*>(&config), sizeof(config));
  bytes.resize(max_config_size);
  store_in_order(region_.get_contents().announced_size_bytes, disk_size_bytes_);
  co_return Reply{serialize_payload(header) + bytes.substr(header.offset, header.size)};
}

// The hypervisor asks again after a reset of the guest, which has stopped every queue. The region
// then has no request, so it and its Disk stay.
Device::Response Device::get_inflight_file(const Message& message) {
  VARVE_ASSIGN_OR_RETURN(auto description, parse_payload<InflightDescription>(message));
  description.range = {.size = sizeof(InflightRegion::Contents)};
  return Reply{serialize_payload(description), {region_.get_file()}};
}

Status Device::set_inflight_file(const Message& message) {
  if (message.descriptors.size() != 1) return make_message_error(message);
  if (region_.has_file(*message.descriptors[0])) return {};
  if (region_.get_contents().used_queue_count > 0)
    return absl::FailedPreconditionError("the inflight region changes after a queue has started");
  VARVE_ASSIGN_OR_RETURN(InflightRegion region, InflightRegion::reopen(message.descriptors[0]));
  disk_.close_disk();
  requests_.reset();
  region_ = std::move(region);
  requests_.emplace(region_.get_contents(), log_, disk_);
  return {};
}

void Device::set_disk_size(uint64_t size_bytes) {
  disk_size_bytes_ = size_bytes;
  requests_->set_disk_size(size_bytes);
  announce_size();
}

void Device::forget_announced_size() {
  store_in_order(region_.get_contents().announced_size_bytes, 0);
}

// A device without a started queue may not send. The hypervisor responds with get_config.
void Device::announce_size() {
  if (disk_size_bytes_ <= region_.get_contents().announced_size_bytes ||
      back_end_channel_ == nullptr || !requests_->has_started_queues()) {
    return;
  }
  if (const Status status = send_message(*back_end_channel_, {config_change_message}); !status.ok())
    spdlog::warn("cannot announce the new size of export={} reason=\"{}\"", name_, status);
}

}  // namespace varve::vhost
