#include "store/protocol/store_protocol.h"

namespace varve::store {

namespace {

struct ObjectDescriptor {
  Hash hash;
  uint32_t encoded_size = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};
static_assert(sizeof(ObjectDescriptor) == 44);

}  // namespace

Buffer encode_hash_list(std::span<const Hash> hashes) {
  return Buffer::copy_from(std::as_bytes(hashes));
}

Result<std::vector<Hash>> parse_hash_list(ByteSpan payload, size_t max_count) {
  if (payload.size() % sizeof(Hash) != 0 || payload.size() / sizeof(Hash) > max_count) {
    return make_error(StatusCode::kInvalidArgument, "size={} is not that of at most {} hashes",
                      payload.size(), max_count);
  }
  std::vector<Hash> hashes(payload.size() / sizeof(Hash));
  std::ranges::copy(payload, std::as_writable_bytes(std::span(hashes)).begin());
  return hashes;
}

BufferChain encode_object_list(std::vector<EncodedObject> objects) {
  ByteWriter writer;
  writer.write(static_cast<uint32_t>(objects.size()));
  BufferChain chain;
  chain.reserve(objects.size() + 2);  // The descriptors, and a message header.
  chain.emplace_back();
  for (EncodedObject& object : objects) {
    writer.write(ObjectDescriptor{object.hash, static_cast<uint32_t>(object.bytes.size()),
                                  object.size, object.checksum});
    if (!object.bytes.empty()) chain.push_back(std::move(object.bytes));
  }
  chain.front() = writer.to_buffer();
  return chain;
}

Result<std::vector<EncodedObject>> parse_object_list(const Buffer& payload) {
  ByteReader reader(payload);
  const auto count = reader.read<uint32_t>();
  size_t offset = sizeof(count) + count * sizeof(ObjectDescriptor);
  if (count > max_list_length || offset > payload.size()) {
    return make_error(StatusCode::kInvalidArgument, "object list of size={} has invalid count={}",
                      payload.size(), count);
  }
  std::vector<EncodedObject> objects;
  objects.reserve(count);
  while (objects.size() < count) {
    const auto [hash, encoded_size, size, checksum] = reader.read<ObjectDescriptor>();
    if (size > max_object_size || encoded_size > size || encoded_size > payload.size() - offset) {
      return make_error(StatusCode::kInvalidArgument,
                        "object index={} has invalid encoded_size={} or size={}", objects.size(),
                        encoded_size, size);
    }
    objects.push_back({hash, {}, size, checksum});
    if (encoded_size > 0) objects.back().bytes = payload.slice(offset, encoded_size);
    offset += encoded_size;
  }
  if (offset != payload.size()) {
    return make_error(StatusCode::kInvalidArgument, "object list of size={} ends at offset={}",
                      payload.size(), offset);
  }
  return objects;
}

Buffer encode_presence_list(const std::vector<bool>& is_present) {
  Buffer payload = Buffer::allocate(is_present.size());
  std::ranges::transform(is_present, payload.begin(), [](bool value) { return std::byte{value}; });
  return payload;
}

Result<std::vector<bool>> parse_presence_list(ByteSpan payload, size_t expected_count) {
  if (payload.size() != expected_count) {
    return make_error(StatusCode::kInvalidArgument, "presence list has size={}, expected {}",
                      payload.size(), expected_count);
  }
  std::vector<bool> is_present;
  is_present.reserve(payload.size());
  for (const std::byte value : payload) is_present.push_back(value == std::byte{1});
  return is_present;
}

std::vector<Hash> collect_hashes(std::span<const EncodedObject> objects) {
  std::vector<Hash> hashes(objects.size());
  std::ranges::transform(objects, hashes.begin(), &EncodedObject::hash);
  return hashes;
}

std::vector<EncodedObject> collect_present_objects(
    std::vector<std::optional<EncodedObject>> objects) {
  std::vector<EncodedObject> present_objects;
  present_objects.reserve(objects.size());
  for (std::optional<EncodedObject>& object : objects) {
    if (object) present_objects.push_back(*std::move(object));
  }
  return present_objects;
}

}  // namespace varve::store
