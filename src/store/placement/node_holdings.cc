#include "store/placement/node_holdings.h"

namespace varve::store {

namespace {

template <size_t Size>
Status parse_indexes(const google::protobuf::RepeatedField<uint32_t>& indexes,
                     std::bitset<Size>& set) {
  for (const uint32_t index : indexes) {
    if (index >= Size) {
      return make_error(StatusCode::kDataLoss, "an inventory has index={}, which is not below {}",
                        index, Size);
    }
    set.set(index);
  }
  return {};
}

}  // namespace

Result<NodeHoldings> NodeHoldings::parse(const InventoryRecord& record,
                                         const StripeReport& stripes) {
  NodeHoldings holdings{.has_excluded_device = record.has_excluded_device(),
                        .has_returned_device = record.has_returned_device(),
                        .is_last_loss_precautionary = record.is_last_loss_precautionary(),
                        .stripe_table_version = TableVersion{stripes.table_version()}};
  VARVE_ASSIGN_OR_RETURN(holdings.partitions, parse_inventory(record));
  for (const LossRecord& loss_record : record.losses()) {
    ReportedLoss& loss = holdings.losses.emplace_back();
    loss.table_version = TableVersion{loss_record.table_version()};
    VARVE_RETURN_IF_ERROR(parse_indexes(loss_record.partitions(), loss.partitions));
    VARVE_RETURN_IF_ERROR(parse_indexes(loss_record.groups(), loss.groups));
    if (loss_record.includes_all_groups()) loss.groups.set();
    loss.is_total = loss_record.is_total();
  }
  VARVE_RETURN_IF_ERROR(parse_indexes(stripes.incomplete_groups(), holdings.incomplete_groups));
  VARVE_RETURN_IF_ERROR(parse_indexes(stripes.narrowing_groups(), holdings.narrowing_groups));
  VARVE_RETURN_IF_ERROR(parse_indexes(stripes.moving_groups(), holdings.moving_groups));
  VARVE_RETURN_IF_ERROR(parse_indexes(stripes.awaiting_groups(), holdings.awaiting_groups));
  VARVE_RETURN_IF_ERROR(parse_indexes(stripes.undecodable_groups(), holdings.undecodable_groups));
  return holdings;
}

LossRecord serialize_loss(const ReportedLoss& loss) {
  LossRecord record;
  record.set_table_version(get_value(loss.table_version));
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (loss.partitions[partition]) record.add_partitions(partition);
  }
  record.set_is_total(loss.is_total);
  record.set_includes_all_groups(loss.groups.all());
  for (GroupIndex index = 0; index < loss.groups.size() && !record.includes_all_groups(); ++index) {
    if (loss.groups[index]) record.add_groups(index);
  }
  return record;
}

}  // namespace varve::store
