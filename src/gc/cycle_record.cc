#include "gc/cycle_record.h"

#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::gc {

Task<Result<GcCycleRecord>> read_cycle_record(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(auto record,
                            co_await meta::get_versioned<GcCycleRecord>(meta, cycle_key));
  co_return std::move(record.value);
}

Task<Status> CycleRecordWriter::take_over() {
  std::vector<std::string> keys{cycle_key, meta::gc_epoch_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta_.get_current(std::move(keys)));
  VARVE_CO_ASSIGN_OR_RETURN(record_, parse_message<GcCycleRecord>(to_bytes(entries[0].value)));
  VARVE_CO_ASSIGN_OR_RETURN(epoch_, meta::parse_versioned<GcEpochRecord>(entries[1]));
  saved_revision_ = entries[0].revision;
  if (GcEpoch{record_.open_cycle().summary().epoch()} != static_cast<GcEpoch>(epoch_.revision)) {
    record_.clear_open_cycle();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await save());
  takeover_revision_ = saved_revision_;
  co_return Status();
}

Task<Status> CycleRecordWriter::save(meta::Transaction transaction) {
  const Semaphore::Permit lock = co_await save_mutex_.acquire();
  record_.set_write_id(Runtime::get_current().get_random());
  transaction.put(cycle_key, saved_revision_, record_.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await meta::commit_transaction(meta_, {}, std::move(transaction)));
  if (!result.is_applied) {
    co_return make_error(StatusCode::kAborted, "another coordinator took over after revision={}",
                         saved_revision_);
  }
  saved_revision_ = result.revision;
  co_return Status();
}

Task<Result<GcEpoch>> CycleRecordWriter::begin_epoch(int64_t start_time_ns) {
  record_.clear_open_cycle();
  epoch_.value.set_cycle_id(Runtime::get_current().get_random());
  epoch_.value.set_start_time_ns(start_time_ns);
  meta::Transaction transaction;
  transaction.put(meta::gc_epoch_key, epoch_.revision, epoch_.value.SerializeAsString());
  VARVE_CO_RETURN_IF_ERROR(co_await save(std::move(transaction)));
  epoch_.revision = saved_revision_;
  co_return static_cast<GcEpoch>(saved_revision_);
}

}  // namespace varve::gc
