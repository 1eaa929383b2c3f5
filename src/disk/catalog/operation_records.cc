#include "disk/catalog/operation_records.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

constexpr size_t max_part_size = mebibyte;
constexpr Duration min_poll_interval = 5ms;
constexpr Duration max_poll_interval = 100ms;
constexpr Duration min_record_age = 1h;
constexpr Duration max_record_age = 24h;
constexpr size_t retained_record_count = 1000;

// Returns the record afterwards, which is decided unless it is absent.
Task<Result<VersionedOperation>> abort_after_timeout(meta::MetaStore& meta, std::string key) {
  VersionedOperation operation;
  const auto abort = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(operation, co_await attempt.read_message<OperationRecord>(key));
    if (!operation.exists() || is_decided(operation.value)) co_return Status();
    set_aborted(operation.value,
                make_error(StatusCode::kDeadlineExceeded, "its disks were held for over {} s",
                           Duration(operation.value.hold_timeout_ns()) / 1s));
    // Otherwise a paused executor could commit the other members after this one was released.
    if (is_rule_enforced("disk.abort_precedes_release")) attempt.put_message(key, operation.value);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(meta, {}, abort));
  co_return operation;
}

Task<Status> remove_operation(meta::MetaStore& meta, std::string key,
                              VersionedOperation operation) {
  const std::string_view id = std::string_view(key).substr(std::strlen(operation_key_prefix));
  meta::Transaction transaction;
  transaction.remove(key, operation.revision);
  for (size_t index = 0; index < operation.value.result_part_count(); ++index)
    transaction.mutations.push_back({get_part_key(id, OperationPayload::result, index), {}});
  co_return (co_await meta::commit_transaction(meta, {}, std::move(transaction))).status();
}

}  // namespace

std::string get_operation_key(std::string_view operation_id) {
  return fmt::format("{}{}", operation_key_prefix, operation_id);
}

std::string get_operation_lease_key(std::string_view operation_id) {
  return fmt::format("{}{}", operation_lease_key_prefix, operation_id);
}

std::string get_payload_prefix(std::string_view operation_id) {
  return fmt::format("operation_payloads/{}/", operation_id);
}

std::string get_part_key(std::string_view operation_id, OperationPayload payload, size_t index) {
  return fmt::format("{}{}/{:04}", get_payload_prefix(operation_id),
                     payload == OperationPayload::request ? "request" : "result", index);
}

bool is_decided(const OperationRecord& record) {
  return record.state() == OperationRecord::COMMITTED || record.state() == OperationRecord::ABORTED;
}

void set_aborted(OperationRecord& record, const Status& cause) {
  record.set_state(OperationRecord::ABORTED);
  record.clear_result_part_count();
  record.set_status_code(cause.raw_code());
  record.set_status_message(std::string(cause.message()));
}

Status get_abort_status(const OperationRecord& record) {
  if (record.state() != OperationRecord::ABORTED) return {};
  return make_error(StatusCode::kAborted, "nothing was restored: {}", record.status_message());
}

Task<Result<OperationRecord::State>> wait_for_decision(meta::MetaStore& meta,
                                                       std::string operation_id) {
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime start_time = runtime.get_monotonic_time();
  const std::string key = get_operation_key(operation_id);
  for (Duration interval = min_poll_interval;;
       interval = std::min(2 * interval, max_poll_interval)) {
    // A decision is final, so a hint that shows one is right.
    VARVE_CO_ASSIGN_OR_RETURN(VersionedOperation operation,
                              co_await read_record<OperationRecord>(meta, key, ReadMode::hint));
    if (!operation.exists() || operation.value.state() == OperationRecord::READING_SOURCES) {
      VARVE_CO_ASSIGN_OR_RETURN(
          operation, co_await read_record<OperationRecord>(meta, key, ReadMode::current));
    }
    const Duration timeout(operation.value.hold_timeout_ns());
    if (operation.value.state() == OperationRecord::HOLDING &&
        runtime.get_monotonic_time() - start_time >= timeout) {
      VARVE_CO_ASSIGN_OR_RETURN(operation, co_await abort_after_timeout(meta, key));
    }
    if (is_decided(operation.value)) co_return operation.value.state();
    if (operation.value.state() != OperationRecord::HOLDING)
      co_return make_error(StatusCode::kAborted, "operation '{}' has ended", operation_id);
    // Otherwise the disk would be used, and the hold lost, before the other members commit.
    if (!is_rule_enforced("disk.reader_waits_for_decision")) co_return OperationRecord::ABORTED;
    co_await sleep_for(interval);
  }
}

std::vector<meta::Transaction::Mutation> split_payload(std::string_view operation_id,
                                                       OperationPayload payload,
                                                       std::string_view bytes) {
  std::vector<meta::Transaction::Mutation> parts;
  for (size_t offset = 0; offset == 0 || offset < bytes.size(); offset += max_part_size) {
    parts.push_back({get_part_key(operation_id, payload, parts.size()),
                     std::string(bytes.substr(offset, max_part_size))});
  }
  return parts;
}

Task<Result<std::string>> read_payload(meta::MetaStore& meta, std::string operation_id,
                                       OperationPayload payload, uint32_t part_count) {
  std::string bytes;
  for (size_t index = 0; index < part_count; ++index) {
    std::vector<std::string> keys{get_part_key(operation_id, payload, index)};
    VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
    if (!values.front().exists())
      co_return make_error(StatusCode::kNotFound, "key={} is absent", values.front().key);
    bytes += values.front().value;
  }
  co_return bytes;
}

Task<Result<OperationReport>> read_operation_report(meta::MetaStore& meta,
                                                    std::string operation_id) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(operation_id));
  VARVE_CO_ASSIGN_OR_RETURN(VersionedOperation operation,
                            co_await read_record<OperationRecord>(
                                meta, get_operation_key(operation_id), ReadMode::current));
  if (!operation.exists()) {
    co_return make_error(
        StatusCode::kNotFound,
        "no operation has the id '{}': it has not begun, or its record has expired", operation_id);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::string bytes,
                            co_await read_payload(meta, operation_id, OperationPayload::result,
                                                  operation.value.result_part_count()));
  OperationReport report;
  *report.mutable_record() = std::move(operation.value);
  VARVE_CO_ASSIGN_OR_RETURN(*report.mutable_result(),
                            parse_message<OperationResult>(to_bytes(bytes)));
  co_return report;
}

Task<Status> remove_old_operations(meta::MetaStore& meta, WallTime now) {
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult listing, co_await meta.list(operation_key_prefix));
  std::ranges::sort(listing.entries, std::greater(), &meta::KeyValue::revision);
  for (size_t index = 0; index < listing.entries.size(); ++index) {
    const meta::KeyValue& entry = listing.entries[index];
    VARVE_CO_ASSIGN_OR_RETURN(auto operation, meta::parse_versioned<OperationRecord>(entry));
    const Duration age = now - WallTime(Duration(operation.value.finished_at_ns()));
    if (operation.value.is_finished() &&
        age > (index < retained_record_count ? max_record_age : min_record_age)) {
      VARVE_CO_RETURN_IF_ERROR(co_await remove_operation(meta, entry.key, std::move(operation)));
    }
  }
  co_return Status();
}

}  // namespace varve::disk
