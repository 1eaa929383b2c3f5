#pragma once

#include "cli/output.h"
#include "cli/report/disk_activity.h"
#include "cli/session.h"

// Operations and output that the disk, image and history commands share.
namespace varve::cli {

// Prints the disks or images that filter selects, by descending sort_key and then by name.
Task<Status> print_disk_list(Session& session, admin::ListDisks filter,
                             DiskSortKey sort_key = nullptr);
Task<Status> print_disk_details(Session& session, std::string name);
Task<Status> create_disk(Session& session, admin::NewDisk disk);
// With --json prints the details of the new disk, and otherwise one line.
Task<Status> create_and_print_disk(Session& session, admin::NewDisk disk);
// Applies change, which has no result of its own, and then prints value or text.
Task<Status> apply_and_print(Session& session, admin::Change change, Json value, std::string text);

}  // namespace varve::cli
