#include "rpc/certificate_authority.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "rpc/openssl.h"
#include "runtime/file_descriptor.h"

namespace varve::rpc {
namespace {

constexpr int validity_days = 3653;
constexpr int serial_number_bits = 127;

using Bio = OpenSslPointer<BIO, BIO_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

Status check_openssl_call(bool has_succeeded, std::string_view action) {
  if (has_succeeded) return {};
  return make_error(StatusCode::kInvalidArgument, "cannot {}: {}", action, take_openssl_error());
}

std::shared_ptr<EVP_PKEY> generate_key() {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256");
  VARVE_CHECK(key != nullptr, "key generation failed: {}", take_openssl_error());
  return {key, EVP_PKEY_free};
}

Status add_subject_attribute(X509* certificate, const char* field, const std::string& value) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(value.data());
  return check_openssl_call(
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8, bytes,
                                 static_cast<int>(value.size()), -1, 0) == 1,
      fmt::format("use {}='{}' in a certificate", field, value));
}

// Sets a new serial number, and a period that ends with that of authority, unless that is null.
Status set_validity(X509* certificate, const X509* authority) {
  if (authority != nullptr && X509_cmp_current_time(X509_get0_notAfter(authority)) <= 0)
    return absl::FailedPreconditionError(
        "the certificate authority has expired; run `varve cluster renew`");
  const OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  // The certificate is valid from yesterday, for hosts whose clocks are behind.
  return check_openssl_call(
      BN_rand(serial_number.get(), serial_number_bits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
          (authority == nullptr ||
           X509_set1_notAfter(certificate, X509_get0_notAfter(authority)) == 1),
      "set the validity of a certificate");
}

Result<std::shared_ptr<X509>> create_certificate(const std::string& unit, const std::string& name,
                                                 EVP_PKEY* key, const X509* authority) {
  std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509* const fields = certificate.get();
  VARVE_RETURN_IF_ERROR(check_openssl_call(
      X509_set_version(fields, X509_VERSION_3) == 1 && X509_set_pubkey(fields, key) == 1,
      "create a certificate"));
  VARVE_RETURN_IF_ERROR(set_validity(fields, authority));
  VARVE_RETURN_IF_ERROR(add_subject_attribute(fields, "OU", unit));
  VARVE_RETURN_IF_ERROR(add_subject_attribute(fields, "CN", name));
  return certificate;
}

Status sign_certificate(X509* certificate, const Extensions& extensions, X509* issuer,
                        EVP_PKEY* issuer_key) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    VARVE_RETURN_IF_ERROR(check_openssl_call(
        extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1,
        fmt::format("add {}='{}'", OBJ_nid2sn(nid), value)));
  }
  return check_openssl_call(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
                                X509_sign(certificate, issuer_key, EVP_sha256()) > 0,
                            "sign a certificate");
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    if (host.empty() || host.find_first_of(", []") != std::string::npos) {
      return make_error(StatusCode::kInvalidArgument, "host='{}' is not an IP address or DNS name",
                        host);
    }
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(
        a2i_IPADDRESS(host.c_str()));
    names.push_back((ip_address != nullptr ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

template <typename Encoder>
Status write_pem_file(const std::string& path, Encoder encode) {
  const std::string temporary_path = path + ".new";
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (file.is_valid()) {
    const Bio bio(BIO_new_fd(file.get_number(), BIO_NOCLOSE));
    if (encode(bio.get()) == 1 && ::fsync(file.get_number()) == 0 &&
        std::rename(temporary_path.c_str(), path.c_str()) == 0)
      return {};
  }
  return make_error(StatusCode::kInternal, "cannot write path={}: {}", path,
                    std::generic_category().message(errno));
}

Status write_certificate(const std::string& path, const X509* certificate) {
  return write_pem_file(path, [&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

Status write_private_key(const std::string& path, const EVP_PKEY* key) {
  return write_pem_file(path, [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// read_object is one of OpenSSL's PEM_read_bio functions.
template <typename T>
Result<std::shared_ptr<T>> read_pem_file(const std::string& path,
                                         T* (*read_object)(BIO*, T**, pem_password_cb*, void*),
                                         void (*free_object)(T*)) {
  const Bio bio(BIO_new_file(path.c_str(), "r"));
  T* object = bio == nullptr ? nullptr : read_object(bio.get(), nullptr, nullptr, nullptr);
  VARVE_RETURN_IF_ERROR(check_openssl_call(object != nullptr, "read path=" + path));
  return std::shared_ptr<T>(object, free_object);
}

}  // namespace

Result<CertificateAuthority> CertificateAuthority::create(const std::string& name) {
  CertificateAuthority authority;
  authority.private_key_ = generate_key();
  VARVE_ASSIGN_OR_RETURN(
      authority.certificate_,
      create_certificate("authority", name, authority.private_key_.get(), nullptr));
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign,cRLSign"},
                              {NID_subject_key_identifier, "hash"}};
  X509* const certificate = authority.certificate_.get();
  VARVE_RETURN_IF_ERROR(
      sign_certificate(certificate, extensions, certificate, authority.private_key_.get()));
  return authority;
}

Result<CertificateAuthority> CertificateAuthority::load(const std::string& certificate_path,
                                                        const std::string& private_key_path) {
  CertificateAuthority authority;
  VARVE_ASSIGN_OR_RETURN(authority.certificate_,
                         read_pem_file(certificate_path, PEM_read_bio_X509, X509_free));
  VARVE_ASSIGN_OR_RETURN(authority.private_key_,
                         read_pem_file(private_key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free));
  VARVE_RETURN_IF_ERROR(check_openssl_call(
      X509_check_private_key(authority.certificate_.get(), authority.private_key_.get()) == 1,
      fmt::format("use key path={} with certificate path={}", private_key_path, certificate_path)));
  return authority;
}

Status CertificateAuthority::save(const std::string& certificate_path,
                                  const std::string& private_key_path) const {
  VARVE_RETURN_IF_ERROR(write_private_key(private_key_path, private_key_.get()));
  return write_certificate(certificate_path, certificate_.get());
}

Status CertificateAuthority::issue_credential(const PeerIdentity& identity,
                                              const std::vector<std::string>& hosts,
                                              const TlsFiles& files) const {
  const std::shared_ptr<EVP_PKEY> key = generate_key();
  VARVE_ASSIGN_OR_RETURN(const auto certificate,
                         create_certificate(get_role_name(identity.role), identity.name, key.get(),
                                            certificate_.get()));
  // The key usage is not critical, because QEMU would then also require keyEncipherment.
  Extensions extensions{
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "digitalSignature"},
      {NID_ext_key_usage, identity.role == PeerRole::node ? "serverAuth,clientAuth" : "clientAuth"},
      {NID_authority_key_identifier, "keyid"}};
  VARVE_ASSIGN_OR_RETURN(std::string alternative_names, format_alternative_names(hosts));
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, std::move(alternative_names));
  VARVE_RETURN_IF_ERROR(
      sign_certificate(certificate.get(), extensions, certificate_.get(), private_key_.get()));
  VARVE_RETURN_IF_ERROR(write_private_key(files.private_key_path, key.get()));
  VARVE_RETURN_IF_ERROR(write_certificate(files.certificate_path, certificate.get()));
  return write_certificate(files.ca_certificate_path, certificate_.get());
}

Status CertificateAuthority::extend_validity() {
  VARVE_RETURN_IF_ERROR(set_validity(certificate_.get(), nullptr));
  return sign_certificate(certificate_.get(), {}, certificate_.get(), private_key_.get());
}

Status CertificateAuthority::check_credential(const TlsFiles& files,
                                              std::span<const std::string> revoked_names) const {
  VARVE_ASSIGN_OR_RETURN(const auto certificate,
                         read_pem_file(files.certificate_path, PEM_read_bio_X509, X509_free));
  VARVE_RETURN_IF_ERROR(identify_peer(certificate.get(), revoked_names));
  if (X509_verify(certificate.get(), private_key_.get()) != 1) {
    return make_error(StatusCode::kNotFound, "another authority issued path={}: {}",
                      files.certificate_path, take_openssl_error());
  }
  return {};
}

Status CertificateAuthority::adopt_credential(const TlsFiles& files,
                                              bool should_replace_key) const {
  VARVE_ASSIGN_OR_RETURN(const auto certificate,
                         read_pem_file(files.certificate_path, PEM_read_bio_X509, X509_free));
  if (should_replace_key) {
    const std::shared_ptr<EVP_PKEY> key = generate_key();
    if (X509_set_pubkey(certificate.get(), key.get()) != 1) {
      return make_error(StatusCode::kInternal, "cannot replace the key of path={}: {}",
                        files.certificate_path, take_openssl_error());
    }
    VARVE_RETURN_IF_ERROR(write_private_key(files.private_key_path, key.get()));
  }
  VARVE_RETURN_IF_ERROR(set_validity(certificate.get(), certificate_.get()));
  X509_EXTENSION_free(X509_delete_ext(
      certificate.get(), X509_get_ext_by_NID(certificate.get(), NID_authority_key_identifier, -1)));
  VARVE_RETURN_IF_ERROR(sign_certificate(certificate.get(),
                                         {{NID_authority_key_identifier, "keyid"}},
                                         certificate_.get(), private_key_.get()));
  return write_certificate(files.certificate_path, certificate.get());
}

Status CertificateAuthority::renew_credential(const TlsFiles& files,
                                              std::span<const std::string> revoked_names) const {
  VARVE_RETURN_IF_ERROR(check_credential(files, revoked_names));
  VARVE_RETURN_IF_ERROR(adopt_credential(files));
  return write_certificate(files.ca_certificate_path, certificate_.get());
}

Status CertificateAuthority::write_trusted_authorities(
    std::span<const CertificateAuthority> authorities, const TlsFiles& files) {
  return write_pem_file(files.ca_certificate_path, [&](BIO* bio) {
    return static_cast<int>(std::ranges::all_of(authorities, [&](const auto& authority) {
      return PEM_write_bio_X509(bio, authority.certificate_.get()) == 1;
    }));
  });
}

Result<WallTime> read_expiry_time(const TlsFiles& files) {
  time_t expiry_seconds = WallTime::max().time_since_epoch() / 1s;
  for (const std::string& path : {files.certificate_path, files.ca_certificate_path}) {
    VARVE_ASSIGN_OR_RETURN(const auto certificate,
                           read_pem_file(path, PEM_read_bio_X509, X509_free));
    std::tm fields{};
    VARVE_RETURN_IF_ERROR(
        check_openssl_call(ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &fields) == 1,
                           "read the expiry of path=" + path));
    expiry_seconds = std::min(expiry_seconds, timegm(&fields));
  }
  return WallTime(expiry_seconds * 1s);
}

}  // namespace varve::rpc
