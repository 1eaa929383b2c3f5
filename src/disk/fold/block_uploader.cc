#include "disk/fold/block_uploader.h"

#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

// Store nodes defer commits, which only a deeper pipeline hides. On a slow network that depth would
// make requests time out, so each fast put adds one slice to it and a slow one removes them all.
constexpr size_t max_extra_concurrency = 6;
constexpr Duration max_fast_put_duration = 200ms;

struct EncodedSlice {
  std::vector<store::EncodedObject> objects;
  std::vector<size_t> block_indexes;  // Of each object; all-zero blocks have no object.
};

EncodedSlice encode_slice(std::vector<Buffer> blocks) {
  EncodedSlice encoded;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_all_zero(blocks[index])) continue;
    std::swap(blocks[encoded.block_indexes.size()], blocks[index]);
    encoded.block_indexes.push_back(index);
  }
  encoded.objects = store::encode_objects(std::span(blocks).first(encoded.block_indexes.size()));
  return encoded;
}

}  // namespace

void BlockUploader::add_block(Buffer block, Hash& hash, uint32_t& stored_bytes) {
  hash = Hash{};
  slice_.blocks.push_back(std::move(block));
  slice_.destinations.push_back({&hash, &stored_bytes});
}

Task<Status> BlockUploader::start_slice() {
  Runtime& runtime = Runtime::get_current();
  while (status_.ok() && !slice_.blocks.empty()) {
    const MonotonicTime now = runtime.get_monotonic_time();
    if (now < next_slice_time_) {
      co_await sleep_until(next_slice_time_);
    } else if (uploads_.size() >= options_.get_max_concurrency() + extra_concurrency_) {
      co_await slice_finished_.wait();
    } else {
      next_slice_time_ = now + options_.get_slice_interval(slice_.blocks.size() * block_size);
      uploads_.spawn(upload_slice(std::exchange(slice_, {})));
    }
  }
  co_return status_;
}

Task<Status> BlockUploader::finish() {
  VARVE_CO_RETURN_IF_ERROR(co_await start_slice());
  co_await uploads_.wait_until_empty();
  co_return status_;
}

Task<> BlockUploader::upload_slice(Slice slice) {
  EncodedSlice encoded = co_await run_in_worker(
      [blocks = std::move(slice.blocks)]() mutable { return encode_slice(std::move(blocks)); });
  std::vector<Hash> hashes;
  hashes.reserve(encoded.objects.size());
  for (size_t index = 0; index < encoded.objects.size(); ++index) {
    const store::EncodedObject& object = encoded.objects[index];
    const Destination& destination = slice.destinations[encoded.block_indexes[index]];
    *destination.hash = object.hash;
    *destination.stored_bytes += object.bytes.size();
    hashes.push_back(object.hash);
  }
  if (!encoded.objects.empty()) {
    Runtime& runtime = Runtime::get_current();
    const MonotonicTime start_time = runtime.get_monotonic_time();
    status_.Update(co_await store_.put(std::move(encoded.objects), store::ObjectClass::block,
                                       writer_.get_gc_epoch(), options_.get_priority()));
    const bool is_fast = runtime.get_monotonic_time() - start_time <= max_fast_put_duration;
    extra_concurrency_ = is_fast ? std::min(extra_concurrency_ + 1, max_extra_concurrency) : 0;
  }
  if (status_.ok()) writer_.add_stored_objects(hashes);
  if (status_.ok()) options_.report_progress(slice.destinations.size() * block_size);
  slice_finished_.notify_all();
}

}  // namespace varve::disk
