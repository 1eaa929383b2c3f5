#pragma once

#include <span>

#include "disk/catalog/catalog.h"
#include "disk/catalog/group_record.pb.h"
#include "meta/operation_guard.h"

// Named sets of disks, such as those of one VM. A group has 1 to max_group_size members, and a disk
// is in at most one group. It stays a member when it is deleted or purged, until it is removed.
namespace varve::disk {

inline constexpr size_t max_group_size = 32;

std::string get_group_key(std::string_view name);

struct Group {
  std::string name;
  meta::Revision revision{};
  std::vector<DiskRecord> members;  // They may be deleted.
};

// The result is never stale. Returns kFailedPrecondition if a member has been purged.
Task<Result<Group>> read_group(meta::MetaStore& meta, std::string name);

struct GroupListing {
  std::string name;
  GroupRecord record;
  std::vector<VersionedDisk> disks;  // One per member. That of a purged member does not exist.
};

// Returns the group name, or all groups of its project by name if its local name is empty.
Task<Result<std::vector<GroupListing>>> list_groups(meta::MetaStore& meta, std::string name);

// Returns the group of each disk that was in one at revision, for all projects.
Task<Result<std::map<DiskId, std::string>>> read_group_names(meta::MetaStore& meta,
                                                             meta::Revision revision);

// transaction then fails if the name is taken, or if one of members is in a group.
void add_group_creation(meta::Transaction& transaction, std::string_view name,
                        std::span<const DiskRecord> members);

// Each of these applies wholly or not at all. None changes a disk.
Task<Status> create_group(meta::MetaStore& meta, std::string name,
                          std::vector<std::string> disk_names, meta::OperationGuard guard = {});
// A disk that is already a member is skipped.
Task<Status> add_group_members(meta::MetaStore& meta, std::string name,
                               std::vector<std::string> disk_names,
                               meta::OperationGuard guard = {});
Task<Status> remove_group_members(meta::MetaStore& meta, std::string name,
                                  std::vector<std::string> disk_names,
                                  meta::OperationGuard guard = {});
Task<Status> set_group_members(meta::MetaStore& meta, std::string name,
                               std::vector<std::string> disk_names,
                               meta::OperationGuard guard = {});
// Both disks have the same name. Has no effect unless only the former one is in a group.
Task<Status> replace_group_member(meta::MetaStore& meta, DiskId former_id, DiskId id,
                                  meta::OperationGuard guard);
Task<Status> delete_group(meta::MetaStore& meta, std::string name, meta::OperationGuard guard = {});
// Returns kAlreadyExists if a group has name.
Task<Status> check_group_is_absent(meta::MetaStore& meta, std::string name);

}  // namespace varve::disk
