#pragma once

#include "cli/output.h"
#include "cli/session.h"

namespace varve::cli {

Task<Result<disk::AttachmentReport>> query_attachments(Session& session, std::string disk_name);
// The fields and rows that `disk info` adds.
Json convert_attachments_to_json(const disk::AttachmentReport& report);
std::vector<TableRow> format_attachment_rows(const disk::AttachmentReport& report);

// Adds to the result of a restore or deletion the export names of the named attachments, and the
// origins that are now refused. The change has been applied, so a failed query adds nothing.
Task<> add_revocation_effects(Session& session, std::string disk_name, Json& value,
                              std::string& text);

}  // namespace varve::cli
