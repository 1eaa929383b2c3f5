#include "base/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <memory>
#include <numeric>

#include "base/encoding.h"
#include "base/lz4_block_encoder.h"

namespace varve {
namespace {

// Compression is used if it saves at least this fraction of the input.
constexpr size_t min_saving_divisor = 8;
static_assert(max_block_encoding_size == block_size - block_size / min_saving_divisor);
constexpr size_t min_zstd_saving_divisor = 16;
// Level 3 takes 30% longer for 3% fewer bytes.
constexpr int zstd_level = 1;

std::atomic<bool> is_compression_portable = false;

constexpr size_t sample_count = 32, sample_size = 8;

// The varying phase avoids sampling a single column of fixed-size records.
ByteSpan get_sample(ByteSpan bytes, size_t index) {
  const size_t stride = bytes.size() / sample_count;
  return bytes.subspan(index * stride + (index % 4) * (stride / 4), sample_size);
}

// Counts the distinct values among 256 sampled bytes. Random data has 162, with a standard
// deviation of 5; data of which a fifth is constant has about 140.
bool is_probably_incompressible(ByteSpan bytes) {
  constexpr size_t min_distinct_count = 146;
  if (bytes.size() < 4 * sample_size * sample_count) return false;
  std::array<uint8_t, 256> is_seen{};
  for (size_t index = 0; index < sample_count; ++index) {
    for (const std::byte value : get_sample(bytes, index))
      is_seen[std::to_integer<uint8_t>(value)] = 1;
  }
  return std::accumulate(is_seen.begin(), is_seen.end(), uint16_t{0}) >= min_distinct_count;
}

// True if half of the samples repeat a single byte.
bool has_mostly_runs(ByteSpan block) {
  size_t run_count = 0;
  for (size_t index = 0; index < sample_count; ++index) {
    const auto word = ByteReader(get_sample(block, index)).read<uint64_t>();
    run_count += word == std::rotl(word, 8) ? 1 : 0;
  }
  return 2 * run_count >= sample_count;
}

// Returns null if liblz4 is to encode contents. It is faster than the others on few, long matches.
Lz4BlockEncoder* select_block_encoder(ByteSpan contents) {
  static Lz4BlockEncoder* const fastest_encoder = [] {
    const std::vector<Lz4BlockEncoder*> encoders = list_lz4_block_encoders();
    return encoders.empty() ? nullptr : encoders.front();
  }();
  if (contents.size() != block_size || is_compression_portable || has_mostly_runs(contents))
    return nullptr;
  return fastest_encoder;
}

// As LZ4, the magic number is two literals and then a match at a distance of 253 or more.
bool is_zstd_frame(ByteSpan encoding) {
  return ByteReader(encoding).read<uint32_t>() == ZSTD_MAGICNUMBER;
}

bool decompress_zstd_frame(ByteSpan encoding, MutableByteSpan destination) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), destination.data(), destination.size(), encoding.data(),
                             encoding.size()) == destination.size();
}

}  // namespace

ByteSpan try_compress_bytes(ByteSpan contents, std::string& scratch) {
  if (contents.size() < min_saving_divisor || is_probably_incompressible(contents)) return {};
  if (Lz4BlockEncoder* const encode_block = select_block_encoder(contents)) {
    scratch.resize(std::max<size_t>(scratch.size(), block_size));
    const MutableByteSpan output = std::as_writable_bytes(std::span(scratch));
    return output.first(encode_block(contents.first<block_size>(), output.first<block_size>()));
  }
  const size_t max_size = contents.size() - contents.size() / min_saving_divisor;
  // With space for the worst case, LZ4 omits its output bound checks.
  scratch.resize(std::max<size_t>(scratch.size(), LZ4_COMPRESSBOUND(contents.size())));
  const size_t size =
      LZ4_compress_default(reinterpret_cast<const char*>(contents.data()), scratch.data(),
                           static_cast<int>(contents.size()), static_cast<int>(scratch.size()));
  return to_bytes(scratch).first(size > max_size ? 0 : size);
}

ByteSpan try_recompress_block(ByteSpan stored_bytes, std::string& scratch) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::array<std::byte, block_size> decoded;
  ByteSpan contents = stored_bytes;
  if (stored_bytes.size() < block_size) {
    if (is_zstd_frame(stored_bytes) || !decompress_bytes(stored_bytes, decoded)) return {};
    contents = decoded;
  } else if (is_probably_incompressible(contents)) {
    return {};
  }
  scratch.resize(std::max<size_t>(scratch.size(), ZSTD_COMPRESSBOUND(block_size)));
  const size_t size = ZSTD_compressCCtx(context.get(), scratch.data(), scratch.size(),
                                        contents.data(), contents.size(), zstd_level);
  const size_t min_saved_size = divide_rounding_up(stored_bytes.size(), min_zstd_saving_divisor);
  if (ZSTD_isError(size) != 0 || size + min_saved_size > stored_bytes.size()) return {};
  return to_bytes(scratch).first(size);
}

bool decompress_bytes(ByteSpan encoding, MutableByteSpan destination) {
  if (is_zstd_frame(encoding)) return decompress_zstd_frame(encoding, destination);
  const int size = LZ4_decompress_safe(
      reinterpret_cast<const char*>(encoding.data()), reinterpret_cast<char*>(destination.data()),
      static_cast<int>(encoding.size()), static_cast<int>(destination.size()));
  return std::cmp_equal(size, destination.size());
}

void use_portable_compression() { is_compression_portable = true; }

}  // namespace varve
