#pragma once

#include "log/log_index.h"
#include "log/log_node_registration.h"
#include "log/log_protocol.h"
#include "runtime/read_failure.h"

namespace varve::log {

// Serves a log node's reads of sealed streams. A batch that is found to be damaged leaves the
// index only after a loss mark is recorded, so its absence proves nothing. A batch on a device
// that is unreadable as a whole stays.
// Thread: one event loop.
class BatchReader {
 public:
  BatchReader(LogIndex& streams, LogNodeRegistration& registration, DeviceCheck check_device);

  static Task<ReadEntriesResponse> read_entries(std::shared_ptr<IndexedStream> stream,
                                                ReadEntriesRequest request);
  Task<Result<BufferChain>> read_payloads(std::shared_ptr<IndexedStream> stream,
                                          ReadPayloadsRequest request);
  Task<Result<Buffer>> read_batch(std::shared_ptr<IndexedStream> stream, BatchNumber batch_number);

 private:
  struct StoredPayload {
    PayloadPresence presence = PayloadPresence::absent;
    Buffer bytes;
  };

  // Sets the element of payloads for each of locations, which are nearby ranges of one batch, that
  // can be read and matches its checksum.
  Task<> read_nearby_payloads(std::shared_ptr<IndexedStream> stream,
                              std::span<const PayloadLocation> locations,
                              std::span<StoredPayload> payloads);
  Task<> discard_damaged_batches();

  LogIndex& streams_;
  LogNodeRegistration& registration_;
  const DeviceCheck check_device_;
  std::map<std::pair<StreamId, BatchNumber>, std::shared_ptr<IndexedStream>> damaged_batches_;
  TaskGroup tasks_;
};

}  // namespace varve::log
