#pragma once

#include "disk/catalog/operation_records.h"
#include "disk/catalog/project_record.pb.h"

// An operation holds each of its disks, or reserves its name, by an OperationHold in that record.
// The hold refers to an Intent, which has the disk's state after a commit.
// Invariant: a held disk has no unfolded entry and gains no entry, and a hold is replaced only as
// the operation's decision says. So all members change at the one transaction that commits.
namespace varve::disk {

inline constexpr const char* intent_key_prefix = "intents/";

OperationHold make_hold(std::string_view operation_id, size_t member_index);
std::string get_intent_key(const OperationHold& hold);
// Returns the intents of one operation by member_index.
Task<Result<std::map<size_t, Intent>>> read_intents(meta::MetaStore& meta, std::string operation_id,
                                                    meta::Revision revision);

// Waits for the decision of the operation that holds record, if any, and returns the record that
// follows from it. A commit begins a new epoch, which voids the head in the owner's table. Writes
// nothing. kAborted means that record is stale.
Task<Result<DiskRecord>> resolve_hold(meta::MetaStore& meta, DiskRecord record);

// Adds the name and the record of the intent's new disk, with rate limits that fit the quota of
// project. The caller adds comparisons of project, and one that shows that the name is still
// reserved.
void add_disk_creation(meta::Transaction& transaction, const Intent& intent,
                       const ProjectRecord& project);
// Waits for the decision of the operation that has reserved name, and returns the transaction that
// creates the disk or frees the name. kAborted means that reservation is stale.
Task<Result<meta::Transaction>> resolve_reservation(meta::MetaStore& meta, std::string name,
                                                    meta::Versioned<NameRecord> reservation);
// Returns the record of name once it has no hold.
Task<Result<meta::Versioned<NameRecord>>> read_settled_name(meta::MetaStore& meta, std::string name,
                                                            ReadMode mode);

// The effects of the operations that had committed at one revision, and had not finished. A listing
// that applies them shows all members of an operation or none. It waits for no decision.
class CommittedIntents {
 public:
  CommittedIntents(meta::MetaStore& meta, meta::Revision revision)
      : meta_(meta), revision_(revision) {}

  meta::Revision get_revision() const { return revision_; }
  // Returns null unless the operation of hold had committed.
  Task<Result<const Intent*>> find_intent(OperationHold hold);
  // The result must not be written.
  Task<Status> apply_to_record(DiskRecord& record);

 private:
  meta::MetaStore& meta_;
  const meta::Revision revision_;
  std::map<std::string, std::map<size_t, Intent>> intents_by_operation_;
};

}  // namespace varve::disk
