#include "rpc/tls.h"

#include <algorithm>
#include <array>

#include "rpc/revocation_extension.h"
#include "rpc/revocation_list.h"
#include "rpc/tls_socket.h"

namespace varve::rpc {
namespace {

// Returns the value of the attribute nid, or an empty string unless subject has exactly one.
std::string get_subject_attribute(const X509_NAME* subject, int nid) {
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, nid, index) >= 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  const unsigned char* data = ASN1_STRING_get0_data(value);
  return {data, data + ASN1_STRING_length(value)};
}

Task<Result<SecuredSocket>> secure_socket(SSL_CTX* context, TlsSocket::Side side,
                                          std::unique_ptr<Socket> transport,
                                          uint64_t records_per_key) {
  auto socket = std::make_unique<TlsSocket>(context, side, std::move(transport), records_per_key);
  VARVE_CO_RETURN_IF_ERROR(co_await socket->perform_handshake());
  VARVE_CO_ASSIGN_OR_RETURN(PeerIdentity peer, identify_peer(socket->get_peer_certificate(), {}));
  if (peer.role == PeerRole::monitor) {
    co_return make_error(StatusCode::kUnauthenticated, "name={} may only read metrics", peer.name);
  }
  co_return SecuredSocket{std::move(socket), std::move(peer)};
}

// A refusal inside the handshake sends the peer an alert that names the cause.
int verify_peer(X509_STORE_CTX* store, void* revocations) {
  if (X509_verify_cert(store) != 1) return 0;
  const std::string name =
      get_subject_attribute(X509_get_subject_name(X509_STORE_CTX_get0_cert(store)), NID_commonName);
  if (!static_cast<const RevocationList*>(revocations)->contains(name)) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REVOKED);
  return 0;
}

Status make_load_error(std::string_view description, const std::string& path) {
  return make_error(StatusCode::kInvalidArgument, "cannot load {} path={}: {}", description, path,
                    take_openssl_error());
}

}  // namespace

const char* get_role_name(PeerRole role) {
  constexpr std::array names{"node", "admin", "client", "monitor"};
  return names.at(static_cast<size_t>(role));
}

Result<PeerIdentity> identify_peer(const X509* certificate,
                                   std::span<const std::string> revoked_names) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const std::string role_name = get_subject_attribute(subject, NID_organizationalUnitName);
  const std::string name = get_subject_attribute(subject, NID_commonName);
  if (std::ranges::count(revoked_names, name) > 0) {
    return make_error(StatusCode::kUnauthenticated, "the credential of name={} is revoked", name);
  }
  for (const PeerRole role :
       {PeerRole::node, PeerRole::admin, PeerRole::client, PeerRole::monitor}) {
    if (role_name == get_role_name(role) && !name.empty()) return PeerIdentity{role, name};
  }
  return make_error(StatusCode::kUnauthenticated,
                    "certificate subject has OU='{}' CN='{}', expected a role and a name",
                    role_name, name);
}

void disable_session_resumption(SSL_CTX* context) {
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
}

Result<std::unique_ptr<TlsContext>> TlsContext::load(const TlsFiles& files,
                                                     std::vector<std::string> revoked_names) {
  auto tls = std::make_unique<TlsContext>();
  tls->revocations_ = std::make_shared<RevocationList>(std::move(revoked_names));
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  VARVE_CHECK(context != nullptr, "{}", take_openssl_error());
  tls->context_.reset(context, SSL_CTX_free);
  // NBD requires TLS 1.2 of every server. Two Varve processes agree on 1.3.
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // TLS 1.2 cannot replace a key here, which only ChaCha20 never needs.
  SSL_CTX_set_cipher_list(context, "ECDHE+CHACHA20:ECDHE+AESGCM+AES256");
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_NO_RENEGOTIATION);
  // Each handshake would otherwise look up the CA's certificate and send it, and the peer, which
  // already has it, would decode it.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer, tls->revocations_.get());
  add_revocation_extension(context, *tls->revocations_);
  disable_session_resumption(context);
  TlsSocket::enable_record_stream(context);
  if (SSL_CTX_load_verify_file(context, files.ca_certificate_path.c_str()) != 1) {
    return make_load_error("CA certificate", files.ca_certificate_path);
  }
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str()) != 1) {
    return make_load_error("certificate", files.certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_load_error("private key", files.private_key_path);
  }
  return tls;
}

Result<PeerIdentity> TlsContext::get_own_identity() const {
  return identify_peer(SSL_CTX_get0_certificate(context_.get()), {});
}

Task<Result<SecuredSocket>> TlsContext::connect(std::unique_ptr<Socket> socket) const {
  VARVE_CO_ASSIGN_OR_RETURN(SecuredSocket secured,
                            co_await secure_socket(context_.get(), TlsSocket::Side::client,
                                                   std::move(socket), records_per_key_));
  if (secured.peer.role != PeerRole::node) {
    co_return make_error(StatusCode::kUnauthenticated, "server name={} has role={}, expected node",
                         secured.peer.name, get_role_name(secured.peer.role));
  }
  auto& session = static_cast<TlsSocket&>(*secured.socket);
  if (revocations_->learns_from_reports())
    revocations_->add_report(secured.peer.name, session.take_revocation_report());
  session.fail_once_revoked(revocations_, secured.peer.name);
  co_return secured;
}

Task<Result<SecuredSocket>> TlsContext::accept(std::unique_ptr<Socket> socket) const {
  VARVE_CO_ASSIGN_OR_RETURN(SecuredSocket secured,
                            co_await secure_socket(context_.get(), TlsSocket::Side::server,
                                                   std::move(socket), records_per_key_));
  static_cast<TlsSocket&>(*secured.socket).fail_once_revoked(revocations_, secured.peer.name);
  co_return secured;
}

Task<Result<SecuredSocket>> TlsContext::accept_http(std::unique_ptr<Socket> socket) const {
  auto session = std::make_unique<TlsSocket>(context_.get(), TlsSocket::Side::server,
                                             std::move(socket), records_per_key_);
  session->allow_anonymous_client();
  VARVE_CO_RETURN_IF_ERROR(co_await session->perform_handshake());
  PeerIdentity peer{PeerRole::client, {}};
  if (const X509* certificate = session->get_peer_certificate()) {
    VARVE_CO_ASSIGN_OR_RETURN(peer, identify_peer(certificate, {}));
  }
  co_return SecuredSocket{std::move(session), std::move(peer)};
}

}  // namespace varve::rpc
