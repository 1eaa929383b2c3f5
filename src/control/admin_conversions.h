#pragma once

#include "control/admin.pb.h"
#include "disk/operations/disk_admin.h"

// Converts between the messages of the admin API and the types of the disk layer.
namespace varve::control {

inline int64_t get_time_ns(WallTime time) { return time.time_since_epoch().count(); }

inline disk::DiskPoint convert_point(const admin::Point& point) {
  if (point.has_sequence()) return SequenceNumber{point.sequence()};
  if (point.has_time_ns()) return WallTime(Duration(point.time_ns()));
  if (point.has_snapshot()) return disk::SnapshotPoint{point.snapshot()};
  return disk::LatestPoint{};
}

inline disk::DiskVersion convert_version(const admin::Version& version) {
  return {version.name(), convert_point(version.point())};
}

inline disk::EntryRange convert_range(const admin::Range& range) {
  return {convert_point(range.first()), convert_point(range.last())};
}

// Zero if the disk is unowned, or its owner is fenced.
inline NodeId find_owner_id(const disk::DiskRecord& record, const disk::StreamRecords& streams) {
  const auto stream = streams.find(StreamId{record.owner_stream_id()});
  const bool is_owned = stream != streams.end() && !stream->second.value.is_fenced();
  return NodeId{is_owned ? stream->second.value.node_id() : 0};
}

inline admin::Disk convert_disk(const disk::DiskRecord& record, NodeId owner_id) {
  admin::Disk disk;
  disk.set_id(record.id());
  disk.set_name(record.name());
  disk.set_size_bytes(record.size_bytes());
  disk.set_is_image(record.is_image());
  disk.set_is_shared(record.settings().is_shared());
  disk.set_retention_ns(record.settings().retention_ns());
  disk.set_max_iops(record.settings().max_iops());
  disk.set_max_bytes_per_second(record.settings().max_bytes_per_second());
  disk.set_created_at_ns(record.created_at_ns());
  if (record.is_deleted()) disk.set_deleted_at_ns(record.deleted_at_ns());
  *disk.mutable_label_list() = record.settings().label_list();
  disk.set_is_published(record.settings().is_published());
  disk.set_is_excluded_from_backup(record.settings().is_excluded_from_backup());
  disk.set_restored_from(record.restored_from());
  disk.set_owner_node_id(get_value(owner_id));
  return disk;
}

}  // namespace varve::control
