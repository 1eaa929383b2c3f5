#include "disk/catalog/groups.h"

#include <absl/strings/numbers.h>

#include "base/parse.h"
#include "base/project_name.h"
#include "disk/catalog/disk_point.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

constexpr std::string_view group_key_prefix = "groups/";

using VersionedGroup = meta::Versioned<GroupRecord>;

constexpr std::string_view member_key_prefix = "group_members/";

std::string get_member_key(uint64_t disk_id) {
  return fmt::format("{}{:016x}", member_key_prefix, disk_id);
}

Status make_missing_group_error(std::string_view name) {
  return make_error(StatusCode::kNotFound, "no group is named '{}'", name);
}

Status check_group_size(std::string_view name, size_t disk_count) {
  if (disk_count >= 1 && disk_count <= max_group_size) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "a group has 1 to {} disks, but '{}' would have {}", max_group_size, name,
                    disk_count);
}

void append_member(GroupRecord& group, const DiskRecord& disk) {
  GroupRecord::Member& member = *group.add_members();
  member.set_disk_id(disk.id());
  member.set_name(disk.name());
}

std::vector<std::string> list_disk_keys(const GroupRecord& group) {
  std::vector<std::string> keys;
  for (const GroupRecord::Member& member : group.members())
    keys.push_back(get_disk_key(DiskId{member.disk_id()}));
  return keys;
}

Result<std::vector<VersionedDisk>> parse_disks(std::span<const meta::KeyValue> entries) {
  std::vector<VersionedDisk> disks;
  for (const meta::KeyValue& entry : entries) {
    VARVE_ASSIGN_OR_RETURN(disks.emplace_back(), meta::parse_versioned<DiskRecord>(entry));
  }
  return disks;
}

Task<Result<VersionedGroup>> read_group_record(meta::MetaStore& meta, std::string name) {
  VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(name));
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedGroup group,
      co_await read_record<GroupRecord>(meta, get_group_key(name), ReadMode::current));
  if (!group.exists()) co_return make_missing_group_error(name);
  co_return group;
}

Task<Result<std::vector<VersionedDisk>>> read_disks(meta::MetaStore& meta, GroupRecord group) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(list_disk_keys(group)));
  co_return parse_disks(entries);
}

Task<Result<std::vector<DiskRecord>>> find_disks(meta::MetaStore& meta, std::string group_name,
                                                 std::vector<std::string> disk_names) {
  VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(group_name));
  VARVE_CO_RETURN_IF_ERROR(check_group_size(group_name, disk_names.size()));
  std::vector<DiskRecord> disks;
  for (const std::string& disk_name : disk_names) {
    VARVE_CO_ASSIGN_OR_RETURN(DiskRecord disk, co_await find_writable_disk(meta, disk_name));
    if (get_project_name(disk.name()) != get_project_name(group_name)) {
      co_return make_error(StatusCode::kInvalidArgument,
                           "disk '{}' and group '{}' belong to different projects", disk.name(),
                           group_name);
    }
    if (std::ranges::count(disks, disk.id(), &DiskRecord::id) != 0)
      co_return make_error(StatusCode::kInvalidArgument, "disk '{}' is given twice", disk.name());
    disks.push_back(std::move(disk));
  }
  co_return disks;
}

Task<Status> put_members(meta::Attempt& attempt, const std::string& name, GroupRecord group,
                         const std::vector<DiskRecord>& disks) {
  std::vector<std::string> keys;
  keys.reserve(disks.size());
  for (const DiskRecord& disk : disks) keys.push_back(get_member_key(disk.id()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskRecord& disk = disks[index];
    if (entries[index].value == name) continue;
    if (entries[index].exists()) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "disk '{}' already belongs to group '{}'", disk.name(),
                           entries[index].value);
    }
    if (std::ranges::count(group.members(), disk.name(), &GroupRecord::Member::name) != 0) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "group '{0}' has a deleted disk that was named '{1}' too; first run "
                           "`varve group remove {0} {1}`",
                           name, disk.name());
    }
    append_member(group, disk);
    attempt.put(keys[index], name);
  }
  VARVE_CO_RETURN_IF_ERROR(check_group_size(name, group.members_size()));
  attempt.put_message(get_group_key(name), group);
  co_return Status();
}

