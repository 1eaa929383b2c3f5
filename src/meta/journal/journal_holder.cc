#include "meta/journal/journal_holder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "meta/cluster/membership.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

constexpr Duration idle_timeout = 10min;
// A revision that has not arrived after this time may be that of another user of etcd, for which
// the watch has no event. A put of read_barrier_key then yields a later one.
constexpr Duration barrier_delay = 100ms;
// A watch on a paused member of etcd delivers nothing, and does not fail.
constexpr Duration min_stall_timeout = 200ms;
constexpr Duration max_stall_timeout = 3200ms;
constexpr Duration min_retry_delay = 100ms;
constexpr Duration max_retry_delay = 3200ms;
// Beyond this, a stalled device gets a new listing instead of the changes.
constexpr uint64_t max_unwritten_bytes = 32 * mebibyte;

}  // namespace

JournalHolder::JournalHolder(NodeId node_id, RecoveryCount recovery_count, Services services,
                             std::string data_directory)
    : node_id_(node_id),
      recovery_count_(recovery_count),
      services_(services),
      writer_(services.runtime.get_file_system(), std::move(data_directory)) {
  services_.server.register_message_handler<SyncJournalRequest>(
      sync_journal_method, std::bind_front(&JournalHolder::handle_sync, this));
}

Task<> JournalHolder::load_position() {
  if (!is_rule_enforced("meta.progress_outlives_process")) co_return;
  const bool is_intact = co_await writer_.load_position();
  const JournalPosition position = writer_.get_position();
  if (position.recovery_count == recovery_count_)
    services_.floor.raise_to({.revision = position.revision});
  // Otherwise a node that is no longer asked would count as missing in every recovery.
  if (!is_intact) record_request();
}

void JournalHolder::record_request() {
  last_request_time_ = services_.runtime.get_monotonic_time();
  if (tasks_.empty()) tasks_.spawn(hold_while_requested());
}

void JournalHolder::refuse_requests(Status refusal) {
  refusal_ = std::move(refusal);
  has_work_.notify_all();
  has_result_.notify_all();
}

void JournalHolder::seal() {
  if (!is_rule_enforced("meta.recovery_seals_holders")) return;
  refuse_requests(make_error(StatusCode::kFailedPrecondition,
                             "node {} waits for the end of `varve cluster recover`", node_id_));
}

bool JournalHolder::can_acknowledge() const {
  return refusal_.ok() && write_error_.ok() && (tasks_.empty() || synced_revision_ != Revision{});
}

// After a failed write only a later one can show that the files work again.
bool JournalHolder::is_requested() const {
  return refusal_.ok() &&
         (services_.runtime.get_monotonic_time() - last_request_time_ < idle_timeout ||
          !write_error_.ok());
}

Task<Result<SyncJournalResponse>> JournalHolder::handle_sync(SyncJournalRequest request) {
  if (RecoveryCount{request.recovery_count()} != recovery_count_) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "node {} has recovery_count={}, not recovery_count={}", node_id_,
                         recovery_count_, request.recovery_count());
  }
  record_request();
  const Revision revision{request.revision()};
  const auto awaited_revision = awaited_revisions_.insert(revision);
  const absl::Cleanup end_wait = [&] { awaited_revisions_.erase(awaited_revision); };
  if (revision > received_revision_) has_watch_event_.notify_all();
  const MonotonicTime deadline = last_request_time_ + max_sync_wait;
  while (synced_revision_ < revision && refusal_.ok() && error_.ok() &&
         co_await has_result_.wait_until(deadline)) {
  }
  VARVE_CO_RETURN_IF_ERROR(refusal_);
  if (synced_revision_ < revision) VARVE_CO_RETURN_IF_ERROR(error_);
  SyncJournalResponse response;
  response.set_node_id(get_value(node_id_));
  response.set_synced_revision(get_value(synced_revision_));
  response.set_node_count(node_keys_.size());
  co_return response;
}

Task<> JournalHolder::hold_while_requested() {
  for (Duration retry_delay = min_retry_delay; is_requested();) {
    const Status status = co_await write_listing_and_changes();
    if (status.ok()) continue;
    if (error_.ok()) {
      spdlog::warn("event=metadata_journal_stopped error=\"{}\"", status);
      retry_delay = min_retry_delay;
    }
    error_ = make_error(StatusCode::kUnavailable, "node {}: {}", node_id_, status);
    has_result_.notify_all();
    co_await sleep_for(retry_delay);
    // Each attempt on a failed device costs etcd a listing.
    if (!absl::IsUnavailable(status)) retry_delay = std::min(2 * retry_delay, max_retry_delay);
  }
}

