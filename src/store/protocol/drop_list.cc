#include "store/protocol/drop_list.h"

#include "meta/transactions.h"
#include "store/protocol/drop_list.pb.h"

namespace varve::store {

std::string get_drop_list_prefix(GroupIndex group_index) {
  return fmt::format("{}{}/", drop_list_key_prefix, group_index);
}

Result<DropList> DropList::parse(const meta::KeyValue& entry) {
  VARVE_ASSIGN_OR_RETURN(const auto record, parse_message<DropListRecord>(to_bytes(entry.value)));
  DropList list{.key = entry.key,
                .revision = entry.revision,
                .group_index = record.group_index(),
                .table_version = TableVersion{record.table_version()},
                .epoch = GcEpoch{record.epoch()},
                .is_verdict = record.is_verdict(),
                .stripe_ids = {}};
  for (int index = 0; index < std::min(record.unix_times_size(), record.nonces_size()); ++index)
    list.stripe_ids.push_back({record.unix_times(index), record.nonces(index), list.group_index});
  if (record.unix_times_size() != record.nonces_size() ||
      !std::ranges::is_sorted(list.stripe_ids) ||
      !entry.key.starts_with(get_drop_list_prefix(list.group_index))) {
    return make_error(StatusCode::kDataLoss, "key={} is not a valid drop list", entry.key);
  }
  return list;
}

std::string DropList::serialize() const {
  DropListRecord record;
  record.set_group_index(group_index);
  record.set_table_version(get_value(table_version));
  record.set_epoch(get_value(epoch));
  record.set_is_verdict(is_verdict);
  for (const StripeId& id : stripe_ids) {
    record.add_unix_times(id.unix_time);
    record.add_nonces(id.nonce);
  }
  return record.SerializeAsString();
}

}  // namespace varve::store
