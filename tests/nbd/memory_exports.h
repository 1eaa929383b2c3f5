#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/parse.h"
#include "exports/export_provider.h"
#include "runtime/condition.h"

namespace varve::nbd {

struct MemoryOwner {
  size_t node_index = 0;
  uint32_t thread_index = 0;
};

struct MemoryDisk {
  exports::ExportInfo info;
  std::vector<std::byte> data;
  std::vector<uint64_t> applied_offsets;  // One per sequence number.
  std::vector<uint64_t> awaited_offsets;  // Of the writes for which the client waited.
  std::optional<MemoryOwner> owner;
  uint64_t epoch = 0;
  uint64_t attachment_count = 0;
  uint64_t resumption_count = 0;
  uint64_t detachment_count = 0;
  SessionId newest_writer{};
  std::map<SessionId, uint64_t> last_request_numbers;
  std::set<uint64_t> refused_offsets;  // A write at one of these gets kResourceExhausted.
  Status read_status;
  bool is_deleted = false;
  Duration rate_limit_delay{};  // Of each request.
  std::vector<uint64_t> rate_limit_charges;
  size_t last_max_extent_count = 0;
  bool admits_writes = true;
  bool is_granted = true;  // To the client that has the name of the disk.
};

// The disks of a cluster whose durable state is shared memory. A write is applied when it is
// submitted and acknowledged later, so a failover finds applied writes without a reply.
// Thread: all event loops that use it run on one thread.
struct MemoryExports {
  MemoryDisk& add_disk(const std::string& name, uint64_t size_bytes) {
    MemoryDisk& disk = disks[name];
    disk.info = {.disk_id = DiskId{disks.size()}, .size_bytes = size_bytes, .canonical_name = name};
    disk.data.resize(size_bytes);
    return disk;
  }
  void set_owner(MemoryDisk& disk, std::optional<MemoryOwner> owner) {
    disk.owner = owner;
    ++disk.epoch;
    has_changed.notify_all();
  }
  static std::string get_address(size_t node_index) {
    return fmt::format("node{}:10809", node_index);
  }

  std::map<std::string, MemoryDisk> disks;
  std::function<bool(size_t node_index)> is_node_running = [](size_t) { return true; };
  // These nodes respond to pings, but complete no request and do not learn of a takeover.
  std::set<size_t> stalled_nodes;
  // These nodes respond to pings, but cannot open an export.
  std::set<size_t> isolated_nodes;
  Duration isolated_attach_delay{};
  Duration attach_delay{};
  // Otherwise only the owner of the disk does.
  bool serves_past_states_anywhere = false;
  Duration io_delay = 300us;
  Duration owner_timeout = 400ms;
  Duration takeover_delay = 100ms;
  uint64_t attach_call_count = 0;
  uint64_t grant_lookup_count = 0;
  // Runs at the start of each call of attach.
  std::function<void()> before_attach = [] {};
  // If set, every payload is stored before admission, which never completes, and is counted here.
  std::optional<uint64_t> stalled_payload_bytes;
  Condition has_changed;
};

class MemoryAttachment : public exports::Attachment {
 public:
  MemoryAttachment(MemoryExports& exports, MemoryDisk& disk, exports::ExportInfo info)
      : exports_(exports), disk_(disk), info_(std::move(info)) {}

  const exports::ExportInfo& get_info() const override { return info_; }
  void detach() override { ++disk_.detachment_count; }
  bool has_rate_limit() const override { return disk_.rate_limit_delay > 0s; }
  Task<Status> wait_for_rate_limit(uint64_t byte_count) override {
    disk_.rate_limit_charges.push_back(byte_count);
    co_await sleep_for(disk_.rate_limit_delay);
    co_return Status();
  }
  // Alternates between the two admission paths.
  bool try_admit(bool, uint64_t) override {
    return disk_.admits_writes && ++admission_count_ % 8 != 0;
  }
  Task<Status> admit(bool is_write, uint64_t) override {
    co_await Scheduler::get_current().wait_for_next_iteration();
    while (is_write && !disk_.admits_writes) co_await exports_.has_changed.wait();
    co_return Status();
  }

