#pragma once

#include "base/encoding.h"
#include "rpc/method.h"
#include "store/local_store_types.h"
#include "store/object_store.h"
#include "store/placement/partition_table.h"
#include "store/protocol/durable_offset.h"

namespace varve::store {

// The messages between store clients and nodes: see docs/formats/store-protocol.md.

inline constexpr rpc::Method put_objects_method{0x0301};
inline constexpr rpc::Method probe_objects_method{0x0302};
inline constexpr rpc::Method get_objects_method{0x0303};
inline constexpr rpc::Method get_store_report_method{0x0304};
inline constexpr rpc::Method scrub_store_method{0x0305};

inline constexpr uint8_t store_protocol_version = 1;
// The most elements in one list.
inline constexpr size_t max_list_length = 4096;
// Keeps the response to a get of the largest objects below max_rpc_body_size.
inline constexpr size_t max_get_count = 32;

// The bits of StoreRequestHeader::flags.
enum StoreRequestFlag : uint8_t {
  // The response to a put or probe has a ResponseOffset, and does not wait for etcd.
  accepts_offset_flag = 1,
  // The response has a seal_token.
  accepts_seal_token_flag = 2,
};

struct StoreRequestHeader {
  bool has_valid_priority() const { return get_value(priority) < priority_count; }
  ObjectClass get_object_class() const {
    return is_metadata == 1 ? ObjectClass::metadata : ObjectClass::block;
  }

  uint8_t version = store_protocol_version;
  uint8_t is_metadata = 0;
  uint8_t reserved_byte = 0;
  // Unless it honours accepts_offset_flag, the node responds once etcd has its durable offset.
  uint8_t awaits_publication = 0;
  TableVersion table_version{};  // By which the request was routed.
  GcEpoch gc_epoch{};
  std::array<uint64_t, 2> reserved_words{};
  NodeId node_id{};  // The receiver.
  Priority priority = Priority::client;
  uint8_t flags = 0;
  std::array<uint8_t, 2> padding{};
};
static_assert(sizeof(StoreRequestHeader) == 40);

// The bits of StoreResponseHeader::flags. Bit zero is reserved.
enum StoreResponseFlag : uint8_t {
  // The node runs without one of its devices, so its responses do not prove that it lacks a record.
  excluded_device_flag = 2,
  // A ResponseOffset precedes the payload.
  has_offset_flag = 4,
  // The node has a queue of clients' reads, and has completed the oldest of them recently.
  read_queue_advances_flag = 8,
};

struct StoreResponseHeader {
  uint8_t version = store_protocol_version;
  uint8_t is_table_stale = 0;  // The request was refused and the response has no payload.
  uint8_t is_busy = 0;         // The node has recently served requests other than repair.
  uint8_t flags = 0;
  TableVersion table_version{};  // The newest that the node knows of.
  ProcessId process_id{};
  uint64_t seal_token = 0;      // A meta::SealToken.
  uint64_t headroom_bytes = 0;  // As in StoreUsage.
};
static_assert(sizeof(StoreResponseHeader) == 32);

// Covers the copies and the marks that the response acknowledges.
struct ResponseOffset {
  uint32_t shard_index = 0;
  uint32_t padding = 0;
  DurableOffset offset;
};
static_assert(sizeof(ResponseOffset) == 32);

template <typename Header>
struct StoreMessage {
  Header header;
  Buffer payload;
};

template <typename Header>
BufferChain encode_store_message(const Header& header, BufferChain payload) {
  payload.insert(payload.begin(), Buffer::copy_from(get_object_bytes(header)));
  return payload;
}

template <typename Header>
Result<StoreMessage<Header>> parse_store_message(const Buffer& body) {
  ByteReader reader(body);
  const auto header = reader.read<Header>();
  if (!reader.is_valid() || header.version != store_protocol_version) {
    return make_error(StatusCode::kInvalidArgument,
                      "store message of size={} lacks a header of version={}", body.size(),
                      store_protocol_version);
  }
  return StoreMessage<Header>{header, body.slice(sizeof(Header))};
}

Buffer encode_hash_list(std::span<const Hash> hashes);
Result<std::vector<Hash>> parse_hash_list(ByteSpan payload, size_t max_count);

// Neither function copies the bytes of an object, or verifies them.
BufferChain encode_object_list(std::vector<EncodedObject> objects);
Result<std::vector<EncodedObject>> parse_object_list(const Buffer& payload);

Buffer encode_presence_list(const std::vector<bool>& is_present);
Result<std::vector<bool>> parse_presence_list(ByteSpan payload, size_t expected_count);

std::vector<Hash> collect_hashes(std::span<const EncodedObject> objects);
std::vector<EncodedObject> collect_present_objects(
    std::vector<std::optional<EncodedObject>> objects);

}  // namespace varve::store
