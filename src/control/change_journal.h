#pragma once

#include <functional>
#include <set>

#include "control/admin.pb.h"
#include "meta/node_context.h"
#include "meta/transactions.h"

namespace varve::control {

struct ChangeJournalOptions {
  // An older ChangeId is refused, because its record may have been trimmed.
  Duration max_change_age = 10min;
  // Records are trimmed, oldest first, only beyond both of these.
  Duration min_record_age = 1h;
  size_t retained_record_count = 10000;
  // A retry reports an unknown outcome once the node that claimed the change is unresponsive this
  // long.
  Duration outcome_timeout = 2s;
};

// Records each administrative change in etcd, before and after it is applied. The records are the
// audit log, and they let a client retry on any node.
// Invariant: apply runs at most once per ChangeId in the whole cluster.
// Thread: the control loop.
class ChangeJournal {
 public:
  using ApplyFunction = std::function<Task<Result<admin::ChangeResponse>>()>;

  ChangeJournal(meta::NodeContext context, ChangeJournalOptions options)
      : context_(context), options_(options) {}

  // record has id, description and peer_name. Returns the result of the first attempt with that id,
  // or kUnknown if the node that made it has failed.
  Task<Result<admin::ChangeResponse>> apply_once(admin::AuditRecord record, ApplyFunction apply);
  bool is_running(const admin::ChangeId& id) const;

  // Oldest first.
  Task<Result<std::vector<admin::AuditRecord>>> read_records();
  Task<Status> trim_records();

 private:
  Task<Result<admin::ChangeResponse>> wait_for_outcome(admin::AuditRecord record);
  Task<bool> is_running_on_claimant(admin::AuditRecord record);
  Duration get_age(const admin::ChangeId& id) const;

  meta::NodeContext context_;
  ChangeJournalOptions options_;
  std::multiset<std::string> running_keys_;
};

}  // namespace varve::control
