#include "disk/fold/block_encoder.h"

#include <absl/container/inlined_vector.h>

#include "base/compression.h"
#include "store/object_encoding.h"

namespace varve::disk {

namespace {

// A group fills the lanes of the hash function, and stays in the processor's cache meanwhile.
constexpr size_t group_block_count = 16;

void prefetch_bytes(ByteSpan bytes) {
  constexpr size_t cache_line_size = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_size)
    __builtin_prefetch(&bytes[offset]);
}

// Encodes blocks that have no hash, in groups. The new encodings of a group share one allocation.
class GroupEncoder {
 public:
  void add_block(store::EncodedObject& block) {
    const MutableByteSpan space = space_.get_span().subspan(used_size_, block_size);
    ByteSpan contents = block.bytes;
    if (contents.size() < block_size) {
      VARVE_CHECK(decompress_bytes(contents, space),
                  "a compressed block with size={} has changed in memory", contents.size());
      contents = space;
    }
    if (is_all_zero(contents)) return;
    size_t new_size = 0;
    if (block.bytes.size() < block_size) {
      used_size_ += block_size;
    } else {
      const ByteSpan encoding = try_compress_bytes(contents, scratch_);
      encodings_.append(to_string_view(encoding));
      new_size = encoding.size();
    }
    members_.push_back({&block, new_size});
    contents_.push_back(contents);
    if (members_.size() == group_block_count) finish_group();
  }

  void finish_group() {
    const std::vector<Hash> hashes = compute_hashes(contents_);
    const Buffer encodings = Buffer::copy_from(to_bytes(encodings_));
    for (size_t index = 0, offset = 0; index < members_.size(); ++index) {
      const auto [block, new_size] = members_[index];
      if (new_size > 0) block->bytes = encodings.slice(offset, new_size);
      offset += new_size;
      block->hash = hashes[index];
      block->checksum = store::compute_object_checksum(*block);
    }
    members_.clear();
    contents_.clear();
    encodings_.clear();
    used_size_ = 0;
  }

 private:
  struct Member {
    store::EncodedObject* block;
    size_t new_size;  // Of its part of encodings_, if it has one.
  };

  absl::InlinedVector<Member, group_block_count> members_;
  absl::InlinedVector<ByteSpan, group_block_count> contents_;
  Buffer space_ = Buffer::allocate_aligned(group_block_count * block_size);  // For contents_.
  size_t used_size_ = 0;
  std::string encodings_;
  std::string scratch_;
};

}  // namespace

void encode_blocks(std::span<store::EncodedObject> blocks) {
  GroupEncoder encoder;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index + 1 < blocks.size()) prefetch_bytes(blocks[index + 1].bytes);
    store::EncodedObject& block = blocks[index];
    block.size = block_size;
    if (block.hash.is_zero()) {
      encoder.add_block(block);
    } else {
      block.checksum = store::compute_object_checksum(block);
    }
  }
  encoder.finish_group();
}

Buffer hash_logged_blocks(ByteSpan payload) {
  if (payload.size() < group_block_count * block_size) return {};
  std::vector<ByteSpan> blocks;
  blocks.reserve(payload.size() / block_size);
  for (size_t offset = 0; offset < payload.size(); offset += block_size)
    blocks.push_back(payload.subspan(offset, block_size));
  std::vector<Hash> hashes = compute_hashes(blocks);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_all_zero(blocks[index])) hashes[index] = {};
  }
  return Buffer::copy_from(std::as_bytes(std::span(hashes)));
}

}  // namespace varve::disk
