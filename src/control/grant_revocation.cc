#include "control/grant_revocation.h"

#include <fmt/ranges.h>

#include <set>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "control/control_methods.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr Duration request_timeout = 2s;
constexpr Duration retry_delay = 250ms;
// How long a command waits for the servers. It bounds no connection's lifetime.
constexpr Duration confirmation_timeout = 10s;
// For this long after its delivery, the repetition of a failed command succeeds. Afterwards it
// reports that there is no such grant.
constexpr Duration awaited_record_retention = 10min;
constexpr int max_revocations_per_request = 100;

using VersionedRevocation = meta::Versioned<admin::GrantRevocation>;

// grants is sorted by client. Each result fits one transaction.
std::vector<admin::GrantRevocation> make_revocations(const std::vector<VersionedGrant>& grants,
                                                     bool is_awaited) {
  std::vector<admin::GrantRevocation> revocations;
  for (const VersionedGrant& grant : grants) {
    if (revocations.empty() || revocations.back().client_name() != grant.value.client_name() ||
        std::cmp_equal(revocations.back().grants_size(), max_grants_per_transaction)) {
      revocations.emplace_back().set_is_awaited(is_awaited);
    }
    disk::add_removed_grant(revocations.back(), grant);
  }
  return revocations;
}

// Returns the revision of the record, or kAborted if one of its grants has been removed meanwhile.
Task<Result<meta::Revision>> commit_revocation(meta::MetaStore& meta,
                                               admin::GrantRevocation revocation,
                                               meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(meta, {.guard = guard},
                                        disk::make_revocation_transaction(revocation)));
  if (result.is_applied) co_return result.revision;
  co_return make_error(StatusCode::kAborted, "the grants of client={} have changed concurrently",
                       revocation.client_name());
}

// A record that a failure leaves is removed by the controller.
Task<> remove_record(meta::MetaStore& meta, const VersionedRevocation& record) {
  meta::Transaction transaction;
  transaction.remove(disk::get_revocation_key(record.value), record.revision);
  (co_await run_with_timeout(request_timeout,
                             meta::commit_transaction(meta, {}, std::move(transaction))))
      .IgnoreError();
}

// Sends records to the servers, and remembers what each has confirmed. A confirmation outlasts the
// server's process, because a later one reads every grant from etcd.
class RevocationSender {
 public:
  explicit RevocationSender(meta::NodeContext context) : context_(context) {}

  // Makes one attempt at each server that has not confirmed all of records, which is sorted by
  // revision and omits no earlier record that a later call has.
  Task<> send_records(const std::vector<VersionedRevocation>& records) {
    // A server that this view lacks could have cached a grant before its removal.
    if (!has_all_servers(records.back().revision))
      (co_await run_with_timeout(request_timeout, context_.membership.refresh())).IgnoreError();
    TaskGroup requests;
    for (const NodeId id : list_unconfirmed_servers(records.back().revision))
      requests.spawn(send_to_server(id, records));
    co_await requests.wait_until_empty();
  }

  bool is_confirmed(meta::Revision revision) const {
    return has_all_servers(revision) && list_unconfirmed_servers(revision).empty();
  }

  std::string describe_obstacles(meta::Revision revision) {
    std::vector<std::string> obstacles;
    for (const NodeId id : list_unconfirmed_servers(revision)) {
      const Status& error = servers_[id].last_error;
      obstacles.push_back(fmt::format("node {} has not confirmed that ({})", id,
                                      absl::IsUnimplemented(error) ? "it runs an older release"
                                                                   : std::string(error.message())));
    }
    if (!has_all_servers(revision)) obstacles.emplace_back("etcd has not listed the nodes since");
    return fmt::to_string(fmt::join(obstacles, "; "));
  }

 private:
  struct Server {
    meta::Revision confirmed_revision{};
    Status last_error = absl::UnavailableError("it has just joined");
  };

  bool has_all_servers(meta::Revision revision) const {
    return context_.membership.get_revision() >= revision ||
           !is_rule_enforced("control.revocation_lists_current_servers");
  }

  std::vector<NodeId> list_unconfirmed_servers(meta::Revision revision) const {
    std::vector<NodeId> ids;
    for (const auto& [id, node] : context_.membership.get_nodes()) {
      if (node.is_removed() || node.server_address().empty()) continue;
      const auto server = servers_.find(id);
      if (server == servers_.end() || server->second.confirmed_revision < revision)
        ids.push_back(id);
    }
    return ids;
  }

  Task<> send_to_server(NodeId id, const std::vector<VersionedRevocation>& records) {
    const std::string address = context_.membership.find_node(id)->control_address();
    Server& server = servers_[id];
    auto next = std::ranges::upper_bound(records, server.confirmed_revision, {},
                                         &VersionedRevocation::revision);
    while (next != records.end()) {
      admin::RevokeGrantsRequest request;
      while (next != records.end() && request.revocations_size() < max_revocations_per_request)
        *request.add_revocations() = (next++)->value;
      const auto response = co_await context_.rpc.call_with_message<admin::RevokeGrantsResponse>(
          address, revoke_grants_method, std::move(request), request_timeout);
      if (!response.ok() && is_rule_enforced("control.revocation_needs_every_server")) {
        server.last_error = response.status();
        co_return;
      }
      server.confirmed_revision = std::prev(next)->revision;
    }
  }

  meta::NodeContext context_;
  std::map<NodeId, Server> servers_;
};

