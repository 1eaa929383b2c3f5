#include "cli/transfer/disk_transfer.h"

#include "cli/output.h"
#include "cli/transfer/export_output.h"
#include "disk/catalog/disk_point.h"
#include "nbd/nbd_client.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr uint64_t max_chunk_size = mebibyte;
// Reading this many zeros costs less than another request.
constexpr uint64_t max_copied_gap_size = 16 * kibibyte;
constexpr uint64_t max_concurrent_bytes = 32 * mebibyte;
constexpr size_t max_concurrent_chunk_count = 256;
constexpr uint64_t max_window_bytes = 256 * mebibyte;
constexpr size_t max_window_chunk_count = 8192;
constexpr Duration attach_timeout = 10s;
constexpr Duration request_timeout = 30s;
constexpr Duration limit_refresh_interval = 1s;
constexpr size_t max_failure_count = 10;
// One server thread fetches and verifies fewer blocks than the client can write.
constexpr size_t max_export_connection_count = 4;
// The timeout of a chunk allows for this many connections that share a disk's bandwidth limit.
constexpr uint64_t max_limit_share_count = 4 * max_export_connection_count;

using ExtentList = std::vector<exports::AllocationExtent>;

// The unit of retry: the block-aligned chunks that may hold data, up to end_offset.
struct Window {
  struct Chunk {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  // Adds the start of the range from end_offset to data_end, and advances end_offset.
  void add_data(uint64_t data_end, uint64_t disk_size) {
    const uint64_t offset = align_down(end_offset, block_size);
    const uint64_t boundary = align_down(offset, max_chunk_size);
    end_offset = std::min({align_up(data_end, block_size), boundary + max_chunk_size, disk_size});
    if (chunks.empty() || chunks.back().offset < boundary ||
        chunks.back().offset + chunks.back().length + max_copied_gap_size < offset) {
      chunks.push_back({offset, 0});
    }
    Chunk& chunk = chunks.back();
    byte_count += end_offset - chunk.offset - chunk.length;
    chunk.length = end_offset - chunk.offset;
    largest_chunk_size = std::max(largest_chunk_size, chunk.length);
  }
  bool is_full() const {
    return byte_count >= max_window_bytes || chunks.size() >= max_window_chunk_count;
  }
  // Parts are contiguous, so that a server's read-ahead serves its own requests.
  std::span<const Chunk> get_part(size_t part_index, size_t part_count) const {
    return {chunks.begin() + chunks.size() * part_index / part_count,
            chunks.begin() + chunks.size() * (part_index + 1) / part_count};
  }
  size_t get_concurrency() const {
    return std::min(max_concurrent_chunk_count, max_concurrent_bytes / largest_chunk_size);
  }

  uint64_t end_offset = 0;
  std::vector<Chunk> chunks;
  uint64_t byte_count = 0;
  uint64_t largest_chunk_size = 1;
};

// The two ends of a copy. Each function gets the current connection to the disk.
struct CopyEndpoints {
  std::function<Task<Result<ExtentList>>(nbd::NbdClient&, uint64_t offset)> get_allocation;
  std::function<Task<Result<Buffer>>(nbd::NbdClient&, uint64_t offset, uint32_t length)> read;
  std::function<Task<Status>(nbd::NbdClient&, uint64_t offset, Buffer data)> write;
  // Called when every write below end_offset is complete.
  std::function<Status(uint64_t end_offset)> complete_prefix = [](uint64_t) { return Status(); };
  // Above one only for a read-only export, which any server can serve.
  size_t max_connection_count = 1;
};

std::vector<std::string> list_nbd_addresses(const Session& session,
                                            const admin::DiskDetails& disk) {
  if (disk.nbd_addresses().empty()) return session.config.list_server_addresses(node::Service::nbd);
  return {disk.nbd_addresses().begin(), disk.nbd_addresses().end()};
}

// Copies the chunks that hold data, window by window. Repeating a window is harmless.
class DiskCopy {
 public:
  DiskCopy(Session& session, const admin::DiskDetails& disk, std::string export_name,
           CopyEndpoints endpoints)
      : session_(session),
        addresses_(list_nbd_addresses(session, disk)),
        disk_id_(disk.disk().id()),
        max_bytes_per_second_(disk.disk().max_bytes_per_second()),
        export_name_(std::move(export_name)),
        endpoints_(std::move(endpoints)) {}

  // Returns the size of the disk.
  Task<Result<uint64_t>> copy_all(std::string label) {
    label_ = std::move(label);
    for (size_t attempt_index = 0, failure_count = 0;; ++attempt_index) {
      const uint64_t start_offset = copied_offset_;
      const Status status = co_await copy_remainder(attempt_index);
      if (status.ok()) co_return size_;
      failure_count = copied_offset_ > start_offset ? 1 : failure_count + 1;
      if (!is_transient_error(status)) co_return status;
      if (failure_count == max_failure_count) {
        co_return make_error(status.code(), "the copy failed after offset={}: {}", copied_offset_,
                             status);
      }
      co_await sleep_for(50ms * failure_count);
    }
  }

