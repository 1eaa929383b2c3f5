#include "meta/journal/recovery_coordinator.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/slices.h"
#include "meta/etcd_retry.h"
#include "meta/forced_recovery.h"
#include "meta/journal/recovery_plan.h"
#include "meta/journal/recovery_record.h"
#include "meta/transaction_limits.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

constexpr Duration node_timeout = 10s;
constexpr Duration etcd_timeout = 20s;
// The missing nodes of a forced recovery may have used counts of which no other node knows.
constexpr uint32_t forced_count_margin = 16;
constexpr const char* identity_key_prefix = "identity/nodes/";
// Each transaction of an import compares and replaces this key. So all are applied in one etcd, and
// no delayed copy of one can replace a later value.
constexpr const char* import_progress_key = "imported_key_count";

template <typename T>
Task<T> run_on_new_etcd(Task<T> task) {
  T result = co_await run_with_timeout(etcd_timeout, std::move(task));
  if (!absl::IsDeadlineExceeded(get_status(result))) co_return result;
  co_return make_error(StatusCode::kUnavailable,
                       "etcd has accepted no write for {} s; run `varve cluster reset-etcd`, start "
                       "its members, and repeat this command",
                       etcd_timeout / 1s);
}

class RecoveryCoordinator {
 public:
  RecoveryCoordinator(RecoveryServices services, RecoverRequest request)
      : services_(std::move(services)), request_(std::move(request)) {}

  Task<Result<RecoverResponse>> recover_etcd() {
    co_await collect_journals(/*seal_count=*/{});
    VARVE_CO_RETURN_IF_ERROR(check_requester());
    RecoverResponse plan = plan_recovery(request_, journals_);
    if (!request_.is_confirmed() || !plan.refusal().empty()) co_return plan;
    RecoveryCount known_count{};
    for (const auto& [id, journal] : journals_) {
      known_count = std::max({known_count, RecoveryCount{journal.sealed_count()},
                              RecoveryCount{journal.recovery_count()}});
    }
    if (may_lose_changes(plan))
      known_count = RecoveryCount{get_value(known_count) + forced_count_margin};
    // This also shows that etcd accepts writes, before the seals, which cannot be undone.
    VARVE_CO_ASSIGN_OR_RETURN(
        const RecoveryCount count,
        co_await run_on_new_etcd(reserve_recovery_count(services_.record_store, known_count)));
    const bool was_lossless = !may_lose_changes(plan);
    const JournalPosition planned_position = get_position(*find_newest_journal(journals_));
    co_await collect_journals(count);
    plan = plan_recovery(request_, journals_);
    if (!plan.refusal().empty()) co_return plan;
    const JournalDescription& source = *find_newest_journal(journals_);
    if (may_lose_changes(plan) && (was_lossless || get_position(source) < planned_position)) {
      co_return absl::AbortedError(
          "a node has stopped responding during the recovery, which could then lose more changes; "
          "repeat this command");
    }
    spdlog::warn("event=etcd_recovery recovery_count={} source_node_id={} revision={} key_count={}",
                 count, source.node_id(), source.revision(), source.key_count());
    if (!is_rule_enforced("meta.recovery_is_published_last"))
      VARVE_CO_RETURN_IF_ERROR(co_await publish_recovery_count(services_.record_store, count));
    VARVE_CO_RETURN_IF_ERROR(co_await import_keys(source, count, may_lose_changes(plan)));
    for (RecoveryCount former_count{}; former_count < count; former_count = get_next(former_count))
      VARVE_CO_RETURN_IF_ERROR(co_await run_on_new_etcd(remove_identities(former_count)));
    VARVE_CO_RETURN_IF_ERROR(
        co_await run_on_new_etcd(publish_recovery_count(services_.record_store, count)));
    plan.set_recovery_count(get_value(count));
    co_return plan;
  }

 private:
  // This node may have missed the revocation.
  Status check_requester() const {
    for (const auto& [id, journal] : journals_) {
      if (std::ranges::count(journal.revoked_names(), services_.requester_name) == 0) continue;
      return make_error(StatusCode::kUnauthenticated,
                        "the credential of name={} is revoked, according to node {}",
                        services_.requester_name, id);
    }
    return {};
  }

  // Asks the nodes of the configuration, and those that any response lists.
  Task<> collect_journals(RecoveryCount seal_count) {
    journals_.clear();
    DescribeJournalRequest request;
    request.set_seal_count(get_value(seal_count));
    std::set<std::string> asked_addresses;
    std::set<std::string> addresses;
    for (const auto& [id, address] : request_.control_addresses()) addresses.insert(address);
    while (addresses.size() > asked_addresses.size()) {
      TaskGroup calls;
      for (const std::string& address : std::set(addresses)) {
        if (asked_addresses.insert(address).second)
          calls.spawn(collect_journal(address, request, addresses));
      }
      co_await calls.wait_until_empty();
    }
  }

