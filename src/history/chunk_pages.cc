#include "history/chunk_pages.h"

namespace varve::history {

namespace {

bool continues_write(const HistoryEntry& previous, const HistoryEntry& entry) {
  return previous.operation == Operation::write && entry.operation == Operation::write &&
         entry.offset == previous.offset + previous.length;
}

// Returns the length of the first page of hashes, whose mean is twice min_count.
size_t find_page_end(std::span<const Hash> hashes, size_t min_count, size_t max_count) {
  const size_t end_index = std::min(hashes.size(), max_count);
  for (size_t count = min_count; count < end_index; ++count) {
    if (hashes[count - 1].get_word(3) % min_count == 0) return count;
  }
  return end_index;
}

}  // namespace

std::vector<PagedRange> write_chunk_pages(const HistoryContext& context,
                                          std::span<const HistoryEntry> entries,
                                          size_t min_hash_count, store::ObjectWriter& writer) {
  const size_t max_hash_count = context.get_geometry().hashes_per_page;
  const store::ObjectStore& store = context.get_store();
  std::vector<PagedRange> ranges;
  std::vector<Hash> run;  // Of sequential writes.
  size_t run_end_index = 0;
  for (size_t entry_index = 0; entry_index < entries.size(); ++entry_index) {
    const HistoryEntry& entry = entries[entry_index];
    run.insert(run.end(), entry.block_hashes.begin(), entry.block_hashes.end());
    run_end_index += entry.block_hashes.size();
    if (entry_index + 1 < entries.size() && continues_write(entry, entries[entry_index + 1]))
      continue;
    for (std::span<const Hash> rest = run; rest.size() >= min_hash_count;) {
      const std::span<const Hash> page =
          rest.first(find_page_end(rest, min_hash_count, max_hash_count));
      if (store.is_recent_duplicate(page.front()) || store.is_recent_duplicate(page.back())) {
        ranges.push_back({run_end_index - rest.size(), page.size(),
                          writer.add_object(Buffer::copy_from(std::as_bytes(page)))});
      }
      rest = rest.subspan(page.size());
    }
    run.clear();
  }
  return ranges;
}

}  // namespace varve::history
