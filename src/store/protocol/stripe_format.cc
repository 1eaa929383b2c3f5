#include "store/protocol/stripe_format.h"

#include <numeric>

#include "base/checksum.h"
#include "store/object_encoding.h"
#include "store/protocol/erasure_code.h"

namespace varve::store {

namespace {

struct ManifestHeader {
  uint64_t checksum = 0;        // Of the rest of the manifest.
  uint32_t magic = 0x54535256;  // "VRST"
  uint16_t version = 1;
  uint16_t block_count = 0;
};

struct StoredEntry {
  Hash hash;
  uint16_t size;
};
static_assert(sizeof(ManifestHeader) == 16 && sizeof(StoredEntry) == 34);

constexpr size_t fragment_overhead = sizeof(ManifestHeader) + fragment_trailer_size;
constexpr size_t max_block_cost = sizeof(StoredEntry) + block_size;

// The key makes the manifest of any other fragment invalid.
uint64_t compute_manifest_checksum(const FragmentId& id, ByteSpan manifest) {
  return compute_keyed_checksum(ChecksumKey{encode_fragment_key(id).get_word(1)},
                                manifest.subspan(sizeof(ManifestHeader::checksum)));
}

// Returns the bytes that blocks take in a fragment.
size_t compute_cost(std::span<const EncodedObject> blocks) {
  size_t cost = blocks.size() * sizeof(StoredEntry);
  for (const EncodedObject& block : blocks) cost += block.bytes.size();
  return cost;
}

// Each part costs less than its even share plus max_block_cost. The last ones may be empty.
std::vector<std::span<const EncodedObject>> split_evenly(std::span<const EncodedObject> blocks,
                                                         size_t part_count) {
  std::vector<std::span<const EncodedObject>> parts;
  for (size_t remaining_cost = compute_cost(blocks); parts.size() < part_count;) {
    const size_t target_cost = divide_rounding_up(remaining_cost, part_count - parts.size());
    size_t block_count = 0, cost = 0;
    while (cost < target_cost) cost += compute_cost(blocks.subspan(block_count++, 1));
    parts.push_back(std::exchange(blocks, blocks.subspan(block_count)).first(block_count));
    remaining_cost -= cost;
  }
  return parts;
}

Buffer encode_data_fragment(const FragmentId& id, std::span<const EncodedObject> blocks,
                            size_t fragment_size, std::vector<FragmentRange>& locators) {
  Buffer fragment = Buffer::allocate(fragment_size);
  const ManifestHeader header{.block_count = static_cast<uint16_t>(blocks.size())};
  std::byte* position = copy_bytes(get_object_bytes(header), fragment.data());
  for (const EncodedObject& block : blocks) {
    const StoredEntry entry{block.hash, static_cast<uint16_t>(block.bytes.size())};
    position = copy_bytes(get_object_bytes(entry), position);
  }
  const uint64_t checksum = compute_manifest_checksum(id, {fragment.data(), position});
  copy_bytes(get_object_bytes(checksum), fragment.data());
  for (const EncodedObject& block : blocks) {
    locators.push_back({id, static_cast<uint32_t>(position - fragment.data()),
                        static_cast<uint32_t>(block.bytes.size())});
    position = copy_bytes(block.bytes, position);
  }
  std::fill(position, fragment.end(), std::byte{0});
  return fragment;
}

}  // namespace

std::vector<std::span<const EncodedObject>> split_into_stripes(
    std::span<const EncodedObject> blocks, StripeCode code) {
  const size_t max_cost = code.data_count * (max_object_size - fragment_overhead - max_block_cost);
  const size_t cost = compute_cost(blocks);
  return split_evenly(blocks,
                      cost <= max_cost ? 1 : divide_rounding_up(cost, max_cost - max_block_cost));
}

EncodedStripe encode_stripe(StripeId id, StripeCode code, std::span<const EncodedObject> blocks) {
  const auto parts = split_evenly(blocks, code.data_count);
  size_t fragment_size = 0;
  for (const auto part : parts) {
    fragment_size = std::max(fragment_size, fragment_overhead + compute_cost(part));
  }
  VARVE_CHECK(fragment_size <= max_object_size, "fragment_size={} is too large", fragment_size);
  EncodedStripe stripe;
  stripe.locators.reserve(blocks.size());
  FragmentMap fragments;
  for (FragmentIndex index = 0; index < code.data_count; ++index) {
    fragments[index] =
        encode_data_fragment({id, index}, parts[index], fragment_size, stripe.locators);
  }
  std::vector<FragmentIndex> parity_indexes(code.parity_count);
  std::iota(parity_indexes.begin(), parity_indexes.end(), code.data_count);
  const std::vector<Buffer> parity = compute_fragments(code, fragments, parity_indexes).value();
  for (const FragmentIndex index : parity_indexes)
    fragments[index] = parity[index - code.data_count];
  for (auto& [index, bytes] : fragments) {
    stripe.fragments.push_back(create_fragment_record({id, index}, std::move(bytes)));
  }
  return stripe;
}

EncodedObject create_fragment_record(const FragmentId& id, Buffer fragment) {
  const Hash key = encode_fragment_key(id);
  const uint64_t trailer = compute_fragment_trailer(key, fragment);
  copy_bytes(get_object_bytes(trailer), fragment.end() - fragment_trailer_size);
  return create_record(key, std::move(fragment));
}

size_t get_manifest_size(ByteSpan bytes) {
  return sizeof(ManifestHeader) +
         ByteReader(bytes).read<ManifestHeader>().block_count * sizeof(StoredEntry);
}

Result<std::vector<ManifestEntry>> parse_manifest(const FragmentId& id, ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<ManifestHeader>();
  uint32_t offset = get_manifest_size(bytes);
  if (offset > bytes.size() || header.magic != ManifestHeader().magic ||
      header.version != ManifestHeader().version ||
      header.checksum != compute_manifest_checksum(id, bytes.first(offset))) {
    return make_error(StatusCode::kDataLoss, "the manifest of fragment_key={} is damaged",
                      format_hash(encode_fragment_key(id)));
  }
  std::vector<ManifestEntry> entries(header.block_count);
  for (ManifestEntry& entry : entries) {
    const auto [hash, size] = reader.read<StoredEntry>();
    entry = {hash, {id, offset, size}};
    offset += size;
  }
  return entries;
}

EncodedObject slice_block(const Hash& hash, const Buffer& bytes, uint32_t offset, uint32_t size) {
  return {hash, offset + size <= bytes.size() ? bytes.slice(offset, size) : Buffer(), block_size};
}

Result<std::vector<EncodedObject>> verify_blocks(std::vector<EncodedObject> blocks) {
  for (EncodedObject& block : blocks) block.checksum = compute_object_checksum(block);
  for (const Result<Buffer>& contents : decode_objects(blocks)) VARVE_RETURN_IF_ERROR(contents);
  return blocks;
}

Result<std::vector<EncodedObject>> extract_blocks(const Buffer& fragment,
                                                  std::span<const ManifestEntry> entries) {
  std::vector<EncodedObject> blocks;
  blocks.reserve(entries.size());
  for (const auto& [hash, locator] : entries)
    blocks.push_back(slice_block(hash, fragment, locator.offset, locator.size));
  return verify_blocks(std::move(blocks));
}

Status verify_data_fragment(const FragmentId& id, const Buffer& fragment) {
  VARVE_ASSIGN_OR_RETURN(const auto entries, parse_manifest(id, fragment));
  return extract_blocks(fragment, entries).status();
}

}  // namespace varve::store
