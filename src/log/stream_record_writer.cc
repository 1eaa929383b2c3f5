#include "log/stream_record_writer.h"

#include "base/safety_rule.h"
#include "meta/transaction_runner.h"

namespace varve::log {

Task<Result<meta::Revision>> StreamRecordWriter::commit(meta::Transaction transaction,
                                                        std::function<void(StreamRecord&)> mutate) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  StreamRecord record = record_.value;
  mutate(record);
  remove_folded_segments(record);
  record.set_write_count(++write_count_);
  const std::string value = record.SerializeAsString();
  transaction.put(key_, record_.revision, value);
  // Without that comparison, a fenced writer would publish a root and erase its own fence.
  if (!is_rule_enforced("log.commit_compares_revision")) transaction.comparisons.pop_back();
  VARVE_CO_ASSIGN_OR_RETURN(meta::CommitResult result,
                            co_await meta::commit_transaction(meta_, {}, std::move(transaction)));
  if (!result.is_applied) {
    const meta::KeyValue& current = result.current_values.back();
    if (current.revision != record_.revision && current.value != value) {
      co_return make_error(StatusCode::kFailedPrecondition, "the stream at key={} is fenced", key_);
    }
    // An attempt whose reply was lost may have been applied, and its other keys replaced since.
    // Reporting that as aborted would make the caller resume what it has already given up.
    if (current.revision == record_.revision || !is_rule_enforced("log.settle_ambiguous_commit")) {
      co_return make_error(StatusCode::kAborted, "a comparison failed in a commit of key={}", key_);
    }
    result.revision = current.revision;
  }
  record_ = {std::move(record), result.revision};
  co_return result.revision;
}

Task<> StreamRecordWriter::wait_until_fenced(std::function<Task<>()> pause) {
  // The revision of an idle stream's record gets compacted, and a watch from it then ends at once.
  meta::Revision seen_revision{};
  while (true) {
    co_await meta_.wait_for_change(key_, std::max(seen_revision, record_.revision));
    const Result<meta::ListResult> listing = co_await meta_.list(key_);
    if (listing.ok()) seen_revision = listing->revision;
    if (listing.ok() && !listing->entries.empty() && listing->entries.front().key == key_) {
      const auto record = meta::parse_versioned<StreamRecord>(listing->entries.front());
      if (record.ok() && record->value.is_fenced()) co_return;
    }
    co_await pause();
  }
}

}  // namespace varve::log
