#include "base/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/check.h"

namespace varve {
namespace {

// ISA-L expands each coefficient into a multiplication table of this size.
constexpr size_t table_size = 32;

// Returns one row per target, with one coefficient per source.
std::vector<uint8_t> compute_coefficients(std::span<const uint32_t> source_indexes,
                                          std::span<const uint32_t> target_indexes) {
  const size_t data_count = source_indexes.size();
  // A row of the generator does not depend on the number of rows.
  const size_t row_count =
      1 + std::max(std::ranges::max(source_indexes), std::ranges::max(target_indexes));
  std::vector<uint8_t> generator(row_count * data_count);
  gf_gen_cauchy1_matrix(generator.data(), row_count, data_count);
  std::vector<uint8_t> source_rows;
  for (const uint32_t index : source_indexes) {
    const std::span row = std::span(generator).subspan(index * data_count, data_count);
    source_rows.insert(source_rows.end(), row.begin(), row.end());
  }
  std::vector<uint8_t> inverse(source_rows.size());
  VARVE_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), data_count) == 0,
              "a Cauchy matrix of data_count={} is singular", data_count);
  std::vector<uint8_t> coefficients;
  for (const uint32_t index : target_indexes) {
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

ReedSolomonCoder::ReedSolomonCoder(std::span<const uint32_t> source_indexes,
                                   std::span<const uint32_t> target_indexes) {
  std::vector<uint8_t> coefficients = compute_coefficients(source_indexes, target_indexes);
  tables_.resize(coefficients.size() * table_size);
  ec_init_tables(source_indexes.size(), target_indexes.size(), coefficients.data(), tables_.data());
}

void ReedSolomonCoder::compute_targets(std::span<const std::byte* const> sources,
                                       std::span<std::byte* const> targets, size_t size) const {
  // ISA-L changes only the bytes of targets, but declares no parameter const.
  ec_encode_data(size, sources.size(), targets.size(), const_cast<uint8_t*>(tables_.data()),
                 reinterpret_cast<uint8_t**>(const_cast<std::byte**>(sources.data())),
                 reinterpret_cast<uint8_t**>(const_cast<std::byte**>(targets.data())));
}

}  // namespace varve
