#include "meta/cluster/etcd_session.h"

#include <absl/strings/numbers.h>

#include "base/safety_rule.h"
#include "meta/prefix_watcher.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

constexpr char superseded_payload_type[] = "varve/superseded";
// It covers an election. With poll_interval, it bounds the detection of an outage by 3 s.
constexpr Duration outage_timeout = 2s;
constexpr Duration poll_retry_delay = 500ms;
// Only the poll reads the incarnation, if the watch of it is stalled.
constexpr Duration max_poll_delay = 2500ms;
// Callers may repeat a failed request at once, since one to etcd takes time.
constexpr Duration refusal_delay = 100ms;
constexpr Duration acceptance_poll_interval = 10ms;

MonotonicTime get_current_time() { return Runtime::get_current().get_monotonic_time(); }

bool has_put(const Transaction& transaction) {
  return std::ranges::any_of(transaction.mutations, [](const Transaction::Mutation& mutation) {
    return mutation.value.has_value();
  });
}

// A cluster with too few running nodes for the journal must still start and remove nodes.
// A recovery may undo these changes, but keeps them with every later change that is journaled.
// So a command that makes one waits for the journal itself, before it reports success.
bool is_exempt_from_journal(std::string_view key) {
  constexpr std::string_view prefixes[] = {"nodes/", "identity/", incarnation_key_prefix,
                                           "revoked_credentials/", "audit/"};
  return key == absent_key || key == "controller" || key == "last_node_departure" ||
         std::ranges::any_of(prefixes, [&](auto prefix) { return key.starts_with(prefix); });
}

}  // namespace

class EtcdSession::SessionStore final : public MetaStore {
 public:
  SessionStore(EtcdSession& session, std::unique_ptr<MetaStore> store)
      : session_(session), store_(std::move(store)) {
    if (is_rule_enforced("meta.requests_require_floor")) store_->set_floor(session.floor_);
  }

  Task<Result<std::vector<KeyValue>>> get_many(std::vector<std::string> keys) override {
    return send_request(store_->get_many(std::move(keys)));
  }
  Task<Result<std::vector<KeyValue>>> get_current(std::vector<std::string> keys) override {
    return send_request(store_->get_current(std::move(keys)));
  }
  Task<Result<ListResult>> list(std::string prefix, Revision revision) override {
    return send_request(store_->list(std::move(prefix), revision));
  }
  Task<Result<ListResult>> list_page(std::string prefix, std::string after_key, size_t max_count,
                                     Revision revision) override {
    return send_request(
        store_->list_page(std::move(prefix), std::move(after_key), max_count, revision));
  }
  Task<Result<ChangeList>> list_changes(std::string prefix, Revision known_revision) override {
    return send_request(store_->list_changes(std::move(prefix), known_revision));
  }
  Task<> wait_for_change(std::string prefix, Revision revision) override {
    return store_->wait_for_change(std::move(prefix), revision);
  }
  Task<Status> follow_changes(Revision revision, ChangeHandler handle_changes) override {
    VARVE_CO_RETURN_IF_ERROR(session_.get_refusal());
    co_return co_await store_->follow_changes(revision, std::move(handle_changes));
  }
  bool lacks_etcd() const override { return session_.lacks_etcd(); }

  Task<Result<CommitResult>> commit(Transaction transaction) override {
    // A transaction without a put must stay one, since etcd accepts no other at its quota.
    const bool puts_identity = session_.floor_ != nullptr && has_put(transaction) &&
                               is_rule_enforced("meta.commit_raises_identity");
    if (puts_identity) transaction.mutations.push_back({session_.floor_->get_identity_key(), ""});
    const Revision incarnation = session_.incarnation_;
    // A transaction that writes has at most max_guarded_operation_count comparisons.
    const bool compares_incarnation =
        incarnation != Revision{} &&
        transaction.comparisons.size() < max_transaction_operation_count;
    if (compares_incarnation) transaction.require_revision(session_.incarnation_key_, incarnation);
    VARVE_CO_ASSIGN_OR_RETURN(CommitResult result,
                              co_await send_request(store_->commit(std::move(transaction))));
    if (result.is_applied && puts_identity)
      session_.floor_->raise_to({.identity_revision = result.revision});
    if (result.is_applied || !compares_incarnation) co_return result;
    if (result.current_values.back().revision != incarnation) {
      co_return make_error(StatusCode::kUnavailable, "this process no longer holds node_id={}",
                           session_.node_id_);
    }
    result.current_values.pop_back();
    co_return result;
  }

