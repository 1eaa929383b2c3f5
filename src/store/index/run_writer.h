#pragma once

#include "store/index/run_reader.h"

namespace varve::store {

// The pages that a merge reads or writes at a time; processing them takes about 200 microseconds.
inline constexpr uint32_t index_transfer_page_count = 64;

struct WrittenRun {
  RunInfo info;  // page_count is zero if the run has no entry.
  RunSummary summary{};
  std::vector<BloomFilter> filters{};  // Of the first segments.
};

// Writes a new run. After an error the caller removes the file. Thread: any one event loop.
class RunWriter {
 public:
  struct Options {
    RunInfo info;  // Without page_count and summary_checksum. filter_key_count bounds the entries.
    StoreId index_key{};
    std::string path;
    uint64_t max_io_size = 0;
    uint64_t max_kept_filter_bytes = 0;
  };

  explicit RunWriter(Options options) : options_(std::move(options)), run_{options_.info} {}

  Task<Status> create_file();
  // Entries come in sort key order.
  void add_entry(const IndexEntry& entry) { entries_.push_back(entry); }
  void add_entries(std::span<const IndexEntry> entries) {
    entries_.insert(entries_.end(), entries.begin(), entries.end());
  }
  bool is_buffer_full() const {
    return entries_.size() >= index_transfer_page_count * entries_per_index_page;
  }
  Task<Status> write_full_pages() { return write_pages(entries_.size() / entries_per_index_page); }
  // Syncs the file.
  Task<Result<WrittenRun>> finish();

 private:
  ChecksumKey get_checksum_key() const { return ChecksumKey{get_value(options_.index_key)}; }
  Task<Status> write_pages(size_t page_count);
  void add_page(std::span<const IndexEntry> entries, MutableByteSpan page);
  // Ends the segment that has the first of filter_keys_.
  Task<Status> write_filter();
  Task<Status> write_padded(uint64_t offset, ByteSpan bytes);

  const Options options_;
  WrittenRun run_;
  std::unique_ptr<File> file_;
  std::vector<IndexEntry> entries_;
  std::vector<uint64_t> filter_keys_;  // Of the pages that no filter covers yet.
  uint64_t filter_bytes_ = 0;
  uint64_t last_key_ = 0;
};

}  // namespace varve::store