  bool should_store_payload(uint64_t, uint32_t) override {
    return exports_.stalled_payload_bytes.has_value();
  }
  Task<Buffer> store_payload(Buffer payload) override {
    exports_.stalled_payload_bytes = exports_.stalled_payload_bytes.value_or(0) + payload.size();
    while (true) co_await sleep_until(MonotonicTime::max());
  }

  Result<SequenceNumber> submit_write(const exports::WriteRequest& request) override {
    if (!get_ownership_status().ok()) return SequenceNumber{~uint64_t{0}};  // Never durable.
    uint64_t& last_number = disk_.last_request_numbers[info_.session_id];
    if (request.request_number == 0 || request.request_number > last_number) {
      if (info_.session_id < disk_.newest_writer) return absl::PermissionDeniedError("fenced");
      if (disk_.refused_offsets.contains(request.offset)) {
        return absl::ResourceExhaustedError("the cluster is full");
      }
      disk_.newest_writer = info_.session_id;
      last_number = request.request_number;
      std::fill_n(&disk_.data[request.offset], request.length, std::byte{0});
      std::ranges::copy(request.payload, &disk_.data[request.offset]);
      disk_.applied_offsets.push_back(request.offset);
      if (request.is_client_waiting) disk_.awaited_offsets.push_back(request.offset);
    }
    return SequenceNumber{disk_.applied_offsets.size()};
  }
  SequenceNumber get_durable_sequence() const override { return durable_sequence_; }
  Task<Status> wait_until_durable(SequenceNumber) override {
    const SequenceNumber sequence{disk_.applied_offsets.size()};
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_io());
    durable_sequence_ = sequence;
    co_return Status();
  }

  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_io());
    VARVE_CO_RETURN_IF_ERROR(disk_.read_status);
    const Buffer data = Buffer::copy_from(ByteSpan(disk_.data).subspan(offset, length));
    co_return BufferChain{data.slice(0, length / 2), data.slice(length / 2)};
  }
  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(
      uint64_t offset, uint64_t length, size_t max_extent_count) override {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_io());
    disk_.last_max_extent_count = max_extent_count;
    std::vector<exports::AllocationExtent> extents;
    for (const uint64_t end = offset + length; offset < end;) {
      const uint64_t size = std::min(end, align_up(offset + 1, block_size)) - offset;
      const bool is_zero = is_all_zero(ByteSpan(disk_.data).subspan(offset, size));
      if (extents.empty() || extents.back().is_zero != is_zero) extents.push_back({0, is_zero});
      extents.back().length += size;
      offset += size;
    }
    co_return extents;
  }
  Task<Status> prefetch(uint64_t, uint64_t) override { return wait_for_io(); }

  Task<Status> wait_until_closed() override {
    while (is_stalled() || get_ownership_status().ok()) co_await exports_.has_changed.wait();
    co_return get_ownership_status();
  }

 private:
  bool is_stalled() const { return exports_.stalled_nodes.contains(node_index_); }
  Status get_ownership_status() const {
    return epoch_ == disk_.epoch ? Status() : absl::UnavailableError("the disk has another owner");
  }
  Task<Status> wait_for_io() {
    co_await sleep_for(exports_.io_delay);
    while (is_stalled()) co_await exports_.has_changed.wait();
    co_return get_ownership_status();
  }

  MemoryExports& exports_;
  MemoryDisk& disk_;
  exports::ExportInfo info_;
  uint64_t epoch_ = disk_.epoch;
  size_t node_index_ = disk_.owner->node_index;
  SequenceNumber durable_sequence_{};
  uint64_t admission_count_ = 0;
};

