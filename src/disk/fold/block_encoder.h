#pragma once

#include "store/object_store.h"

// Brings a guest's blocks into the form in which they are stored. Thread: any.
namespace varve::disk {

// The bytes of each block are its contents or, if they are fewer than block_size, its encoding. A
// hash that is not zero is correct, and its block is as compressed as it can be. This sets all
// other fields, except that an all-zero block keeps its zero hash.
void encode_blocks(std::span<store::EncodedObject> blocks);

// Returns the hashes of the blocks of payload, which the log has just compressed, so that its fold
// need not decompress them. Returns none if they are too few to fill the hash function's lanes.
Buffer hash_logged_blocks(ByteSpan payload);

}  // namespace varve::disk
