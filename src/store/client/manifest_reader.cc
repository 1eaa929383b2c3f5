#include "store/client/manifest_reader.h"

#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::store {

// Of a stripe that cannot be decoded, the blocks of the missing data fragments are lost for good.
Task<Result<StripeManifest>> ManifestReader::read_manifests(StripeId id, StripeCode code,
                                                            const StripeInventory& inventory,
                                                            std::bitset<max_stripe_width> indexes) {
  std::vector<StripeManifest> parts(code.data_count);
  const auto read_part = [&](size_t index) -> Task<Status> {
    const FragmentId fragment_id{id, static_cast<FragmentIndex>(index)};
    const bool is_decoded = inventory.is_decodable(code)
                                ? is_rule_enforced("stripe.missing_manifest_is_decoded")
                                : !is_rule_enforced("stripe.lost_blocks_are_not_copied");
    if (!indexes[index] || (!inventory.has_fragment(index) && !is_decoded)) co_return Status();
    auto part =
        co_await read_manifest(fragment_id, std::bind_front(&RangeReader::read_range, &ranges_));
    if (!part.ok()) {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer fragment, co_await fragments_.load_fragment(
                                                           request_, fragment_id, code, inventory));
      part = parse_manifest(fragment_id, fragment);
    }
    VARVE_CO_ASSIGN_OR_RETURN(parts[index], std::move(part));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(parts.size(), parts.size(), read_part));
  StripeManifest manifest;
  for (const StripeManifest& part : parts)
    manifest.insert(manifest.end(), part.begin(), part.end());
  co_return manifest;
}

}  // namespace varve::store