Task<Status> JournalHolder::write_listing_and_changes() {
  VARVE_CO_ASSIGN_OR_RETURN(ListResult listing, co_await services_.meta.list(""));
  JournalEntries keys;
  for (KeyValue& key_value : listing.entries) {
    JournalEntry& entry = *keys.add_entries();
    entry.set_key(std::move(key_value.key));
    entry.set_value(std::move(key_value.value));
    entry.set_revision(get_value(key_value.revision));
    observe_entry(entry);
  }
  listing.entries = {};
  if (!is_requested()) co_return Status();
  received_revision_ = listing.revision;
  unwritten_changes_.Clear();
  unwritten_bytes_ = 0;
  needs_listing_ = false;
  TaskGroup watcher;
  watcher.spawn(watch_changes());
  const JournalPosition position{recovery_count_, listing.revision};
  write_error_ = co_await writer_.write_listing(position, std::move(keys));
  VARVE_CO_RETURN_IF_ERROR(write_error_);
  error_ = {};
  while (true) {
    synced_revision_ = writer_.get_position().revision;
    has_result_.notify_all();
    while (unwritten_changes_.entries().empty() && !needs_listing_ && is_requested())
      co_await has_work_.wait_for(idle_timeout);
    if (needs_listing_ || !is_requested()) co_return Status();
    unwritten_bytes_ = 0;
    JournalEntries changes = std::exchange(unwritten_changes_, {});
    write_error_ = co_await writer_.append_changes(received_revision_, std::move(changes));
    VARVE_CO_RETURN_IF_ERROR(write_error_);
  }
}

Task<> JournalHolder::watch_changes() {
  stall_timeout_ = min_stall_timeout;
  while (!needs_listing_) {
    std::optional<Status> status;
    TaskGroup watch;
    watch.spawn(store_result(
        services_.meta.follow_changes(received_revision_,
                                      std::bind_front(&JournalHolder::receive_changes, this)),
        status, has_watch_event_));
    co_await supervise_watch(status);
    if (!status) continue;
    needs_listing_ |= absl::IsOutOfRange(*status);
    co_await sleep_for(min_retry_delay);
  }
  has_work_.notify_all();
}

Task<> JournalHolder::supervise_watch(const std::optional<Status>& watch_status) {
  while (!watch_status && !needs_listing_) {
    if (awaited_revisions_.empty() || *awaited_revisions_.rbegin() <= received_revision_) {
      co_await has_watch_event_.wait();
      continue;
    }
    if (co_await wait_for_delivery(barrier_delay, watch_status)) continue;
    if (barrier_task_.empty()) barrier_task_.spawn(put_barrier());
    if (co_await wait_for_delivery(stall_timeout_, watch_status)) continue;
    stall_timeout_ = std::min(2 * stall_timeout_, max_stall_timeout);
    if (is_rule_enforced("meta.journal_replaces_stalled_watch")) co_return;
  }
}

Task<bool> JournalHolder::wait_for_delivery(Duration timeout,
                                            const std::optional<Status>& watch_status) {
  const Revision revision = received_revision_;
  const MonotonicTime deadline = services_.runtime.get_monotonic_time() + timeout;
  while (received_revision_ == revision && !watch_status) {
    if (!co_await has_watch_event_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<> JournalHolder::put_barrier() {
  Transaction barrier;
  barrier.mutations.push_back({read_barrier_key, ""});
  const Result<CommitResult> result = co_await services_.meta.commit(std::move(barrier));
  // etcd at its quota refuses every put, but a listing has its current revision too.
  if (!absl::EndsWith(result.status().message(), "database space exceeded")) co_return;
  needs_listing_ = true;
  has_work_.notify_all();
}

void JournalHolder::receive_changes(std::vector<Change> changes) {
  needs_listing_ |= unwritten_bytes_ > max_unwritten_bytes;
  if (!needs_listing_) {
    for (Change& change : changes) {
      JournalEntry& entry = *unwritten_changes_.add_entries();
      entry.set_key(std::move(change.key));
      if (change.value) entry.set_value(*std::move(change.value));
      entry.set_revision(get_value(change.revision));
      observe_entry(entry);
      unwritten_bytes_ += entry.key().size() + entry.value().size();
      received_revision_ = change.revision;
    }
    // Otherwise the next listing could be of a stale member, and older than the file.
    services_.floor.raise_to({.revision = received_revision_});
    stall_timeout_ = min_stall_timeout;
  }
  has_watch_event_.notify_all();
  has_work_.notify_all();
}

void JournalHolder::observe_entry(const JournalEntry& entry) {
  if (!entry.key().starts_with(node_key_prefix) || entry.key() == cluster_version_key) return;
  node_keys_.insert(entry.key());
  if (entry.key() != get_node_key(node_id_)) return;
  // A recovery does not wait for a removed node, so its copy must not count.
  const Result<NodeRecord> record = parse_message<NodeRecord>(to_bytes(entry.value()));
  if (!record.ok() || !record->is_removed()) return;
  refusal_ = make_error(StatusCode::kFailedPrecondition, "node {} is removed", node_id_);
  has_result_.notify_all();
}

}  // namespace varve::meta
