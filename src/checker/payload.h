#pragma once

#include <absl/container/inlined_vector.h>

#include "base/buffer.h"

namespace varve::checker {

inline constexpr size_t sector_size = 512;

// Names the bytes of a write: with the run seed, it determines the byte at every disk offset. The
// top two bits select the kind of content. The default value is all zeros.
enum class ContentId : uint64_t {};

// Represents bytes that were written before a history began. It matches every observation.
inline constexpr ContentId unknown_content{~uint64_t{0}};

enum class PayloadMode {
  incompressible,   // Unique.
  compressible,     // Unique; LZ4 halves it, unless it comes from a corpus.
  duplicate_heavy,  // Nine writes in ten take their blocks from a pool of 16,384.
};

// write_id is below 2^62, not zero, and unique within the run, over all of its processes.
ContentId make_content_id(PayloadMode mode, uint64_t write_id);
// Returns one of the contents that repeat every 64 KiB of a disk.
ContentId make_repeating_content_id(uint64_t pool_index);
// Represents at most one sector of bytes that no single content explains, by their checksum.
ContentId make_checksum_content_id(ByteSpan bytes);
bool is_checksum_content(ContentId content);

struct ContentRun {
  uint64_t length = 0;
  ContentId content{};
  bool operator==(const ContentRun&) const = default;
};
using ContentRuns = absl::InlinedVector<ContentRun, 1>;

// Generates and recognizes payloads. Each sector names its content and depends on its disk offset,
// so stale, misplaced and corrupt data all differ from what is expected. Thread: immutable.
class PayloadCodec {
 public:
  // With a corpus, each block of compressible content is a random block of the corpus, apart from
  // 16 unique bytes per sector. corpus has no block or whole ones, and outlives the codec.
  explicit PayloadCodec(uint64_t run_seed, ByteSpan corpus = {})
      : run_seed_(run_seed), corpus_(corpus) {}

  // Fills destination with the bytes that content has at disk_offset, in any alignment.
  void generate(ContentId content, uint64_t disk_offset, MutableByteSpan destination) const;
  // Describes bytes that were read at disk_offset; every byte is verified. A sector that is
  // partial, mixed from several writes or corrupt is a run of its own with a checksum content.
  ContentRuns describe(uint64_t disk_offset, ByteSpan bytes) const;

 private:
  uint64_t get_header_mask(uint64_t sector_index) const;
  void generate_sector(ContentId content, uint64_t sector_index, std::byte* destination) const;
  ContentId identify_sector(uint64_t sector_index, ByteSpan bytes) const;

  uint64_t run_seed_;
  ByteSpan corpus_;
};

}  // namespace varve::checker