 private:
  Task<Status> add_client(size_t address_index) {
    VARVE_CO_ASSIGN_OR_RETURN(
        std::unique_ptr<nbd::NbdClient> client,
        co_await run_with_timeout(
            attach_timeout,
            nbd::NbdClient::connect(session_.runtime, addresses_[address_index], export_name_,
                                    session_.tls, session_.config.cluster_id)));
    clients_[address_index] = std::move(client);
    co_return Status();
  }

  // The copy continues without the servers that refuse or fail.
  Task<> add_further_clients(size_t attempt_index) {
    std::vector<Task<Status>> attempts;
    for (size_t count = 0; count < addresses_.size(); ++count) {
      const size_t address_index = (attempt_index + count) % addresses_.size();
      if (clients_.size() + attempts.size() == endpoints_.max_connection_count) break;
      if (!clients_.contains(address_index)) attempts.push_back(add_client(address_index));
    }
    co_await wait_for_all(std::move(attempts));
  }

  // A small copy uses one connection. An error closes only its own connection: each pins the state
  // at its server, and a state that has expired meanwhile cannot be opened again.
  Task<Status> copy_remainder(size_t attempt_index) {
    if (clients_.empty())
      VARVE_CO_RETURN_IF_ERROR(co_await add_client(attempt_index % addresses_.size()));
    size_ = clients_.begin()->second->get_info().size_bytes;
    ProgressLine progress(label_, size_);
    progress.add_completed_bytes(copied_offset_);
    for (bool is_first_window = true; copied_offset_ < size_; is_first_window = false) {
      const Result<Window> window = co_await plan_window(*clients_.begin()->second);
      if (!window.ok()) {
        clients_.erase(clients_.begin());
        co_return window.status();
      }
      if (is_first_window && window->is_full()) co_await add_further_clients(attempt_index);
      VARVE_CO_RETURN_IF_ERROR(co_await copy_window(*window));
      VARVE_CO_RETURN_IF_ERROR(endpoints_.complete_prefix(window->end_offset));
      progress.add_completed_bytes(window->end_offset - copied_offset_);
      copied_offset_ = window->end_offset;
    }
    co_return Status();
  }

  Task<Status> copy_window(const Window& window) {
    std::vector<Task<Status>> parts;
    parts.reserve(clients_.size());
    for (const auto& [address_index, client] : clients_) {
      parts.push_back(copy_chunks(*client, window.get_part(parts.size(), clients_.size()),
                                  window.get_concurrency()));
    }
    Status status;
    auto client = clients_.begin();
    for (const Status& part_status : co_await wait_for_all(std::move(parts))) {
      status.Update(part_status);
      client = part_status.ok() ? std::next(client) : clients_.erase(client);
    }
    co_return status;
  }

  Task<Status> copy_chunks(nbd::NbdClient& client, std::span<const Window::Chunk> chunks,
                           size_t concurrency) {
    Condition has_progress;
    MonotonicTime last_progress_time = session_.runtime.get_monotonic_time();
    const auto copy_indexed_chunk = [&](size_t index) -> Task<Status> {
      VARVE_CO_RETURN_IF_ERROR(
          co_await copy_chunk(client, chunks[index].offset, chunks[index].length));
      last_progress_time = session_.runtime.get_monotonic_time();
      has_progress.notify_all();
      co_return Status();
    };
    std::optional<Status> status;
    TaskGroup tasks;
    tasks.spawn(store_result(for_each_concurrently(chunks.size(), concurrency, copy_indexed_chunk),
                             status, has_progress));
    tasks.spawn(follow_bandwidth_limit(last_progress_time));
    // On a slow link each chunk waits behind the others, so none has a deadline of its own.
    while (!status) {
      if (co_await has_progress.wait_for(request_timeout) || status) continue;
      const Duration timeout = get_request_timeout();
      if (session_.runtime.get_monotonic_time() - last_progress_time < timeout) continue;
      co_return make_error(StatusCode::kDeadlineExceeded, "no chunk was copied for {} s",
                           timeout / 1s);
    }
    co_return *status;
  }

  // Reads the limit while the copy makes no progress. Like the servers, it keeps the last one after
  // a purge of the disk, and without etcd.
  Task<> follow_bandwidth_limit(const MonotonicTime& last_progress_time) {
    while (true) {
      co_await sleep_for(limit_refresh_interval);
      if (session_.runtime.get_monotonic_time() - last_progress_time < limit_refresh_interval)
        continue;
      const Result<admin::DiskDetails> details =
          co_await session_.admin.describe_disk(export_name_.substr(0, export_name_.find('@')));
      if (details.ok() && details->disk().id() == disk_id_)
        max_bytes_per_second_ = details->disk().max_bytes_per_second();
    }
  }

