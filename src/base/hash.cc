#include "base/hash.h"

#include <openssl/evp.h>

#include <algorithm>
#include <chrono>
#include <memory>

#include "base/ipsec_library.h"
#include "base/units.h"

namespace varve {
namespace {

#ifdef __x86_64__

// Hashes whole blocks in the lanes of one of libipsec-mb's implementations. A pass takes the same
// time however few lanes it uses. See journal/runtime/decisions/multi-buffer-hashing.md.
class LaneHasher {
 public:
  explicit LaneHasher(IpsecManager manager) : manager_(std::move(manager)) {}

  // hash is valid after complete_submitted_blocks.
  void submit_block(ByteSpan block, Hash& hash) {
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager_.get()) = {};
    job.cipher_mode = IMB_CIPHER_NULL;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_HASH_CIPHER;
    job.hash_alg = IMB_AUTH_SHA_256;
    job.src = reinterpret_cast<const uint8_t*>(block.data());
    job.msg_len_to_hash_in_bytes = block.size();
    job.auth_tag_output = hash.bytes.data();
    job.auth_tag_output_len_in_bytes = hash.bytes.size();
    check_completed_job(IMB_SUBMIT_JOB(manager_.get()));
    while (check_completed_job(IMB_GET_COMPLETED_JOB(manager_.get()))) {
    }
  }

  void complete_submitted_blocks() {
    while (check_completed_job(IMB_FLUSH_JOB(manager_.get()))) {
    }
  }

 private:
  // Returns false if job is null.
  static bool check_completed_job(const IMB_JOB* job) {
    if (job == nullptr) return false;
    VARVE_CHECK(job->status == IMB_STATUS_COMPLETED, "libipsec-mb job has status={}",
                static_cast<int>(job->status));
    return true;
  }

  IpsecManager manager_;
};

constexpr size_t wide_lane_count = 16;

// The widest vectors: 16 lanes with AVX-512.
LaneHasher& get_wide_hasher() {
  thread_local LaneHasher hasher(create_ipsec_manager());
  return hasher;
}

// Two interleaved streams of the SHA extensions, or else the four lanes of SSE.
LaneHasher& get_narrow_hasher() {
  thread_local LaneHasher hasher(create_ipsec_manager(init_mb_mgr_sse));
  return hasher;
}

// The least of several durations for wide_lane_count blocks.
Duration measure_hasher(LaneHasher& hasher) {
  constexpr int trial_count = 8;
  static constexpr std::array<std::byte, block_size> block{};
  std::array<Hash, wide_lane_count> hashes;
  Duration min_duration = Duration::max();
  for (int trial_index = 0; trial_index < trial_count; ++trial_index) {
    const auto start_time = std::chrono::steady_clock::now();
    for (Hash& hash : hashes) hasher.submit_block(block, hash);
    hasher.complete_submitted_blocks();
    min_duration = std::min<Duration>(min_duration, std::chrono::steady_clock::now() - start_time);
  }
  return std::max(min_duration, Duration(1));  // A coarse clock may not have advanced.
}

// How many of block_count blocks the wide hasher should take. Which is faster depends on the
// processor's model and not on its features, so it is measured.
size_t get_wide_block_count(size_t block_count) {
  constexpr size_t min_wide_block_count = 6;
  if (block_count < min_wide_block_count) return 0;
  static const size_t break_even_count =
      wide_lane_count * measure_hasher(get_wide_hasher()) / measure_hasher(get_narrow_hasher());
  if (break_even_count >= wide_lane_count) return 0;
  const size_t remainder = block_count % wide_lane_count;
  return remainder > break_even_count ? block_count : block_count - remainder;
}

// Sets the hashes of the inputs that are whole blocks, or returns false. Other inputs share no
// lanes, because a pass lasts as long as its longest input.
bool try_hash_blocks_in_lanes(std::span<const ByteSpan> inputs, std::span<Hash> hashes) {
  const size_t block_count = std::ranges::count(inputs, block_size, &ByteSpan::size);
  const size_t narrow_lane_count = has_processor_features(IMB_FEATURE_SHANI) ? 2 : 4;
  if (block_count < narrow_lane_count || !has_processor_features(IMB_CPUFLAGS_SSE)) return false;
  const size_t wide_count = get_wide_block_count(block_count);
  for (size_t index = 0, submitted_count = 0; submitted_count < block_count; ++index) {
    if (inputs[index].size() != block_size) continue;
    LaneHasher& hasher = submitted_count++ < wide_count ? get_wide_hasher() : get_narrow_hasher();
    hasher.submit_block(inputs[index], hashes[index]);
    if (submitted_count == wide_count || submitted_count == block_count)
      hasher.complete_submitted_blocks();
  }
  return true;
}

#else

bool try_hash_blocks_in_lanes(std::span<const ByteSpan> /*inputs*/, std::span<Hash> /*hashes*/) {
  return false;
}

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
  const bool has_hashed_blocks = try_hash_blocks_in_lanes(inputs, hashes);
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (!has_hashed_blocks || inputs[index].size() != block_size)
      hashes[index] = compute_hash(inputs[index]);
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
