#pragma once

#include "store/object_store.h"

namespace varve::store {

// Returns the expected value of object.checksum.
uint32_t compute_object_checksum(const EncodedObject& object);
// Returns the record that stores contents, uncompressed, under key.
EncodedObject create_record(const Hash& key, Buffer contents = {});

// Returns the contents of each object, or kDataLoss for one that does not decompress or whose
// contents do not have its hash. Uncompressed contents share object.bytes. Thread: any.
std::vector<Result<Buffer>> decode_objects(std::span<const EncodedObject> objects);
// Like decode_objects, for blocks that are not cached. The decompressed ones share one allocation,
// and a damaged one yields an empty Buffer. Thread: any.
std::vector<Buffer> decode_blocks(std::span<const EncodedObject> blocks);
// Returns whether the contents of each object have its hash, and each fragment its trailer. A
// locator has neither, and no data of a guest. Thread: any.
std::vector<bool> verify_hashes(std::span<const EncodedObject> objects);

}  // namespace varve::store
