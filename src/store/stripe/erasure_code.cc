#include "store/stripe/erasure_code.h"

#include <isa-l/erasure_code.h>

namespace varve::store {

namespace {

// ISA-L expands each coefficient into a multiplication table of this size.
constexpr size_t table_size = 32;

// Returns one row per target, with one coefficient per source.
std::vector<uint8_t> compute_coefficients(StripeCode code, const FragmentMap& sources,
                                          std::span<const FragmentIndex> target_indexes) {
  const size_t data_count = code.data_count;
  std::vector<uint8_t> generator(code.get_width() * data_count);
  gf_gen_cauchy1_matrix(generator.data(), code.get_width(), code.data_count);
  std::vector<uint8_t> source_rows;
  for (const auto& [index, bytes] : sources) {
    const std::span row = std::span(generator).subspan(index * data_count, data_count);
    source_rows.insert(source_rows.end(), row.begin(), row.end());
  }
  std::vector<uint8_t> inverse(source_rows.size());
  VARVE_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), code.data_count) == 0,
              "a Cauchy matrix of data_count={} is singular", data_count);
  std::vector<uint8_t> coefficients;
  for (const FragmentIndex index : target_indexes) {
    for (size_t column = 0; column < data_count; ++column) {
      uint8_t& sum = coefficients.emplace_back();
      for (size_t term = 0; term < data_count; ++term) {
        sum ^= gf_mul(generator[index * data_count + term], inverse[term * data_count + column]);
      }
    }
  }
  return coefficients;
}

}  // namespace

Result<std::vector<Buffer>> compute_fragments(StripeCode code, const FragmentMap& sources,
                                              std::span<const FragmentIndex> target_indexes) {
  const size_t size = sources.empty() ? 0 : sources.begin()->second.size();
  std::vector<uint8_t*> inputs;
  for (const auto& [index, bytes] : sources) {
    if (index >= code.get_width() || bytes.size() != size) continue;
    inputs.push_back(reinterpret_cast<uint8_t*>(bytes.data()));
  }
  if (sources.size() != code.data_count || inputs.size() != code.data_count ||
      std::ranges::max(target_indexes) >= code.get_width()) {
    return make_error(StatusCode::kDataLoss, "source_count={} of size={} do not fit code={}+{}",
                      inputs.size(), size, code.data_count, code.parity_count);
  }
  std::vector<Buffer> targets;
  std::vector<uint8_t*> outputs;
  while (targets.size() < target_indexes.size()) {
    targets.push_back(Buffer::allocate(size));
    outputs.push_back(reinterpret_cast<uint8_t*>(targets.back().data()));
  }
  std::vector<uint8_t> coefficients = compute_coefficients(code, sources, target_indexes);
  std::vector<uint8_t> tables(coefficients.size() * table_size);
  const int target_count = static_cast<int>(targets.size());
  ec_init_tables(code.data_count, target_count, coefficients.data(), tables.data());
  ec_encode_data(static_cast<int>(size), code.data_count, target_count, tables.data(),
                 inputs.data(), outputs.data());
  return targets;
}

}  // namespace varve::store
