#include "history/block_patch.h"

#include <algorithm>

namespace varve {

namespace {

constexpr size_t zero_prefix_size = 16;

const BlockPatch* find_patch(const PatchLists& patch_lists, const Hash& id) {
  const auto list = std::ranges::lower_bound(patch_lists, id, {},
                                             [](const auto& list) { return list->back().id; });
  if (list == patch_lists.end()) return nullptr;
  const auto patch = std::ranges::lower_bound(**list, id, {}, &BlockPatch::id);
  return patch->id == id ? &*patch : nullptr;
}

}  // namespace

Hash make_patch_id(SequenceNumber sequence, uint64_t block) {
  const uint64_t words[] = {__builtin_bswap64(get_value(sequence)), __builtin_bswap64(block)};
  Hash id;
  std::memcpy(id.bytes.data() + zero_prefix_size, words, sizeof(words));
  return id;
}

bool is_patch_id(const Hash& hash) {
  return hash.get_word(0) == 0 && hash.get_word(1) == 0 && !hash.is_zero();
}

Task<Result<std::vector<Buffer>>> read_blocks(ObjectStore& store, const PatchLists& patch_lists,
                                              std::vector<Hash> hashes, CachePolicy cache_policy) {
  // The index of a block and one of its patches, newest first.
  std::vector<std::pair<size_t, const BlockPatch*>> steps;
  for (size_t index = 0; index < hashes.size(); ++index) {
    while (is_patch_id(hashes[index])) {
      const BlockPatch* patch = find_patch(patch_lists, hashes[index]);
      if (patch == nullptr || (is_patch_id(patch->base) && patch->base >= patch->id)) {
        co_return make_error(StatusCode::kDataLoss, "the overlay has no valid patch with id={}",
                             format_hash(hashes[index]));
      }
      steps.emplace_back(index, patch);
      hashes[index] = patch->base;
    }
  }
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> blocks,
                            co_await store.get_many(std::move(hashes), cache_policy));
  std::ranges::reverse(steps);
  size_t copied_index = blocks.size();
  for (const auto& [index, patch] : steps) {
    if (std::exchange(copied_index, index) != index)
      blocks[index] = Buffer::copy_from(blocks[index]);
    copy_bytes(patch->bytes, blocks[index].data() + patch->offset);
  }
  co_return blocks;
}

}  // namespace varve
