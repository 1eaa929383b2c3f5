#pragma once

#include <map>

#include "disk/protocol/origin_record.pb.h"
#include "disk/state/server_context.h"
#include "exports/export_provider.h"
#include "meta/operation_guard.h"

namespace varve::disk {

inline constexpr rpc::Method confirmation_method{0x0430};

// What an export name denotes now.
struct OriginTarget {
  bool is_valid(const OriginAttachment& attachment) const;

  DiskId disk_id{};
  std::string canonical_name;
  // Zero if the export is read-only, and otherwise at least one.
  AttachmentId oldest_valid_id{};
  bool has_one_writer = false;
};

// Returns the records of every origin and export name that begins with disk_name. They are current.
Task<Result<std::vector<OriginRecord>>> list_origin_records(meta::MetaStore& meta,
                                                            std::string disk_name);

// Decides which attachment a client without a gateway gets, from the record of its origin in etcd.
//
// Invariant: from the reply to a handshake until NBD_CMD_DISC, the record lists the session's
// holder, or has_lost_session. So neither a lost connection nor a crash needs a write. The one
// exception is a session that opens before cluster version 3; it is listed once that begins.
// Thread: the event loop of context.
class OriginTable {
 public:
  explicit OriginTable(ServerContext& context) : context_(context) {}

  // Returns the attachment that the connection must join, or zero for a new one. Refuses it if it
  // may be the return of a client whose attachment is revoked.
  Task<Result<AttachmentId>> choose_attachment(exports::AttachRequest request, OriginTarget target);
  // Records session, and follows it until it ends. It precedes the reply to the handshake.
  Task<Status> track_session(exports::AttachRequest request, exports::Attachment& session);

  // Deletes the attachments of record that are not valid for target, except those whose clients are
  // connected. Returns their number.
  Task<Result<size_t>> unblock_origin(OriginRecord record, OriginTarget target,
                                      meta::OperationGuard guard);

  Task<ConfirmationResponse> confirm_holder(ConfirmationRequest request);

 private:
  struct Holder {
    OriginRecord record;  // With only this holder's attachment, and only this holder.
    IntrusiveList<exports::TrackedSession> sessions;
    bool has_lost_session = false;
    Future<Status> record_status;
    Future<Status> removal_status;
    Condition has_session_ended;
  };

  OriginRecord make_empty_record(const exports::AttachRequest& request) const;
  bool is_local(const SessionHolder& holder) const;
  Task<Result<ConfirmationResponse>> request_confirmation(ConfirmationRequest request);
  Task<Result<bool>> is_suspect(OriginRecord record, OriginAttachment attachment);
  Holder& find_or_add_holder(OriginRecord record);
  Task<> maintain_holder(uint64_t holder_id);

  ServerContext& context_;
  std::map<uint64_t, Holder> holders_;
  std::multimap<std::string, uint64_t> holder_ids_by_key_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
