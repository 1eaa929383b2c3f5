#include "gc/gc_requests.h"

#include "gc/cycle_nodes.h"
#include "gc/cycle_record.h"
#include "gc/gc_protocol.h"
#include "meta/gc_epoch.h"
#include "meta/prefix_watcher.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::gc {

namespace {

constexpr Duration request_timeout = 10s;
constexpr Duration controller_poll_interval = 2s;
constexpr int max_failed_poll_count = 10;

int64_t get_revision(const GcRequests& requests, RequestKind kind) {
  return kind == RequestKind::check ? requests.check_revision() : requests.collection_revision();
}

Task<Result<meta::Revision>> write_request(meta::MetaStore& meta, RequestKind kind,
                                           uint64_t nonce) {
  const std::string value =
      fmt::to_string(nonce != 0 ? nonce : Runtime::get_current().get_random());
  meta::KeyValue entry;
  const auto put_request = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(entry, co_await attempt.read(get_request_key(kind)));
    if (entry.value != value) attempt.put(entry.key, value);
    co_return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::Revision revision,
      co_await meta::run_transaction(meta, {.waits_for_etcd = true}, put_request));
  co_return std::max(revision, entry.revision);
}

// An attempt that fails before its walks end leaves the report of an earlier cycle.
void flag_older_findings(meta::Revision check_revision, GcDamageReport& report) {
  for (GcDamageReport::Disk& disk : *report.mutable_disks()) {
    if (disk.has_check_revision() && disk.check_revision() < get_value(check_revision))
      disk.set_is_unconfirmed(true);
  }
}

}  // namespace

std::string get_request_key(RequestKind kind) {
  return std::string(request_key_prefix) + (kind == RequestKind::check ? "check" : "collection");
}

GcRequests parse_requests(const std::vector<meta::KeyValue>& entries) {
  const auto find_revision = [&](std::string_view key) {
    const auto entry = std::ranges::find(entries, key, &meta::KeyValue::key);
    return entry == entries.end() ? 0 : get_value(entry->revision);
  };
  GcRequests requests;
  requests.set_collection_revision(find_revision(get_request_key(RequestKind::collection)));
  requests.set_check_revision(std::max(find_revision(get_request_key(RequestKind::check)),
                                       find_revision(meta::lost_block_key)));
  return requests;
}

bool has_new_request(const GcRequests& requests, const GcCycleRecord& record) {
  const auto is_new = [&](RequestKind kind) {
    return get_revision(requests, kind) >
           std::max({get_revision(record.open_cycle().summary().requests(), kind),
                     get_revision(record.last_summary().requests(), kind),
                     get_revision(record.failure().requests(), kind)});
  };
  return is_new(RequestKind::collection) || is_new(RequestKind::check);
}

Task<Result<GcCycleRecord>> request_cycle(meta::MetaStore& meta, RequestKind kind, uint64_t nonce,
                                          std::function<Task<bool>()> is_controller_active) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::Revision revision,
      co_await run_with_timeout(request_timeout, write_request(meta, kind, nonce)));
  const auto covers_request = [&](const GcRequests& requests) {
    return get_revision(requests, kind) >= get_value(revision);
  };
  Result<GcCycleRecord> record = GcCycleRecord();
  meta::PrefixWatcher watcher(meta, cycle_key, [&](const std::vector<meta::KeyValue>& entries) {
    if (!entries.empty()) record = parse_message<GcCycleRecord>(to_bytes(entries.front().value));
  });
  for (int failed_poll_count = 0; failed_poll_count < max_failed_poll_count;) {
    VARVE_CO_RETURN_IF_ERROR(record);
    const bool has_ended = covers_request(record->last_summary().requests());
    if (has_ended) record->clear_failure();
    if (has_ended || covers_request(record->failure().requests())) {
      if (kind == RequestKind::check) flag_older_findings(revision, *record->mutable_damage());
      co_return record;
    }
    if (co_await watcher.wait_for_change(controller_poll_interval)) continue;
    const bool is_active = co_await is_controller_active();
    failed_poll_count = is_active ? 0 : failed_poll_count + 1;
  }
  co_return absl::UnavailableError("no controller is active; the cycle continues when one is");
}

Task<Result<uint64_t>> compact_nodes(meta::NodeContext context, GcSummary& summary) {
  const GcOptions options;
  GcJobRequest request;
  request.set_epoch(summary.epoch());
  uint64_t reclaimed_bytes = 0;
  const auto compact_node = [&](NodeId /*id*/, std::string address) -> Task<Result<bool>> {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await context.rpc.call_with_message<GcCompactResponse>(
            std::move(address), compact_method, request, options.request_timeout));
    reclaimed_bytes += response.reclaimed_bytes();
    co_return response.is_finished();
  };
  CycleNodes nodes(context, options, summary);
  VARVE_CO_RETURN_IF_ERROR(co_await nodes.run_on_nodes(compact_node));
  co_return reclaimed_bytes;
}

}  // namespace varve::gc