 private:
  template <typename T>
  Task<Result<T>> send_request(Task<Result<T>> request) {
    while (session_.floor_ != nullptr && !session_.floor_->is_etcd_accepted())
      co_await sleep_for(acceptance_poll_interval);
    // Commits would raise the revision of the older etcd, until it passed the floor.
    if (const Status refusal = session_.get_refusal(); !refusal.ok()) {
      co_await sleep_for(refusal_delay);
      co_return refusal;
    }
    Result<T> result = co_await request;
    if (result.ok()) {
      session_.last_response_time_ = get_current_time();
      session_.lacks_etcd_ = false;
    }
    co_return result;
  }

  EtcdSession& session_;
  const std::unique_ptr<MetaStore> store_;
};

class EtcdSession::JournaledStore final : public MetaStore {
 public:
  JournaledStore(EtcdSession& session, std::unique_ptr<MetaStore> store)
      : session_(session), store_(session, std::move(store)) {}

  Task<Result<std::vector<KeyValue>>> get_many(std::vector<std::string> keys) override {
    return journal_values(store_.get_many(std::move(keys)));
  }
  Task<Result<std::vector<KeyValue>>> get_current(std::vector<std::string> keys) override {
    return journal_values(store_.get_current(std::move(keys)));
  }
  Task<Result<ListResult>> list(std::string prefix, Revision revision) override {
    VARVE_CO_ASSIGN_OR_RETURN(ListResult result, co_await store_.list(prefix, revision));
    if (!is_exempt_from_journal(prefix))
      VARVE_CO_RETURN_IF_ERROR(co_await journal_read(result.revision));
    co_return result;
  }
  Task<Result<ListResult>> list_page(std::string prefix, std::string after_key, size_t max_count,
                                     Revision revision) override {
    VARVE_CO_ASSIGN_OR_RETURN(
        ListResult result,
        co_await store_.list_page(prefix, std::move(after_key), max_count, revision));
    if (!is_exempt_from_journal(prefix))
      VARVE_CO_RETURN_IF_ERROR(co_await journal_read(result.revision));
    co_return result;
  }
  Task<Result<ChangeList>> list_changes(std::string prefix, Revision known_revision) override {
    VARVE_CO_ASSIGN_OR_RETURN(ChangeList result,
                              co_await store_.list_changes(prefix, known_revision));
    if (!is_exempt_from_journal(prefix))
      VARVE_CO_RETURN_IF_ERROR(co_await journal_read(result.changes.revision));
    co_return result;
  }
  Task<Result<CommitResult>> commit(Transaction transaction) override {
    const bool is_exempt = std::ranges::all_of(transaction.comparisons, is_exempt_from_journal,
                                               &Transaction::Comparison::key) &&
                           std::ranges::all_of(transaction.mutations, is_exempt_from_journal,
                                               &Transaction::Mutation::key);
    VARVE_CO_ASSIGN_OR_RETURN(CommitResult result, co_await store_.commit(std::move(transaction)));
    if (!is_exempt && session_.journal_ != nullptr &&
        is_rule_enforced("meta.commit_waits_for_journal")) {
      VARVE_CO_RETURN_IF_ERROR(co_await session_.journal_->wait_until_journaled(result.revision));
    }
    co_return result;
  }
  Task<> wait_for_change(std::string prefix, Revision revision) override {
    return store_.wait_for_change(std::move(prefix), revision);
  }
  MetaStore& get_unjournaled_store() override { return store_; }
  bool lacks_etcd() const override { return session_.lacks_etcd(); }

 private:
  Task<Status> journal_read(Revision revision) {
    if (session_.journal_ == nullptr || !is_rule_enforced("meta.read_waits_for_journal"))
      co_return Status();
    co_return co_await session_.journal_->wait_until_journaled(revision);
  }

  Task<Result<std::vector<KeyValue>>> journal_values(Task<Result<std::vector<KeyValue>>> request) {
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<KeyValue> values, co_await request);
    // No key records the revision of a deletion, but the response has raised the floor to its own.
    const Revision newest_revision =
        session_.floor_ == nullptr ? Revision{} : session_.floor_->get_progress().revision;
    Revision revision{};
    for (const KeyValue& value : values) {
      if (!is_exempt_from_journal(value.key))
        revision = std::max(revision, value.exists() ? value.revision : newest_revision);
    }
    VARVE_CO_RETURN_IF_ERROR(co_await journal_read(revision));
    co_return values;
  }

  EtcdSession& session_;
  SessionStore store_;
};

