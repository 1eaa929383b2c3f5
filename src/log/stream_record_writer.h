#pragma once

#include "log/stream_record.h"
#include "runtime/semaphore.h"

namespace varve::log {

// Serializes a writer's changes of its stream's record. Apart from this class, only fencing changes
// an unfenced record, so the record's value settles every ambiguous commit. Thread: one event loop.
class StreamRecordWriter {
 public:
  StreamRecordWriter(meta::MetaStore& meta, StreamId id) : meta_(meta), key_(get_stream_key(id)) {}

  // Applies transaction together with mutate's change of the record, waiting through etcd outages.
  // Returns kAborted if a comparison of transaction failed, or kFailedPrecondition if the stream is
  // fenced. It must not be cancelled unless this object is destroyed too.
  Task<Result<meta::Revision>> commit(meta::Transaction transaction,
                                      std::function<void(StreamRecord&)> mutate);
  // Returns once a read, which may lag, shows the stream as fenced. Awaits pause between reads.
  Task<> wait_until_fenced(std::function<Task<>()> pause);

  const StreamRecord& get_record() const { return record_.value; }

 private:
  meta::MetaStore& meta_;
  const std::string key_;
  meta::Versioned<StreamRecord> record_;
  uint64_t write_count_ = 0;
  Semaphore mutex_{1};
};

}  // namespace varve::log
