#pragma once

#include "cli/output.h"
#include "control/admin.pb.h"

// Formats and sorts by the load, space and clients of disks. An unknown value is "-".
namespace varve::cli {

using DiskSortKey = double (*)(const admin::Disk&);

// Returns null for "name".
Result<DiskSortKey> parse_disk_sort_key(std::string_view text);

inline const TableRow activity_headings{"PRIVATE", "HISTORY", "IOPS", "BANDWIDTH", "ATTACHED"};
TableRow format_activity_cells(const admin::Disk& disk);
// For `disk info`: a row for each direction of the load, and one for each client.
std::vector<TableRow> format_activity_rows(const admin::Disk& disk);

}  // namespace varve::cli
