#pragma once

#include "store/object_store.h"
#include "store/placement/partition_table.h"

namespace varve::store {

// The bytes of a stripe: see docs/formats/stripes.md. Each data fragment begins with the manifest
// of its own blocks, so a manifest is coded like the blocks and survives whenever they do. These
// functions perform no I/O and accept arbitrary input.

struct ManifestEntry {
  Hash hash;
  FragmentRange locator;
};

struct EncodedStripe {
  std::vector<EncodedObject> fragments;  // Records, by FragmentIndex.
  std::vector<FragmentRange> locators;   // One per block.
};

// Returns the fewest consecutive parts of blocks, of similar sizes, that each fit one stripe.
std::vector<std::span<const EncodedObject>> split_into_stripes(
    std::span<const EncodedObject> blocks, StripeCode code);
// blocks is an element of split_into_stripes.
EncodedStripe encode_stripe(StripeId id, StripeCode code, std::span<const EncodedObject> blocks);

// Overwrites the trailer of fragment, which the erasure code does not cover.
EncodedObject create_fragment_record(const FragmentId& id, Buffer fragment);

// Returns how many bytes parse_manifest needs, given the first bytes of a data fragment.
size_t get_manifest_size(ByteSpan bytes);
// Reading this much of a full fragment yields its manifest, unless blocks compress very well.
inline constexpr uint32_t typical_manifest_size = 20 * kibibyte;
// Returns kDataLoss unless bytes begins with the intact manifest of id.
Result<std::vector<ManifestEntry>> parse_manifest(const FragmentId& id, ByteSpan bytes);

// Returns an unverified block without a checksum, which is empty if it exceeds bytes.
EncodedObject slice_block(const Hash& hash, const Buffer& bytes, uint32_t offset, uint32_t size);
// Returns blocks with their checksums, or kDataLoss if one does not have its hash.
Result<std::vector<EncodedObject>> verify_blocks(std::vector<EncodedObject> blocks);
// Returns the blocks of entries, which share fragment, or kDataLoss if one does not have its hash.
Result<std::vector<EncodedObject>> extract_blocks(const Buffer& fragment,
                                                  std::span<const ManifestEntry> entries);
// Checks the manifest and the hash of every block.
Status verify_data_fragment(const FragmentId& id, const Buffer& fragment);

// Reads the manifest of id by read_range, which is called as Task<Result<Buffer>>(FragmentRange).
template <typename Function>
Task<Result<std::vector<ManifestEntry>>> read_manifest(FragmentId id, Function read_range) {
  FragmentRange range{id, 0, typical_manifest_size};
  VARVE_CO_ASSIGN_OR_RETURN(Buffer bytes, co_await read_range(range));
  range.size = std::min(get_manifest_size(bytes), max_object_size);
  if (range.size > bytes.size()) {
    VARVE_CO_ASSIGN_OR_RETURN(bytes, co_await read_range(range));
  }
  co_return parse_manifest(id, bytes);
}

}  // namespace varve::store
