#include "disk/fold/block_uploader.h"

#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

struct EncodedSlice {
  std::vector<store::EncodedObject> objects;
  std::vector<size_t> block_indexes;  // Of each object; all-zero blocks have no object.
};

EncodedSlice encode_slice(std::vector<Buffer> blocks, std::vector<Buffer> encodings) {
  EncodedSlice encoded;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_all_zero(blocks[index])) continue;
    std::swap(blocks[encoded.block_indexes.size()], blocks[index]);
    std::swap(encodings[encoded.block_indexes.size()], encodings[index]);
    encoded.block_indexes.push_back(index);
  }
  encoded.objects =
      store::encode_objects(std::span(blocks).first(encoded.block_indexes.size()), encodings);
  return encoded;
}

}  // namespace

void BlockUploader::add_block(Buffer block, Hash& hash, uint32_t& stored_bytes, Buffer encoding) {
  hash = Hash{};
  slice_.blocks.push_back(std::move(block));
  slice_.encodings.push_back(std::move(encoding));
  slice_.destinations.push_back({&hash, &stored_bytes});
}

Task<Status> BlockUploader::start_slice() {
  return start_slice_if([this] { return has_full_slice(); });
}

// Several disks may wait here for one slice, and only the first must start it.
Task<Status> BlockUploader::start_slice_if(std::function<bool()> is_due) {
  while (status_.ok() && is_due()) {
    if (uploads_.size() >= (options_.is_pipelined() ? window_.get_slice_count() : 1)) {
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
  EncodedSlice encoded = co_await run_in_worker(
      [blocks = std::move(slice.blocks), encodings = std::move(slice.encodings)]() mutable {
        return encode_slice(std::move(blocks), std::move(encodings));
      });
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
    window_.record_put(hashes.size(), runtime.get_monotonic_time() - start_time);
  }
  if (status_.ok()) writer_.add_stored_objects(hashes);
  if (status_.ok()) options_.report_progress(slice.destinations.size() * block_size);
  slice_finished_.notify_all();
}

}  // namespace varve::disk
