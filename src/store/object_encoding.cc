#include "store/object_encoding.h"

#include <lz4.h>

#include <numeric>

#include "base/checksum.h"
#include "base/encoding.h"

namespace varve::store {

namespace {

// Compression pays if it saves at least this fraction of an object.
constexpr size_t min_saving_divisor = 8;

// Counts the distinct values among 256 sampled bytes. Random data has 162, with a standard
// deviation of 5; data of which a fifth is constant has about 140.
bool is_probably_incompressible(ByteSpan bytes) {
  constexpr size_t sample_count = 32, sample_size = 8, min_distinct_count = 146;
  const size_t stride = bytes.size() / sample_count;
  if (stride < 4 * sample_size) return false;
  std::array<uint8_t, 256> is_seen{};
  for (size_t index = 0; index < sample_count; ++index) {
    // The varying phase avoids sampling a single column of fixed-size records.
    const size_t offset = index * stride + (index % 4) * (stride / 4);
    for (const std::byte value : bytes.subspan(offset, sample_size)) {
      is_seen[std::to_integer<uint8_t>(value)] = 1;
    }
  }
  return std::accumulate(is_seen.begin(), is_seen.end(), size_t{0}) >= min_distinct_count;
}

Buffer compress_if_smaller(const Buffer& contents, std::string& scratch) {
  if (contents.size() < min_saving_divisor || is_probably_incompressible(contents)) return contents;
  const size_t max_size = contents.size() - contents.size() / min_saving_divisor;
  // With room for the worst case, LZ4 omits its output bound checks.
  scratch.resize(std::max<size_t>(scratch.size(), LZ4_COMPRESSBOUND(contents.size())));
  const size_t size =
      LZ4_compress_default(reinterpret_cast<const char*>(contents.data()), scratch.data(),
                           static_cast<int>(contents.size()), static_cast<int>(scratch.size()));
  if (size == 0 || size > max_size) return contents;
  return Buffer::copy_from(to_bytes(scratch).first(size));
}

// Returns an empty Buffer if object is malformed.
Buffer decompress_object(const EncodedObject& object) {
  if (object.size > max_object_size || object.bytes.size() > object.size) return {};
  if (object.bytes.size() == object.size) return object.bytes;
  const Buffer contents = Buffer::allocate(object.size);
  const int size = LZ4_decompress_safe(
      reinterpret_cast<const char*>(object.bytes.data()), reinterpret_cast<char*>(contents.data()),
      static_cast<int>(object.bytes.size()), static_cast<int>(object.size));
  return std::cmp_equal(size, object.size) ? contents : Buffer();
}

std::vector<Hash> compute_buffer_hashes(std::span<const Buffer> buffers) {
  const std::vector<ByteSpan> inputs(buffers.begin(), buffers.end());
  return compute_hashes(inputs);
}

}  // namespace

uint32_t compute_object_checksum(const EncodedObject& object) {
  return compute_crc32c(object.bytes, compute_crc32c(get_object_bytes(object.hash)));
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

std::vector<bool> verify_hashes(std::span<const EncodedObject> objects) {
  std::vector<bool> is_intact;
  is_intact.reserve(objects.size());
  for (const Result<Buffer>& contents : decode_objects(objects)) is_intact.push_back(contents.ok());
  return is_intact;
}

}  // namespace varve::store
