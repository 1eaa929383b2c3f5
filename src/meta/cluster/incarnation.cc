#include "meta/cluster/incarnation.h"

#include <absl/strings/numbers.h>

#include "meta/prefix_watcher.h"
#include "meta/transactions.h"

namespace varve::meta {
namespace {

constexpr std::string_view key_prefix = "incarnations/";
constexpr char superseded_payload_type[] = "varve/superseded";
constexpr Duration poll_interval = 500ms;

}  // namespace

class Incarnation::GuardedStore final : public MetaStore {
 public:
  GuardedStore(const Incarnation& incarnation, std::unique_ptr<MetaStore> store)
      : incarnation_(incarnation), store_(std::move(store)) {}

  Task<Result<std::vector<KeyValue>>> get_many(std::vector<std::string> keys) override {
    return store_->get_many(std::move(keys));
  }
  Task<Result<std::vector<KeyValue>>> get_current(std::vector<std::string> keys) override {
    return store_->get_current(std::move(keys));
  }
  Task<Result<ListResult>> list(std::string prefix, Revision revision) override {
    return store_->list(std::move(prefix), revision);
  }
  Task<Result<ChangeList>> list_changes(std::string prefix, Revision known_revision) override {
    return store_->list_changes(std::move(prefix), known_revision);
  }
  Task<> wait_for_change(std::string prefix, Revision revision) override {
    return store_->wait_for_change(std::move(prefix), revision);
  }

  Task<Result<CommitResult>> commit(Transaction transaction) override {
    const Revision revision = incarnation_.revision_;
    // A transaction that writes has at most max_guarded_operation_count comparisons.
    if (revision == Revision{} || transaction.comparisons.size() >= max_transaction_operation_count)
      co_return co_await store_->commit(std::move(transaction));
    transaction.require_revision(incarnation_.key_, revision);
    VARVE_CO_ASSIGN_OR_RETURN(CommitResult result, co_await store_->commit(std::move(transaction)));
    if (result.is_applied) co_return result;
    if (result.current_values.back().revision != revision) {
      co_return make_error(StatusCode::kUnavailable, "this process no longer holds node_id={}",
                           incarnation_.node_id_);
    }
    result.current_values.pop_back();
    co_return result;
  }

 private:
  const Incarnation& incarnation_;
  const std::unique_ptr<MetaStore> store_;
};

Status make_superseded_error(std::string_view message) {
  Status status = absl::AlreadyExistsError(absl::string_view(message.data(), message.size()));
  status.SetPayload(superseded_payload_type, {});
  return status;
}

bool is_superseded_error(const Status& status) {
  return status.GetPayload(superseded_payload_type).has_value();
}

Incarnation::Incarnation(NodeId node_id)
    : node_id_(node_id), key_(fmt::format("{}{}", key_prefix, node_id)) {}

Task<> Incarnation::register_process(MetaStore& meta) {
  // The nonce identifies this write after an ambiguous reply.
  const std::string nonce = fmt::format("{:016x}", Runtime::get_current().get_random());
  for (Revision previous_revision{};;) {
    Transaction transaction;
    transaction.put(key_, previous_revision, nonce);
    const CommitResult result = co_await commit_until_settled(meta, std::move(transaction));
    if (result.is_applied) {
      revision_ = result.revision;
      table_.set_own_incarnation(node_id_, get_value(result.revision));
      co_return;
    }
    previous_revision = result.current_values.front().revision;
  }
}

Task<Status> Incarnation::wait_until_superseded(MetaStore& meta) {
  const auto observe_entries = [this](const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) {
      if (uint32_t id = 0; absl::SimpleAtoi(entry.key.substr(key_prefix.size()), &id))
        table_.observe_incarnation(NodeId{id}, get_value(entry.revision));
    }
  };
  PrefixWatcher watcher(meta, std::string(key_prefix), observe_entries);
  const std::vector<std::string> keys{key_};
  for (;; co_await sleep_for(poll_interval)) {
    Result<std::vector<KeyValue>> values = co_await meta.get_many(keys);
    if (values.ok() && values->front().revision < revision_)
      values = co_await meta.get_current(keys);
    lacks_etcd_ = !values.ok();
    if (!values.ok() || values->front().revision == revision_) continue;
    if (values->front().revision < revision_) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "etcd has lost the registration of node {}", node_id_);
    }
    co_return make_superseded_error(
        fmt::format("another process has replaced this one as node {}", node_id_));
  }
}

std::unique_ptr<MetaStore> Incarnation::guard_commits(std::unique_ptr<MetaStore> store) {
  return std::make_unique<GuardedStore>(*this, std::move(store));
}

}  // namespace varve::meta
