#include "disk/catalog/removed_disks.h"

#include "base/project_name.h"

namespace varve::disk {

std::string get_removed_disk_prefix(std::string_view project_name) {
  return fmt::format("{}{}/", removed_disk_key_prefix, project_name);
}

void add_removed_disk(meta::Transaction& transaction, const DiskRecord& record) {
  DiskRecord removed;
  removed.set_id(record.id());
  removed.set_name(record.name());
  removed.set_size_bytes(record.size_bytes());
  removed.set_former_size_bytes(record.former_size_bytes());
  removed.set_created_at_ns(record.created_at_ns());
  removed.set_is_deleted(true);
  removed.set_deleted_at_ns(record.deleted_at_ns());
  removed.set_epoch(record.epoch());
  *removed.mutable_takeovers() = record.takeovers();
  removed.set_read_count(record.read_count());
  removed.set_read_bytes(record.read_bytes());
  removed.set_write_count(record.write_count());
  removed.set_written_bytes(record.written_bytes());
  transaction.mutations.push_back(
      {fmt::format("{}{:016x}", get_removed_disk_prefix(get_project_name(record.name())),
                   record.id()),
       removed.SerializeAsString()});
}

}  // namespace varve::disk
