#include "store/server/drop_list_writer.h"

#include "base/safety_rule.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

Task<Result<DropList>> DropListWriter::commit_victims(TableVersion table_version, GcEpoch epoch,
                                                      std::vector<StripeId> ids) {
  const GroupIndex group_index = ids.front().group_index;
  DropList list{.group_index = group_index,
                .table_version = table_version,
                .epoch = epoch,
                .stripe_ids = std::move(ids)};
  return commit_list(std::move(list), {});
}

Task<Result<DropList>> DropListWriter::commit_verdict(const DropList& victims,
                                                      std::vector<StripeId> ids) {
  meta::Transaction transaction;
  // Once victims is removed, a member can confirm a put that relies on one of its stripes.
  if (is_rule_enforced("stripe.verdict_requires_its_victims"))
    transaction.require_revision(victims.key, victims.revision);
  DropList list{.group_index = victims.group_index,
                .table_version = victims.table_version,
                .epoch = victims.epoch,
                .is_verdict = true,
                .stripe_ids = std::move(ids)};
  return commit_list(std::move(list), std::move(transaction));
}

Task<Result<DropList>> DropListWriter::commit_list(DropList list, meta::Transaction transaction) {
  std::ranges::sort(list.stripe_ids);
  list.key = fmt::format("{}{:016x}", get_drop_list_prefix(list.group_index),
                         context_.runtime.get_random());
  transaction.put(list.key, {}, list.serialize());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
  if (!result.is_applied) {
    co_return make_error(StatusCode::kUnavailable, "a drop list of group_index={} was removed",
                         list.group_index);
  }
  list.revision = result.revision;
  co_return list;
}

Task<Status> DropListWriter::deliver_verdict(const DropList& verdict, std::set<NodeId> holder_ids) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  std::set<NodeId> awaited_ids;
  // The return of a member that has left the table changes the group.
  for (const NodeId id : table->groups.at(verdict.group_index).members) {
    if (table->members.contains(id)) awaited_ids.insert(id);
  }
  holder_ids.insert(awaited_ids.begin(), awaited_ids.end());
  const std::vector<NodeId> ids(holder_ids.begin(), holder_ids.end());
  const auto send_verdict = [&](size_t index) -> Task<Status> {
    if (!peers_.is_writable(ids[index])) co_return Status();
    const StorePeers::Request request{ids[index], Priority::compaction, table->version};
    const DropListRequest body{verdict.revision, verdict.group_index};
    BufferChain payload{Buffer::copy_from(get_object_bytes(body))};
    VARVE_CO_RETURN_IF_ERROR(
        co_await peers_.exchange_messages(request, apply_drop_lists_method, std::move(payload)));
    awaited_ids.erase(ids[index]);
    co_return Status();
  };
  (co_await attempt_each_concurrently(ids.size(), ids.size(), send_verdict)).IgnoreError();
  co_await placement_.wait_for_newest_table();
  const bool is_void = verdict.is_void(*placement_.get_table());
  if (awaited_ids.empty() || is_void) co_await remove_list(verdict);
  if (!is_void) co_return Status();
  co_return make_error(StatusCode::kUnavailable, "group_index={} has changed during its collection",
                       verdict.group_index);
}

Task<> DropListWriter::remove_list(const DropList& list) {
  meta::Transaction transaction;
  transaction.remove(list.key, list.revision);
  (co_await meta::commit_transaction(context_.meta, {}, std::move(transaction))).IgnoreError();
}

}  // namespace varve::store
