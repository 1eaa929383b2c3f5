#pragma once

#include "cli/output.h"
#include "control/admin.pb.h"

// Formats and sorts by the load, space and clients of disks. An unknown value is "-".
namespace varve::cli {

using DiskSortKey = double (*)(const admin::Disk&);

// Returns null for "name".
Result<DiskSortKey> parse_disk_sort_key(std::string_view text);
// Puts the largest key first, and otherwise sorts by name.
void sort_disks(std::vector<admin::Disk>& disks, DiskSortKey sort_key);

inline const TableRow activity_headings{"PRIVATE",   "HISTORY",   "IOPS",
                                        "BANDWIDTH", "THROTTLED", "ATTACHED"};
TableRow format_activity_cells(const admin::Disk& disk);
inline const TableRow load_headings{"READS/S",   "READ/S",    "READ P50",  "READ P99", "WRITES/S",
                                    "WRITTEN/S", "WRITE P50", "WRITE P99", "QUEUE",    "THROTTLED"};
TableRow format_load_cells(const disk::DiskActivity& activity);
// For `disk info`: a row for each direction of the load, and one for each client.
std::vector<TableRow> format_activity_rows(const admin::Disk& disk);

}  // namespace varve::cli
