#pragma once

#include "disk/ownership/owned_stream.h"
#include "exports/export_provider.h"

namespace varve::disk {

exports::ExportInfo make_export_info(const DiskRecord& record);

using JoinCheck = std::function<Status(const DiskRecord&)>;

// Opens a session of a live disk: of a new attachment, or of request.joined_attachment_id. Or it
// resumes the session that request names, and closes the connection that had it on this server.
// A join needs the attachment's secret, unless authorize_join decides instead.
Task<Result<std::unique_ptr<exports::Attachment>>> open_disk_attachment(
    LocalDisk local, exports::AttachRequest request, JoinCheck authorize_join = nullptr);

}  // namespace varve::disk
