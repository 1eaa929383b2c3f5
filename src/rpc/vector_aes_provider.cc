#include "rpc/vector_aes_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>

#include "base/ipsec_library.h"
#include "rpc/openssl.h"

namespace varve::rpc {

namespace {

#ifdef __x86_64__

constexpr size_t key_size = 16;
constexpr size_t nonce_size = 12;
constexpr size_t tag_size = 16;

// The GCM functions keep no state in the manager, so all threads share it.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = create_ipsec_manager().release();
  return manager;
}

// The functions of provider-cipher(7). A message is a nonce, at most one piece of associated data,
// any number of pieces of text, and the tag. Each nonce serves one message.
class Cipher {
 public:
  ~Cipher() { OPENSSL_cleanse(&expanded_key_, sizeof(expanded_key_)); }

  static void* create_context(void* /*provider*/) { return new Cipher; }
  static void free_context(void* context) { delete static_cast<Cipher*>(context); }

  template <bool is_encrypting>
  static int initialize(void* context, const uint8_t* key, size_t given_key_size,
                        const uint8_t* nonce, size_t given_nonce_size,
                        const OSSL_PARAM* parameters) {
    Cipher& cipher = *static_cast<Cipher*>(context);
    cipher.is_encrypting_ = is_encrypting;
    if (key != nullptr) {
      if (given_key_size != key_size) return 0;
      IMB_AES128_GCM_PRE(get_manager(), key, &cipher.expanded_key_);
      cipher.has_key_ = true;
    }
    if (nonce != nullptr) {
      if (given_nonce_size != nonce_size) return 0;
      std::memcpy(cipher.nonce_.data(), nonce, nonce_size);
      cipher.phase_ = Phase::has_nonce;
      cipher.has_tag_ = false;
    }
    return set_parameters(context, parameters);
  }

  // Without output, input is the associated data.
  static int update(void* context, uint8_t* output, size_t* output_size, size_t output_capacity,
                    const uint8_t* input, size_t input_size) {
    Cipher& cipher = *static_cast<Cipher*>(context);
    *output_size = input_size;
    if (output == nullptr) return cipher.begin_message(input, input_size);
    if (output_capacity < input_size || !cipher.continue_message()) return 0;
    const auto process_text =
        cipher.is_encrypting_ ? get_manager()->gcm128_enc_update : get_manager()->gcm128_dec_update;
    process_text(&cipher.expanded_key_, &cipher.message_, output, input, input_size);
    return 1;
  }

