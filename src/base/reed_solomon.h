#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace varve {

// Computes fragments of a systematic Cauchy Reed-Solomon code from others, so it both encodes and
// decodes. The code has as many data fragments as source_indexes has elements, which are distinct.
// Thread: any; it is immutable.
class ReedSolomonCoder {
 public:
  ReedSolomonCoder(std::span<const uint32_t> source_indexes,
                   std::span<const uint32_t> target_indexes);

  // sources and targets are in the order of their indexes, and each has size bytes.
  void compute_targets(std::span<const std::byte* const> sources,
                       std::span<std::byte* const> targets, size_t size) const;

 private:
  std::vector<uint8_t> tables_;
};

}  // namespace varve