using GroupChange = std::function<Task<Status>(meta::Attempt&, VersionedGroup)>;

Task<Status> change_group(meta::MetaStore& meta, std::string name, meta::OperationGuard guard,
                          GroupChange change) {
  VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(name));
  const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(VersionedGroup group,
                              co_await attempt.read_message<GroupRecord>(get_group_key(name)));
    co_return co_await change(attempt, std::move(group));
  };
  const meta::TransactionScope scope{.guard = std::move(guard)};
  co_return (co_await meta::run_transaction(meta, scope, body)).status();
}

}  // namespace

std::string get_group_key(std::string_view name) {
  return format_scoped_key(group_key_prefix, name);
}

Task<Result<Group>> read_group(meta::MetaStore& meta, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedGroup record, co_await read_group_record(meta, name));
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<VersionedDisk> disks,
                            co_await read_disks(meta, record.value));
  Group group{.name = name, .revision = record.revision};
  for (int index = 0; index < record.value.members_size(); ++index) {
    if (!disks[index].exists()) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "disk '{1}' of group '{0}' has been purged, or has expired since its "
                           "deletion; run `varve group remove {0} {1}`",
                           name, record.value.members(index).name());
    }
    group.members.push_back(std::move(disks[index].value));
  }
  co_return group;
}

Task<Result<std::vector<GroupListing>>> list_groups(meta::MetaStore& meta, std::string name) {
  std::vector<GroupListing> groups;
  if (!get_local_name(name).empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(const VersionedGroup group, co_await read_group_record(meta, name));
    VARVE_CO_ASSIGN_OR_RETURN(auto disks, co_await read_disks(meta, group.value));
    groups.push_back({name, group.value, std::move(disks)});
    co_return groups;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  const std::string prefix = get_group_key(name);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing, co_await meta.list(prefix, revision));
  std::vector<std::string> disk_keys;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(VersionedGroup group, meta::parse_versioned<GroupRecord>(entry));
    std::ranges::move(list_disk_keys(group.value), std::back_inserter(disk_keys));
    groups.push_back({name + entry.key.substr(prefix.size()), std::move(group.value), {}});
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto disks,
                            co_await read_current_values(meta, std::move(disk_keys)));
  for (size_t first_index = 0; GroupListing & group : groups) {
    VARVE_CO_ASSIGN_OR_RETURN(group.disks, parse_disks(std::span(disks).subspan(
                                               first_index, group.record.members_size())));
    first_index += group.disks.size();
  }
  co_return groups;
}

Task<Result<std::map<DiskId, std::string>>> read_group_names(meta::MetaStore& meta,
                                                             meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(std::string(member_key_prefix), revision));
  std::map<DiskId, std::string> group_names;
  for (const meta::KeyValue& entry : listing.entries) {
    uint64_t disk_id = 0;
    if (!absl::SimpleHexAtoi(entry.key.substr(member_key_prefix.size()), &disk_id))
      co_return make_error(StatusCode::kDataLoss, "etcd has the malformed key '{}'", entry.key);
    group_names[DiskId{disk_id}] = entry.value;
  }
  co_return group_names;
}

void add_group_creation(meta::Transaction& transaction, std::string_view name,
                        std::span<const DiskRecord> members) {
  GroupRecord group;
  for (const DiskRecord& disk : members) {
    append_member(group, disk);
    transaction.put(get_member_key(disk.id()), meta::Revision{}, std::string(name));
  }
  transaction.put(get_group_key(name), meta::Revision{}, group.SerializeAsString());
}

Task<Status> create_group(meta::MetaStore& meta, std::string name,
                          std::vector<std::string> disk_names, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disks, co_await find_disks(meta, name, disk_names));
  const auto create = [&](meta::Attempt& attempt, VersionedGroup group) -> Task<Status> {
    if (!group.exists()) co_return co_await put_members(attempt, name, GroupRecord(), disks);
    co_return make_error(
        attempt.may_be_repeated() ? StatusCode::kUnknown : StatusCode::kAlreadyExists,
        "a group named '{}' already exists{}", name,
        attempt.may_be_repeated() ? ", which this command may have created" : "");
  };
  co_return co_await change_group(meta, name, guard, create);
}

