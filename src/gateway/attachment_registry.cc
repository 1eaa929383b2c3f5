#include "gateway/attachment_registry.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "gateway/gateway_attachment.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

constexpr Duration sweep_interval = 250ms;
constexpr Duration handshake_poll_interval = 10ms;

// Exceeds the request numbers of all earlier gateways, even if they could not write their files: a
// number is a position in a stream, and no connection receives 16 bytes per nanosecond.
uint64_t get_request_number_floor() {
  const Duration uptime = std::chrono::steady_clock::now().time_since_epoch();
  return (uint64_t{1} << 48) + 16 * static_cast<uint64_t>(uptime / 1ns);
}

std::string read_file(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Hosts may share a state directory.
std::string get_host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

std::string get_pid_scope() {
  std::error_code error;
  return read_file("/proc/sys/kernel/random/boot_id") +
         std::filesystem::read_symlink("/proc/self/ns/pid", error).string();
}

// Returns zero if peer_address identifies no process.
pid_t parse_process_id(std::string_view peer_address) {
  pid_t process_id = 0;
  const bool is_valid =
      peer_address.starts_with(unix_peer_prefix) &&
      absl::SimpleAtoi(std::string(peer_address.substr(unix_peer_prefix.size())), &process_id);
  return is_valid ? process_id : 0;
}

// Returns field 22 of proc_pid_stat(5), or zero. Field 2 is in parentheses, and may contain any.
uint64_t read_start_time(pid_t process_id) {
  constexpr size_t field_index = 22 - 2;
  const std::string text = read_file(fmt::format("/proc/{}/stat", process_id));
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(std::min(text.rfind(')'), text.size())), ' ');
  uint64_t start_time = 0;
  return fields.size() > field_index && absl::SimpleAtoi(fields[field_index], &start_time)
             ? start_time
             : 0;
}

bool has_process_exited(const AttachmentRecord& record) {
  if (::kill(record.process_id(), 0) != 0 && errno == ESRCH) return true;
  const uint64_t start_time = read_start_time(record.process_id());
  return start_time != 0 && record.process_start_time() != 0 &&
         start_time != record.process_start_time();
}

// The client of a read-only export loses nothing as a new attachment.
bool may_reconnect(const AttachmentRecord& record) {
  return !record.is_closed() && !record.is_read_only() && !has_process_exited(record);
}

bool is_suspended(const std::shared_ptr<AttachmentFile>& file) {
  return file.use_count() == 1 && !file->is_removed();
}

bool is_named(const AttachmentRecord& record, std::string_view export_name) {
  return export_name == record.canonical_name() ||
         export_name == fmt::format("{}:{:016x}", record.canonical_name(), record.disk_id());
}

// No other writer fences it, so it must keep its own fence.
bool is_shared_writer(const AttachmentFile& file) {
  return file.get_record().has_written() && file.get_record().allows_multiple_connections();
}

// Orders a process's attachments of one disk by their claim to be its writer's. Without a write,
// the oldest has every fence of the others.
bool is_less_likely_writer(const std::shared_ptr<AttachmentFile>* left,
                           const std::shared_ptr<AttachmentFile>* right) {
  const auto get_rank = [](const AttachmentRecord& record) {
    return std::pair(record.has_written(),
                     record.has_written() ? record.attachment_id() : ~record.attachment_id());
  };
  return get_rank((*left)->get_record()) < get_rank((*right)->get_record());
}

}  // namespace

AttachmentRegistry::AttachmentRegistry(GatewayRouter& router,
                                       const std::filesystem::path& state_directory,
                                       const std::string& keeper_name)
    : router_(router),
      directory_(state_directory / fmt::format("{}-{}", keeper_name, get_host_name())),
      pid_scope_(get_pid_scope()) {
  jobs_->run_job([directory = directory_] {
    std::error_code error;  // Each write reports a directory that is unusable.
    std::filesystem::create_directories(directory.parent_path(), error);
    ::mkdir(directory.c_str(), S_IRWXU);
  });
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    load_file(entry->path());
  }
  tasks_.spawn(detach_abandoned_attachments());
}

std::filesystem::path AttachmentRegistry::get_path(DiskId disk_id,
                                                   AttachmentId attachment_id) const {
  return directory_ / fmt::format("{:016x}-{:016x}", disk_id, attachment_id);
}

void AttachmentRegistry::load_file(const std::filesystem::path& path) {
  Result<AttachmentRecord> record = AttachmentFile::read_record(path);
  // In another PID namespace, the process may still run.
  if (!record.ok() || path.has_extension() || record->pid_scope() != pid_scope_)
    return AttachmentFile(path, {}, jobs_).remove();
  record->set_last_sent_number(std::max(record->last_sent_number(), get_request_number_floor()));
  files_[path] = std::make_shared<AttachmentFile>(path, *std::move(record), jobs_);
}

void AttachmentRegistry::end_recovery() { recovery_end_.set_value(true); }

std::shared_ptr<AttachmentFile> AttachmentRegistry::open_file(std::string_view peer_address,
                                                              const exports::ExportInfo& info,
                                                              const RequestNumberBounds& bounds) {
  const pid_t process_id = parse_process_id(peer_address);
  if (info.attachment_id == AttachmentId{} || (process_id == 0 && !info.is_read_only))
    return nullptr;
  const std::filesystem::path path = get_path(info.disk_id, info.attachment_id);
  std::shared_ptr<AttachmentFile>& file = files_[path];
  if (file != nullptr && !file->is_removed()) return file;
  AttachmentRecord record;
  record.set_pid_scope(pid_scope_);
  record.set_process_id(process_id);
  record.set_process_start_time(read_start_time(process_id));
  record.set_has_written(bounds.last_acknowledged > 0);  // Under a gateway of an older release.
  file = std::make_shared<AttachmentFile>(path, std::move(record), jobs_);
  file->save_resumption(info, bounds, false);
  return file;
}

