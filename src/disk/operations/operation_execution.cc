#include "disk/operations/operation_execution.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "disk/catalog/retry.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_limits.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr int max_member_error_count = 256;
constexpr size_t max_concurrent_batch_count = 8;

bool concerns_all_members(const Status& error) {
  return is_retryable_error(error) || absl::IsCancelled(error) || absl::IsResourceExhausted(error);
}

}  // namespace

Task<Status> OperationExecution::visit_members(size_t member_count,
                                               std::function<Task<Status>(size_t)> function) {
  co_return co_await for_each_concurrently(member_count, max_concurrent_member_count,
                                           [&](size_t member_index) -> Task<Status> {
                                             const Status status = co_await function(member_index);
                                             if (status.ok() || concerns_all_members(status))
                                               co_return status;
                                             add_member_error(member_index, status);
                                             co_return Status();
                                           });
}

void OperationExecution::add_member_error(size_t member_index, const Status& error) {
  ++member_error_count_;
  auto& errors = *operation_.value.mutable_member_errors();
  MemberError& member_error = *errors.Add();
  member_error.set_member_index(member_index);
  member_error.set_status_code(error.raw_code());
  member_error.set_status_message(std::string(error.message()));
  for (int index = errors.size() - 1; index > 0 && errors[index - 1].member_index() > member_index;
       --index) {
    errors.SwapElements(index - 1, index);
  }
  if (errors.size() > max_member_error_count) errors.RemoveLast();
}

Status OperationExecution::check_members() {
  if (member_error_count_ == 0) return {};
  const MemberError& first = operation_.value.member_errors(0);
  const auto code = static_cast<StatusCode>(first.status_code());
  if (member_error_count_ == 1) return {code, first.status_message()};
  return make_error(code, "{} (the first of {} errors)", first.status_message(),
                    member_error_count_);
}

Task<Status> OperationExecution::publish_intents(std::vector<Intent>& intents,
                                                 IntentBuilder build_intent) {
  const size_t batch_count = (intents.size() + intent_batch_size - 1) / intent_batch_size;
  co_return co_await for_each_concurrently(
      batch_count, max_concurrent_batch_count, [&](size_t batch_index) -> Task<Status> {
        const size_t first_index = batch_index * intent_batch_size;
        const std::span batch = std::span(intents).subspan(
            first_index, std::min(intent_batch_size, intents.size() - first_index));
        co_return co_await retry_with_backoff(get_context().options.operation_timeout, [&](bool) {
          return try_publish_batch(batch, first_index, build_intent);
        });
      });
}

Task<Status> OperationExecution::try_publish_batch(std::span<Intent> batch, size_t first_index,
                                                   const IntentBuilder& build_intent) {
  ServerContext& context = get_context();
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context.meta));
  store::ObjectWriter writer(context.store, gc_epoch);
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(batch.size(), batch.size(), [&](size_t index) -> Task<Status> {
        const Status status = co_await build_intent(first_index + index, batch[index], writer);
        if (!status.ok() && !concerns_all_members(status))
          add_member_error(first_index + index, status);
        co_return status;
      }));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.prepare_publication());

  // The scope suffices: a delayed copy either writes the same values again, or lacks the epoch.
  std::vector<meta::Transaction> transactions(1);
  meta::TransactionBudget budget;
  for (size_t index = 0; index < batch.size(); ++index) {
    std::string key = get_intent_key(make_hold(id_, first_index + index));
    std::string value = batch[index].SerializeAsString();
    for (; !budget.try_add_mutation(key, value.size()); budget = {}) transactions.emplace_back();
    transactions.back().mutations.push_back({std::move(key), std::move(value)});
  }
  meta::TransactionScope scope{.guard = get_guard()};
  // A cycle that began after the puts has not marked their objects, and its roots lack them.
  if (is_rule_enforced("disk.intent_requires_gc_epoch")) scope.gc_epoch = gc_epoch;
  for (meta::Transaction& transaction : transactions) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await meta::commit_transaction(context.meta, scope, std::move(transaction)));
  }
  co_return Status();
}

Task<Semaphore::Permit> OperationExecution::acquire_map_slot() {
  Semaphore::Permit slot = co_await map_slots_.acquire();
  co_await yield_if_due(Priority::fold);
  co_return slot;
}

Task<Status> OperationExecution::write_payload(std::span<const meta::Transaction::Mutation> parts) {
  for (const meta::Transaction::Mutation& part : parts) {
    meta::Transaction transaction;
    transaction.mutations.push_back(part);
    VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(
        get_context().meta, {.guard = get_guard()}, std::move(transaction)));
  }
  co_return Status();
}

Task<Status> OperationExecution::change_state(OperationRecord::State state,
                                              meta::Transaction transaction) {
  VARVE_CHECK(!has_decided_, "operation_id={} changes its state after its decision", id_);
  operation_.value.set_state(state);
  transaction.put(get_operation_key(id_), operation_.revision,
                  operation_.value.SerializeAsString());
  const size_t record_index = transaction.comparisons.size() - 1;
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(get_context().meta, {}, std::move(transaction)));
  if (result.is_applied) {
    operation_.revision = result.revision;
    has_decided_ = is_decided(operation_.value);
    spdlog::info("event=operation_state operation_id={} state={}", id_,
                 OperationRecord::State_Name(state));
    co_return Status();
  }
  if (result.current_values[record_index].revision == operation_.revision)
    co_return absl::AbortedError("a record has changed meanwhile");
  co_return make_error(StatusCode::kCancelled, "another node has changed operation '{}'", id_);
}

}  // namespace varve::disk