  static int finalize(void* context, uint8_t* /*output*/, size_t* output_size,
                      size_t /*output_capacity*/) {
    Cipher& cipher = *static_cast<Cipher*>(context);
    *output_size = 0;
    if (!cipher.continue_message()) return 0;
    cipher.phase_ = Phase::needs_nonce;
    if (cipher.is_encrypting_) {
      IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &cipher.expanded_key_, &cipher.message_,
                                  cipher.tag_.data(), tag_size);
      cipher.has_tag_ = true;
      return 1;
    }
    std::array<uint8_t, tag_size> expected_tag{};
    IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &cipher.expanded_key_, &cipher.message_,
                                expected_tag.data(), tag_size);
    return cipher.has_tag_ && CRYPTO_memcmp(expected_tag.data(), cipher.tag_.data(), tag_size) == 0;
  }

  static int set_parameters(void* context, const OSSL_PARAM* parameters) {
    Cipher& cipher = *static_cast<Cipher*>(context);
    for (; parameters != nullptr && parameters->key != nullptr; ++parameters) {
      const std::string_view name = parameters->key;
      size_t size = 0;
      if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
        if (cipher.is_encrypting_ || parameters->data == nullptr ||
            parameters->data_size != tag_size)
          return 0;
        std::memcpy(cipher.tag_.data(), parameters->data, tag_size);
        cipher.has_tag_ = true;
      } else if (name != OSSL_CIPHER_PARAM_IVLEN || OSSL_PARAM_get_size_t(parameters, &size) != 1 ||
                 size != nonce_size) {
        return 0;
      }
    }
    return 1;
  }

  // context is null for the parameters of the algorithm.
  static int get_parameters(void* context, OSSL_PARAM* parameters) {
    static constexpr std::pair<std::string_view, size_t> constants[] = {
        {OSSL_CIPHER_PARAM_IVLEN, nonce_size},
        {OSSL_CIPHER_PARAM_KEYLEN, key_size},
        {OSSL_CIPHER_PARAM_AEAD_TAGLEN, tag_size},
        {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
        {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
        {OSSL_CIPHER_PARAM_AEAD, 1},
        {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
    const Cipher* cipher = static_cast<Cipher*>(context);
    for (; parameters->key != nullptr; ++parameters) {
      const std::string_view name = parameters->key;
      if (name == OSSL_CIPHER_PARAM_AEAD_TAG &&
          (cipher == nullptr || !cipher->has_tag_ ||
           OSSL_PARAM_set_octet_string(parameters, cipher->tag_.data(), tag_size) != 1)) {
        return 0;
      }
      for (const auto& [constant_name, value] : constants) {
        if (name == constant_name && OSSL_PARAM_set_size_t(parameters, value) != 1) return 0;
      }
    }
    return 1;
  }
  static int get_algorithm_parameters(OSSL_PARAM* parameters) {
    return get_parameters(nullptr, parameters);
  }

 private:
  enum class Phase { needs_nonce, has_nonce, in_message };

  bool begin_message(const uint8_t* associated_data, size_t size) {
    if (!has_key_ || phase_ != Phase::has_nonce) return false;
    IMB_AES128_GCM_INIT(get_manager(), &expanded_key_, &message_, nonce_.data(), associated_data,
                        size);
    phase_ = Phase::in_message;
    return true;
  }
  bool continue_message() { return phase_ == Phase::in_message || begin_message(nullptr, 0); }

  // The header of libipsec-mb aligns its type only if LINUX is defined.
  alignas(64) gcm_key_data expanded_key_{};
  gcm_context_data message_{};
  std::array<uint8_t, nonce_size> nonce_{};
  std::array<uint8_t, tag_size> tag_{};
  Phase phase_ = Phase::needs_nonce;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

template <typename Function>
OSSL_DISPATCH make_dispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const OSSL_DISPATCH functions[] = {
      make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, Cipher::create_context),
      make_dispatch(OSSL_FUNC_CIPHER_FREECTX, Cipher::free_context),
      make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, Cipher::initialize<true>),
      make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, Cipher::initialize<false>),
      make_dispatch(OSSL_FUNC_CIPHER_UPDATE, Cipher::update),
      make_dispatch(OSSL_FUNC_CIPHER_FINAL, Cipher::finalize),
      make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, Cipher::get_algorithm_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Cipher::get_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Cipher::set_parameters),
      {}};
  static const OSSL_ALGORITHM algorithms[] = {
      {"AES-128-GCM:id-aes128-GCM", "provider=vector-aes", functions, "libipsec-mb"}, {}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? algorithms : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** provider) {
  static const OSSL_DISPATCH functions[] = {
      make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), {}};
  *provider_functions = functions;
  *provider = nullptr;
  return 1;
}

void load_vector_aes_provider(OSSL_LIB_CTX* library) {
  if (!has_processor_features(IMB_CPUFLAGS_AVX512_T2)) return;
  VARVE_CHECK(OSSL_PROVIDER_add_builtin(library, "vector-aes", initialize_provider) == 1 &&
                  OSSL_PROVIDER_try_load(library, "vector-aes", /*retain_fallbacks=*/1) != nullptr,
              "cannot load the AES provider: {}", take_openssl_error());
}

#else

void load_vector_aes_provider(OSSL_LIB_CTX* /*library*/) {}

#endif

}  // namespace

OSSL_LIB_CTX* get_vector_aes_library() {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* new_library = OSSL_LIB_CTX_new();
    load_vector_aes_provider(new_library);
    return new_library;
  }();
  return library;
}

}  // namespace varve::rpc
