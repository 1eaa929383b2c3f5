#pragma once

#include <openssl/types.h>

#include "rpc/revocation_list.h"

namespace varve::rpc {

// Adds a private TLS 1.3 extension to context, with which a server reports the revoked nodes in
// each handshake, on any port. A client asks for it if revocations learns from reports, and stores
// it in the std::string that is its session's app data. revocations outlives every handshake.
void add_revocation_extension(SSL_CTX* context, RevocationList& revocations);

}  // namespace varve::rpc
