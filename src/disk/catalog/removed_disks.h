#pragma once

#include "disk/catalog/disk_record.pb.h"
#include "meta/meta_store.h"

// From cluster version 4 on, the transaction that removes a disk's record leaves the fields that
// its usage needs, as a DiskRecord under "removed_disks/<project>/<disk id>". That key exists until
// the project's ledger has counted them, or the project is deleted.
namespace varve::disk {

inline constexpr const char* removed_disk_key_prefix = "removed_disks/";

std::string get_removed_disk_prefix(std::string_view project_name);
// record is deleted.
void add_removed_disk(meta::Transaction& transaction, const DiskRecord& record);

}  // namespace varve::disk
