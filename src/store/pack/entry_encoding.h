#pragma once

#include "store/pack/pack_format.h"

// The entries of an extent of version 2, in which a locator omits its stripe id if the previous
// entry has the same one. See docs/formats/store.md.

namespace varve::store {

inline constexpr size_t min_encoded_entry_size = 21;

size_t compute_encoded_size(std::span<const PackEntry> entries);
// Writes compute_encoded_size(entries) bytes, and returns their end.
std::byte* encode_entries(std::span<const PackEntry> entries, std::byte* destination);
// Fills entries, or invalidates reader.
void decode_entries(ByteReader& reader, std::span<PackEntry> entries);

}  // namespace varve::store
