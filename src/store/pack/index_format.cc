#include "store/pack/index_format.h"

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/units.h"

namespace varve::store {

namespace {

struct PageHeader {
  uint32_t checksum;  // Of the rest of the page.
  RunId run_id;
  uint32_t page_index;
  uint32_t entry_count;
};
static_assert(sizeof(PageHeader) + entries_per_index_page * sizeof(IndexEntry) == index_page_size);

uint32_t compute_page_checksum(ChecksumKey key, ByteSpan page) {
  return compute_run_checksum(key,
                              page.first(index_page_size).subspan(sizeof(PageHeader::checksum)));
}

bool precedes(const IndexEntry& left, const IndexEntry& right) {
  if (left.hash.get_word(0) != right.hash.get_word(0)) {
    return get_sort_key(left.hash) < get_sort_key(right.hash);
  }
  return std::tie(left.hash, right.location) < std::tie(right.hash, left.location);
}

}  // namespace

// Hashes are uniform, so a counting sort by their leading bits leaves few entries out of order.
void sort_entries(std::vector<IndexEntry>& entries) {
  if (entries.size() < 2) return;
  uint64_t min_key = UINT64_MAX, max_key = 0;
  for (const IndexEntry& entry : entries) {
    min_key = std::min(min_key, get_sort_key(entry.hash));
    max_key = std::max(max_key, get_sort_key(entry.hash));
  }
  // There are up to eight buckets per entry.
  const int shift =
      std::max<int>(std::bit_width(max_key - min_key) - std::bit_width(entries.size()) - 2, 0);
  const auto get_bucket = [&](const IndexEntry& entry) {
    return (get_sort_key(entry.hash) - min_key) >> shift;
  };
  std::vector<uint32_t> positions(((max_key - min_key) >> shift) + 1);
  for (const IndexEntry& entry : entries) ++positions[get_bucket(entry)];
  std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), uint32_t{0});
  const std::vector<IndexEntry> unsorted_entries = entries;
  for (const IndexEntry& entry : unsorted_entries) entries[positions[get_bucket(entry)]++] = entry;
  for (auto entry = entries.begin() + 1; entry < entries.end(); ++entry) {
    if (!precedes(*entry, *(entry - 1))) continue;
    const uint64_t bucket = get_bucket(*entry);
    const auto end = entries.begin() + positions[bucket];
    std::sort(entries.begin() + (bucket == 0 ? 0 : positions[bucket - 1]), end, precedes);
    entry = end - 1;
  }
}

size_t find_lower_bound(std::span<const uint64_t> sorted_keys, uint64_t key) {
  if (sorted_keys.empty() || key <= sorted_keys.front()) return 0;
  if (key > sorted_keys.back()) return sorted_keys.size();
  const auto last_index = static_cast<double>(sorted_keys.size() - 1);
  const double indexes_per_key =
      last_index / static_cast<double>(sorted_keys.back() - sorted_keys.front());
  size_t index = 0;
  for (int step = 0; step < 2; ++step) {
    const double distance = static_cast<double>(key) - static_cast<double>(sorted_keys[index]);
    index = static_cast<size_t>(
        std::clamp(static_cast<double>(index) + distance * indexes_per_key, 0.0, last_index));
  }
  // The keys of fragments are not uniform, so the estimate can be far off.
  size_t first = index, last = index;
  for (size_t width = 1; sorted_keys[first] >= key; width *= 2) {
    last = std::exchange(first, subtract_saturating(first, width));
  }
  for (size_t width = 1; sorted_keys[last] < key; width *= 2) {
    first = std::exchange(last, std::min(last + width, sorted_keys.size() - 1));
  }
  return std::lower_bound(&sorted_keys[first], &sorted_keys[last], key) - sorted_keys.data();
}

uint32_t compute_run_checksum(ChecksumKey key, ByteSpan bytes, uint32_t preceding_checksum) {
  if (key == ChecksumKey{}) return compute_crc32c(bytes, preceding_checksum);
  return compute_keyed_checksum(key, bytes, preceding_checksum);
}

void encode_index_page(RunId run_id, ChecksumKey key, uint32_t page_index,
                       std::span<const IndexEntry> entries, MutableByteSpan page) {
  const PageHeader header{0, run_id, page_index, static_cast<uint32_t>(entries.size())};
  std::byte* const body = copy_bytes(get_object_bytes(header), page.data());
  std::fill(copy_bytes(std::as_bytes(entries), body), page.data() + page.size(), std::byte{0});
  const uint32_t checksum = compute_page_checksum(key, page);
  std::ranges::copy(get_object_bytes(checksum), page.begin());
}

Status decode_index_page(RunId run_id, ChecksumKey key, uint32_t page_index, ByteSpan bytes,
                         std::vector<IndexEntry>& entries) {
  ByteReader reader(bytes);
  const auto header = reader.read<PageHeader>();
  if (bytes.size() < index_page_size || header.checksum != compute_page_checksum(key, bytes) ||
      header.run_id != run_id || header.page_index != page_index || header.entry_count == 0 ||
      header.entry_count > entries_per_index_page) {
    return make_error(StatusCode::kDataLoss, "page_index={} of run_id={} is damaged", page_index,
                      run_id);
  }
  entries.resize(entries.size() + header.entry_count);
  const auto destination = std::as_writable_bytes(std::span(entries).last(header.entry_count));
  copy_bytes(reader.read_bytes(destination.size()), destination.data());
  return {};
}

Buffer encode_manifest(const Manifest& manifest) {
  ByteWriter writer;
  writer.write(manifest.shard_count);
  writer.write(manifest.first_unindexed_pack);
  for (const RunInfo& run : manifest.runs) writer.write(run);
  return writer.to_buffer();
}

Result<Manifest> decode_manifest(ByteSpan payload) {
  ByteReader reader(payload);
  Manifest manifest{.shard_count = reader.read<uint32_t>(),
                    .first_unindexed_pack = reader.read<PackId>()};
  while (reader.get_remaining_size() > 0) manifest.runs.push_back(reader.read<RunInfo>());
  const auto is_valid_run = [&](const RunInfo& run) {
    return run.shard_index < manifest.shard_count && run.page_count > 0 &&
           run.filter_key_count <= uint64_t{UINT32_MAX} * 16;
  };
  if (!reader.is_valid() || !std::ranges::all_of(manifest.runs, is_valid_run)) {
    return make_error(StatusCode::kDataLoss, "manifest of size={} is malformed", payload.size());
  }
  return manifest;
}

}  // namespace varve::store
