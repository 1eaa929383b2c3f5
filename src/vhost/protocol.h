#pragma once

// The messages of vhost-user, as QEMU's docs/interop/vhost-user.rst specifies them. Every field is
// in the host's byte order.

#include <cstddef>
#include <cstdint>

namespace varve::vhost {

enum class MessageType : uint32_t {
  get_features = 1,
  set_features = 2,
  set_owner = 3,
  reset_owner = 4,
  set_memory_table = 5,
  set_log_base = 6,
  set_queue_size = 8,
  set_queue_addresses = 9,
  set_queue_base = 10,
  get_queue_base = 11,
  set_queue_kick = 12,
  set_queue_call = 13,
  set_queue_error = 14,
  get_protocol_features = 15,
  set_protocol_features = 16,
  get_queue_count = 17,
  set_queue_enabled = 18,
  set_back_end_channel = 21,
  get_config = 24,
  set_config = 25,
  get_inflight_file = 31,
  set_inflight_file = 32,
};
// On the channel that set_back_end_channel provides.
inline constexpr MessageType config_change_message{2};

inline constexpr uint32_t version_flags = 1, version_mask = 3;
inline constexpr uint32_t reply_flag = 1 << 2, needs_reply_flag = 1 << 3;

inline constexpr uint64_t feature_log_all = uint64_t{1} << 26;
inline constexpr uint64_t feature_protocol_features = uint64_t{1} << 30;

inline constexpr uint64_t protocol_feature_multiple_queues = 1 << 0;
inline constexpr uint64_t protocol_feature_log_file = 1 << 1;
inline constexpr uint64_t protocol_feature_acknowledgements = 1 << 3;
inline constexpr uint64_t protocol_feature_back_end_channel = 1 << 5;
inline constexpr uint64_t protocol_feature_config = 1 << 9;
inline constexpr uint64_t protocol_feature_inflight_file = 1 << 12;

inline constexpr size_t max_region_count = 8;
inline constexpr size_t max_config_size = 256;
// The messages that pass a descriptor have 8 bits for the index of its queue.
inline constexpr uint32_t max_queue_count = 256;
inline constexpr uint32_t max_queue_size = 1024;  // QEMU's limit.

struct MessageHeader {
  MessageType type{};
  uint32_t flags = version_flags;
  uint32_t size = 0;
};

struct QueueValue {
  uint32_t index = 0;
  uint32_t value = 0;
};

struct QueueAddresses {
  static constexpr uint32_t log_flag = 1;

  uint32_t index = 0;
  uint32_t flags = 0;
  // In the hypervisor's address space.
  uint64_t descriptors = 0;
  uint64_t used_ring = 0;
  uint64_t available_ring = 0;
  uint64_t logged_used_ring = 0;  // The guest address at which the dirty log has the used ring.
};

struct RegionDescription {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint64_t hypervisor_address = 0;
  uint64_t file_offset = 0;
};

struct FileRange {
  uint64_t size = 0;
  uint64_t offset = 0;
};

struct InflightDescription {
  FileRange range;
  uint16_t queue_count = 0;
  uint16_t queue_size = 0;
  uint32_t padding = 0;
};

struct ConfigHeader {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
};

}  // namespace varve::vhost
