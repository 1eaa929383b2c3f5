#include "rpc/aes_gcm.h"

#include <openssl/crypto.h>

#include "base/ipsec_library.h"

namespace varve::rpc {

#ifdef __x86_64__

namespace {

const uint8_t* to_octets(const std::byte* bytes) { return reinterpret_cast<const uint8_t*>(bytes); }
uint8_t* to_octets(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class IpsecAesGcm final : public AesGcm {
 public:
  explicit IpsecAesGcm(const IMB_MGR& manager) : manager_(&manager) {}
  ~IpsecAesGcm() override {
    OPENSSL_cleanse(&expanded_key_, sizeof(expanded_key_));
    OPENSSL_cleanse(&message_, sizeof(message_));
  }

  void set_key(const Key& key) override {
    IMB_AES128_GCM_PRE(manager_, key.data(), &expanded_key_);
  }
  void begin_message(const Nonce& nonce, ByteSpan associated_data) override {
    IMB_AES128_GCM_INIT(manager_, &expanded_key_, &message_, to_octets(nonce.data()),
                        to_octets(associated_data.data()), associated_data.size());
  }
  void encrypt(ByteSpan source, std::byte* destination) override {
    if (source.empty()) return;
    IMB_AES128_GCM_ENC_UPDATE(manager_, &expanded_key_, &message_, to_octets(destination),
                              to_octets(source.data()), source.size());
  }
  void decrypt(ByteSpan source, std::byte* destination) override {
    if (source.empty()) return;
    IMB_AES128_GCM_DEC_UPDATE(manager_, &expanded_key_, &message_, to_octets(destination),
                              to_octets(source.data()), source.size());
  }
  void finish_encryption(std::byte* tag) override {
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &expanded_key_, &message_, to_octets(tag), tag_size);
  }
  bool finish_decryption(const std::byte* tag) override {
    std::array<uint8_t, tag_size> expected_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(manager_, &expanded_key_, &message_, expected_tag.data(), tag_size);
    return CRYPTO_memcmp(expected_tag.data(), tag, tag_size) == 0;
  }

 private:
  const IMB_MGR* manager_;
  gcm_context_data message_{};
  // The header of libipsec-mb aligns its type only if LINUX is defined.
  alignas(64) gcm_key_data expanded_key_{};
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create() {
  if (!has_processor_features(IMB_CPUFLAGS_SSE)) return nullptr;
  // The GCM functions keep no state in the manager, so all threads share it.
  static const IMB_MGR* const manager = create_ipsec_manager().release();
  return std::make_unique<IpsecAesGcm>(*manager);
}

#else

std::unique_ptr<AesGcm> AesGcm::create() { return nullptr; }

#endif

}  // namespace varve::rpc
