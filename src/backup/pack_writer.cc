#include "backup/pack_writer.h"

#include "base/message.h"
#include "base/metrics.h"
#include "base/safety_rule.h"
#include "runtime/cross_thread.h"

namespace varve::backup {
namespace {

constexpr Duration upload_retry_delay = 2s;

// An all-zero block gets the zero Hash.
std::vector<Hash> hash_blocks(const std::vector<Buffer>& blocks) {
  std::vector<Hash> hashes = compute_hashes(std::vector<ByteSpan>(blocks.begin(), blocks.end()));
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (is_all_zero(blocks[index])) hashes[index] = {};
  }
  return hashes;
}

std::vector<Buffer> compress_blocks(const std::vector<Buffer>& blocks) {
  std::vector<Buffer> frames;
  for (size_t first = 0; first < blocks.size(); first += max_frame_block_count) {
    const size_t end = std::min<size_t>(blocks.size(), first + max_frame_block_count);
    frames.push_back(
        compress_frame(concatenate_buffers({blocks.begin() + first, blocks.begin() + end})));
  }
  return frames;
}

Buffer encrypt_pack(const Key& key, const std::vector<Buffer>& frames) {
  Buffer bytes = Buffer::allocate(get_total_size(frames) + frames.size() * frame_overhead);
  size_t offset = 0;
  for (const Buffer& frame : frames) {
    encrypt_frame(key, offset, frame, bytes.data() + offset);
    offset += frame.size() + frame_overhead;
  }
  return bytes;
}

}  // namespace

PackWriterOptions PackWriterOptions::share_memory(size_t writer_count) {
  PackWriterOptions options;
  options.max_uploading_pack_count =
      std::max<size_t>(2, options.max_uploading_pack_count / writer_count);
  options.max_pack_size = std::clamp<uint64_t>(2 * options.max_pack_size / writer_count, mebibyte,
                                               options.max_pack_size);
  options.max_deduplicated_block_count /= writer_count;
  options.max_batch_count = std::max<size_t>(1, options.max_batch_count / writer_count);
  return options;
}

Task<std::vector<BlockLocation>> PackWriter::store_blocks(BufferChain buffers,
                                                          PackSet& used_packs) {
  std::vector<Buffer> blocks;
  for (const Buffer& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.size(); offset += block_size)
      blocks.push_back(buffer.slice(offset, block_size));
  }
  const std::vector<Hash> hashes = co_await run_in_worker(std::bind_front(hash_blocks, blocks));

  std::vector<BlockLocation> locations(blocks.size());
  std::vector<Buffer> new_blocks;
  std::vector<Hash> new_hashes;
  absl::flat_hash_map<Hash, size_t> new_indexes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (hashes[index].is_zero()) continue;
    if (const auto known = known_blocks_.find(hashes[index]); known != known_blocks_.end()) {
      locations[index] = {known_frames_[known->second.frame_index], known->second.block_index};
      used_packs.insert(locations[index].frame.pack);
    } else if (new_indexes.emplace(hashes[index], new_blocks.size()).second) {
      new_blocks.push_back(blocks[index]);
      new_hashes.push_back(hashes[index]);
    }
  }
  if (new_blocks.empty()) co_return locations;

  std::vector<FrameLocation> frames;
  for (Buffer& frame : co_await run_in_worker(std::bind_front(compress_blocks, new_blocks))) {
    const size_t first = frames.size() * max_frame_block_count;
    const size_t count = std::min<size_t>(max_frame_block_count, new_hashes.size() - first);
    frames.push_back(co_await append_frame(std::move(frame), count * block_size, used_packs));
    remember_blocks(frames.back(), std::span(new_hashes).subspan(first, count));
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto found = new_indexes.find(hashes[index]);
    if (found == new_indexes.end()) continue;
    locations[index] = {frames[found->second / max_frame_block_count],
                        static_cast<uint32_t>(found->second % max_frame_block_count)};
  }
  co_return locations;
}

