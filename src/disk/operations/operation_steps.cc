#include "disk/operations/operation_steps.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/slices.h"
#include "disk/catalog/retry.h"
#include "disk/operations/fold_reserve.h"
#include "disk/operations/member_holds.h"
#include "disk/operations/restore_commit.h"
#include "disk/operations/restore_sources.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

// The hold timeout is operation_timeout, and this much more for each member.
constexpr Duration hold_timeout_per_member = 5ms;

Task<Result<OperationRequest>> read_request(OperationExecution& execution) {
  const Result<std::string> bytes =
      co_await read_payload(execution.get_context().meta, execution.get_id(),
                            OperationPayload::request, execution.get_record().request_part_count());
  if (absl::IsNotFound(bytes.status()))
    co_return absl::FailedPreconditionError("its node failed before it had stored the request");
  VARVE_CO_RETURN_IF_ERROR(bytes.status());
  co_return parse_message<OperationRequest>(to_bytes(*bytes));
}

Task<Result<std::vector<Intent>>> read_published_intents(OperationExecution& execution) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto intents,
                            co_await read_intents(execution.get_context().meta, execution.get_id(),
                                                  execution.get_guard().revision));
  const auto values = std::views::values(intents);
  co_return std::vector(values.begin(), values.end());
}

// An earlier execution can have published more intents, if the group has lost a member since.
Task<Result<meta::Transaction>> prepare_removal_of_excess_intents(OperationExecution& execution,
                                                                  size_t member_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto intents,
                            co_await read_intents(execution.get_context().meta, execution.get_id(),
                                                  execution.get_guard().revision));
  meta::Transaction transaction;
  for (auto entry = intents.lower_bound(member_count); entry != intents.end(); ++entry) {
    transaction.mutations.push_back(
        {get_intent_key(make_hold(execution.get_id(), entry->first)), {}});
  }
  co_return transaction;
}

Task<Result<std::vector<Intent>>> begin_holding(OperationExecution& execution,
                                                const OperationRequest& request) {
  const Duration timeout = execution.get_context().options.operation_timeout;
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_folds_of_failed_owners(execution.get_context()));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Intent> intents,
                            co_await publish_restore_sources(execution, request));
  meta::Transaction transaction;
  if (request.has_restore_group() && execution.get_record().execution_count() > 1) {
    VARVE_CO_ASSIGN_OR_RETURN(transaction, co_await retry_with_backoff(timeout, [&](bool) {
                                return prepare_removal_of_excess_intents(execution, intents.size());
                              }));
  }
  const Duration hold_timeout = timeout + hold_timeout_per_member * std::ssize(intents);
  execution.get_record().set_hold_timeout_ns(hold_timeout.count());
  VARVE_CO_RETURN_IF_ERROR(
      co_await execution.change_state(OperationRecord::HOLDING, std::move(transaction)));
  co_return intents;
}

// The comparison keeps a delayed copy from removing the keys of a later operation with this id.
Task<Status> remove_keys(meta::MetaStore& meta, std::vector<std::string> keys,
                         meta::OperationGuard guard) {
  constexpr size_t max_concurrent_commit_count = 4;
  const auto batches = split_into_slices(std::span(keys), intent_batch_size);
  co_return co_await for_each_concurrently(
      batches.size(), max_concurrent_commit_count, [&](size_t index) -> Task<Status> {
        meta::Transaction transaction;
        for (std::string& key : batches[index])
          transaction.mutations.push_back({std::move(key), {}});
        co_return (
            co_await meta::commit_transaction(meta, {.guard = guard}, std::move(transaction)))
            .status();
      });
}

// Returns the keys of the request's parts, and of the parts of results that were not committed.
Task<Result<std::vector<std::string>>> list_obsolete_parts(meta::MetaStore& meta, std::string id,
                                                           VersionedOperation operation,
                                                           meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult parts,
                            co_await meta.list(get_payload_prefix(id), revision));
  std::vector<std::string> keys;
  keys.reserve(parts.entries.size());
  for (meta::KeyValue& part : parts.entries) keys.push_back(std::move(part.key));
  for (size_t index = 0; index < operation.value.result_part_count(); ++index)
    std::erase(keys, get_part_key(id, OperationPayload::result, index));
  co_return keys;
}

}  // namespace

Task<Status> prepare_and_commit(OperationExecution& execution,
                                std::optional<OperationRequest> request) {
  const Duration timeout = execution.get_context().options.operation_timeout;
  if (request) {
    const auto parts =
        split_payload(execution.get_id(), OperationPayload::request, request->SerializeAsString());
    // The start has written the first part.
    VARVE_CO_RETURN_IF_ERROR(co_await execution.write_payload(std::span(parts).subspan(1)));
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(request, co_await retry_with_backoff(
                                           timeout, [&](bool) { return read_request(execution); }));
  }
  std::vector<Intent> intents;
  if (execution.get_record().state() == OperationRecord::READING_SOURCES) {
    VARVE_CO_ASSIGN_OR_RETURN(intents, co_await begin_holding(execution, *request));
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(intents, co_await retry_with_backoff(timeout, [&](bool) {
                                return read_published_intents(execution);
                              }));
  }
  const Duration hold_timeout(execution.get_record().hold_timeout_ns());
  const Status status = co_await run_with_timeout(
      hold_timeout, hold_and_commit_restores(execution, std::move(intents), request->is_forced()));
  if (!absl::IsDeadlineExceeded(status)) co_return status;
  co_return make_error(status.code(), "its disks could not be prepared within {} s",
                       hold_timeout / 1s);
}

Task<Status> finish_operation(DiskServer& server, std::string id) {
  ServerContext& context = server.get_context();
  const std::string key = get_operation_key(id);
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedOperation operation,
      co_await read_record<OperationRecord>(context.meta, key, ReadMode::current));
  if (operation.value.is_finished()) co_return Status();
  if (!is_decided(operation.value)) co_return absl::CancelledError("another node runs it");
  // No hold, intent or part is added after the decision.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await read_current_revision(context.meta));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<std::string> keys,
                            co_await list_obsolete_parts(context.meta, id, operation, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const auto intents_by_index,
                            co_await read_intents(context.meta, id, revision));
  std::vector<const Intent*> intents;
  for (const auto& [member_index, intent] : intents_by_index) {
    intents.push_back(&intent);
    keys.push_back(get_intent_key(make_hold(id, member_index)));
  }
  MemberHolds holds(server, id, operation.value);
  VARVE_CO_RETURN_IF_ERROR(co_await attempt_each_concurrently(
      intents.size(), max_concurrent_member_count,
      [&](size_t index) { return holds.release_member(*intents[index]); }));
  VARVE_CO_RETURN_IF_ERROR(
      co_await remove_keys(context.meta, std::move(keys), {key, operation.revision}));

  OperationRecord& record = operation.value;
  record.set_is_finished(true);
  record.set_finished_at_ns(context.get_cluster_time().wall_time.time_since_epoch().count());
  meta::Transaction transaction;
  transaction.put(key, operation.revision, record.SerializeAsString());
  transaction.mutations.push_back({get_operation_lease_key(id), {}});
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context.meta, {}, std::move(transaction)));
  if (!result.is_applied) co_return absl::CancelledError("another node runs it");
  spdlog::info("event=operation_finished operation_id={} state={} member_count={} cause=\"{}\"", id,
               OperationRecord::State_Name(record.state()), intents.size(),
               record.status_message());
  co_return Status();
}

}  // namespace varve::disk
