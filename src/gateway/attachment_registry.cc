#include "gateway/attachment_registry.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>

#include "gateway/client_socket.h"
#include "gateway/gateway_attachment.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

constexpr Duration sweep_interval = 250ms;
constexpr Duration handshake_poll_interval = 10ms;
constexpr Duration lost_socket_check_interval = 2s;
// QEMU closes its socket before it reconnects, and then waits up to 16 s between attempts.
constexpr Duration return_timeout = 20s;

Duration get_uptime() { return std::chrono::steady_clock::now().time_since_epoch(); }

// Exceeds the request numbers of all earlier gateways, even if they could not write their files: a
// number is a position in a stream, and no connection receives 16 bytes per nanosecond.
uint64_t get_request_number_floor() {
  return (uint64_t{1} << 48) + 16 * static_cast<uint64_t>(get_uptime() / 1ns);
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

std::string get_network_namespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/ns/net", error).string();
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

bool is_same_process(const AttachmentRecord& left, const AttachmentRecord& right) {
  return left.process_id() == right.process_id() &&
         (left.process_start_time() == right.process_start_time() ||
          left.process_start_time() == 0 || right.process_start_time() == 0);
}

bool is_group_member(const AttachmentRecord& record) {
  return !record.is_closed() && !record.is_read_only();
}

using GroupKey = std::tuple<pid_t, uint64_t, uint64_t>;

GroupKey get_group_key(const AttachmentRecord& record) {
  return {record.process_id(), record.process_start_time(), record.disk_id()};
}

bool is_suspended(const std::shared_ptr<AttachmentFile>& file) {
  return file.use_count() == 1 && !file->is_removed();
}

bool is_named(const AttachmentRecord& record, std::string_view export_name) {
  return export_name == record.canonical_name() ||
         export_name == fmt::format("{}:{:016x}", record.canonical_name(), record.disk_id());
}

std::string_view get_requested_name(const AttachmentRecord& record) {
  return record.requested_name().empty() ? record.canonical_name() : record.requested_name();
}

// A handshake, a detachment or the end of a session is in progress.
bool is_in_transition(const std::shared_ptr<AttachmentFile>* file) {
  return (*file)->get_record().is_retained() && !is_suspended(*file);
}

bool is_unwritten_return(const std::shared_ptr<AttachmentFile>* file) {
  return (*file)->get_record().awaits_writer() && !(*file)->get_record().is_retained();
}

bool has_pending_handshake(const std::shared_ptr<AttachmentFile>* file) {
  return (*file)->has_pending_handshake() || ((*file)->is_reserved() && !is_suspended(*file));
}

bool has_missing_connection(const std::shared_ptr<AttachmentFile>* file) {
  return !(*file)->get_record().lost_sockets().empty();
}

bool may_have_open_lost_socket(const std::shared_ptr<AttachmentFile>* file) {
  return std::ranges::any_of((*file)->get_record().lost_sockets(), [](const ClientSocket& socket) {
    return socket.inode() == 0 || is_socket_open(socket);
  });
}

// The client has noticed a loss, so it may have tried to reconnect while no gateway listened.
bool may_have_failed_to_return(const std::shared_ptr<AttachmentFile>& file) {
  const AttachmentRecord& record = file->get_record();
  return !std::ranges::all_of(record.lost_sockets(), is_socket_open) ||
         (record.is_retained() ? record.is_close_deferred()
                               : is_suspended(file) && !is_socket_open(record.client_socket()));
}

bool has_unclosed_writer(const std::shared_ptr<AttachmentFile>* file) {
  return (*file)->get_record().has_written() && !(*file)->get_record().has_writer_closed();
}

// Orders a process's attachments of one disk by their claim to be its writer's. Without a write,
// the oldest has every fence of the others.
bool is_less_likely_writer(const std::shared_ptr<AttachmentFile>* left,
                           const std::shared_ptr<AttachmentFile>* right) {
  const auto get_rank = [](const AttachmentRecord& record) {
    return std::pair(record.has_written(),
                     record.has_written() ? record.session_id() : ~record.session_id());
  };
  return get_rank((*left)->get_record()) < get_rank((*right)->get_record());
}

}  // namespace

