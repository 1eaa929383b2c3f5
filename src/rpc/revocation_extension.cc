#include "rpc/revocation_extension.h"

#include <openssl/ssl.h>

#include "base/check.h"
#include "rpc/openssl.h"

namespace varve::rpc {
namespace {

constexpr unsigned extension_type =
    0xff56;  // RFC 8446, 11, reserves 0xff00 and up for private use.

std::string& get_report(SSL* session) {
  return *static_cast<std::string*>(SSL_get_app_data(session));
}

// OpenSSL calls this on a server only if the client has sent the extension.
int add_extension(SSL* session, unsigned /*type*/, unsigned /*message*/, const unsigned char** data,
                  size_t* size, X509* /*certificate*/, size_t /*chain_index*/, int* /*alert*/,
                  void* argument) {
  const auto& revocations = *static_cast<const RevocationList*>(argument);
  if (SSL_is_server(session) == 0) return revocations.learns_from_reports() ? 1 : 0;
  const std::string& report = get_report(session) = revocations.make_report();
  *data = reinterpret_cast<const unsigned char*>(report.data());
  *size = report.size();
  return 1;
}

int parse_extension(SSL* session, unsigned /*type*/, unsigned /*message*/,
                    const unsigned char* data, size_t size, X509* /*certificate*/,
                    size_t /*chain_index*/, int* /*alert*/, void* /*argument*/) {
  if (SSL_is_server(session) == 0) get_report(session).assign(data, data + size);
  return 1;
}

}  // namespace

void add_revocation_extension(SSL_CTX* context, RevocationList& revocations) {
  constexpr unsigned messages =
      SSL_EXT_TLS1_3_ONLY | SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS;
  const int result = SSL_CTX_add_custom_ext(context, extension_type, messages, add_extension,
                                            nullptr, &revocations, parse_extension, nullptr);
  VARVE_CHECK(result == 1, "{}", take_openssl_error());
}

}  // namespace varve::rpc
