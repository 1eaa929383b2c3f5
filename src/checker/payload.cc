#include "checker/payload.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.h"
#include "base/ids.h"
#include "base/units.h"

namespace varve::checker {
namespace {

enum class ContentKind : uint64_t { incompressible, compressible, repeating, checksum };

constexpr int kind_shift = 62;
constexpr uint64_t repeating_sector_count = 128;
constexpr uint64_t duplicate_pool_size = 1024;
constexpr uint64_t golden_ratio = 0x9e3779b97f4a7c15;

ContentId make_id(ContentKind kind, uint64_t number) {
  return ContentId{get_value(kind) << kind_shift | number};
}

ContentKind get_kind(ContentId content) { return ContentKind{get_value(content) >> kind_shift}; }

// A bijection.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

uint64_t hash_pair(uint64_t first, uint64_t second) {
  return mix_bits(mix_bits(mix_bits(first + golden_ratio)) + second * golden_ratio);
}

}  // namespace

ContentId make_content_id(PayloadMode mode, uint64_t write_id) {
  if (mode == PayloadMode::compressible) return make_id(ContentKind::compressible, write_id);
  const uint64_t hash = hash_pair(write_id, 0);
  if (mode == PayloadMode::duplicate_heavy && hash % 10 != 0) {
    return make_repeating_content_id(hash / 10 % duplicate_pool_size);
  }
  return make_id(ContentKind::incompressible, write_id);
}

ContentId make_repeating_content_id(uint64_t pool_index) {
  return make_id(ContentKind::repeating, pool_index);
}

ContentId make_checksum_content_id(ByteSpan bytes) {
  return make_id(ContentKind::checksum, compute_crc32c(bytes));
}

bool is_checksum_content(ContentId content) { return get_kind(content) == ContentKind::checksum; }

void PayloadCodec::generate(ContentId content, uint64_t disk_offset,
                            MutableByteSpan destination) const {
  while (!destination.empty()) {
    const size_t start = disk_offset % sector_size;
    const size_t size = std::min(destination.size(), sector_size - start);
    if (size == sector_size) {
      generate_sector(content, disk_offset / sector_size, destination.data());
    } else {
      std::array<std::byte, sector_size> sector;
      generate_sector(content, disk_offset / sector_size, sector.data());
      std::memcpy(destination.data(), sector.data() + start, size);
    }
    disk_offset += size;
    destination = destination.subspan(size);
  }
}

ContentRuns PayloadCodec::describe(uint64_t disk_offset, ByteSpan bytes) const {
  ContentRuns runs;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), sector_size - disk_offset % sector_size);
    const ContentId content = identify_sector(disk_offset / sector_size, bytes.first(size));
    if (runs.empty() || runs.back().content != content || is_checksum_content(content)) {
      runs.push_back({0, content});
    }
    runs.back().length += size;
    disk_offset += size;
    bytes = bytes.subspan(size);
  }
  return runs;
}

uint64_t PayloadCodec::get_header_mask(uint64_t sector_index) const {
  return hash_pair(run_seed_, sector_index % repeating_sector_count);
}

void PayloadCodec::generate_sector(ContentId content, uint64_t sector_index,
                                   std::byte* destination) const {
  if (content == ContentId{}) {
    std::memset(destination, 0, sector_size);
    return;
  }
  const ContentKind kind = get_kind(content);
  if (kind == ContentKind::repeating) sector_index %= repeating_sector_count;
  const uint64_t header = get_value(content) ^ get_header_mask(sector_index);
  std::memcpy(destination, &header, sizeof(header));
  const bool uses_corpus = kind == ContentKind::compressible && !corpus_.empty();
  size_t random_size = kind == ContentKind::compressible ? sector_size / 2 : sector_size;
  if (uses_corpus) random_size = 2 * sizeof(header);
  uint64_t state = hash_pair(header, sector_index);
  for (size_t position = sizeof(header); position < random_size; position += sizeof(state)) {
    const uint64_t word = mix_bits(state += golden_ratio);
    std::memcpy(destination + position, &word, sizeof(word));
  }
  if (!uses_corpus) {
    std::memset(destination + random_size, 0, sector_size - random_size);
    return;
  }
  const uint64_t disk_offset = sector_index * sector_size;
  const uint64_t corpus_block =
      hash_pair(get_value(content) ^ run_seed_, disk_offset / block_size) %
      (corpus_.size() / block_size);
  std::memcpy(destination + random_size,
              corpus_.data() + corpus_block * block_size + disk_offset % block_size + random_size,
              sector_size - random_size);
}

ContentId PayloadCodec::identify_sector(uint64_t sector_index, ByteSpan bytes) const {
  if (bytes.front() == std::byte{} && is_all_zero(bytes)) return {};
  if (bytes.size() == sector_size) {
    uint64_t header = 0;
    std::memcpy(&header, bytes.data(), sizeof(header));
    const ContentId content{header ^ get_header_mask(sector_index)};
    std::array<std::byte, sector_size> expected;
    generate_sector(content, sector_index, expected.data());
    if (std::memcmp(expected.data(), bytes.data(), sector_size) == 0) return content;
  }
  return make_checksum_content_id(bytes);
}

}  // namespace varve::checker
