#pragma once

#include "disk/catalog/intents.h"
#include "disk/server/disk_server.h"
#include "meta/commit_batcher.h"

namespace varve::disk {

// Begins and ends the holds of one operation. It changes the record of an unowned disk or of a name
// itself, in shared transactions, and asks the owner of any other disk.
// Thread: the event loop of server.
class MemberHolds {
 public:
  MemberHolds(DiskServer& server, std::string operation_id, const OperationRecord& operation)
      : server_(server),
        context_(server.get_context()),
        operation_id_(std::move(operation_id)),
        started_at_ns_(operation.started_at_ns()) {}

  // Repeatable. A failed owner is taken over. Without is_forced, a disk that has a writer is
  // refused.
  Task<Status> hold_member(size_t member_index, const Intent& intent, bool is_forced,
                           meta::OperationGuard guard);
  // Precondition: the operation is decided.
  Task<Status> release_member(const Intent& intent);

 private:
  // These return kAborted if they must be repeated.
  Task<Status> try_reserve_name(OperationHold hold, const DiskRecord& new_disk,
                                const meta::OperationGuard& guard);
  Task<Status> try_hold_disk(OperationHold hold, const DiskRecord& target, bool is_forced,
                             const meta::OperationGuard& guard);
  Task<Status> try_release_name(std::string name);
  Task<Status> try_release_disk(DiskId disk_id);
  Task<Status> commit(meta::Transaction transaction, const meta::OperationGuard& guard);

  // Returns kFailedPrecondition if the other operation of hold is undecided, and began earlier.
  Task<Status> wait_for_later_operation(OperationHold hold, std::string name);
  Task<Status> ask_owner_to_hold(OwnerRequest request);
  Task<Status> wait_for_any_hold(DiskId disk_id);

  DiskServer& server_;
  ServerContext& context_;
  const std::string operation_id_;
  const int64_t started_at_ns_;
  meta::CommitBatcher batcher_{context_.meta};
};

}  // namespace varve::disk