// Reads /proc once per process. Valid for one pass over the files.
class AttachmentRegistry::ProcessCache {
 public:
  bool has_exited(const AttachmentRecord& record) {
    const auto [entry, is_new] =
        results_.try_emplace({record.process_id(), record.process_start_time()});
    if (is_new) entry->second = has_process_exited(record);
    return entry->second;
  }

 private:
  std::map<std::pair<pid_t, uint64_t>, bool> results_;
};

AttachmentRegistry::AttachmentRegistry(GatewayRouter& router,
                                       const std::filesystem::path& state_directory,
                                       const std::string& keeper_name)
    : router_(router),
      directory_(state_directory / fmt::format("{}-{}", keeper_name, get_host_name())),
      pid_scope_(get_pid_scope()),
      network_namespace_(get_network_namespace()),
      number_floor_(get_request_number_floor()) {
  jobs_->run_job([directory = directory_] {
    std::error_code error;  // Each write reports a directory that is unusable.
    std::filesystem::create_directories(directory.parent_path(), error);
    ::mkdir(directory.c_str(), S_IRWXU);
  });
  move_files_of_former_host_names(keeper_name);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    load_file(entry->path());
  }
  tasks_.spawn(detach_abandoned_attachments());
}

std::filesystem::path AttachmentRegistry::get_path(DiskId disk_id, SessionId session_id) const {
  return directory_ / fmt::format("{:016x}-{:016x}", disk_id, session_id);
}

// The boot id in pid_scope tells this host's files from those of others.
void AttachmentRegistry::move_files_of_former_host_names(const std::string& keeper_name) {
  using std::filesystem::directory_iterator;
  std::error_code error;
  for (directory_iterator sibling(directory_.parent_path(), error); sibling != directory_iterator();
       sibling.increment(error)) {
    if (sibling->path() == directory_ ||
        !sibling->path().filename().string().starts_with(keeper_name + "-")) {
      continue;
    }
    for (directory_iterator entry(sibling->path(), error); entry != directory_iterator();
         entry.increment(error)) {
      const Result<AttachmentRecord> record = AttachmentFile::read_record(entry->path());
      // Gateways in several network namespaces can have the same TCP address.
      if (!record.ok() || record->pid_scope() != pid_scope_ || record->process_id() == 0) continue;
      std::filesystem::rename(entry->path(), directory_ / entry->path().filename(), error);
      if (error) spdlog::error("cannot move path={}: {}", entry->path().string(), error.message());
    }
  }
}

void AttachmentRegistry::load_file(const std::filesystem::path& path) {
  Result<AttachmentRecord> record = AttachmentFile::read_record(path);
  // In another PID namespace, the process may still run.
  if (!record.ok() || path.has_extension() || record->pid_scope() != pid_scope_)
    return AttachmentFile(path, {}, jobs_).remove();
  if (!record->network_namespace().empty() && record->network_namespace() != network_namespace_) {
    // A gateway with the same TCP address may still serve this reader in that network namespace.
    if (record->process_id() == 0) return;
    // sock_diag would report the sockets of that namespace as closed.
    if (record->has_client_socket()) record->mutable_client_socket()->Clear();
    for (ClientSocket& socket : *record->mutable_lost_sockets()) socket.Clear();
  }
  record->set_network_namespace(network_namespace_);
  record->set_last_sent_number(std::max(record->last_sent_number(), number_floor_));
  if (record->writer_session_id() != 0 && !record->has_written()) record->set_awaits_writer(true);
  record->clear_writer_session_id();
  files_[path] = std::make_shared<AttachmentFile>(path, *std::move(record), jobs_);
}

void AttachmentRegistry::end_recovery() {
  if (has_recovery_ended()) return;
  std::set<GroupKey> retrying_groups;
  for (const auto& [path, file] : files_) {
    const AttachmentRecord& record = file->get_record();
    if (is_group_member(record) &&
        (may_have_failed_to_return(file) ||
         (record.is_retry_pending() && &find_writer(*file) == file.get()))) {
      retrying_groups.insert(get_group_key(record));
    }
  }
  for (const auto& [path, file] : files_) {
    if (retrying_groups.contains(get_group_key(file->get_record())))
      file->set_retry_deadline(router_.get_runtime().get_monotonic_time() + return_timeout);
  }
  recovery_end_.set_value(true);
}

