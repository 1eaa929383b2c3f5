#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "rpc/tls.h"

namespace varve::rpc {

// Issues ECDSA P-256 credentials that expire with the authority, after ten years. Only
// PeerRole::node is also valid as a TLS server, so etcd members and gateways have that role.
//
// etcd accepts every certificate of the authority that it trusts, whatever its role. A cluster
// therefore has two authorities: one for Varve's own ports, and one for etcd, which issues only to
// etcd members and nodes. File operations block, and every file is created with mode 0600.
class CertificateAuthority {
 public:
  static Result<CertificateAuthority> create(const std::string& name);
  static Result<CertificateAuthority> load(const std::string& certificate_path,
                                           const std::string& private_key_path);

  Status save(const std::string& certificate_path, const std::string& private_key_path) const;
  // Writes a new key, its certificate and the authority's certificate to the paths in files. hosts
  // are the IP addresses and DNS names at which the holder serves. identity.name has 1 to 64 bytes.
  Status issue_credential(const PeerIdentity& identity, const std::vector<std::string>& hosts,
                          const TlsFiles& files) const;

  // Makes the authority valid for ten years from now. Its key and name stay, so that each of its
  // certificates verifies under both the former certificate of the authority and the new one.
  Status extend_validity();
  // Signs the certificate in files again, to expire with the authority, and writes it and the
  // authority's. Returns kNotFound if another authority issued it, and kUnauthenticated if revoked.
  Status renew_credential(const TlsFiles& files, std::span<const std::string> revoked_names) const;
  // Returns kUnauthenticated if the certificate in files is revoked, and otherwise kNotFound unless
  // this authority issued it.
  Status check_credential(const TlsFiles& files, std::span<const std::string> revoked_names) const;
  // Signs the certificate in files again, as one of this authority. Its key stays, unless
  // should_replace_key is set.
  Status adopt_credential(const TlsFiles& files, bool should_replace_key = false) const;
  // Makes the holder of files trust exactly these authorities.
  static Status write_trusted_authorities(std::span<const CertificateAuthority> authorities,
                                          const TlsFiles& files);

 private:
  std::shared_ptr<X509> certificate_;
  std::shared_ptr<EVP_PKEY> private_key_;
};

// Returns when the certificate in files expires, or that of its authority if that is earlier.
Result<WallTime> read_expiry_time(const TlsFiles& files);

}  // namespace varve::rpc
