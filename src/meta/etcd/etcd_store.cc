#include "meta/etcd/etcd_store.h"

#include "base/slices.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

// etcd 3.4 visits the index entries of all remaining keys for each page, so with pages of one size
// the cost of a list is quadratic.
constexpr size_t target_page_count = 8;
constexpr size_t max_page_size_factor = 10;
// A watch is closed if no task awaits it at two checks in a row.
constexpr Duration watch_use_check_interval = 30s;

// Returns one element per key, from a response that has one range per key.
Result<std::vector<KeyValue>> take_values(EtcdResponse& response,
                                          const std::vector<std::string>& keys) {
  if (response.ranges.size() != keys.size()) {
    return make_error(StatusCode::kUnavailable, "etcd returned range_count={} for key_count={}",
                      response.ranges.size(), keys.size());
  }
  std::vector<KeyValue> values;
  for (size_t index = 0; index < keys.size(); ++index) {
    std::vector<KeyValue>& range = response.ranges[index].entries;
    values.push_back(range.empty() ? KeyValue{.key = keys[index]} : std::move(range.front()));
  }
  return values;
}

}  // namespace

MonotonicTime EtcdStore::compute_deadline(MonotonicTime start_time) const {
  return std::max(start_time, last_response_time_) + client_.get_options().request_timeout;
}

Result<Revision> EtcdStore::convert_snapshot_revision(Revision revision) const {
  if (revision != Revision{} && get_recovery_count(revision) < client_.get_options().recovery_count)
    return make_error(StatusCode::kOutOfRange, "revision={} precedes a recovery", revision);
  return client_.convert_to_etcd_revision(revision);
}

EtcdProgress EtcdStore::get_floor_progress() const {
  return get_floor() == nullptr ? EtcdProgress() : get_floor()->get_progress();
}

void EtcdStore::record_response(const EtcdResponse& response) {
  last_response_time_ = Runtime::get_current().get_monotonic_time();
  if (get_floor() != nullptr) get_floor()->raise_to({.revision = response.revision});
}

Task<Result<EtcdResponse>> EtcdStore::send_read(std::string body, MonotonicTime start_time,
                                                int64_t hedge_factor) {
  Result<EtcdResponse> response = co_await client_.send_read(
      std::move(body), compute_deadline(start_time), get_floor_progress(), hedge_factor);
  if (response.ok()) record_response(*response);
  co_return response;
}

Task<Result<std::vector<KeyValue>>> EtcdStore::get_many(std::vector<std::string> keys) {
  std::vector<KeyValue> values;
  for (const auto slice : split_into_slices(std::span(keys), max_transaction_operation_count)) {
    VARVE_CO_ASSIGN_OR_RETURN(auto slice_values, co_await get_in_batch(plain_gets_, slice));
    std::ranges::move(slice_values, std::back_inserter(values));
  }
  co_return values;
}

Task<Result<std::vector<KeyValue>>> EtcdStore::get_current(std::vector<std::string> keys) {
  co_return co_await get_in_batch(logged_gets_, keys);
}

Task<Result<std::vector<KeyValue>>> EtcdStore::get_in_batch(GetQueue& queue,
                                                            std::span<std::string> keys) {
  if (queue.open_batch == nullptr ||
      queue.open_batch->keys.size() + keys.size() > max_transaction_operation_count) {
    queue.open_batch = std::make_shared<GetBatch>();
    tasks_.spawn(send_batch(queue, queue.open_batch));
  }
  const std::shared_ptr<GetBatch> batch = queue.open_batch;
  // Work on many disks reads the same stream or operation for each, and etcd's cost is per key.
  std::vector<size_t> indexes;
  for (std::string& key : keys) {
    indexes.push_back(std::ranges::find(batch->keys, key) - batch->keys.begin());
    if (indexes.back() == batch->keys.size()) batch->keys.push_back(std::move(key));
  }
  while (!batch->values) co_await batch->has_values.wait();
  VARVE_CO_RETURN_IF_ERROR(batch->values->status());
  std::vector<KeyValue> values;
  values.reserve(indexes.size());
  for (const size_t index : indexes) values.push_back((**batch->values)[index]);
  co_return values;
}

Task<> EtcdStore::send_batch(GetQueue& queue, std::shared_ptr<GetBatch> batch) {
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime start_time = runtime.get_monotonic_time();
  co_await runtime.wait_for_end_of_iteration();
  const Semaphore::Permit slot = co_await queue.slot.acquire();
  // A get that joined after this point could miss a write that completed before it began.
  if (queue.open_batch == batch) queue.open_batch = nullptr;
  const std::string request = encode_get_request(get_key_prefix(), batch->keys);
  Result<EtcdResponse> response =
      co_await send_read(queue.is_logged ? convert_to_logged_read(request) : request, start_time);
  batch->values = response.ok() ? take_values(*response, batch->keys) : response.status();
  batch->has_values.notify_all();
}

Task<Result<ListResult>> EtcdStore::list(std::string prefix, Revision revision) {
  return list_page(std::move(prefix), "", SIZE_MAX, revision);
}

