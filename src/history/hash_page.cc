#include "history/hash_page.h"

#include <numeric>

#include "store/object_store.h"

namespace varve::history {

namespace {

using Hints = std::span<const store::LocationHint>;

constexpr size_t min_encoded_run_size = 8;

// Returns the parts of hints that are adjacent in one fragment, and long enough to be stored.
std::vector<Hints> find_runs(Hints hints) {
  std::vector<Hints> runs;
  for (size_t length = 0; !hints.empty(); hints = hints.subspan(length)) {
    for (length = 1; length < hints.size(); ++length) {
      const store::LocationHint &previous = hints[length - 1], &next = hints[length];
      if (previous.size == 0 || next.size == 0 || next.fragment_id != previous.fragment_id ||
          next.offset != previous.offset + previous.size) {
        break;
      }
    }
    if (length >= HashPage::min_run_length) runs.push_back(hints.first(length));
  }
  return runs;
}

// Invalidates reader and returns min_value unless the next integer is within the inclusive range.
uint64_t read_bounded_varint(ByteReader& reader, uint64_t min_value, uint64_t max_value) {
  const uint64_t value = reader.read_varint();
  if (value >= min_value && value <= max_value) return value;
  reader.invalidate();
  return min_value;
}

}  // namespace

Buffer HashPage::encode(std::span<const Hash> page_hashes, Hints hints) {
  const std::vector<Hints> runs = find_runs(hints);
  if (runs.empty()) return Buffer::copy_from(std::as_bytes(page_hashes));
  ByteWriter writer = start_object(ObjectKind::hinted_hash_page);
  writer.write_varint(page_hashes.size());
  writer.write_bytes(std::as_bytes(page_hashes));
  writer.write_varint(runs.size());
  const store::LocationHint* previous_end = hints.data();
  for (const Hints run : runs) {
    writer.write_varint(run.data() - std::exchange(previous_end, run.data() + run.size()));
    writer.write_varint(run.size());
    const auto& [stripe_id, fragment_index] = run.front().fragment_id;
    writer.write_varint(stripe_id.unix_time);
    writer.write_varint(stripe_id.nonce);
    writer.write_varint(stripe_id.group_index);
    writer.write_varint(fragment_index);
    writer.write_varint(run.front().offset);
    for (const store::LocationHint& hint : run) writer.write_varint(hint.size);
  }
  if (writer.size() % sizeof(Hash) == 0) writer.write(uint8_t{0});
  return writer.to_buffer();
}

Result<HashPage> HashPage::decode(ByteSpan bytes) {
  HashPage page;
  if (!bytes.empty() && bytes.size() % sizeof(Hash) == 0) {
    page.read_hashes(bytes);
    return page;
  }
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(ObjectKind::hinted_hash_page, bytes));
  page.read_hashes(reader.read_bytes(read_list_length(reader, sizeof(Hash)) * sizeof(Hash)));
  page.read_runs(reader);
  const bool is_padded = bytes.size() % sizeof(Hash) == 1 && reader.get_remaining_size() == 1;
  if (!page.has_hints() || (is_padded && reader.read<uint8_t>() != 0)) reader.invalidate();
  VARVE_RETURN_IF_ERROR(finish_object(ObjectKind::hinted_hash_page, reader));
  return page;
}

void HashPage::read_hashes(ByteSpan bytes) {
  hashes.resize(bytes.size() / sizeof(Hash));
  copy_bytes(bytes, std::as_writable_bytes(std::span(hashes)).data());
}

void HashPage::read_runs(ByteReader& reader) {
  runs_.resize(read_list_length(reader, min_encoded_run_size));
  stored_sizes_.resize(hashes.size());
  uint32_t index = 0;
  for (Run& run : runs_) {
    run.first_index = index + read_bounded_varint(reader, 0, hashes.size() - index);
    run.end_index =
        run.first_index + read_bounded_varint(reader, 1, hashes.size() - run.first_index);
    store::StripeId& stripe_id = run.fragment_id.stripe_id;
    stripe_id.unix_time = read_bounded_varint(reader, 0, UINT32_MAX);
    stripe_id.nonce = read_bounded_varint(reader, 0, store::StripeId::nonce_mask);
    stripe_id.group_index = read_bounded_varint(reader, 0, store::max_stripe_group_count - 1);
    run.fragment_id.index = read_bounded_varint(reader, 0, UINT8_MAX);
    run.offset = read_bounded_varint(reader, 0, store::max_object_size - 1);
    if (!reader.is_valid()) return;
    for (index = run.first_index; index < run.end_index; ++index) {
      stored_sizes_[index] = read_bounded_varint(reader, 1, block_size);
    }
  }
}

store::LocationHint HashPage::get_hint(size_t index) const {
  const auto run = std::ranges::upper_bound(runs_, index, {}, &Run::end_index);
  if (run == runs_.end() || index < run->first_index) return {};
  const auto earlier_sizes =
      std::span(stored_sizes_).subspan(run->first_index, index - run->first_index);
  return {run->fragment_id,
          std::accumulate(earlier_sizes.begin(), earlier_sizes.end(), run->offset),
          stored_sizes_[index]};
}

}  // namespace varve::history
