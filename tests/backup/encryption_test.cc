#include "backup/encryption.h"

#include "support/status_matchers.h"

namespace varve::backup {
namespace {

constexpr Key key{std::byte{1}};

TEST(EncryptionTest, DetectsEveryBitFlipAndTruncation) {
  const std::string text = std::string(300, 'a') + "end";
  const Buffer object = encode_object(key, "name", {1, 2}, to_bytes(text));
  EXPECT_LT(object.size(), text.size() / 2);
  EXPECT_EQ(to_string_view(decode_object(key, "name", object).value()), text);
  for (size_t bit_index = 0; bit_index < 8 * object.size(); ++bit_index) {
    const Buffer damaged = Buffer::copy_from(object);
    damaged.data()[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
    const Status status = decode_object(key, "name", damaged).status();
    EXPECT_TRUE(absl::IsDataLoss(status) || absl::IsUnimplemented(status)) << bit_index;
    EXPECT_FALSE(decode_object(key, "name", object.slice(0, bit_index / 8)).ok());
  }
}

TEST(EncryptionTest, NamesAWrongKey) {
  const Buffer object = encode_object(key, "name", {1, 2}, to_bytes("text"));
  EXPECT_TRUE(absl::IsUnauthenticated(decode_object(Key{}, "name", object).status()));
}

TEST(EncryptionTest, RefusesARenamedObject) {
  expect_rule_is_necessary("backup.key_depends_on_object_name", "was accepted", [] {
    const Buffer object = encode_object(key, "first", {1, 2}, to_bytes("text"));
    return decode_object(key, "second", object).ok() ? absl::InternalError("it was accepted")
                                                     : Status();
  });
}

TEST(EncryptionTest, ParsesOnlyWholeKeys) {
  const Key generated = generate_master_key();
  EXPECT_EQ(parse_key(format_key(generated)).value(), generated);
  EXPECT_EQ(parse_key("\xef\xbb\xbf" + format_key(generated)).value(), generated);
  EXPECT_FALSE(parse_key(format_key(generated).substr(1)).ok());
  EXPECT_FALSE(parse_key(std::string(64, 'g')).ok());
}

}  // namespace
}  // namespace varve::backup
