#pragma once

#include <deque>

#include "log/stream_writer.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Commits changes to disk records on condition that a stream is not fenced. Changes that queue up
// share one etcd transaction.
class RecordCommitter {
 public:
  explicit RecordCommitter(log::StreamWriter& writer) : writer_(writer) {}

  // Returns what StreamWriter::commit does for transaction alone.
  Task<Result<meta::Revision>> commit(meta::Transaction transaction);

 private:
  struct Change {
    meta::Transaction transaction;
    Future<Result<meta::Revision>> result;
  };

  Task<> commit_queued_changes();
  Task<> commit_changes(std::span<const Change> changes);

  log::StreamWriter& writer_;
  std::deque<Change> queue_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
