#include "gc/unchecked_losses.h"

#include "store/controller/store_controller.h"

namespace varve::gc {

store::PartitionSet find_unchecked_losses(const store::StoreStatus& status,
                                          const GcCycleRecord& record) {
  store::PartitionSet partitions;
  for (const auto& [partition, version] : status.total_loss_versions) {
    partitions[partition] = get_value(version) >= record.last_summary().table_version();
  }
  return partitions;
}

Task<Result<store::PartitionSet>> read_unchecked_losses(meta::NodeContext context,
                                                        const store::PartitionTable& table,
                                                        const GcCycleRecord& record) {
  // Repeated losses of one node also raise lost_copy_count.
  const auto may_be_unchecked = [&](const store::PartitionEntry& entry) {
    return entry.lost_copy_count >= store::copy_count &&
           get_value(entry.loss_version) > record.last_summary().table_version();
  };
  if (std::ranges::none_of(table.entries, may_be_unchecked)) co_return store::PartitionSet();
  VARVE_CO_ASSIGN_OR_RETURN(const store::StoreStatus status,
                            co_await store::get_store_status(context));
  co_return find_unchecked_losses(status, record);
}

}  // namespace varve::gc