std::shared_ptr<AttachmentFile> AttachmentRegistry::open_file(std::string_view peer_address,
                                                              const exports::ExportInfo& info,
                                                              const RequestNumberBounds& bounds) {
  const pid_t process_id = parse_process_id(peer_address);
  if (info.session_id == SessionId{} || (process_id == 0 && !info.is_read_only)) return nullptr;
  const std::filesystem::path path = get_path(info.disk_id, info.session_id);
  std::shared_ptr<AttachmentFile>& file = files_[path];
  if (file != nullptr && !file->is_removed()) return file;
  AttachmentRecord record;
  record.set_pid_scope(pid_scope_);
  record.set_network_namespace(network_namespace_);
  record.set_process_id(process_id);
  record.set_process_start_time(read_start_time(process_id));
  record.set_created_at_uptime_ns(get_uptime() / 1ns);
  record.set_has_written(bounds.last_acknowledged > 0);  // Under a gateway of an older release.
  file = std::make_shared<AttachmentFile>(path, std::move(record), jobs_);
  file->save_resumption(info, bounds, false);
  return file;
}

// A kill during an exchange leaves two connections, neither of which has written, with the same
// attachment, and none with the writer's.
std::shared_ptr<AttachmentFile> AttachmentRegistry::recover_file(
    std::string_view peer_address, const exports::ExportInfo& info,
    const RequestNumberBounds& bounds) {
  std::shared_ptr<AttachmentFile> file = open_file(peer_address, info, bounds);
  if (file == nullptr || file->get_holder() == nullptr) return file;
  return *std::ranges::max(list_group(*file), is_less_likely_writer);
}

Task<std::optional<AttachmentRegistry::Reconnection>> AttachmentRegistry::find_reconnection(
    std::string peer_address, std::string export_name) {
  const pid_t process_id = parse_process_id(peer_address);
  while (true) {
    // Of two disks that have had the name, the earlier is deleted, so a return to it fails safely.
    const AttachmentFile* oldest = nullptr;
    std::map<GroupKey, bool> is_unsettled;
    for (const auto& [path, file] : files_) {
      const AttachmentRecord& record = file->get_record();
      if (record.process_id() != process_id || !is_group_member(record) ||
          !is_named(record, export_name)) {
        continue;
      }
      const auto [entry, is_new] = is_unsettled.try_emplace(get_group_key(record));
      if (is_new) entry->second = !has_process_exited(record) && update_group(list_group(*file));
      if (entry->second && (oldest == nullptr || record.created_at_uptime_ns() <
                                                     oldest->get_record().created_at_uptime_ns())) {
        oldest = file.get();
      }
    }
    if (oldest == nullptr) co_return std::nullopt;
    const Group group = list_group(*oldest);
    // The keeper may hold the group's connections, and the client may have given up an earlier
    // handshake that is still running.
    if (!has_recovery_ended() || std::ranges::any_of(group, is_in_transition)) {
      co_await sleep_for(handshake_poll_interval);
      continue;
    }
    const AttachmentFile& writer = find_writer(*oldest);
    Reconnection reconnection{try_acquire_file(writer), writer.get_info(),
                              writer.get_number_bounds().last_sent, writer.get_handshake_token()};
    for (const auto* file : group) {
      // The writer's next write would fence an older attachment.
      if (reconnection.file == nullptr &&
          (reconnection.writer.allows_multiple_connections ||
           (*file)->get_info().session_id > reconnection.writer.session_id)) {
        reconnection.file = try_acquire_file(**file);
      }
    }
    if (reconnection.file != nullptr) reconnection.file->reserve_for_return();
    co_return reconnection;
  }
}