// A read of an older snapshot has its own request, which fails as a whole if that is compacted.
Task<Result<EtcdStore::Page>> EtcdStore::read_page(RangeRequest range) {
  const bool may_share = range.revision == Revision{};
  std::shared_ptr<ListBatch> batch = may_share ? open_list_batch_ : nullptr;
  if (batch == nullptr || batch->ranges.size() == max_transaction_operation_count) {
    batch = std::make_shared<ListBatch>();
    if (may_share) open_list_batch_ = batch;
    tasks_.spawn(send_list_batch(batch));
  }
  const size_t index = batch->ranges.size();
  batch->ranges.push_back(std::move(range));
  while (!batch->response) co_await batch->has_response.wait();
  VARVE_CO_RETURN_IF_ERROR(batch->response->status());
  EtcdResponse& response = **batch->response;
  if (response.ranges.size() != batch->ranges.size()) {
    co_return make_error(StatusCode::kUnavailable, "etcd returned range_count={} for {} ranges",
                         response.ranges.size(), batch->ranges.size());
  }
  co_return Page{std::move(response.ranges[index]), response.revision};
}

Task<> EtcdStore::send_list_batch(std::shared_ptr<ListBatch> batch) {
  Runtime& runtime = Runtime::get_current();
  co_await runtime.wait_for_end_of_iteration();
  if (open_list_batch_ == batch) open_list_batch_ = nullptr;
  const size_t hedge_factor =
      divide_rounding_up(batch->ranges.front().limit, client_.get_options().list_page_size);
  batch->response =
      co_await send_read(encode_list_request(get_key_prefix(), batch->ranges),
                         runtime.get_monotonic_time(), static_cast<int64_t>(hedge_factor));
  batch->has_response.notify_all();
}

Task<Result<ListResult>> EtcdStore::list_page(std::string prefix, std::string after_key,
                                              size_t max_count, Revision revision) {
  ListResult result{.revision = revision};
  const size_t first_page_size = client_.get_options().list_page_size;
  for (size_t page_size = first_page_size;;) {
    RangeRequest range{.prefix = prefix,
                       .limit = std::min(page_size, max_count - result.entries.size())};
    if (!result.entries.empty()) after_key = result.entries.back().key;
    if (!after_key.empty()) range.first_key = std::max(prefix, after_key + '\0');
    VARVE_CO_ASSIGN_OR_RETURN(range.revision, convert_snapshot_revision(result.revision));
    VARVE_CO_ASSIGN_OR_RETURN(Page page, co_await read_page(std::move(range)));
    if (result.revision == Revision{}) result.revision = page.revision;
    std::ranges::move(page.range.entries, std::back_inserter(result.entries));
    if (!page.range.has_more || result.entries.size() == max_count) co_return result;
    page_size = std::clamp(page.range.key_count / target_page_count, page_size,
                           max_page_size_factor * first_page_size);
  }
}

Task<Result<ChangeList>> EtcdStore::list_changes(std::string prefix, Revision known_revision) {
  RangeRequest range{.prefix = prefix,
                     .limit = client_.get_options().list_page_size,
                     .known_revision = client_.convert_to_etcd_revision(known_revision)};
  VARVE_CO_ASSIGN_OR_RETURN(Page page, co_await read_page(std::move(range)));
  if (page.range.has_more)
    co_return co_await MetaStore::list_changes(std::move(prefix), known_revision);
  co_return ChangeList{{std::move(page.range.entries), page.revision}, page.range.key_count};
}

Task<Result<CommitResult>> EtcdStore::commit(Transaction transaction) {
  const MonotonicTime start_time = Runtime::get_current().get_monotonic_time();
  const Semaphore::Permit slot = co_await commit_slots_.acquire();
  VARVE_CO_ASSIGN_OR_RETURN(EtcdResponse response,
                            co_await client_.send_commit(transaction, compute_deadline(start_time),
                                                         get_floor_progress()));
  record_response(response);
  CommitResult result{.is_applied = response.has_succeeded, .revision = response.revision};
  if (result.is_applied) co_return result;
  std::vector<std::string> keys;
  keys.reserve(transaction.comparisons.size());
  for (Transaction::Comparison& comparison : transaction.comparisons)
    keys.push_back(std::move(comparison.key));
  VARVE_CO_ASSIGN_OR_RETURN(result.current_values, take_values(response, keys));
  co_return result;
}

Task<> EtcdStore::wait_for_change(std::string prefix, Revision revision) {
  std::shared_ptr<Watch>& entry = watches_[prefix];
  const bool is_new = entry == nullptr || revision < entry->start_revision;
  if (is_new) entry = std::make_shared<Watch>(revision);
  const std::shared_ptr<Watch> watch = entry;
  if (is_new) tasks_.spawn(run_watch(std::move(prefix), watch));
  while (!watch->has_ended && watch->last_change_revision <= revision)
    co_await watch->has_changed.wait();
}

Task<> EtcdStore::run_watch(std::string prefix, std::shared_ptr<Watch> watch) {
  Condition has_failed;
  const auto follow_prefix = [&]() -> Task<> {
    co_await client_.watch_prefix(prefix, watch->start_revision, [&](std::vector<Change> changes) {
      watch->last_change_revision = changes.back().revision;
      watch->has_changed.notify_all();
    });
    watch->has_ended = true;
    has_failed.notify_all();
  };
  TaskGroup stream;
  stream.spawn(follow_prefix());
  for (int unused_check_count = 0; !watch->has_ended && unused_check_count < 2;) {
    co_await has_failed.wait_for(watch_use_check_interval);
    unused_check_count = watch->has_changed.has_waiters() ? 0 : unused_check_count + 1;
  }
  watch->has_ended = true;
  watch->has_changed.notify_all();
  if (const auto entry = watches_.find(prefix); entry != watches_.end() && entry->second == watch)
    watches_.erase(entry);
}

Task<Status> EtcdStore::follow_changes(Revision revision, ChangeHandler handle_changes) {
  return client_.follow_changes(revision, get_floor_progress(), std::move(handle_changes));
}

}  // namespace varve::meta
