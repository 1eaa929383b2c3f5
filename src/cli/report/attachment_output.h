#pragma once

#include "cli/output.h"
#include "cli/session.h"

namespace varve::cli {

// The rows that `disk info` adds.
std::vector<TableRow> format_attachment_rows(const disk::AttachmentReport& report);

// Adds to the result of a restore or deletion the export names of the named attachments, and the
// origins that are now refused. The change has been applied, so a failed query adds nothing.
Task<> add_revocation_effects(Session& session, std::string disk_name, Json& value,
                              std::string& text);

}  // namespace varve::cli
