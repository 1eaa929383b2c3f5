#include "rpc/vector_aes_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <optional>
#include <random>

#include "rpc/openssl.h"

namespace varve::rpc {
namespace {

using Bytes = std::vector<uint8_t>;
using CipherPointer = OpenSslPointer<EVP_CIPHER, EVP_CIPHER_free>;

struct Message {
  bool operator==(const Message&) const = default;

  Bytes key, nonce, associated_data, text, tag;
};

class VectorAesProviderTest : public testing::Test {
 protected:
  Bytes draw_bytes(size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(random_));
    return bytes;
  }
  Message draw_message(size_t size) {
    return {draw_bytes(16), draw_bytes(12), draw_bytes(5), draw_bytes(size), Bytes(16)};
  }

  // Returns nullopt if a call fails.
  std::optional<Message> apply_cipher(const CipherPointer& cipher, bool is_encrypting,
                                      Message message) {
    const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owner(EVP_CIPHER_CTX_new());
    EVP_CIPHER_CTX* context = owner.get();
    uint8_t* text = message.text.data();
    const int split_offset = random_() % message.text.size();
    int size = 0;
    const bool has_succeeded =
        EVP_CipherInit_ex(context, cipher.get(), nullptr, message.key.data(), message.nonce.data(),
                          is_encrypting) == 1 &&
        (is_encrypting ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, message.tag.data()) == 1) &&
        EVP_CipherUpdate(context, nullptr, &size, message.associated_data.data(), 5) == 1 &&
        EVP_CipherUpdate(context, text, &size, text, split_offset) == 1 &&
        EVP_CipherUpdate(context, text + split_offset, &size, text + split_offset,
                         message.text.size() - split_offset) == 1 &&
        EVP_CipherFinal_ex(context, text, &size) == 1 &&
        (!is_encrypting ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, message.tag.data()) == 1);
    return has_succeeded ? std::optional(message) : std::nullopt;
  }

  std::mt19937 random_{1};
  CipherPointer cipher_{
      EVP_CIPHER_fetch(get_vector_aes_library(), "AES-128-GCM", vector_aes_query)};
  CipherPointer reference_cipher_{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", "provider=default")};
};

TEST_F(VectorAesProviderTest, AgreesWithTheDefaultProvider) {
  for (size_t size = 1; size < 20000; size += 1 + size / 300) {
    const Message message = draw_message(size);
    const Message expected = apply_cipher(reference_cipher_, true, message).value();
    ASSERT_TRUE(apply_cipher(cipher_, true, message) == expected) << "size=" << size;
    ASSERT_EQ(apply_cipher(cipher_, false, expected).value().text, message.text);
  }
}

TEST_F(VectorAesProviderTest, RejectsEveryFlippedBit) {
  Message message = apply_cipher(cipher_, true, draw_message(100)).value();
  for (Bytes* field : {&message.nonce, &message.associated_data, &message.text, &message.tag}) {
    for (size_t bit_index = 0; bit_index < 8 * field->size(); ++bit_index) {
      (*field)[bit_index / 8] ^= 1 << bit_index % 8;
      ASSERT_FALSE(apply_cipher(cipher_, false, message).has_value());
      (*field)[bit_index / 8] ^= 1 << bit_index % 8;
    }
  }
}

}  // namespace
}  // namespace varve::rpc