Task<Status> add_group_members(meta::MetaStore& meta, std::string name,
                               std::vector<std::string> disk_names, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disks, co_await find_disks(meta, name, disk_names));
  const auto add = [&](meta::Attempt& attempt, VersionedGroup group) -> Task<Status> {
    if (!group.exists()) co_return make_missing_group_error(name);
    co_return co_await put_members(attempt, name, std::move(group.value), disks);
  };
  co_return co_await change_group(meta, name, guard, add);
}

Task<Status> set_group_members(meta::MetaStore& meta, std::string name,
                               std::vector<std::string> disk_names, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disks, co_await find_disks(meta, name, disk_names));
  const auto replace = [&](meta::Attempt& attempt, VersionedGroup group) -> Task<Status> {
    if (!group.exists()) co_return make_missing_group_error(name);
    GroupRecord remaining;
    for (const GroupRecord::Member& member : group.value.members()) {
      if (std::ranges::count(disks, member.disk_id(), &DiskRecord::id) != 0) {
        *remaining.add_members() = member;
      } else {
        attempt.remove(get_member_key(member.disk_id()));
      }
    }
    co_return co_await put_members(attempt, name, std::move(remaining), disks);
  };
  co_return co_await change_group(meta, name, guard, replace);
}

Task<Status> remove_group_members(meta::MetaStore& meta, std::string name,
                                  std::vector<std::string> disk_names, meta::OperationGuard guard) {
  const auto remove = [&](meta::Attempt& attempt, VersionedGroup group) -> Task<Status> {
    if (!group.exists()) co_return make_missing_group_error(name);
    auto& members = *group.value.mutable_members();
    for (const std::string& disk_name : disk_names) {
      VARVE_CO_ASSIGN_OR_RETURN(const DiskName parsed, parse_disk_name(disk_name));
      const auto member = std::ranges::find(members, parsed.name, &GroupRecord::Member::name);
      if (member != members.end() && parsed.matches(member->disk_id())) {
        attempt.remove(get_member_key(member->disk_id()));
        members.erase(member);
      } else if (!attempt.may_be_repeated()) {
        co_return make_error(StatusCode::kNotFound, "group '{}' has no disk '{}'", name, disk_name);
      }
    }
    if (members.empty()) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "group '{0}' would have no disk left; use `varve group delete {0}`",
                           name);
    }
    attempt.put_message(get_group_key(name), group.value);
    co_return Status();
  };
  co_return co_await change_group(meta, name, guard, remove);
}

Task<Status> replace_group_member(meta::MetaStore& meta, DiskId former_id, DiskId id,
                                  meta::OperationGuard guard) {
  const std::vector<std::string> keys{get_member_key(get_value(former_id)),
                                      get_member_key(get_value(id))};
  const auto replace = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
    if (!entries[0].exists() || entries[1].exists()) co_return Status();
    const std::string group_key = get_group_key(entries[0].value);
    VARVE_CO_ASSIGN_OR_RETURN(VersionedGroup group,
                              co_await attempt.read_message<GroupRecord>(group_key));
    for (GroupRecord::Member& member : *group.value.mutable_members()) {
      if (DiskId{member.disk_id()} == former_id) member.set_disk_id(get_value(id));
    }
    attempt.remove(keys[0]);
    attempt.put(keys[1], entries[0].value);
    attempt.put_message(group_key, group.value);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {.guard = std::move(guard)}, replace)).status();
}

Task<Status> delete_group(meta::MetaStore& meta, std::string name, meta::OperationGuard guard) {
  const auto remove = [&](meta::Attempt& attempt, VersionedGroup group) -> Task<Status> {
    if (!group.exists())
      co_return attempt.may_be_repeated() ? Status() : make_missing_group_error(name);
    for (const GroupRecord::Member& member : group.value.members())
      attempt.remove(get_member_key(member.disk_id()));
    attempt.remove(get_group_key(name));
    co_return Status();
  };
  co_return co_await change_group(meta, name, guard, remove);
}

Task<Status> check_group_is_absent(meta::MetaStore& meta, std::string name) {
  std::vector<std::string> keys{get_group_key(name)};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  if (values.front().exists()) {
    co_return make_error(StatusCode::kAlreadyExists, "a group named '{}' already exists", name);
  }
  co_return Status();
}

}  // namespace varve::disk
