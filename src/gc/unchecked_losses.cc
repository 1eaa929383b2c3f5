#include "gc/unchecked_losses.h"

namespace varve::gc {

store::PartitionSet find_unchecked_losses(const store::RedundancyLedger& ledger,
                                          const GcCycleRecord& record) {
  const auto is_unchecked = [&](const auto& element) {
    return get_value(element.second.suspect_version) > record.last_summary().table_version();
  };
  store::PartitionSet partitions;
  // A stripe has blocks of any partition.
  if (std::ranges::any_of(ledger.groups, is_unchecked)) return partitions.set();
  for (const auto& element : ledger.partitions) partitions[element.first] = is_unchecked(element);
  return partitions;
}

bool has_found_all_objects(const GcCycleRecord& record) {
  const GcDamageReport& damage = record.damage();
  return damage.disks().empty() && damage.suspect_partitions().empty() &&
         damage.check_error().empty();
}

bool has_unrecorded_check(const store::RedundancyLedger& ledger, const GcCycleRecord& record) {
  const auto is_unrecorded = [&](const auto& element) {
    const store::TableVersion version = element.second.suspect_version;
    return version > ledger.checked_version &&
           get_value(version) <= record.last_summary().table_version();
  };
  return has_found_all_objects(record) && (std::ranges::any_of(ledger.groups, is_unrecorded) ||
                                           std::ranges::any_of(ledger.partitions, is_unrecorded));
}

}  // namespace varve::gc
