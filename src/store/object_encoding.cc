#include "store/object_encoding.h"

#include "base/checksum.h"
#include "base/compression.h"
#include "base/encoding.h"
#include "store/record_key.h"

namespace varve::store {

namespace {

Buffer compress_if_smaller(const Buffer& contents, std::string& scratch) {
  const ByteSpan encoding = try_compress_bytes(contents, scratch);
  return encoding.empty() ? contents : Buffer::copy_from(encoding);
}

// Returns an empty Buffer if object is malformed.
Buffer decompress_object(const EncodedObject& object) {
  if (object.size > max_object_size || object.bytes.size() > object.size) return {};
  if (object.bytes.size() == object.size) return object.bytes;
  const Buffer contents = Buffer::allocate(object.size);
  return decompress_bytes(object.bytes, contents.get_span()) ? contents : Buffer();
}

std::vector<Hash> compute_buffer_hashes(std::span<const Buffer> buffers) {
  const std::vector<ByteSpan> inputs(buffers.begin(), buffers.end());
  return compute_hashes(inputs);
}

}  // namespace

uint32_t compute_object_checksum(const EncodedObject& object) {
  return compute_crc32c(object.bytes, compute_crc32c(get_object_bytes(object.hash)));
}

EncodedObject create_record(const Hash& key, Buffer contents) {
  EncodedObject record{.hash = key, .bytes = std::move(contents)};
  record.size = record.bytes.size();
  record.checksum = compute_object_checksum(record);
  return record;
}

std::vector<EncodedObject> encode_objects(std::span<const Buffer> objects) {
  const std::vector<Hash> hashes = compute_buffer_hashes(objects);
  std::vector<EncodedObject> encoded_objects(objects.size());
  std::string scratch;
  for (size_t index = 0; index < objects.size(); ++index) {
    VARVE_CHECK(objects[index].size() <= max_object_size, "object size={} exceeds {}",
                objects[index].size(), max_object_size);
    EncodedObject& object = encoded_objects[index];
    object.hash = hashes[index];
    object.bytes = compress_if_smaller(objects[index], scratch);
    object.size = static_cast<uint32_t>(objects[index].size());
    object.checksum = compute_object_checksum(object);
  }
  return encoded_objects;
}

std::vector<Result<Buffer>> decode_objects(std::span<const EncodedObject> objects) {
  std::vector<Buffer> contents;
  contents.reserve(objects.size());
  for (const EncodedObject& object : objects) contents.push_back(decompress_object(object));
  const std::vector<Hash> hashes = compute_buffer_hashes(contents);
  std::vector<Result<Buffer>> results;
  results.reserve(objects.size());
  for (size_t index = 0; index < objects.size(); ++index) {
    if (hashes[index] == objects[index].hash) {
      results.emplace_back(std::move(contents[index]));
    } else {
      results.emplace_back(make_error(StatusCode::kDataLoss, "object hash={} is corrupt",
                                      format_hash(objects[index].hash)));
    }
  }
  return results;
}

std::vector<Buffer> decode_blocks(std::span<const EncodedObject> blocks) {
  const auto is_compressed = [](const EncodedObject& block) {
    return !block.bytes.empty() && block.bytes.size() < block_size;
  };
  const Buffer storage =
      Buffer::allocate(std::ranges::count_if(blocks, is_compressed) * block_size);
  size_t offset = 0;
  std::vector<Buffer> contents;
  contents.reserve(blocks.size());
  for (const EncodedObject& block : blocks) {
    if (!is_compressed(block)) {
      contents.push_back(block.bytes);
      continue;
    }
    contents.push_back(storage.slice(std::exchange(offset, offset + block_size), block_size));
    if (!decompress_bytes(block.bytes, contents.back().get_span())) contents.back() = {};
  }
  const std::vector<Hash> hashes = compute_buffer_hashes(contents);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (hashes[index] != blocks[index].hash) contents[index] = {};
  }
  return contents;
}

std::vector<bool> verify_hashes(std::span<const EncodedObject> objects) {
  const auto is_object = [](const EncodedObject& record) {
    return !is_fragment_key(record.hash) && record.size != 0;
  };
  std::vector<EncodedObject> hashed_objects;
  std::ranges::copy_if(objects, std::back_inserter(hashed_objects), is_object);
  const std::vector<Result<Buffer>> contents = decode_objects(hashed_objects);
  auto next_contents = contents.begin();
  std::vector<bool> is_intact;
  is_intact.reserve(objects.size());
  for (const EncodedObject& record : objects) {
    if (is_object(record)) {
      is_intact.push_back((next_contents++)->ok());
    } else if (is_fragment_key(record.hash)) {
      is_intact.push_back(is_fragment_intact(record.hash, record.bytes));
    } else {
      is_intact.push_back(record.checksum == compute_object_checksum(record));
    }
  }
  return is_intact;
}

}  // namespace varve::store
