#pragma once

#include "disk/ownership/owned_stream.h"
#include "exports/export_provider.h"

namespace varve::disk {

exports::ExportInfo make_export_info(const DiskRecord& record);

// Opens a new attachment of a live disk, or resumes the one that request names, in which case the
// connection that had it on this server is closed.
Task<Result<std::unique_ptr<exports::Attachment>>> open_disk_attachment(
    LocalDisk local, exports::AttachRequest request);

}  // namespace varve::disk