Task<AttachmentRegistry::Reconnection> AttachmentRegistry::find_reconnection(
    std::string peer_address, std::string export_name) {
  const pid_t process_id = parse_process_id(peer_address);
  while (true) {
    close_unused_retained_files();
    // A copy of a pointer would end the suspension.
    std::vector<const std::shared_ptr<AttachmentFile>*> candidates;
    bool is_any_resuming = false;
    for (const auto& [path, file] : files_) {
      const AttachmentRecord& record = file->get_record();
      if ((is_suspended(file) || file->is_resuming() || record.was_resumed()) &&
          record.process_id() == process_id && is_named(record, export_name) &&
          may_reconnect(record)) {
        candidates.push_back(&file);
        is_any_resuming |= file->is_resuming() && !is_suspended(file);
      }
    }
    if (candidates.empty()) co_return Reconnection();
    // The keeper may hold those attachments' connections, and the client may have given up an
    // earlier handshake that is still running.
    if (!has_recovery_ended() || is_any_resuming) {
      co_await sleep_for(handshake_poll_interval);
      continue;
    }
    const auto& writer = *std::ranges::max(candidates, is_less_likely_writer);
    Reconnection reconnection;
    if (is_suspended(writer)) {
      if (writer->get_record().is_retained()) try_close_suspended_sibling(*writer);
      writer->set_awaits_writer(true);
      reconnection.file = writer;
    } else {
      reconnection.writer = writer->get_info();
      reconnection.writer_last_sent = writer->get_number_bounds().last_sent;
      for (const auto* file : list_siblings(*writer)) {
        if (is_suspended(*file)) reconnection.file = *file;
      }
      if (reconnection.file != nullptr && is_shared_writer(*reconnection.file))
        reconnection.writer.reset();
    }
    if (reconnection.file != nullptr) reconnection.file->set_resuming(true);
    co_return reconnection;
  }
}

std::vector<const std::shared_ptr<AttachmentFile>*> AttachmentRegistry::list_siblings(
    const AttachmentFile& writer) const {
  const AttachmentRecord& writer_record = writer.get_record();
  std::vector<const std::shared_ptr<AttachmentFile>*> siblings;
  for (const auto& [path, file] : files_) {
    const AttachmentRecord& record = file->get_record();
    if (file.get() != &writer && record.process_id() == writer_record.process_id() &&
        record.disk_id() == writer_record.disk_id() && may_reconnect(record) &&
        (is_suspended(file) || file->is_resuming() ||
         record.writer_attachment_id() == writer_record.attachment_id())) {
      siblings.push_back(&file);
    }
  }
  return siblings;
}

bool AttachmentRegistry::try_close_suspended_sibling(const AttachmentFile& writer) {
  for (const auto* file : list_siblings(writer)) {
    if (!has_recovery_ended() || !is_suspended(*file)) continue;
    (*file)->mark_replaced();
    return true;
  }
  return false;
}

void AttachmentRegistry::close_unused_retained_files() {
  for (const auto& [path, file] : files_) {
    if (file->get_record().is_retained() && list_siblings(*file).empty()) file->try_mark_closed();
  }
}

bool AttachmentRegistry::try_close_file(AttachmentFile& file) {
  if (!file.get_record().awaits_writer() || list_siblings(file).empty())
    return file.try_mark_closed();
  // Either file stands for a missing connection from now on, or an open one may still write.
  if (!try_close_suspended_sibling(file)) file.mark_retained();
  return false;
}

void AttachmentRegistry::confirm_writer(AttachmentFile& file) {
  file.set_awaits_writer(false);
  for (const auto* sibling : list_siblings(file)) {
    if (has_recovery_ended() && is_suspended(*sibling) && !is_shared_writer(**sibling))
      (*sibling)->mark_replaced();
  }
}

const AttachmentFile* AttachmentRegistry::find_file(DiskId disk_id,
                                                    AttachmentId attachment_id) const {
  const auto entry = files_.find(get_path(disk_id, attachment_id));
  if (entry == files_.end() || entry->second->get_record().is_closed()) return nullptr;
  return entry->second.get();
}

std::shared_ptr<AttachmentFile> AttachmentRegistry::try_acquire_file(DiskId disk_id,
                                                                     AttachmentId attachment_id) {
  if (find_file(disk_id, attachment_id) == nullptr) return nullptr;
  const std::shared_ptr<AttachmentFile>& file = files_.at(get_path(disk_id, attachment_id));
  return is_suspended(file) ? file : nullptr;
}

Task<> AttachmentRegistry::detach_abandoned_attachments() {
  co_await recovery_end_.wait_for_value();
  while (true) {
    std::erase_if(files_, [](const auto& entry) { return entry.second->is_removed(); });
    close_unused_retained_files();
    for (const auto& [path, file] : files_) {
      if (!is_suspended(file) || may_reconnect(file->get_record())) continue;
      spdlog::info("detaching export={}, whose client is gone", file->get_info().canonical_name);
      router_.detach(nullptr, GatewayAttachment::make_resumption_choice(file->get_info()),
                     [held_file = file] { held_file->remove(); });
    }
    co_await sleep_for(sweep_interval);
  }
}

}  // namespace varve::gateway
