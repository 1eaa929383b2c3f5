#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "disk/protocol/attachment_report.pb.h"
#include "disk/protocol/owner_protocol.pb.h"
#include "exports/attachment_name.h"
#include "meta/operation_guard.h"

// The commands that change or show attachments. Thread: the event loop of server.
namespace varve::disk {

class DiskServer;

// Returns the new attachment's export name. record is a result of find_writable_disk.
Task<Result<exports::AttachmentName>> create_named_attachment(DiskServer& server, DiskRecord record,
                                                              OwnerRequest::Attach attach,
                                                              meta::OperationGuard guard);
// Also removes the grant that the attachment has made, unless another one needs it. In the result,
// has_made_grant means that an owner of an earlier release has left that to the caller.
Task<Result<NamedAttachment>> remove_named_attachment(DiskServer& server,
                                                      exports::AttachmentName name, bool is_forced,
                                                      meta::OperationGuard guard);

// disk_name need not exist, since the records of origins outlast their disks.
Task<Result<AttachmentReport>> report_attachments(DiskServer& server, std::string disk_name);
// Deletes the records of the revoked attachments of clients without a gateway. An empty origin
// selects all. Returns the origin of each.
Task<Result<std::vector<std::string>>> unblock_origins(DiskServer& server, std::string disk_name,
                                                       std::string origin,
                                                       meta::OperationGuard guard);

}  // namespace varve::disk
