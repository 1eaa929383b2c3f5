#include "store/protocol/store_protocol.h"

#include <absl/strings/escaping.h>

#include <random>

#include "store/object_encoding.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

// A block whose first random_size bytes of every 512 are random, and whose others are zero.
Buffer create_block(size_t random_size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  Buffer block = Buffer::allocate_zeroed(block_size);
  for (size_t offset = 0; offset < block_size; ++offset) {
    if (offset % 512 < random_size) block.data()[offset] = static_cast<std::byte>(generator());
  }
  return block;
}

Buffer encode_example_put() {
  const std::vector<Buffer> contents{Buffer::copy_from(to_bytes("abc"))};
  const StoreRequestHeader header{.is_metadata = 1,
                                  .table_version = TableVersion{2},
                                  .gc_epoch = GcEpoch{3},
                                  .reserved_words = {4, 5},
                                  .node_id = NodeId{6}};
  return concatenate_buffers(
      encode_store_message(header, encode_object_list(encode_objects(contents))));
}

Result<Buffer> decode_put(const Buffer& body) {
  VARVE_ASSIGN_OR_RETURN(const auto message, parse_store_message<StoreRequestHeader>(body));
  VARVE_ASSIGN_OR_RETURN(const auto objects, parse_object_list(message.payload));
  if (objects.size() != 1 || objects[0].checksum != compute_object_checksum(objects[0])) {
    return make_error(StatusCode::kDataLoss, "expected one object with a valid checksum");
  }
  return decode_objects(objects).front();
}

TEST(ObjectEncodingTest, CompressesOnlyWhereItPays) {
  for (const auto& [random_size, expects_compression] :
       {std::pair(512, false), {480, false}, {320, true}, {256, true}, {1, true}}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      const std::vector<Buffer> blocks{create_block(random_size, seed)};
      const std::vector<EncodedObject> objects = encode_objects(blocks);
      EXPECT_EQ(objects[0].bytes.size() < block_size, expects_compression) << random_size;
      EXPECT_TRUE(std::ranges::equal(decode_objects(objects)[0].value(), blocks[0]));
    }
  }
}

TEST(ObjectEncodingTest, NeverReturnsOtherContentsAfterBitFlip) {
  const std::vector<Buffer> blocks{create_block(16, 1)};
  const std::vector<EncodedObject> objects = encode_objects(blocks);
  for (std::byte& value : objects[0].bytes) {
    value ^= std::byte{0x10};
    const Result<Buffer> contents = decode_objects(objects)[0];
    EXPECT_TRUE(!contents.ok() || std::ranges::equal(*contents, blocks[0]));
    value ^= std::byte{0x10};
  }
}

TEST(StoreProtocolTest, PutMatchesCommittedBytes) {
  EXPECT_EQ(absl::BytesToHexString(std::string(to_string_view(encode_example_put()))),
            "0101000002000000030000000000000004000000000000000500000000000000"
            "0600000000000000"
            "01000000"
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
            "03000000030000006cac61d0"
            "616263");
}

TEST(StoreProtocolTest, RejectsEveryTruncationAndPayloadBitFlip) {
  const Buffer body = encode_example_put();
  ASSERT_OK(decode_put(body));
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(decode_put(body.slice(0, size)).ok()) << "size=" << size;
  }
  for (size_t bit = 8 * sizeof(StoreRequestHeader); bit < 8 * body.size(); ++bit) {
    const Buffer damaged_body = Buffer::copy_from(body);
    damaged_body.data()[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(decode_put(damaged_body).ok()) << "bit=" << bit;
  }
  body.data()[0] = std::byte{2};
  EXPECT_FALSE(decode_put(body).ok());
}

TEST(StoreProtocolTest, BoundsHashAndPresenceLists) {
  const Buffer hashes = encode_hash_list(std::vector<Hash>(3));
  EXPECT_OK(parse_hash_list(hashes, 3));
  EXPECT_FALSE(parse_hash_list(hashes, 2).ok());
  EXPECT_FALSE(parse_hash_list(hashes.slice(1), 3).ok());
  const std::vector<bool> is_present{true, false};
  EXPECT_EQ(parse_presence_list(encode_presence_list(is_present), 2).value(), is_present);
  EXPECT_FALSE(parse_presence_list(encode_presence_list(is_present), 3).ok());
}

}  // namespace
}  // namespace varve::store