bool AttachmentRegistry::is_missing_reader(const std::shared_ptr<AttachmentFile>& file,
                                           ProcessCache& processes) {
  const AttachmentRecord& record = file->get_record();
  if (!record.is_read_only() || record.is_closed() || file->is_removed() ||
      record.process_id() == 0 || processes.has_exited(record)) {
    return false;
  }
  if (is_suspended(file) && !record.is_retained()) {
    if (!has_recovery_ended()) return true;  // The keeper may hold its connection.
    file->mark_retained(/*is_lost=*/true);
  }
  // A possible return that has failed may be a new connection instead.
  return has_missing_connection(&file) || is_unwritten_return(&file);
}

Task<std::vector<exports::ExportInfo>> AttachmentRegistry::find_missing_readers(
    std::string peer_address, std::string export_name) {
  const pid_t process_id = parse_process_id(peer_address);
  while (true) {
    std::vector<exports::ExportInfo> readers;
    ProcessCache processes;
    for (const auto& [path, file] : files_) {
      if (file->get_record().process_id() == process_id &&
          get_requested_name(file->get_record()) == export_name &&
          is_missing_reader(file, processes)) {
        readers.push_back(file->get_info());
      }
    }
    if (readers.empty() || has_recovery_ended()) co_return readers;
    co_await recovery_end_.wait_for_value();
  }
}

AttachmentRegistry::Group AttachmentRegistry::list_group(const AttachmentFile& file) const {
  const AttachmentRecord& record = file.get_record();
  Group group;
  for (auto entry = files_.lower_bound(get_path(DiskId{record.disk_id()}, SessionId{}));
       entry != files_.end() && entry->second->get_record().disk_id() == record.disk_id();
       ++entry) {
    const AttachmentRecord& other = entry->second->get_record();
    if (&other == &record || (is_same_process(other, record) && is_group_member(other) &&
                              !entry->second->is_removed())) {
      group.push_back(&entry->second);
    }
  }
  return group;
}

bool AttachmentRegistry::update_group(const Group& group) {
  for (const auto* file : group) {
    if (!is_suspended(*file) || (*file)->get_record().is_retained()) continue;
    if (!has_recovery_ended()) return true;  // The keeper may hold its connection.
    (*file)->mark_retained(/*is_lost=*/true);
    for (const auto* member : group) (*member)->set_close_deferred(false);
  }
  // A new connection may have been counted as the return of a fenced writer, unless the client has
  // closed that writer's connection.
  AttachmentFile& fence_file = **std::ranges::max(group, is_less_likely_writer);
  const AttachmentRecord& fence = fence_file.get_record();
  if (std::ranges::any_of(group, has_missing_connection) ||
      std::ranges::any_of(group, is_unwritten_return) ||
      std::ranges::any_of(group, has_pending_handshake) ||
      (fence.has_failed() && !fence.is_close_deferred() &&
       (!fence.has_written() || std::ranges::any_of(group, has_unclosed_writer)))) {
    return true;
  }
  // A new connection may also have been counted as the return of one that is waiting to retry.
  if (router_.get_runtime().get_monotonic_time() < fence_file.get_retry_deadline()) {
    fence_file.set_close_deferred(true);
    return true;
  }
  for (const auto* file : group) {
    if (has_recovery_ended() && is_suspended(*file)) (*file)->mark_closed();
  }
  return false;
}

void AttachmentRegistry::record_failed_handshake(std::string_view peer_address,
                                                 std::string_view export_name) {
  const pid_t process_id = parse_process_id(peer_address);
  Group files;
  bool may_be_return = false;
  for (const auto& [path, file] : files_) {
    const AttachmentRecord& record = file->get_record();
    if (record.process_id() != process_id || !is_group_member(record) ||
        !is_named(record, export_name)) {
      continue;
    }
    files.push_back(&file);
    may_be_return |= has_missing_connection(&file) || record.awaits_writer();
  }
  if (!may_be_return) return;
  for (const auto* file : files)
    (*file)->set_retry_deadline(router_.get_runtime().get_monotonic_time() + return_timeout);
}

