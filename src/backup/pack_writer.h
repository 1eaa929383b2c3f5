#pragma once

#include <absl/container/flat_hash_map.h>

#include "backup/repository.h"
#include "runtime/task_group.h"

namespace varve::backup {

struct PackWriterOptions {
  // Returns the options with which writer_count writers in one process take the memory of one.
  static PackWriterOptions share_memory(size_t writer_count);

  uint64_t max_pack_size = 64 * mebibyte;
  size_t max_uploading_pack_count = 6;
  size_t max_deduplicated_block_count = 1'800'000;  // 90 MB.
  size_t max_batch_count = 32;                      // Each reads up to 5 MiB from the source.
};

// Appends the frames of all disks to one pack, and uploads each pack until that succeeds. Callers
// wait while too many packs are uploading. A function adds a pack to used_packs in the step in
// which it selects that pack. Thread: one event loop.
class PackWriter {
 public:
  PackWriter(Repository& repository, const BackupState& state, PackWriterOptions options)
      : repository_(repository), state_(state), options_(options) {}

  // Each of buffers consists of whole blocks. Returns the location of each block.
  Task<std::vector<BlockLocation>> store_blocks(BufferChain buffers, PackSet& used_packs);
  Task<FrameLocation> store_page(const format::MapPage& page, PackSet& used_packs);

  // Waits until packs are in the bucket. Returns the error of any upload that fails meanwhile.
  Task<Status> flush_packs(PackSet packs);
  // The outcome of the latest attempt to upload a pack.
  const Status& get_upload_status() const { return upload_status_; }
  format::PackEntry get_entry(const PackId& id) const { return entries_.at(id); }

  // Forgets all blocks, and all packs but used_packs. Returns the existing packs that later results
  // can refer to.
  PackSet forget_packs(PackSet used_packs);

 private:
  struct OpenPack {
    PackId id;
    std::vector<Buffer> frames;  // Compressed.
    uint64_t size_bytes = 0;
    uint64_t content_bytes = 0;
  };
  struct KnownBlock {
    uint32_t frame_index = 0;  // In known_frames_.
    uint32_t block_index = 0;
  };

  Task<FrameLocation> append_frame(Buffer compressed, uint64_t content_bytes, PackSet& used_packs);
  void remember_blocks(FrameLocation frame, std::span<const Hash> hashes);
  void close_pack();
  Task<> upload_pack(OpenPack pack);

  Repository& repository_;
  const BackupState& state_;
  PackWriterOptions options_;
  std::optional<OpenPack> open_pack_;
  PackSet uploading_packs_;
  std::map<PackId, format::PackEntry> entries_;  // Of the closed packs.
  absl::flat_hash_map<Hash, KnownBlock> known_blocks_;
  std::vector<FrameLocation> known_frames_;
  Status upload_status_;
  Status last_error_;
  uint64_t error_count_ = 0;
  Condition has_upload_ended_;
  TaskGroup uploads_;
};

}  // namespace varve::backup
