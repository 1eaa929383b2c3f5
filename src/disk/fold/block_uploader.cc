#include "disk/fold/block_uploader.h"

#include "disk/fold/block_encoder.h"
#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

constexpr size_t hashes_per_step = 1024;

}  // namespace

BlockUploader::Slice BlockUploader::encode_slice(Slice slice) {
  // A put keeps the first of equal blocks, which must be the one that lives longest.
  std::ranges::sort(slice.destinations, {}, [](const Destination& destination) {
    const auto& [disk_index, block, lifetime_class] = destination.position;
    return std::tuple(-get_value(lifetime_class), disk_index, block, destination.block_index);
  });
  std::vector<store::EncodedObject> blocks;
  blocks.reserve(slice.blocks.size());
  for (const Destination& destination : slice.destinations)
    blocks.push_back(std::move(slice.blocks[destination.block_index]));
  encode_blocks(blocks);
  return {std::move(blocks), std::move(slice.destinations)};
}

void BlockUploader::add_block(BlockPosition position, Buffer block, Hash& hash,
                              uint32_t& stored_bytes, const Hash& known_hash) {
  slice_.destinations.push_back({position, slice_.blocks.size(), &hash, &stored_bytes});
  slice_.blocks.push_back(
      {.hash = known_hash, .bytes = std::move(block), .lifetime_class = position.lifetime_class});
  hash = Hash{};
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
  auto encode = [slice = std::move(slice)]() mutable { return encode_slice(std::move(slice)); };
  auto [blocks, destinations] = co_await run_in_worker(std::move(encode));
  std::vector<Hash> hashes;
  hashes.reserve(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index].hash.is_zero()) continue;
    *destinations[index].hash = blocks[index].hash;
    *destinations[index].stored_bytes += blocks[index].bytes.size();
    hashes.push_back(blocks[index].hash);
    if (hashes.size() % hashes_per_step == 0) co_await yield_if_due(Priority::fold);
  }
  std::erase_if(blocks, [](const store::EncodedObject& block) { return block.hash.is_zero(); });
  if (!blocks.empty()) {
    Runtime& runtime = Runtime::get_current();
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const size_t initial_block_count = in_flight_block_count_ += hashes.size();
    status_.Update(co_await store_.put(std::move(blocks), store::ObjectClass::block,
                                       writer_.get_gc_epoch(), options_.get_priority()));
    window_.record_put(
        {initial_block_count, in_flight_block_count_, runtime.get_monotonic_time() - start_time},
        store_.get_node_count());
    in_flight_block_count_ -= hashes.size();
  }
  if (status_.ok()) writer_.add_stored_objects(hashes);
  if (status_.ok()) options_.report_progress(destinations.size() * block_size);
  slice_finished_.notify_all();
}

}  // namespace varve::disk
