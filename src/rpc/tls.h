#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/socket.h"

namespace varve::rpc {

class RevocationList;

// A monitor may only read metrics, so only TlsContext::accept_http admits it.
enum class PeerRole { node, admin, client, monitor };

// Returns the organizational unit that a certificate with role has in its subject.
const char* get_role_name(PeerRole role);

// The subject of a verified certificate. A plaintext peer is trusted as a node.
struct PeerIdentity {
  PeerRole role = PeerRole::node;
  std::string name;
};

// Parses the subject of a verified certificate, and refuses one that has a revoked name.
Result<PeerIdentity> identify_peer(const X509* certificate,
                                   std::span<const std::string> revoked_names);

void disable_session_resumption(SSL_CTX* context);

struct TlsFiles {
  std::string ca_certificate_path;
  std::string certificate_path;
  std::string private_key_path;
};

struct SecuredSocket {
  std::unique_ptr<Socket> socket;
  PeerIdentity peer;
};

// Mutual TLS under the cluster's certificate authority. Wherever a TlsContext pointer is taken,
// null means plaintext. Thread: shared by all event loops.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> load(const TlsFiles& files,
                                                  std::vector<std::string> revoked_names = {});

  Result<PeerIdentity> get_own_identity() const;

  // The caller bounds the duration of both handshakes.
  // Requires that the server's certificate has PeerRole::node.
  Task<Result<SecuredSocket>> connect(std::unique_ptr<Socket> socket) const;
  Task<Result<SecuredSocket>> accept(std::unique_ptr<Socket> socket) const;
  // Like accept, but admits a monitor, and a peer without a certificate as a client without a name.
  Task<Result<SecuredSocket>> accept_http(std::unique_ptr<Socket> socket) const;
  // A name that is added applies to later handshakes, and to open results of connect and accept.
  RevocationList& get_revocations() const { return *revocations_; }
  // A TLS 1.3 session updates its sending key after this many records. A TLS 1.2 session with
  // AES-GCM ends once it has sent the bytes of this many full records.
  void set_records_per_key(uint64_t record_count) { records_per_key_ = record_count; }

 private:
  uint64_t records_per_key_ = uint64_t{1} << 23;  // RFC 8446, 5.5, allows AES-GCM 2^24.5.
  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<RevocationList> revocations_;
};

}  // namespace varve::rpc