Status make_superseded_error(std::string_view message) {
  Status status = absl::AlreadyExistsError(absl::string_view(message.data(), message.size()));
  status.SetPayload(superseded_payload_type, {});
  return status;
}

bool is_superseded_error(const Status& status) {
  return status.GetPayload(superseded_payload_type).has_value();
}

EtcdSession::EtcdSession(NodeId node_id, RevisionFloor* floor)
    : node_id_(node_id),
      incarnation_key_(fmt::format("{}{}", incarnation_key_prefix, node_id)),
      floor_(floor) {}

std::unique_ptr<MetaStore> EtcdSession::adopt_store(std::unique_ptr<MetaStore> store) {
  return std::make_unique<JournaledStore>(*this, std::move(store));
}

Task<Status> EtcdSession::register_process(MetaStore& meta) {
  // The nonce identifies this write after an ambiguous reply.
  const std::string nonce = fmt::format("{:016x}", Runtime::get_current().get_random());
  const auto replace_nonce = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(incarnation_key_));
    attempt.put(incarnation_key_, nonce);
    co_return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(
      incarnation_, co_await run_transaction(meta, {.waits_for_etcd = true}, replace_nonce));
  table_.set_own_incarnation(node_id_, get_value(incarnation_.load()));
  co_return Status();
}

Task<Status> EtcdSession::wait_until_superseded(MetaStore& meta) {
  bool may_be_superseded = false;
  Condition has_new_registration;
  const auto observe_entries = [&](const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) {
      if (uint32_t id = 0; absl::SimpleAtoi(entry.key.substr(incarnation_key_prefix.size()), &id))
        table_.observe_incarnation(NodeId{id}, get_value(entry.revision));
    }
    const auto own_entry = std::ranges::find(entries, incarnation_key_, &KeyValue::key);
    may_be_superseded = own_entry == entries.end() || own_entry->revision != incarnation_;
    if (may_be_superseded) has_new_registration.notify_all();
  };
  PrefixWatcher watcher(meta, std::string(incarnation_key_prefix), observe_entries);
  const std::vector<std::string> keys{incarnation_key_};
  TaskGroup outage_timer;
  // The start of the first poll since the last response.
  MonotonicTime start_time = MonotonicTime::min();
  for (MonotonicTime earliest_time = get_current_time() + poll_interval;;
       earliest_time = get_current_time() + poll_retry_delay) {
    while (!std::exchange(may_be_superseded, false)) {
      const MonotonicTime due_time = std::clamp(last_response_time_.load() + poll_interval,
                                                earliest_time, earliest_time + max_poll_delay);
      if (get_current_time() >= due_time) break;
      co_await has_new_registration.wait_until(due_time);
    }
    if (last_response_time_.load() >= start_time) {
      start_time = get_current_time();
      outage_timer.cancel_all();
      outage_timer.spawn(detect_outage(start_time));
    }
    Result<std::vector<KeyValue>> values =
        co_await run_with_timeout(outage_timeout, meta.get_many(keys));
    if (values.ok()) outage_timer.cancel_all();
    if (values.ok() && values->front().revision < incarnation_)
      values = co_await meta.get_current(keys);
    if (!values.ok() || values->front().revision == incarnation_) continue;
    if (values->front().revision < incarnation_) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "etcd has lost the registration of node {}", node_id_);
    }
    co_return make_superseded_error(
        fmt::format("another process has replaced this one as node {}", node_id_));
  }
}

Task<> EtcdSession::detect_outage(MonotonicTime poll_time) {
  co_await sleep_until(poll_time + outage_timeout);
  if (last_response_time_.load() >= poll_time) co_return;
  lacks_etcd_ = true;
  has_outage_begun_.notify_all();
}

Status EtcdSession::get_refusal() const {
  const std::scoped_lock lock(refusal_mutex_);
  return refusal_;
}

void EtcdSession::set_refusal(Status refusal) {
  const std::scoped_lock lock(refusal_mutex_);
  refusal_ = std::move(refusal);
}

}  // namespace varve::meta
