#pragma once

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <string>

#include "rpc/openssl.h"
#include "rpc/tls_records.h"

namespace varve {

// Encrypts any plaintext as a record of TLS 1.3, with OpenSSL's cipher and none of Varve's code.
class ReferenceRecordEncoder {
 public:
  explicit ReferenceRecordEncoder(const rpc::TrafficSecret& secret)
      : secret_(to_string_view(secret)) {}

  // plaintext includes the content type and any padding.
  std::string encode_record(const std::string& plaintext) {
    const size_t body_size = plaintext.size() + 16;
    std::string record{23, 3, 3, static_cast<char>(body_size >> 8), static_cast<char>(body_size)};
    record.resize(5 + body_size);
    std::string nonce = expand_label("iv", 12);
    for (int index = 0; index < 8; ++index)
      nonce[11 - index] = static_cast<char>(nonce[11 - index] ^ (sequence_number_ >> (8 * index)));
    ++sequence_number_;
    const rpc::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
    auto* const output = reinterpret_cast<uint8_t*>(record.data());
    int size = 0;
    EVP_EncryptInit(cipher.get(), EVP_aes_128_gcm(), to_octets(expand_label("key", 16)),
                    to_octets(nonce));
    EVP_EncryptUpdate(cipher.get(), nullptr, &size, output, 5);
    EVP_EncryptUpdate(cipher.get(), output + 5, &size, to_octets(plaintext),
                      static_cast<int>(plaintext.size()));
    EVP_EncryptFinal(cipher.get(), output + 5, &size);
    EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, 16, output + 5 + plaintext.size());
    return record;
  }

  void update_secret() {
    secret_ = expand_label("traffic upd", 32);
    sequence_number_ = 0;
  }

 private:
  static const uint8_t* to_octets(const std::string& text) {
    return reinterpret_cast<const uint8_t*>(text.data());
  }

  // RFC 8446, 7.1. One block of HKDF-Expand suffices.
  std::string expand_label(const std::string& label, char size) const {
    const std::string information = std::string{0, size, static_cast<char>(6 + label.size())} +
                                    "tls13 " + label + std::string{0, 1};
    std::string output(32, 0);
    HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()), to_octets(information),
         information.size(), reinterpret_cast<uint8_t*>(output.data()), nullptr);
    return output.substr(0, size);
  }

  std::string secret_;
  uint64_t sequence_number_ = 0;
};

}  // namespace varve