void AttachmentRegistry::record_return(const AttachmentFile& file) {
  const AttachmentRecord& record = file.get_record();
  if (record.is_read_only()) {
    ProcessCache processes;
    for (const auto& [path, reader] : files_) {
      if (reader->get_record().process_id() == record.process_id() &&
          get_requested_name(reader->get_record()) == get_requested_name(record) &&
          is_missing_reader(reader, processes) && reader->try_remove_lost_socket()) {
        return;
      }
    }
  } else if (record.awaits_writer()) {
    for (const auto* member : list_group(file)) {
      if ((*member)->try_remove_lost_socket()) return;
    }
  }
}

bool AttachmentRegistry::try_close_file(AttachmentFile& file) {
  if (is_group_member(file.get_record()) && !has_process_exited(file.get_record())) {
    file.mark_retained(/*is_lost=*/false);
    if (update_group(list_group(file))) return false;
  }
  file.mark_closed();
  return true;
}

const AttachmentFile& AttachmentRegistry::find_writer(const AttachmentFile& file) const {
  return **std::ranges::max(list_group(file), is_less_likely_writer);
}

std::shared_ptr<AttachmentFile> AttachmentRegistry::try_acquire_file(const AttachmentFile& file) {
  const exports::ExportInfo info = file.get_info();
  const std::shared_ptr<AttachmentFile>& pointer =
      files_.at(get_path(info.disk_id, info.session_id));
  return is_suspended(pointer) && file.get_record().is_retained() ? pointer : nullptr;
}

// The fence needs only the file. So a restore needs --force only while the writer may be running.
void AttachmentRegistry::detach_retained_writers(const Group& group) {
  const MonotonicTime now = router_.get_runtime().get_monotonic_time();
  std::optional<bool> may_writer_run;
  for (const auto* member : group) {
    const std::shared_ptr<AttachmentFile>& file = *member;
    const AttachmentRecord& record = file->get_record();
    if (!is_suspended(file) || !record.has_written() || record.is_detached() ||
        now < file->next_check_time) {
      continue;
    }
    file->next_check_time = now + lost_socket_check_interval;
    // A connection that has written and then closed was the writer, unless the disk has several.
    if (!record.has_writer_closed() || record.awaits_writer() ||
        record.allows_multiple_connections()) {
      if (!may_writer_run) {
        may_writer_run = std::ranges::any_of(group, is_unwritten_return) ||
                         std::ranges::any_of(group, may_have_open_lost_socket);
      }
      if (*may_writer_run) {
        file->detachment_time.reset();
        continue;
      }
      file->detachment_time = file->detachment_time.value_or(now + return_timeout);
      if (now < *file->detachment_time) continue;
    }
    file->clear_acknowledged_number();
    router_.detach(nullptr, GatewayAttachment::make_resumption_choice(file->get_info()),
                   [held_file = file] { held_file->mark_detached(); });
  }
}

void AttachmentRegistry::sweep_files() {
  std::erase_if(files_, [](const auto& entry) { return entry.second->is_removed(); });
  ProcessCache processes;
  std::set<GroupKey> visited_groups;
  const MonotonicTime now = router_.get_runtime().get_monotonic_time();
  for (const auto& [path, file] : files_) {
    if (now >= file->get_retry_deadline() && !file->has_pending_handshake())
      file->clear_retry_deadline();
    if (!is_suspended(file)) continue;
    const AttachmentRecord& record = file->get_record();
    if (is_group_member(record) && !processes.has_exited(record)) {
      if (!visited_groups.insert(get_group_key(record)).second) continue;
      const Group group = list_group(*file);
      if (update_group(group)) detach_retained_writers(group);
      continue;
    }
    const bool is_missing = is_missing_reader(file, processes);
    if (record.is_detached()) {
      if (!is_missing) file->remove();
      continue;
    }
    spdlog::info("detaching export={}, whose client is gone", file->get_info().canonical_name);
    router_.detach(nullptr, GatewayAttachment::make_resumption_choice(file->get_info()),
                   [held_file = file, is_missing] {
                     is_missing ? held_file->mark_detached() : held_file->remove();
                   });
  }
}

Task<> AttachmentRegistry::detach_abandoned_attachments() {
  co_await recovery_end_.wait_for_value();
  while (true) {
    sweep_files();
    co_await sleep_for(sweep_interval);
  }
}

}  // namespace varve::gateway
