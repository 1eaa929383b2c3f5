#include "backup/encryption.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>

#include "base/compression.h"
#include "base/encoding.h"
#include "base/safety_rule.h"
#include "rpc/openssl.h"

namespace varve::backup {
namespace {

constexpr uint32_t object_magic = 0x4b425256;  // "VRBK"
constexpr uint32_t format_version = 1;
constexpr size_t tag_size = 16;

struct ObjectHeader {
  uint32_t magic = object_magic;
  uint32_t version = format_version;
  uint64_t key_fingerprint = 0;
  Salt salt{};
};

using CipherContext = rpc::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

void check_openssl(bool is_success) { VARVE_CHECK(is_success, "{}", rpc::take_openssl_error()); }
const uint8_t* as_input(ByteSpan bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }
uint8_t* as_output(std::byte* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

// Returns the context for the tag.
CipherContext apply_cipher(const Key& key, uint64_t offset, bool encrypts, ByteSpan source,
                           std::byte* destination) {
  std::array<std::byte, 12> nonce{};
  copy_bytes(get_object_bytes(offset), nonce.data());
  CipherContext context(EVP_CIPHER_CTX_new());
  int size = 0;
  check_openssl(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, as_input(key),
                                  as_input(nonce), encrypts ? 1 : 0) == 1 &&
                EVP_CipherUpdate(context.get(), as_output(destination), &size, as_input(source),
                                 static_cast<int>(source.size())) == 1);
  return context;
}

bool finish_cipher(const CipherContext& context) {
  std::array<uint8_t, tag_size> unused_output{};
  int size = 0;
  return EVP_CipherFinal_ex(context.get(), unused_output.data(), &size) == 1;
}

uint64_t compute_fingerprint(const Key& master_key) {
  return ByteReader(derive_key(master_key, "", {1, 0})).read<uint64_t>();
}

}  // namespace

Key generate_master_key() {
  Key key;
  check_openssl(RAND_priv_bytes(as_output(key.data()), key.size()) == 1);
  return key;
}

std::string format_key(const Key& key) {
  return absl::BytesToHexString(std::string(to_string_view(key))) + "\n";
}

Result<Key> parse_key(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  std::string digits(text);
  absl::StripAsciiWhitespace(&digits);
  Key key;
  if (digits.size() != 2 * key.size() || !std::ranges::all_of(digits, absl::ascii_isxdigit))
    return absl::InvalidArgumentError("expected 64 hexadecimal digits");
  copy_bytes(to_bytes(absl::HexStringToBytes(digits)), key.data());
  return key;
}

Key derive_key(const Key& master_key, std::string_view object_key, Salt salt) {
  if (!is_rule_enforced("backup.key_depends_on_object_name")) object_key = {};
  const std::string info = fmt::format("varve backup {} {}", format_version, object_key);
  const rpc::OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr));
  Key key;
  size_t size = key.size();
  check_openssl(
      EVP_PKEY_derive_init(context.get()) == 1 &&
      EVP_PKEY_CTX_set_hkdf_md(context.get(), EVP_sha256()) == 1 &&
      EVP_PKEY_CTX_set1_hkdf_salt(context.get(), as_input(get_object_bytes(salt)), sizeof(salt)) ==
          1 &&
      EVP_PKEY_CTX_set1_hkdf_key(context.get(), as_input(master_key), master_key.size()) == 1 &&
      EVP_PKEY_CTX_add1_hkdf_info(context.get(), as_input(to_bytes(info)),
                                  static_cast<int>(info.size())) == 1 &&
      EVP_PKEY_derive(context.get(), as_output(key.data()), &size) == 1);
  return key;
}

Buffer compress_frame(ByteSpan contents) {
  thread_local std::string scratch;
  const ByteSpan encoding = contents.empty() ? contents : try_compress_bytes(contents, scratch);
  const ByteSpan payload = encoding.empty() ? contents : encoding;
  const auto size = static_cast<uint32_t>(contents.size());
  Buffer compressed = Buffer::allocate(sizeof(size) + payload.size());
  copy_bytes(payload, copy_bytes(get_object_bytes(size), compressed.data()));
  return compressed;
}

void encrypt_frame(const Key& key, uint64_t offset, ByteSpan compressed, std::byte* destination) {
  const auto size = static_cast<uint32_t>(compressed.size() + frame_overhead);
  destination = copy_bytes(get_object_bytes(size), destination);
  const CipherContext context = apply_cipher(key, offset, true, compressed, destination);
  check_openssl(finish_cipher(context) &&
                EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, tag_size,
                                    destination + compressed.size()) == 1);
}

size_t get_frame_size(ByteSpan bytes) {
  const auto size = ByteReader(bytes).read<uint32_t>();
  return size >= frame_overhead + sizeof(uint32_t) && size <= bytes.size() ? size : 0;
}

Result<Buffer> decode_frame(const Key& key, uint64_t offset, ByteSpan frame) {
  if (frame.empty() || get_frame_size(frame) != frame.size())
    return make_error(StatusCode::kDataLoss, "the frame at offset={} has a wrong size", offset);
  const Buffer compressed = Buffer::allocate(frame.size() - frame_overhead);
  const CipherContext context = apply_cipher(
      key, offset, false, frame.subspan(sizeof(uint32_t), compressed.size()), compressed.data());
  std::array<std::byte, tag_size> tag;
  copy_bytes(frame.last(tag_size), tag.data());
  check_openssl(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, tag_size, tag.data()) ==
                1);
  if (!finish_cipher(context))
    return make_error(StatusCode::kDataLoss, "the frame at offset={} is not authentic", offset);
  const auto size = ByteReader(compressed).read<uint32_t>();
  Buffer payload = compressed.slice(sizeof(size));
  if (payload.size() == size) return payload;
  Buffer contents = Buffer::allocate(size);
  if (!decompress_bytes(payload, contents.get_span()))
    return make_error(StatusCode::kDataLoss, "the frame at offset={} is not valid LZ4", offset);
  return contents;
}

Buffer encode_object(const Key& master_key, std::string_view object_key, Salt salt,
                     ByteSpan contents) {
  const ObjectHeader header{.key_fingerprint = compute_fingerprint(master_key), .salt = salt};
  const Buffer compressed = compress_frame(contents);
  Buffer object = Buffer::allocate(sizeof(header) + compressed.size() + frame_overhead);
  encrypt_frame(derive_key(master_key, object_key, salt), sizeof(header), compressed,
                copy_bytes(get_object_bytes(header), object.data()));
  return object;
}

Result<Buffer> decode_object(const Key& master_key, std::string_view object_key, ByteSpan object) {
  ByteReader reader(object);
  const auto header = reader.read<ObjectHeader>();
  if (!reader.is_valid() || header.magic != object_magic)
    return make_error(StatusCode::kDataLoss, "object '{}' has a damaged header", object_key);
  if (header.version != format_version) {
    return make_error(StatusCode::kUnimplemented,
                      "object '{}' has format version {}, but this program reads only {}",
                      object_key, header.version, format_version);
  }
  Result<Buffer> contents = decode_frame(derive_key(master_key, object_key, header.salt),
                                         sizeof(header), object.subspan(sizeof(header)));
  const bool has_fingerprint = header.key_fingerprint == compute_fingerprint(master_key);
  if (contents.ok() && has_fingerprint) return contents;
  if (!contents.ok() && !has_fingerprint) {
    return make_error(StatusCode::kUnauthenticated,
                      "wrong key: object '{}' was encrypted with another key", object_key);
  }
  return make_error(StatusCode::kDataLoss, "object '{}' is damaged", object_key);
}

}  // namespace varve::backup
