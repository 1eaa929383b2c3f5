#pragma once

#include <functional>
#include <set>

#include "control/admin.pb.h"
#include "meta/cluster/node_context.h"
#include "meta/operation_guard.h"
#include "meta/transactions.h"

namespace varve::control {

struct ChangeJournalOptions {
  // A ChangeId that differs more from cluster time is refused, because its record may have been
  // trimmed.
  Duration max_change_age = 10min;
  // Records are trimmed, oldest first, only beyond both of these.
  Duration min_record_age = 1h;
  size_t retained_record_count = 10000;
  // A retry reports an unknown outcome once the node that claimed the change is unresponsive this
  // long.
  Duration outcome_timeout = 2s;
  // A prepared change is cancelled once its confirmation has been awaited this long.
  Duration confirmation_timeout = 5s;
  // A node abandons a running change once it has lacked etcd this long.
  Duration etcd_outage_timeout = 30s;
};

// The time at which the cluster recorded the change. A caller cannot choose it.
int64_t get_audit_time_ns(const admin::AuditRecord& record);

// Records each administrative change in etcd, before and after it is applied. The records are the
// audit log, and they let a client retry on any node.
// Invariant: apply runs at most once per ChangeId in the whole cluster, and nothing that it
// commits under its guard is applied after apply_once has returned, except with kUnavailable.
// Thread: the control loop.
class ChangeJournal {
 public:
  using ApplyFunction = std::function<Task<Result<admin::ChangeResponse>>(meta::OperationGuard)>;

  ChangeJournal(meta::NodeContext context, ChangeJournalOptions options)
      : context_(context), options_(options) {}

  // record has id, description and peer_name. Returns the result of the first attempt with that id,
  // which is kUnknown if that was interrupted, unless it has records_effect. kUnavailable means
  // that the change can still be applied, and that the call must be repeated.
  Task<Result<admin::ChangeResponse>> apply_once(admin::AuditRecord record, ApplyFunction apply,
                                                 meta::Revision prepared_revision = {});
  // Only records the change, and returns the prepared_revision for apply_once on any node. If the
  // change has begun already, returns its result instead.
  Task<Result<admin::ChangeResponse>> prepare_change(admin::AuditRecord record);
  bool is_running(const admin::ChangeId& id) const;
  bool has_running_change() const { return !running_keys_.empty(); }

  // Oldest first.
  Task<Result<std::vector<admin::AuditRecord>>> read_records();
  // Ends the changes whose nodes no longer run them, such as those of killed commands.
  Task<Status> finish_abandoned_records();
  // Does the same within seconds of each change, and never returns. It spares the changes of an
  // unresponsive node that is still recorded as up.
  Task<> watch_for_abandoned_records();
  Task<Status> trim_records();

 private:
  using VersionedRecord = meta::Versioned<admin::AuditRecord>;

  void set_claimant(admin::AuditRecord& record) const;
  Task<Result<admin::ChangeResponse>> wait_for_outcome(VersionedRecord record);
  // Returns kUnavailable once the node has lacked etcd for etcd_outage_timeout.
  Task<Status> wait_for_loss_of_etcd();
  // Returns the record afterwards, which is finished or has begun.
  Task<Result<VersionedRecord>> cancel_unless_confirmed(VersionedRecord record);
  // Returns the revision up to which all records are finished.
  Task<Result<meta::Revision>> finish_abandoned_records_after(meta::Revision known_revision);
  // Returns the record afterwards, which is finished unless its node still runs the change.
  Task<Result<VersionedRecord>> finish_if_abandoned(VersionedRecord record,
                                                    bool spares_up_node = false);
  // Returns the finished record, which has another outcome if another node finished it first.
  Task<Result<VersionedRecord>> finish_record(VersionedRecord record,
                                              Result<admin::ChangeResponse> outcome);
  // Oldest first.
  Task<Result<std::vector<VersionedRecord>>> list_records();
  Task<bool> is_running_on_claimant(admin::AuditRecord record, bool spares_up_node);
  Duration get_age(int64_t time_ns) const;

  meta::NodeContext context_;
  ChangeJournalOptions options_;
  std::multiset<std::string> running_keys_;
};

}  // namespace varve::control
