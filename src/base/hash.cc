#include "base/hash.h"

#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "base/ipsec_library.h"
#include "base/units.h"

namespace varve {
namespace {

// One AVX-512 pass hashes 16 blocks in the time that compute_hash needs for 6. See
// journal/runtime/decisions/multi-buffer-hashing.md.
constexpr size_t lane_count = 16;
constexpr size_t min_used_lane_count = 6;

#ifdef __x86_64__

bool can_hash_in_parallel() { return has_processor_features(IMB_CPUFLAGS_SSE); }

IMB_MGR* get_job_manager() {
  thread_local const IpsecManager manager = create_ipsec_manager();
  return manager.get();
}

// Returns false if job is null.
bool check_completed_job(const IMB_JOB* job) {
  if (job == nullptr) return false;
  VARVE_CHECK(job->status == IMB_STATUS_COMPLETED, "libipsec-mb job has status={}",
              static_cast<int>(job->status));
  return true;
}

// hash is valid after complete_submitted_blocks.
void submit_block(ByteSpan block, Hash& hash) {
  IMB_MGR* const manager = get_job_manager();
  IMB_JOB& job = *IMB_GET_NEXT_JOB(manager) = {};
  job.cipher_mode = IMB_CIPHER_NULL;
  job.cipher_direction = IMB_DIR_ENCRYPT;
  job.chain_order = IMB_ORDER_HASH_CIPHER;
  job.hash_alg = IMB_AUTH_SHA_256;
  job.src = reinterpret_cast<const uint8_t*>(block.data());
  job.msg_len_to_hash_in_bytes = block.size();
  job.auth_tag_output = hash.bytes.data();
  job.auth_tag_output_len_in_bytes = hash.bytes.size();
  check_completed_job(IMB_SUBMIT_JOB(manager));
  while (check_completed_job(IMB_GET_COMPLETED_JOB(manager))) {
  }
}

void complete_submitted_blocks() {
  while (check_completed_job(IMB_FLUSH_JOB(get_job_manager()))) {
  }
}

#else

bool can_hash_in_parallel() { return false; }
void submit_block(ByteSpan /*block*/, Hash& /*hash*/) {}
void complete_submitted_blocks() {}

#endif

}  // namespace

Hash compute_hash(ByteSpan bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(
      EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Hash hash;
  VARVE_CHECK(EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
                  EVP_DigestUpdate(context.get(), bytes.data(), bytes.size()) == 1 &&
                  EVP_DigestFinal_ex(context.get(), hash.bytes.data(), nullptr) == 1,
              "OpenSSL failed to hash size={}", bytes.size());
  return hash;
}

std::vector<Hash> compute_hashes(std::span<const ByteSpan> inputs) {
  std::vector<Hash> hashes(inputs.size());
  // Only whole blocks share lanes, because a pass lasts as long as its longest input.
  size_t parallel_count =
      can_hash_in_parallel() ? std::ranges::count(inputs, block_size, &ByteSpan::size) : 0;
  if (parallel_count % lane_count < min_used_lane_count)
    parallel_count -= parallel_count % lane_count;
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (parallel_count > 0 && inputs[index].size() == block_size) {
      submit_block(inputs[index], hashes[index]);
      if (--parallel_count == 0) complete_submitted_blocks();
    } else {
      hashes[index] = compute_hash(inputs[index]);
    }
  }
  return hashes;
}

std::string serialize_hash(const Hash& hash) { return {hash.bytes.begin(), hash.bytes.end()}; }

Result<Hash> parse_hash(std::string_view bytes) {
  Hash hash;
  if (bytes.empty()) return hash;
  if (bytes.size() != sizeof(Hash)) {
    return make_error(StatusCode::kDataLoss, "hash has size={}, expected 32", bytes.size());
  }
  std::memcpy(hash.bytes.data(), bytes.data(), sizeof(Hash));
  return hash;
}

std::string format_hash(const Hash& hash) {
  return fmt::format("{:02x}", fmt::join(hash.bytes, ""));
}

}  // namespace varve
