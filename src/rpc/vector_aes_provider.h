#pragma once

#include <openssl/types.h>

namespace varve::rpc {

// A property query that prefers the provider.
inline constexpr const char* vector_aes_query = "?provider=vector-aes";

// Returns a library context that computes AES-128-GCM with libipsec-mb, if the processor has
// AVX-512 and VAES, which OpenSSL 3.0 does not use. The cipher has only what TLS 1.3 needs, so a
// session must not negotiate AES-128-GCM in TLS 1.2. See journal/runtime/measurements/tls-cost.md.
OSSL_LIB_CTX* get_vector_aes_library();

}  // namespace varve::rpc
