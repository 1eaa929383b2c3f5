#include "disk/fold/block_uploader.h"

#include <numeric>

#include "base/compression.h"
#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

constexpr size_t hashes_per_step = 1024;

void prefetch_bytes(ByteSpan bytes) {
  constexpr size_t cache_line_size = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_size)
    __builtin_prefetch(&bytes[offset]);
}

EncodedBlocks encode_slice(std::vector<Buffer> blocks,
                           const std::vector<BlockUploader::BlockPosition>& positions) {
  std::vector<size_t> order(blocks.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return positions[index]; });
  std::vector<Buffer> sorted_blocks;
  sorted_blocks.reserve(blocks.size());
  for (const size_t index : order) sorted_blocks.push_back(std::move(blocks[index]));
  EncodedBlocks encoded = encode_blocks(std::move(sorted_blocks));
  for (size_t& index : encoded.block_indexes) index = order[index];
  return encoded;
}

}  // namespace

// A group fills the lanes of the hash function, and is still in the processor's cache by then.
EncodedBlocks encode_blocks(std::vector<Buffer> blocks) {
  constexpr size_t group_block_count = 16;
  const Buffer group_space = Buffer::allocate_aligned(group_block_count * block_size);
  EncodedBlocks encoded;
  encoded.objects.reserve(blocks.size());
  std::vector<Buffer> contents;
  std::vector<Buffer> encodings;
  for (size_t index = 0; index < blocks.size(); contents.clear(), encodings.clear()) {
    for (; index < blocks.size() && contents.size() < group_block_count; ++index) {
      if (index + 1 < blocks.size()) prefetch_bytes(blocks[index + 1]);
      Buffer block = std::move(blocks[index]);
      Buffer encoding;
      if (block.size() < block_size) {
        encoding =
            std::exchange(block, group_space.slice(contents.size() * block_size, block_size));
        VARVE_CHECK(decompress_bytes(encoding, block.get_span()),
                    "a compressed block with size={} has changed in memory", encoding.size());
      }
      if (is_all_zero(block)) continue;
      contents.push_back(std::move(block));
      encodings.push_back(std::move(encoding));
      encoded.block_indexes.push_back(index);
    }
    std::ranges::move(store::encode_objects(contents, encodings),
                      std::back_inserter(encoded.objects));
  }
  return encoded;
}

void BlockUploader::add_block(BlockPosition position, Buffer block, Hash& hash,
                              uint32_t& stored_bytes) {
  hash = Hash{};
  slice_.positions.push_back(position);
  slice_.blocks.push_back(std::move(block));
  slice_.destinations.push_back({&hash, &stored_bytes});
}

bool BlockUploader::has_full_slice() const {
  return slice_.blocks.size() >=
         window_.get_slice_block_count(options_.is_pipelined(), store_.get_node_count());
}

Task<Status> BlockUploader::start_slice() {
  return start_slice_if([this] { return has_full_slice(); });
}

// Several disks may wait here for one slice, and only the first must start it.
Task<Status> BlockUploader::start_slice_if(std::function<bool()> is_due) {
  while (status_.ok() && is_due()) {
    if (uploads_.size() >= window_.get_slice_count(options_.is_pipelined())) {
      co_await slice_finished_.wait();
    } else {
      uploads_.spawn(upload_slice(std::exchange(slice_, {})));
    }
  }
  co_return status_;
}

Task<Status> BlockUploader::finish() {
  VARVE_CO_RETURN_IF_ERROR(co_await start_slice_if([this] { return !slice_.blocks.empty(); }));
  co_await uploads_.wait_until_empty();
  co_return status_;
}

Task<> BlockUploader::upload_slice(Slice slice) {
  EncodedBlocks encoded = co_await run_in_worker(
      [blocks = std::move(slice.blocks), positions = std::move(slice.positions)]() mutable {
        return encode_slice(std::move(blocks), positions);
      });
  std::vector<Hash> hashes;
  hashes.reserve(encoded.objects.size());
  for (size_t index = 0; index < encoded.objects.size(); ++index) {
    const store::EncodedObject& object = encoded.objects[index];
    const Destination& destination = slice.destinations[encoded.block_indexes[index]];
    *destination.hash = object.hash;
    *destination.stored_bytes += object.bytes.size();
    hashes.push_back(object.hash);
    if (hashes.size() % hashes_per_step == 0) co_await yield_if_due(Priority::fold);
  }
  if (!encoded.objects.empty()) {
    Runtime& runtime = Runtime::get_current();
    const MonotonicTime start_time = runtime.get_monotonic_time();
    status_.Update(co_await store_.put(std::move(encoded.objects), store::ObjectClass::block,
                                       writer_.get_gc_epoch(), options_.get_priority()));
    window_.record_put(hashes.size(), store_.get_node_count(),
                       runtime.get_monotonic_time() - start_time);
  }
  if (status_.ok()) writer_.add_stored_objects(hashes);
  if (status_.ok()) options_.report_progress(slice.destinations.size() * block_size);
  slice_finished_.notify_all();
}

}  // namespace varve::disk