  // Any request may queue behind the chunks that wait for the disk's bandwidth limit.
  Duration get_request_timeout() const {
    if (max_bytes_per_second_ == 0) return request_timeout;
    return request_timeout +
           std::chrono::seconds(max_limit_share_count * max_chunk_size / max_bytes_per_second_);
  }

  Task<Result<Window>> plan_window(nbd::NbdClient& client) {
    Window window{.end_offset = copied_offset_};
    while (window.end_offset < size_ && !window.is_full()) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const ExtentList extents,
          co_await run_with_timeout(get_request_timeout(),
                                    endpoints_.get_allocation(client, window.end_offset)));
      uint64_t extent_end = window.end_offset;
      for (const exports::AllocationExtent& extent : extents) {
        extent_end = std::min(size_, extent_end + extent.length);
        if (extent.is_zero) window.end_offset = std::max(window.end_offset, extent_end);
        while (window.end_offset < extent_end) {
          if (window.is_full()) co_return window;
          window.add_data(extent_end, size_);
        }
      }
    }
    co_return window;
  }

  // Writes each run of non-zero blocks.
  Task<Status> copy_chunk(nbd::NbdClient& client, uint64_t offset, uint32_t length) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer data, co_await endpoints_.read(client, offset, length));
    std::vector<Task<Status>> writes;
    for (size_t start = 0; start < data.size(); start += block_size) {
      size_t end = start;
      while (end < data.size()) {
        const ByteSpan block =
            data.get_span().subspan(end, std::min(block_size, data.size() - end));
        if (is_all_zero(block)) break;
        end += block.size();
      }
      if (end > start) {
        writes.push_back(endpoints_.write(client, offset + start, data.slice(start, end - start)));
      }
      start = end;
    }
    for (const Status& status : co_await wait_for_all(std::move(writes))) {
      VARVE_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Session& session_;
  std::vector<std::string> addresses_;
  uint64_t disk_id_;
  uint64_t max_bytes_per_second_;  // The disk's last known limit.
  std::string export_name_;
  CopyEndpoints endpoints_;
  std::map<size_t, std::unique_ptr<nbd::NbdClient>> clients_;  // By index in addresses_.
  std::string label_;
  uint64_t size_ = 0;
  uint64_t copied_offset_ = 0;
};

}  // namespace

Task<Status> upload_image(Session& session, ImageSource& source, std::string disk_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.admin.describe_disk(disk_name));
  DiskCopy copy(session, disk, disk_name,
                {.get_allocation = [&](nbd::NbdClient&,
                                       uint64_t offset) { return source.get_allocation(offset); },
                 .read = [&](nbd::NbdClient&, uint64_t offset,
                             uint32_t length) { return source.read(offset, length); },
                 .write = &nbd::NbdClient::write});
  const Status status = (co_await copy.copy_all("Importing")).status();
  VARVE_CO_RETURN_IF_ERROR(source.check_unchanged());
  co_return status;
}

Task<Result<ExportSummary>> export_disk(Session& session, admin::Version version,
                                        node::Path output_path) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto output, open_export_output(output_path));
  VARVE_CO_ASSIGN_OR_RETURN(const auto disk, co_await session.admin.describe_disk(version.name()));
  version.set_name(disk.qualified_name());
  admin::Query query;
  *query.mutable_resolve_version() = version;
  VARVE_CO_ASSIGN_OR_RETURN(const auto resolved, co_await session.admin.run_query(query));

  const auto write_file = [&](nbd::NbdClient&, uint64_t offset, Buffer data) -> Task<Status> {
    co_return output->write_at(offset, std::move(data));
  };
  std::string point = std::to_string(resolved.sequence());
  if (version.point().has_snapshot()) {
    const disk::SnapshotRecord& snapshot = resolved.snapshots(0);
    point = fmt::format("{}{}", disk::snapshot_point_prefix,
                        disk::format_qualified_name(snapshot.name(), snapshot.id()));
  }
  DiskCopy copy(session, disk, fmt::format("{}@{}", version.name(), point),
                {.get_allocation = read_nbd_allocation,
                 .read = &nbd::NbdClient::read,
                 .write = write_file,
                 .complete_prefix = std::bind_front(&ExportOutput::complete_prefix, output.get()),
                 .max_connection_count = max_export_connection_count});
  VARVE_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await copy.copy_all("Exporting"));
  VARVE_CO_RETURN_IF_ERROR(output->commit(size));
  co_return ExportSummary{.sequence = resolved.sequence(), .size_bytes = size};
}

}  // namespace varve::cli