  Task<> collect_journal(std::string address, DescribeJournalRequest request,
                         std::set<std::string>& addresses) {
    Result<JournalDescription> journal =
        co_await services_.rpc.call_with_message<JournalDescription>(
            address, describe_journal_method, request, node_timeout);
    if (!journal.ok()) {
      spdlog::warn("event=journal_unavailable address={} error=\"{}\"", address, journal.status());
      co_return;
    }
    for (const NodeRecord& node : journal->nodes()) {
      if (!node.is_removed()) addresses.insert(node.control_address());
    }
    const NodeId id{journal->node_id()};
    if (journals_.contains(id) && get_position(journals_[id]) >= get_position(*journal)) co_return;
    journals_[id] = *std::move(journal);
    journal_addresses_[id] = std::move(address);
  }

  // The keys keep the order of their revisions.
  Task<Status> import_keys(const JournalDescription& source, RecoveryCount count, bool is_forced) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::unique_ptr<MetaStore> store,
                              services_.create_recovered_store(count));
    const ClusterVersion version{source.cluster_version()};
    ReadJournalRequest request;
    request.set_recovery_count(source.recovery_count());
    request.set_revision(source.revision());
    for (uint64_t index = 0; index < source.key_count();) {
      request.set_first_index(index);
      VARVE_CO_ASSIGN_OR_RETURN(const JournalEntries page,
                                co_await services_.rpc.call_with_message<JournalEntries>(
                                    journal_addresses_[NodeId{source.node_id()}],
                                    read_journal_method, request, node_timeout));
      Transaction transaction;
      TransactionBudget budget;
      for (const JournalEntry& entry : page.entries()) {
        if (entry.key() == import_progress_key) continue;
        VARVE_CO_ASSIGN_OR_RETURN(std::string value, is_forced && services_.revoke_attachments
                                                         ? services_.revoke_attachments(
                                                               entry.key(), entry.value(), version)
                                                         : entry.value());
        while (!budget.try_add_mutation(entry.key(), value.size())) {
          VARVE_CO_RETURN_IF_ERROR(co_await commit_keys(*store, std::exchange(transaction, {})));
          budget = {};
        }
        transaction.mutations.push_back({entry.key(), std::move(value)});
      }
      VARVE_CO_RETURN_IF_ERROR(co_await commit_keys(*store, std::move(transaction)));
      index += page.entries_size();
    }
    Transaction suspension;
    if (is_forced) suspension.mutations.push_back({unconfirmed_recovery_key, "1"});
    if (is_forced && version >= ClusterVersion::v4)
      suspension.mutations.push_back({forced_recovery_count_key, fmt::to_string(count)});
    co_return co_await commit_keys(*store, std::move(suspension));
  }

  // This etcd may still have the keys of former_count, from which a node that has missed the
  // recovery would answer reads. Each request of a node requires its identity key.
  Task<Status> remove_identities(RecoveryCount former_count) {
    if (!is_rule_enforced("meta.recovery_removes_former_identities")) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(const std::unique_ptr<MetaStore> store,
                              services_.create_recovered_store(former_count));
    const auto list_identities = [&]() -> Task<Result<ListResult>> {
      VARVE_CO_ASSIGN_OR_RETURN(const ListResult current, co_await store->get_current_snapshot({}));
      co_return co_await store->list(identity_key_prefix, current.revision);
    };
    VARVE_CO_ASSIGN_OR_RETURN(ListResult listing, co_await retry_through_outage(list_identities));
    for (const auto slice :
         split_into_slices(std::span(listing.entries), max_guarded_operation_count)) {
      Transaction transaction;
      for (const KeyValue& entry : slice)
        transaction.mutations.push_back({entry.key, std::nullopt});
      VARVE_CO_RETURN_IF_ERROR(co_await commit_transaction(*store, {}, std::move(transaction)));
    }
    co_return Status();
  }

  Task<Status> commit_keys(MetaStore& store, Transaction transaction) {
    if (transaction.mutations.empty()) co_return Status();
    imported_key_count_ += transaction.mutations.size();
    transaction.put(import_progress_key, import_revision_, fmt::to_string(imported_key_count_));
    VARVE_CO_ASSIGN_OR_RETURN(
        const CommitResult result,
        co_await run_on_new_etcd(commit_transaction(store, {}, std::move(transaction))));
    if (!result.is_applied) {
      co_return make_error(StatusCode::kAborted,
                           "etcd has lost keys during the recovery, or its endpoints belong to "
                           "different etcd clusters; repeat this command");
    }
    import_revision_ = result.revision;
    co_return Status();
  }

  const RecoveryServices services_;
  const RecoverRequest request_;
  JournalsByNode journals_;
  std::map<NodeId, std::string> journal_addresses_;
  uint64_t imported_key_count_ = 0;
  Revision import_revision_{};
};

}  // namespace

Task<Result<RecoverResponse>> recover_etcd(RecoveryServices services, RecoverRequest request) {
  RecoveryCoordinator coordinator(std::move(services), std::move(request));
  co_return co_await coordinator.recover_etcd();
}

}  // namespace varve::meta
