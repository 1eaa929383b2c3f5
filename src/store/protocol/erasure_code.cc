#include "store/protocol/erasure_code.h"

#include "base/reed_solomon.h"

namespace varve::store {

Result<std::vector<Buffer>> compute_fragments(StripeCode code, const FragmentMap& sources,
                                              std::span<const FragmentIndex> target_indexes) {
  const size_t size = sources.empty() ? 0 : sources.begin()->second.size();
  std::vector<FragmentIndex> source_indexes;
  std::vector<const std::byte*> inputs;
  for (const auto& [index, bytes] : sources) {
    if (index >= code.get_width() || bytes.size() != size) continue;
    source_indexes.push_back(index);
    inputs.push_back(bytes.data());
  }
  if (sources.size() != code.data_count || inputs.size() != code.data_count ||
      std::ranges::max(target_indexes) >= code.get_width()) {
    return make_error(StatusCode::kDataLoss, "source_count={} of size={} do not fit code={}+{}",
                      inputs.size(), size, code.data_count, code.parity_count);
  }
  std::vector<Buffer> targets;
  std::vector<std::byte*> outputs;
  while (targets.size() < target_indexes.size()) {
    targets.push_back(Buffer::allocate(size));
    outputs.push_back(targets.back().data());
  }
  ReedSolomonCoder(source_indexes, target_indexes).compute_targets(inputs, outputs, size);
  return targets;
}

}  // namespace varve::store
