#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/operation.h"
#include "base/result.h"
#include "base/session_id.h"
#include "exports/floor.h"
#include "exports/tracked_session.h"
#include "runtime/task.h"

namespace varve::exports {

// What the handshake advertises. Requests of any offset and length are served nevertheless.
inline constexpr uint32_t min_block_size = 512;

struct ExportInfo {
  DiskId disk_id{};
  // Both are zero in a description, and if the export is reopened by name. They differ if the
  // session has joined an older attachment.
  AttachmentId attachment_id{};
  SessionId session_id{};
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool allows_multiple_connections = false;
  // A name that keeps denoting the same state: a time in the requested name is resolved.
  std::string canonical_name;
  // The last applied request number when the session was opened, unless it cannot write.
  std::optional<uint64_t> last_request_number;
  uint64_t resumption_secret = 0;  // A resumption or a join must present it.
  bool has_floors = false;         // The methods of Attachment that concern floors have an effect.
  bool has_floor_frames = false;   // On a channel, a refresh can pass the requests that wait.
};

struct WriteRequest {
  Operation operation = Operation::write;  // write, trim or write_zeroes
  uint64_t offset = 0;
  uint32_t length = 0;
  ByteSpan payload;
  // Zero, or increasing within the session. A number that was already applied is acknowledged
  // without being applied again.
  uint64_t request_number = 0;
  // What store_payload returned for payload, if it was called.
  ByteSpan reference = {};
  bool is_client_waiting = false;  // See nbd::FlushHistory.
};

struct AllocationExtent {
  uint64_t length = 0;
  bool is_zero = false;
  bool is_unchanged = false;  // Since the base of a ComparisonName.
};

// A client's connection to a disk, or to a read-only state. Thread: that of its ExportProvider.
class Session {
 public:
  virtual ~Session() = default;

  virtual const ExportInfo& get_info() const = 0;

  // Null unless the record of the client's origin lists this session.
  TrackedSession* get_tracker() const { return tracker_.get(); }
  void set_tracker(std::unique_ptr<TrackedSession> tracker) { tracker_ = std::move(tracker); }

 private:
  std::unique_ptr<TrackedSession> tracker_;
};

// A session that a node serves. Errors:
//   kOutOfRange         the range ends past the disk
//   kResourceExhausted  the cluster is full or a quota is exceeded; the write was not applied
//   kPermissionDenied   the export is read-only, or the session is fenced
//   kDataLoss           no node has an intact copy of a block
//   kUnavailable        this server no longer serves the disk: close the connection without a
//                       reply, since the outcome of unacknowledged writes is unknown
// Every other failure is a delay. Cancel all of its tasks before destroying it.
// Thread: created, used and destroyed on the event loop of its ExportProvider.
class Attachment : public Session {
 public:
  // probe succeeds only if the client had not closed its connection when probe was called. It is
  // valid while the attachment's tasks run.
  using ClientProbe = std::function<Task<Status>()>;
  virtual void set_client_probe(ClientProbe /*probe*/) {}
  // Precedes the admission of each write, trim and write-zeroes request.
  virtual void set_next_write_range(uint64_t /*offset*/, uint32_t /*length*/) {}

  // If the disk has a rate limit, each request waits for it before it takes any buffer space.
  virtual bool has_rate_limit() const { return false; }
  virtual Task<Status> wait_for_rate_limit(uint64_t /*payload_size*/) { co_return Status(); }
  // Admission. A connection admits its writes one at a time, in the order received, and likewise
  // its reads. try_admit is the fast path; call admit only after it returned false.
  virtual bool try_admit(bool is_write, uint64_t payload_size) = 0;
  virtual Task<Status> admit(bool is_write, uint64_t payload_size) = 0;
  // True while a write would wait for a cause that concerns only this disk, and that can last.
  virtual bool are_writes_stalled() const { return false; }
  virtual Task<> wait_while_writes_are_stalled() { co_return; }

  // A connection asks this once for each write with a payload, in order. If it is true, the
  // connection calls store_payload before admission, with zeros up to the disk's block boundaries.
  // Calls may overlap. One that fails returns an empty Buffer, and the write is then buffered.
  virtual bool should_store_payload(uint64_t /*offset*/, uint32_t /*length*/) { return false; }
  virtual Task<Buffer> store_payload(Buffer /*payload*/) { co_return Buffer(); }

  // Sequences the request and copies its payload. Call it without suspending after admission.
  // The request is durable once get_durable_sequence() reaches the returned number.
  virtual Result<SequenceNumber> submit_write(const WriteRequest& request) = 0;
  // Whether the last write waits for a periodic batch, as the next one then probably will.
  virtual bool do_writes_wait() const { return false; }
  virtual SequenceNumber get_durable_sequence() const = 0;
  virtual Task<Status> wait_until_durable(SequenceNumber sequence) = 0;

  // No write that is submitted afterwards gets a timestamp below floor.
  virtual void raise_floor(Floor /*floor*/) {}
  // At least the timestamp of each write that has been submitted or skipped.
  virtual Floor get_floor() const { return {}; }
  // At least the timestamp of each write of the disk that any server has acknowledged.
  virtual Task<Result<Floor>> refresh_floor() { co_return Floor(); }

  // length is at most max_payload_size.
  virtual Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) = 0;
  // Like read, but it awaits wait_for_retry(delay) between its attempts, when it holds no data.
  using RetryWait = std::function<Task<>(Duration)>;
  virtual Task<Result<BufferChain>> read_with_retry_wait(uint64_t offset, uint32_t length,
                                                         const RetryWait& /*wait_for_retry*/) {
    return read(offset, length);
  }
  // The fast path of read, without a coroutine. It may always decline; then call read.
  virtual std::optional<Buffer> try_read_cached(uint64_t /*offset*/, uint32_t /*length*/) {
    return std::nullopt;
  }
  // Describes a non-empty prefix of the range, in multiples of min_block_size if length is one. Its
  // cost follows max_extent_count, and the caller drops any further extents.
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset,
                                                                     uint64_t length,
                                                                     size_t max_extent_count) = 0;
  // Loads a bounded prefix of the range into the cache.
  virtual Task<Status> prefetch(uint64_t offset, uint64_t length) = 0;

  // Statistics. The connection reports each read, and each request of submit_write, that succeeds.
  virtual void record_read_completion(uint32_t /*length*/, MonotonicTime /*arrival_time*/) {}
  virtual void record_write_completion(MonotonicTime /*arrival_time*/) {}

  // Says that every request has a reply, and that the client will not resume the session.
  virtual void detach() {}
  // Returns once every later owner of the disk will know of the preceding detach.
  virtual Task<Status> wait_until_detachment_is_durable() { co_return Status(); }
  // Returns when the connection must close, with the reason.
  virtual Task<Status> wait_until_closed() = 0;
};

}  // namespace varve::exports