void PackWriter::remember_blocks(FrameLocation frame, std::span<const Hash> hashes) {
  if (known_blocks_.size() >= options_.max_deduplicated_block_count) {
    known_blocks_.clear();
    known_frames_.clear();
  }
  const auto frame_index = static_cast<uint32_t>(known_frames_.size());
  known_frames_.push_back(frame);
  for (uint32_t index = 0; index < hashes.size(); ++index)
    known_blocks_[hashes[index]] = {frame_index, index};
}

Task<FrameLocation> PackWriter::store_page(const format::MapPage& page, PackSet& used_packs) {
  const Buffer compressed = compress_frame(serialize_message(page));
  return append_frame(compressed, compressed.size() + frame_overhead, used_packs);
}

Task<FrameLocation> PackWriter::append_frame(Buffer compressed, uint64_t content_bytes,
                                             PackSet& used_packs) {
  while (!open_pack_ && uploading_packs_.size() >= options_.max_uploading_pack_count)
    co_await has_upload_ended_.wait();
  if (!open_pack_) {
    Runtime& runtime = Runtime::get_current();
    open_pack_ = {.id = {state_.get_next_number(), runtime.get_random(), runtime.get_random()}};
  }
  const FrameLocation location{open_pack_->id, static_cast<uint32_t>(open_pack_->size_bytes),
                               static_cast<uint32_t>(compressed.size() + frame_overhead)};
  used_packs.insert(location.pack);
  open_pack_->frames.push_back(std::move(compressed));
  open_pack_->size_bytes += location.size;
  open_pack_->content_bytes += content_bytes;
  if (open_pack_->size_bytes >= options_.max_pack_size) close_pack();
  co_return location;
}

void PackWriter::close_pack() {
  format::PackEntry& entry = entries_[open_pack_->id];
  *entry.mutable_pack() = open_pack_->id.encode();
  entry.set_size_bytes(open_pack_->size_bytes);
  entry.set_content_bytes(open_pack_->content_bytes);
  uploading_packs_.insert(open_pack_->id);
  uploads_.spawn(upload_pack(*std::exchange(open_pack_, std::nullopt)));
}

Task<> PackWriter::upload_pack(OpenPack pack) {
  const std::string key = pack.id.get_key();
  const Buffer bytes = co_await run_in_worker(std::bind_front(
      encrypt_pack, derive_key(repository_.get_master_key(), key), std::move(pack.frames)));
  format::PackEntry& entry = entries_.at(pack.id);
  while (true) {
    const PutOptions options{.lock_end_time =
                                 compute_lock_end_time(state_.header.settings(),
                                                       repository_.get_clock().get_median_time())};
    // A failed attempt may have created a version too, so the first lock counts.
    if (options.lock_end_time && entry.lock_end_time_ns() == 0)
      entry.set_lock_end_time_ns(get_time_ns(*options.lock_end_time));
    const Status status =
        (co_await repository_.get_bucket().put_object(key, bytes, options)).status();
    upload_status_ = status;
    if (status.ok()) break;
    last_error_ = status;
    ++error_count_;
    has_upload_ended_.notify_all();
    co_await sleep_for(upload_retry_delay);
  }
  get_counter("varve_backup_uploaded_bytes_total", "The size of the packs that were uploaded.")
      .Increment(static_cast<double>(bytes.size()));
  uploading_packs_.erase(pack.id);
  has_upload_ended_.notify_all();
}

Task<Status> PackWriter::flush_packs(PackSet packs) {
  if (open_pack_ && packs.contains(open_pack_->id)) close_pack();
  if (!is_rule_enforced("backup.packs_precede_manifest")) co_return Status();
  const uint64_t former_error_count = error_count_;
  while (std::ranges::any_of(uploading_packs_, [&](PackId id) { return packs.contains(id); })) {
    if (error_count_ != former_error_count) co_return last_error_;
    co_await has_upload_ended_.wait();
  }
  co_return Status();
}

PackSet PackWriter::forget_packs(PackSet used_packs) {
  if (!is_rule_enforced("backup.index_clears_deduplication")) return used_packs;
  known_blocks_.clear();
  known_frames_.clear();
  if (open_pack_) used_packs.insert(open_pack_->id);
  std::erase_if(entries_, [&](const auto& entry) {
    return !used_packs.contains(entry.first) && !uploading_packs_.contains(entry.first);
  });
  return used_packs;
}

}  // namespace varve::backup
