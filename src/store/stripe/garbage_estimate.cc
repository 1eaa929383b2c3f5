#include "store/stripe/garbage_estimate.h"

#include <algorithm>

namespace varve::store {

namespace {

// Finding a block's copies reads an index page, and few stripes have duplicates. So the rest of a
// sample is looked up only if there is a duplicate among this many of its blocks.
size_t get_initial_lookup_count(const StripeSample& sample) {
  constexpr size_t blocks_per_lookup = 256, min_count = 4, max_count = 16;
  return std::clamp(sample.block_count / blocks_per_lookup, min_count, max_count);
}

struct SampledBlock {
  size_t sample_index = 0;
  size_t entry_index = 0;
  const ManifestEntry* entry = nullptr;
  bool is_live = false;
  bool is_duplicate = false;
};

}  // namespace

std::vector<ManifestEntry> sample_manifest(std::span<const ManifestEntry> manifest, size_t count,
                                           Runtime& runtime) {
  std::vector<ManifestEntry> entries;
  const size_t stride = std::max<size_t>(manifest.size() / count, 1);
  for (size_t index = 0; index + stride <= manifest.size(); index += stride) {
    entries.push_back(manifest[index + runtime.get_random() % stride]);
    std::swap(entries.back(), entries[runtime.get_random() % entries.size()]);
  }
  return entries;
}

Task<std::vector<GarbageEstimate>> estimate_garbage(std::span<const StripeSample> samples,
                                                    const LiveBlockFinder& find_live_blocks,
                                                    FragmentClient& fragments,
                                                    FragmentClient::Request request) {
  std::vector<SampledBlock> blocks;
  std::vector<Hash> hashes;
  for (size_t sample_index = 0; sample_index < samples.size(); ++sample_index) {
    for (size_t entry_index = 0; const ManifestEntry& entry : samples[sample_index].entries) {
      blocks.push_back({sample_index, entry_index++, &entry});
      hashes.push_back(entry.hash);
    }
  }
  const std::vector<bool> is_marked = co_await find_live_blocks(std::move(hashes));
  for (size_t index = 0; index < blocks.size(); ++index) blocks[index].is_live = is_marked[index];

  std::vector<bool> has_duplicate(samples.size());
  const auto look_up_copies = [&](std::span<SampledBlock> selection) -> Task<> {
    std::vector<Hash> selected_hashes;
    for (const SampledBlock& block : selection) selected_hashes.push_back(block.entry->hash);
    const auto copies =
        co_await fragments.find_copies(request, find_copies_method, selected_hashes);
    for (size_t index = 0; index < selection.size(); ++index) {
      SampledBlock& block = selection[index];
      const auto& locators = copies[index].locators;
      block.is_duplicate = copies[index].has_object ||
                           (!locators.empty() && locators.front() != block.entry->locator);
      if (block.is_duplicate) has_duplicate[block.sample_index] = true;
      // A block that was put during this epoch is unmarked, but the sweep has kept its locator.
      block.is_live |= samples[block.sample_index].is_used && !locators.empty();
    }
  };
  const auto deferred =
      std::partition(blocks.begin(), blocks.end(), [&](const SampledBlock& block) {
        const StripeSample& sample = samples[block.sample_index];
        return block.entry_index < get_initial_lookup_count(sample) ||
               (!block.is_live && sample.is_used);
      });
  co_await look_up_copies({blocks.begin(), deferred});
  const auto skipped = std::partition(deferred, blocks.end(), [&](const SampledBlock& block) {
    return has_duplicate[block.sample_index];
  });
  co_await look_up_copies({deferred, skipped});

  struct ByteCounts {
    double total = 0, dead = 0, duplicate = 0;
  };
  std::vector<ByteCounts> byte_counts(samples.size());
  for (const SampledBlock& block : blocks) {
    ByteCounts& counts = byte_counts[block.sample_index];
    counts.total += block.entry->locator.size;
    if (!block.is_live || block.is_duplicate)
      (block.is_live ? counts.duplicate : counts.dead) += block.entry->locator.size;
  }
  std::vector<GarbageEstimate> estimates;
  estimates.reserve(samples.size());
  for (const auto& [total, dead, duplicate] : byte_counts) {
    // The two ratios of a stripe without a unique live block add up to exactly one.
    const double dead_ratio = total == 0 ? 1 : dead / total;
    estimates.push_back(
        {dead_ratio, dead + duplicate == total ? 1 - dead_ratio : duplicate / total});
  }
  co_return estimates;
}

}  // namespace varve::store
