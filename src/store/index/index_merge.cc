#include "store/index/index_merge.h"

#include <algorithm>

namespace varve::store {

namespace {

constexpr size_t min_merge_run_count = 4;
constexpr size_t sort_slice_entry_count = 2048;

// Reads the live entries of one run from start to end.
class RunCursor {
 public:
  RunCursor(const RunReader& run, const PackTable& table) : run_(&run), table_(&table) {}

  bool is_buffer_empty() const { return position_ == entries_.size(); }
  uint64_t get_key() const { return get_sort_key(entries_[position_].hash); }
  const IndexEntry& take_entry() { return entries_[position_++]; }

  // Leaves the buffer empty only at the end of the run.
  Task<Status> fill_buffer() {
    while (is_buffer_empty() && next_page_ < run_->get_info().page_count) {
      const uint32_t end =
          std::min(run_->get_info().page_count, next_page_ + index_transfer_page_count);
      entries_.clear();
      VARVE_CO_RETURN_IF_ERROR(co_await run_->read_pages({next_page_, end}, entries_));
      table_->erase_deleted(entries_);
      next_page_ = end;
      position_ = 0;
    }
    co_return Status();
  }

 private:
  const RunReader* run_;
  const PackTable* table_;
  uint32_t next_page_ = 0;
  std::vector<IndexEntry> entries_;
  size_t position_ = 0;
};

// Moves entries to writer until its buffer is full or that of a cursor is empty.
void merge_buffers(std::vector<RunCursor>& cursors, RunWriter& writer) {
  while (!writer.is_buffer_full()) {
    RunCursor* lowest = &cursors.front();
    uint64_t lowest_key = UINT64_MAX;
    for (RunCursor& cursor : cursors) {
      const uint64_t key = cursor.get_key();
      lowest = key < lowest_key ? &cursor : lowest;
      lowest_key = std::min(key, lowest_key);
    }
    writer.add_entry(lowest->take_entry());
    if (lowest->is_buffer_empty()) return;
  }
}

}  // namespace

IndexRuns select_merge_inputs(IndexRuns runs) {
  const auto get_page_count = [](const auto& run) { return uint64_t{run->get_info().page_count}; };
  std::ranges::sort(runs, {}, get_page_count);
  size_t input_count = 0;
  uint64_t smaller_page_count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (index + 1 >= min_merge_run_count && 2 * get_page_count(runs[index]) <= smaller_page_count) {
      input_count = index + 1;
    }
    smaller_page_count += get_page_count(runs[index]);
  }
  runs.resize(input_count);
  return runs;
}

Task<Status> merge_runs(const RunReaders& runs, const PackTable& table, RunWriter& writer) {
  std::vector<RunCursor> cursors;
  for (const auto& run : runs) cursors.emplace_back(*run, table);
  while (true) {
    for (RunCursor& cursor : cursors) {
      if (cursor.is_buffer_empty()) VARVE_CO_RETURN_IF_ERROR(co_await cursor.fill_buffer());
    }
    std::erase_if(cursors, std::mem_fn(&RunCursor::is_buffer_empty));
    if (cursors.empty()) co_return Status();
    merge_buffers(cursors, writer);
    if (writer.is_buffer_full()) VARVE_CO_RETURN_IF_ERROR(co_await writer.write_full_pages());
  }
}

Task<Status> copy_memtable(const Memtable& memtable, KeyRange range, const PackTable& table,
                           RunWriter& writer) {
  std::vector<IndexEntry> entries;
  size_t slice_entry_count = 0;
  for (auto first = range.get_first_partition(); first <= range.get_last_partition();
       first += Memtable::partitions_per_bucket) {
    const PartitionIndex last =
        std::min(first + Memtable::partitions_per_bucket - 1, range.get_last_partition());
    entries.clear();
    memtable.append_entries(KeyRange::from_partitions(first, last), entries);
    slice_entry_count += entries.size();
    table.erase_deleted(entries);
    sort_entries(entries);
    writer.add_entries(entries);
    if (slice_entry_count < sort_slice_entry_count) continue;
    slice_entry_count = 0;
    co_await Scheduler::get_current().wait_for_next_iteration();
    if (writer.is_buffer_full()) VARVE_CO_RETURN_IF_ERROR(co_await writer.write_full_pages());
  }
  co_return Status();
}

}  // namespace varve::store
