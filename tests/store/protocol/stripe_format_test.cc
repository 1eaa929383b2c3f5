#include "store/protocol/stripe_format.h"

#include <random>

#include "store/object_encoding.h"
#include "store/protocol/erasure_code.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

constexpr StripeId stripe_id{1'800'000'000, 0xfedc'ba98'7654, 4095};

std::vector<EncodedObject> create_blocks(size_t count) {
  std::mt19937_64 random(count);
  std::vector<Buffer> blocks(count);
  for (Buffer& block : blocks) {
    block = Buffer::allocate_zeroed(block_size);
    for (std::byte& value : block.slice(random() % block_size))
      value = static_cast<std::byte>(random());
  }
  return encode_objects(blocks);
}

Buffer get_coded_bytes(const EncodedObject& fragment) {
  return fragment.bytes.slice(0, fragment.size - fragment_trailer_size);
}

TEST(RecordKeyTest, KeysRoundTripAtTheirLimits) {
  const Hash hash = compute_hash(to_bytes("block"));
  for (const FragmentRange locator :
       {FragmentRange{{stripe_id, 15}, mebibyte - 1, block_size}, FragmentRange{{}, 0, 1}}) {
    const Hash locator_key = encode_locator_key(hash, locator);
    EXPECT_EQ(decode_locator_key(locator_key), locator);
    EXPECT_TRUE(have_same_prefix(locator_key, hash));
    EXPECT_FALSE(is_fragment_key(locator_key));
    const Hash fragment_key = encode_fragment_key(locator.fragment_id);
    EXPECT_EQ(decode_fragment_key(fragment_key), locator.fragment_id);
    EXPECT_TRUE(is_fragment_key(fragment_key));
  }
}

TEST(StripeFormatTest, EverySufficientSetOfFragmentsYieldsAllOthers) {
  const auto blocks = create_blocks(9);
  for (const StripeCode code : {StripeCode{2, 2}, {3, 2}, {6, 2}, {6, 3}, {8, 3}}) {
    const auto fragments = encode_stripe(stripe_id, code, blocks).fragments;
    for (uint32_t source_bits = 0; source_bits < 1U << code.get_width(); ++source_bits) {
      FragmentMap sources;
      for (FragmentIndex index = 0; index < code.get_width(); ++index) {
        if ((source_bits >> index & 1) != 0) sources[index] = get_coded_bytes(fragments[index]);
      }
      for (FragmentIndex index = 0; index < code.get_width(); ++index) {
        const Result<Buffer> decoded = compute_fragment(code, sources, index);
        ASSERT_EQ(decoded.ok(), sources.size() == code.data_count);
        ASSERT_TRUE(!decoded.ok() ||
                    to_string_view(*decoded) == to_string_view(get_coded_bytes(fragments[index])));
      }
    }
  }
}

TEST(StripeFormatTest, ManifestsListEveryBlockInOrder) {
  for (const size_t block_count : {1, 2, 100, 3500}) {
    const auto blocks = create_blocks(block_count);
    size_t listed_count = 0;
    for (const auto part : split_into_stripes(blocks, {3, 2})) {
      const EncodedStripe stripe = encode_stripe(stripe_id, {3, 2}, part);
      auto locator = stripe.locators.begin();
      for (FragmentIndex index = 0; index < 3; ++index) {
        const Buffer& bytes = stripe.fragments[index].bytes;
        ASSERT_OK(verify_data_fragment({stripe_id, index}, bytes));
        const auto entries = parse_manifest({stripe_id, index}, bytes).value();
        for (const ManifestEntry& entry : entries) {
          ASSERT_EQ(entry.hash, blocks[listed_count++].hash);
          ASSERT_EQ(entry.locator, *locator++);
        }
      }
    }
    EXPECT_EQ(listed_count, block_count);
  }
}

TEST(StripeFormatTest, DetectsDamageTruncationAndMisplacement) {
  const EncodedObject fragment = encode_stripe(stripe_id, {2, 2}, create_blocks(4)).fragments[0];
  const size_t manifest_size = get_manifest_size(fragment.bytes);
  ASSERT_TRUE(is_fragment_intact(fragment.hash, fragment.bytes));
  for (size_t offset = 0; offset < fragment.size; ++offset) {
    const Buffer damaged = Buffer::copy_from(fragment.bytes);
    damaged.data()[offset] ^= std::byte{1} << offset % 8;
    ASSERT_FALSE(is_fragment_intact(fragment.hash, damaged));
    ASSERT_EQ(parse_manifest({stripe_id, 0}, damaged).ok(), offset >= manifest_size);
    ASSERT_EQ(parse_manifest({stripe_id, 0}, damaged.slice(0, offset)).ok(),
              offset >= manifest_size);
  }
  EXPECT_FALSE(parse_manifest({stripe_id, 1}, fragment.bytes).ok());
  EXPECT_FALSE(is_fragment_intact(encode_fragment_key({stripe_id, 1}), fragment.bytes));
  EXPECT_FALSE(verify_data_fragment({stripe_id, 0}, fragment.bytes.slice(0, manifest_size)).ok());
}

TEST(StripeFormatTest, BytesAreThoseOfVersion1) {
  std::vector<EncodedObject> blocks;
  for (const char value : {'a', 'b', 'c', 'd'}) {
    const Buffer bytes = Buffer::copy_from(to_bytes(std::string(block_size, value)));
    blocks.push_back({compute_hash(bytes), bytes, block_size});
  }
  const EncodedStripe stripe = encode_stripe(stripe_id, {3, 2}, blocks);
  ByteWriter writer;
  writer.write(encode_locator_key(blocks.back().hash, stripe.locators.back()));
  for (const EncodedObject& fragment : stripe.fragments) {
    writer.write(fragment.hash);
    writer.write_bytes(fragment.bytes);
  }
  EXPECT_EQ(format_hash(compute_hash(writer.get_bytes())),
            "673941128d99b6339c35ba4dafb7ea73cea054c90060fbcb744663a87d289ba9");
}

}  // namespace
}  // namespace varve::store
