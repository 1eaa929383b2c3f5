#pragma once

#include "store/index/run_reader.h"

namespace varve::store {

// Returns the longest prefix of range that has about page_count pages of each run at most.
KeyRange limit_key_range(const RunReaders& runs, KeyRange range, uint32_t page_count);

// Reads consecutive parts of a range of keys from fixed runs. It reads ahead, so that many small
// parts read and verify each page about once, in large requests. Thread: any one event loop.
class RunScanner {
 public:
  // read_ahead_page_count is the least that is read of a run at a time, within range.
  RunScanner(RunReaders runs, KeyRange range, uint32_t read_ahead_page_count)
      : runs_(std::move(runs)),
        range_(range),
        read_ahead_page_count_(read_ahead_page_count),
        buffers_(runs_.size()) {}

  // Appends the entries of part, live or not, to entries.
  Task<Status> read_entries(KeyRange part, std::vector<IndexEntry>& entries);

 private:
  struct RunBuffer {
    PageRange pages;
    std::vector<IndexEntry> entries;
  };

  const RunReaders runs_;
  const KeyRange range_;
  const uint32_t read_ahead_page_count_;
  std::vector<RunBuffer> buffers_;
};

}  // namespace varve::store
