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

}  // namespace varve::gc
