#include "gateway/compat/attachment_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <map>

#include "gateway/compat/attachment_record.pb.h"

namespace varve::gateway {
namespace {

// DISK_ID-SESSION_ID
constexpr size_t file_name_size = 33;

struct FileGroup {
  std::vector<std::filesystem::path> paths;
  std::vector<AttachmentRecord> records;
};

const std::string& get_requested_name(const AttachmentRecord& record) {
  return record.requested_name().empty() ? record.canonical_name() : record.requested_name();
}

// The session that has written last has the group's fence. Without a write, the oldest has.
const AttachmentRecord& find_writer(const std::vector<AttachmentRecord>& records) {
  return *std::ranges::max_element(records, {}, [](const AttachmentRecord& record) {
    return std::tuple(!record.is_closed(), record.has_written(),
                      record.has_written() ? record.session_id() : ~record.session_id());
  });
}

RecordedSession::State get_session_state(const AttachmentRecord& record) {
  if (record.is_closed() || (record.is_retained() && record.is_read_only()))
    return RecordedSession::ENDED;
  return record.is_retained() ? RecordedSession::SUSPENDED : RecordedSession::OPEN;
}

OriginRecord convert_group(const std::vector<AttachmentRecord>& records, const HostScope& scope) {
  const AttachmentRecord& writer = find_writer(records);
  OriginRecord origin;
  // The file of a conversion that a kill has interrupted is replaced, and not duplicated.
  origin.set_id(writer.disk_id() ^ writer.session_id());
  origin.set_process_id(writer.process_id());
  origin.set_process_start_time(writer.process_start_time());
  origin.set_boot_id(scope.boot_id);
  origin.set_pid_namespace(writer.pid_scope().substr(scope.boot_id.size()));
  origin.set_network_namespace(writer.network_namespace());
  origin.add_export_names(get_requested_name(writer));
  if (!writer.is_read_only())
    origin.add_export_names(fmt::format("{}:{:016x}", writer.canonical_name(), writer.disk_id()));
  RecordedAttachment& attachment = *origin.add_attachments();
  attachment.set_disk_id(writer.disk_id());
  attachment.set_canonical_name(writer.canonical_name());
  attachment.set_id(writer.is_read_only() ? 0 : writer.session_id());
  attachment.set_secret(writer.resumption_secret());
  for (const AttachmentRecord& record : records) {
    if (!record.is_closed() &&
        (!record.lost_sockets().empty() || record.awaits_writer() || record.is_retained())) {
      attachment.set_has_lost_session(true);
    }
    if (record.is_detached() && record.is_retained()) continue;
    RecordedSession& session = *attachment.add_sessions();
    session.set_id(record.session_id());
    session.set_attachment_id(record.session_id());
    session.set_secret(record.resumption_secret());
    session.set_state(get_session_state(record));
    session.set_awaits_join(!record.is_read_only() && &record != &writer &&
                            (record.awaits_writer() || !record.has_written()));
  }
  return origin;
}

}  // namespace

std::vector<OriginRecord> convert_attachment_files(const OriginFiles& files) {
  const HostScope& scope = files.get_scope();
  std::map<std::tuple<std::string, int32_t, uint64_t, uint64_t, std::string>, FileGroup> groups;
  std::error_code error;  // A file that remains is converted again.
  for (const auto& [path, has_own_host_name] : files.list_files()) {
    if (path.filename().string().size() != file_name_size) continue;
    std::ifstream input(path, std::ios::binary);
    AttachmentRecord record;
    if (!record.ParseFromIstream(&input) || !record.pid_scope().starts_with(scope.boot_id)) {
      if (has_own_host_name) std::filesystem::remove(path, error);
    } else if (record.process_id() != 0 ||
               (has_own_host_name && record.network_namespace() == scope.network_namespace)) {
      const std::string state_name =
          record.is_read_only() ? get_requested_name(record) + " " + record.canonical_name() : "";
      FileGroup& group = groups[{record.pid_scope(), record.process_id(),
                                 record.process_start_time(), record.disk_id(), state_name}];
      group.paths.push_back(path);
      group.records.push_back(std::move(record));
    }
  }
  std::vector<OriginRecord> unstored_records;
  for (const auto& [key, group] : groups) {
    OriginRecord record = convert_group(group.records, scope);
    if (const Status status = files.write_record(record); !status.ok()) {
      spdlog::error("cannot convert the state of the previous release: {}", status);
      unstored_records.push_back(std::move(record));
      continue;
    }
    for (const std::filesystem::path& path : group.paths) std::filesystem::remove(path, error);
  }
  return unstored_records;
}

}  // namespace varve::gateway
