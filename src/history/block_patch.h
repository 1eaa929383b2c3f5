#pragma once

#include <memory>

#include "base/ids.h"
#include "store/object_store.h"

// A partial write keeps its bytes in its chunk. The block version that results is not stored; block
// maps name it by a patch id in place of a hash, until a checkpoint stores it as a whole block.
namespace varve {

// Patch ids of one disk ascend with sequence and block, and equal no SHA-256 that can be found.
Hash make_patch_id(SequenceNumber sequence, uint64_t block);
bool is_patch_id(const Hash& hash);

struct BlockPatch {
  Hash id;
  Hash base;  // The previous version: a hash, or the id of a patch of the same overlay.
  uint16_t offset = 0;
  Buffer bytes;
};

// The patches of an overlay: one non-empty list per chunk, all in ascending order of id.
using PatchLists = std::vector<std::shared_ptr<const std::vector<BlockPatch>>>;

// Like ObjectStore::get_many, but hashes may include the ids of patch_lists.
Task<Result<std::vector<Buffer>>> read_blocks(ObjectStore& store, const PatchLists& patch_lists,
                                              std::vector<Hash> hashes, CachePolicy cache_policy);

}  // namespace varve