// NAME@ANYTHING is a read-only export of the disk's current state.
class MemoryExportProvider : public exports::ExportProvider {
 public:
  MemoryExportProvider(MemoryExports& exports, MemoryOwner self) : exports_(exports), self_(self) {}

  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) override {
    ++exports_.attach_call_count;
    exports_.before_attach();
    if (exports_.attach_delay > 0s) co_await sleep_for(exports_.attach_delay);
    if (exports_.isolated_nodes.contains(self_.node_index)) {
      co_await sleep_for(exports_.isolated_attach_delay);
      co_return absl::UnavailableError("etcd is unreachable");
    }
    VARVE_CO_ASSIGN_OR_RETURN(MemoryDisk* const disk, find_disk(request));
    VARVE_CO_RETURN_IF_ERROR(
        exports::check_authorized_disk(request.authorized_disk_id, disk->info.disk_id));
    if (exports::ExportInfo info = make_info(*disk, request.export_name);
        info.is_read_only && exports_.serves_past_states_anywhere) {
      co_return std::make_unique<MemoryAttachment>(exports_, *disk, std::move(info));
    }
    if (has_failed_owner(*disk)) {
      co_await sleep_for(
          std::max<Duration>(exports_.owner_timeout - request.owner_unresponsive_duration, 0s) +
          exports_.takeover_delay);
    }
    if (!disk->owner || has_failed_owner(*disk)) exports_.set_owner(*disk, self_);
    if (const size_t node_index = disk->owner->node_index; node_index != self_.node_index) {
      co_return exports::RemoteOwner{.nbd_address = MemoryExports::get_address(node_index)};
    }
    if (disk->owner->thread_index != self_.thread_index) {
      co_return exports::LocalOwner{disk->owner->thread_index};
    }
    exports::ExportInfo info = make_info(*disk, request.export_name);
    if (request.resumed_disk_id != DiskId{}) {
      if (request.resumed_session_id < disk->newest_writer) {
        co_return absl::PermissionDeniedError("the attachment is fenced");
      }
      ++disk->resumption_count;
      info.session_id = request.resumed_session_id;
    } else if (!info.is_read_only) {
      info.session_id = SessionId{++disk->attachment_count};
    }
    info.attachment_id = AttachmentId{get_value(info.session_id)};
    co_return std::make_unique<MemoryAttachment>(exports_, *disk, std::move(info));
  }

  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) override {
    VARVE_CO_ASSIGN_OR_RETURN(const MemoryDisk* disk, find_disk({.export_name = export_name}));
    co_return make_info(*disk, export_name);
  }

  Task<Result<std::vector<std::string>>> list_exports() override {
    std::vector<std::string> names;
    names.reserve(exports_.disks.size());
    for (const auto& [name, disk] : exports_.disks) names.push_back(name);
    co_return names;
  }

 private:
  static exports::ExportInfo make_info(const MemoryDisk& disk, const std::string& export_name) {
    exports::ExportInfo info = disk.info;
    info.is_read_only = export_name.find('@') != std::string::npos;
    info.canonical_name = export_name;
    return info;
  }
  Result<MemoryDisk*> find_disk(const exports::AttachRequest& request) {
    const std::string name = request.export_name.substr(0, request.export_name.find('@'));
    VARVE_RETURN_IF_ERROR(validate_name(name));
    const bool is_resumed = request.resumed_disk_id != DiskId{};
    for (auto& [disk_name, disk] : exports_.disks) {
      if (disk.is_deleted) continue;
      if (is_resumed ? disk.info.disk_id == request.resumed_disk_id : disk_name == name)
        return &disk;
    }
    return make_error(StatusCode::kNotFound, "no disk has name={}", name);
  }
  bool has_failed_owner(const MemoryDisk& disk) const {
    if (!disk.owner || disk.owner->node_index == self_.node_index) return false;
    return !exports_.is_node_running(disk.owner->node_index) ||
           exports_.stalled_nodes.contains(disk.owner->node_index);
  }

  MemoryExports& exports_;
  MemoryOwner self_;
};

}  // namespace varve::nbd