// etcd can apply a commit and then fail for long before it responds. Such a delivery only closes
// connections: if the commit is never applied, their clients can connect again.
Task<> deliver_while_unsettled(meta::NodeContext context, admin::GrantRevocation revocation) {
  // The record has no revision yet, and a new sender only needs one above zero.
  const std::vector<VersionedRevocation> records{{std::move(revocation), meta::Revision{1}}};
  while (true) {
    co_await sleep_for(request_timeout);
    co_await RevocationSender(context).send_records(records);
  }
}

Result<std::vector<VersionedRevocation>> parse_records(const std::vector<meta::KeyValue>& entries) {
  std::vector<VersionedRevocation> records;
  for (const meta::KeyValue& entry : entries) {
    VARVE_ASSIGN_OR_RETURN(records.emplace_back(),
                           meta::parse_versioned<admin::GrantRevocation>(entry));
  }
  std::ranges::sort(records, {}, &VersionedRevocation::revision);
  return records;
}

// Removes the grants of disk_names, and returns the old and new records of their revocations,
// sorted by revision.
Task<Result<std::vector<VersionedRevocation>>> try_record_revocations(
    meta::NodeContext context, std::string client_name, std::set<std::string> disk_names,
    meta::OperationGuard guard, bool is_first_attempt) {
  meta::MetaStore& meta = context.meta;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(auto grants, co_await read_grants(meta, client_name, revision));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult listing,
      co_await meta.list(fmt::format("{}{}/", revocation_key_prefix, client_name), revision));
  VARVE_CO_ASSIGN_OR_RETURN(auto records, parse_records(listing.entries));
  std::set<std::string> missing_names = disk_names;
  const auto select_name = [&](const auto& grant) {
    missing_names.erase(grant.disk_name());
    return disk_names.contains(grant.disk_name());
  };
  std::erase_if(grants, [&](const VersionedGrant& grant) { return !select_name(grant.value); });
  std::erase_if(records, [&](const VersionedRevocation& record) {
    return std::ranges::count_if(record.value.grants(), select_name) == 0;
  });
  if (is_first_attempt && !missing_names.empty()) {
    co_return make_error(StatusCode::kNotFound, "client '{}' has no grant for disk '{}'",
                         client_name, *missing_names.begin());
  }
  for (admin::GrantRevocation& revocation : make_revocations(grants, /*is_awaited=*/true)) {
    TaskGroup early_delivery;
    early_delivery.spawn(deliver_while_unsettled(context, revocation));
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision record_revision,
                              co_await commit_revocation(meta, revocation, guard));
    records.push_back({std::move(revocation), record_revision});
  }
  co_return records;
}

}  // namespace

Task<Status> revoke_grants(meta::NodeContext context, std::string client_name,
                           std::vector<std::string> disk_names, meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(client_name));
  const std::set<std::string> names(disk_names.begin(), disk_names.end());
  auto records = co_await try_record_revocations(context, client_name, names, guard,
                                                 /*is_first_attempt=*/true);
  while (absl::IsAborted(records.status()))
    records = co_await try_record_revocations(context, client_name, names, guard, false);
  if (!records.ok() || records->empty()) co_return records.status();

  const meta::Revision revision = records->back().revision;
  const MonotonicTime deadline = context.runtime.get_monotonic_time() + confirmation_timeout;
  RevocationSender sender(context);
  while (true) {
    co_await sender.send_records(*records);
    if (sender.is_confirmed(revision)) break;
    if (context.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(
          StatusCode::kFailedPrecondition,
          "the grant is removed, but connections of client '{}' may still be open: {}. The cluster "
          "keeps trying; repeat this command once each such node responds or is removed",
          client_name, sender.describe_obstacles(revision));
    }
    co_await sleep_for(retry_delay);
  }
  for (const VersionedRevocation& record : *records) co_await remove_record(context.meta, record);
  co_return Status();
}

Task<Status> remove_obsolete_grants(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto grants, co_await find_obsolete_grants(meta));
  for (admin::GrantRevocation& revocation : make_revocations(grants, /*is_awaited=*/false))
    VARVE_CO_RETURN_IF_ERROR(
        (co_await commit_revocation(meta, std::move(revocation), {})).status());
  co_return Status();
}

Task<> deliver_revocations(meta::NodeContext context) {
  std::vector<VersionedRevocation> latest_records;
  meta::PrefixWatcher watcher(context.meta, revocation_key_prefix, [&](const auto& entries) {
    latest_records = parse_records(entries).value_or(std::vector<VersionedRevocation>());
  });
  RevocationSender sender(context);
  std::map<meta::Revision, MonotonicTime> removal_times;
  for (;; co_await sleep_for(4 * retry_delay)) {
    while (latest_records.empty()) co_await watcher.wait_for_change();
    // The watcher replaces latest_records during the requests.
    const std::vector<VersionedRevocation> records(latest_records.begin(), latest_records.end());
    co_await sender.send_records(records);
    const MonotonicTime now = context.runtime.get_monotonic_time();
    removal_times.erase(removal_times.begin(), removal_times.lower_bound(records.front().revision));
    for (const VersionedRevocation& record : records) {
      if (!sender.is_confirmed(record.revision)) break;
      const Duration retention = record.value.is_awaited() ? awaited_record_retention : 0s;
      if (removal_times.try_emplace(record.revision, now + retention).first->second <= now)
        co_await remove_record(context.meta, record);
    }
  }
}

}  // namespace varve::control
