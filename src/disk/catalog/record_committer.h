#pragma once

#include <deque>

#include "log/stream_writer.h"
#include "runtime/task_group.h"

namespace varve {

// Commits changes to disk records on condition that a stream is not fenced. Changes that queue up
// share one etcd transaction.
class RecordCommitter {
 public:
  explicit RecordCommitter(StreamWriter& writer) : writer_(writer) {}

  // Returns what StreamWriter::commit does for transaction alone.
  Task<Result<Revision>> commit(Transaction transaction);

 private:
  struct Change {
    Transaction transaction;
    Future<Result<Revision>> result;
  };

  Task<> commit_queued_changes();
  Task<> commit_changes(std::span<const Change> changes);

  StreamWriter& writer_;
  std::deque<Change> queue_;
  TaskGroup tasks_;
};

}  // namespace varve
