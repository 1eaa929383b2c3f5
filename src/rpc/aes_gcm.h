#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"

namespace varve::rpc {

// AES-128-GCM of libipsec-mb, which uses the widest AES instructions of the processor. A message is
// begin_message, any number of encrypt or of decrypt calls, and the matching finish call.
// destination has the size of source, and either equals it or does not overlap it.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  static constexpr size_t tag_size = 16;

  // Returns null on a processor without x86's AES instructions.
  static std::unique_ptr<AesGcm> create();
  virtual ~AesGcm() = default;

  virtual void set_key(const Key& key) = 0;
  virtual void begin_message(const Nonce& nonce, ByteSpan associated_data) = 0;
  virtual void encrypt(ByteSpan source, std::byte* destination) = 0;
  virtual void decrypt(ByteSpan source, std::byte* destination) = 0;
  virtual void finish_encryption(std::byte* tag) = 0;
  // Returns whether the message is authentic. Otherwise its plaintext must not be used.
  [[nodiscard]] virtual bool finish_decryption(const std::byte* tag) = 0;
};

}  // namespace varve::rpc
