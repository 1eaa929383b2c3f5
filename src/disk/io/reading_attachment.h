#pragma once

#include "disk/io/range_reader.h"
#include "disk/state/server_context.h"

namespace varve::disk {

// The read side that all attachments share: range checks, retries and read-ahead.
class ReadingAttachment : public exports::Attachment {
 public:
  const exports::ExportInfo& get_info() const final { return info_; }
  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) final {
    return start_read(offset, length, nullptr);
  }
  Task<Result<BufferChain>> read_with_retry_wait(uint64_t offset, uint32_t length,
                                                 const RetryWait& wait_for_retry) final {
    return start_read(offset, length, &wait_for_retry);
  }
  // Serves only ranges of an immutable state within one block; longer ones amortize the coroutines
  // of read.
  std::optional<Buffer> try_read_cached(uint64_t offset, uint32_t length) final;
  // A client that walks a fragmented disk one extent at a time soon gets short holes as data.
  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(
      uint64_t offset, uint64_t length, size_t max_extent_count) override;
  Task<Status> prefetch(uint64_t offset, uint64_t length) final;

 protected:
  ReadingAttachment(ServerContext& context, exports::ExportInfo info);

  Status check_range(uint64_t offset, uint64_t length) const;
  store::ObjectStore& get_store() const { return store_; }
  bool is_overtaking_busy_readers() const { return reader_.is_overtaking(); }
  // The patches have their bytes.
  Task<Result<BufferChain>> read_with_patches(ByteRange range, std::vector<Patch> patches) {
    return read_range(store_, get_block_map(), reader_, read_ahead_, range, std::move(patches));
  }

  virtual const history::BlockMap& get_block_map() const = 0;
  virtual Status check_is_not_revoked() const { return {}; }
  // Not ok once the connection must close.
  virtual Status get_close_reason() const = 0;
  // True if a look-up in the block map may be served at once.
  virtual bool is_immutable() const = 0;
  // One attempt each.
  virtual Task<Result<BufferChain>> try_read(ByteRange range) = 0;
  virtual Task<Result<std::vector<exports::AllocationExtent>>> try_get_allocation(
      ByteRange range, size_t max_extent_count) = 0;

 private:
  // In these, wait_for_retry may be null.
  template <typename T, typename... Arguments>
  Task<Result<T>> retry_request(Task<Result<T>> (ReadingAttachment::*attempt)(ByteRange,
                                                                              Arguments...),
                                uint64_t offset, uint64_t length, const RetryWait* wait_for_retry,
                                Arguments... arguments);
  Task<Result<BufferChain>> start_read(uint64_t offset, uint32_t length,
                                       const RetryWait* wait_for_retry);
  Task<Result<BufferChain>> read_after_read_ahead(uint64_t offset, uint32_t length,
                                                  const RetryWait* wait_for_retry);

  store::ObjectStore& store_;
  exports::ExportInfo info_;
  uint64_t short_hole_count_ = 0;  // In the replies to requests for one extent.
  ReadQueue::Reader reader_;
  ReadAhead read_ahead_{store_, reader_};
};

}  // namespace varve::disk
