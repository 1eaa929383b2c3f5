#include "simulator/simulated_etcd.h"

#include "base/ids.h"
#include "simulator/simulator.h"

namespace varve::simulator {
namespace {

Status make_unavailable_error() {
  return make_error(StatusCode::kUnavailable, "no member of the simulated etcd responded");
}

Status check_revision(meta::Revision revision, meta::EtcdProgress floor) {
  if (revision >= floor.revision) return {};
  return make_error(StatusCode::kUnavailable, "the simulated etcd is at revision={}, below {}",
                    revision, floor.revision);
}

}  // namespace

class SimulatedEtcd::Client final : public meta::MetaStore {
 public:
  Client(SimulatedEtcd& etcd, KeySpace& key_space, const Host& host)
      : etcd_(etcd),
        key_space_(key_space),
        options_(etcd.options_),
        random_(etcd.simulator_.get_random()),
        host_(host) {}

  Task<Result<std::vector<meta::KeyValue>>> get_many(std::vector<std::string> keys) override {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await begin_read());
    std::vector<meta::KeyValue> values;
    values.reserve(keys.size());
    for (const std::string& key : keys) values.push_back(key_space_.store.get(key, revision));
    VARVE_CO_RETURN_IF_ERROR(co_await receive_response(revision));
    co_return values;
  }

  Task<Result<meta::ListResult>> list(std::string prefix, meta::Revision revision) override {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision read_revision,
                              co_await begin_read(revision == meta::Revision{}));
    if (revision == meta::Revision{}) revision = read_revision;
    if (revision < key_space_.compacted_revision || revision > key_space_.store.get_revision()) {
      co_return make_error(StatusCode::kOutOfRange, "revision={} is compacted or in the future",
                           revision);
    }
    meta::ListResult result = key_space_.store.list(prefix, revision);
    VARVE_CO_RETURN_IF_ERROR(co_await receive_response(read_revision));
    co_return result;
  }

  Task<Result<meta::CommitResult>> commit(meta::Transaction transaction) override {
    VARVE_CO_RETURN_IF_ERROR(RevisionedStore::validate(transaction));
    if (!is_reachable(host_, etcd_.host_)) co_return co_await wait_for_timeout();
    const CommitFault fault = etcd_.choose_commit_fault(host_, transaction);
    const auto commit = std::make_shared<PendingCommit>();
    commit->key_space = &key_space_;
    commit->transaction = std::move(transaction);
    commit->identity_key = get_identity_key();
    commit->floor = get_floor_progress();
    if (fault == CommitFault::hold) {
      etcd_.held_commits_.push_back(commit);
    } else if (fault != CommitFault::lose_request) {
      // An event applies it, so that it lands even if this task is cancelled or paused.
      etcd_.simulator_.schedule_after(
          fault == CommitFault::apply_after_delay ? options_.deferred_commit_delay
                                                  : options_.latency,
          [&etcd = etcd_, commit] { etcd.apply_pending_commit(*commit); });
    }
    const bool is_request_lost =
        fault == CommitFault::lose_request || fault == CommitFault::apply_after_delay;
    co_await commit->is_applied.wait_for(is_request_lost ? options_.latency.min
                                                         : options_.request_timeout);
    if (!commit->result || fault == CommitFault::lose_reply) co_return make_unavailable_error();
    VARVE_CO_ASSIGN_OR_RETURN(meta::CommitResult result, std::move(*commit->result));
    VARVE_CO_RETURN_IF_ERROR(check_revision(result.revision, commit->floor));
    VARVE_CO_RETURN_IF_ERROR(co_await receive_response(result.revision));
    co_return result;
  }

  Task<> wait_for_change(std::string prefix, meta::Revision revision) override {
    constexpr Duration watch_timeout = 10s;
    if (!(co_await send_request()).ok()) co_return;
    ++etcd_.watch_count_;
    const bool is_compacted = get_next(revision) < key_space_.compacted_revision;
    if (!is_compacted && !key_space_.store.has_change_after(prefix, revision)) {
      Watch watch;
      watch.key_space = &key_space_;
      watch.prefix = std::move(prefix);
      etcd_.watches_.push_back(watch);
      co_await watch.has_changed.wait_for(watch_timeout);
    }
    (co_await receive_reply()).IgnoreError();
  }

  Task<Status> follow_changes(meta::Revision revision,
                              meta::ChangeHandler handle_changes) override {
    const uint64_t stall_count = etcd_.stall_counts_[&host_];
    VARVE_CO_RETURN_IF_ERROR(co_await begin_read());
    const uint64_t replacement_count = key_space_.replacement_count;
    if (get_next(revision) < key_space_.compacted_revision)
      co_return make_error(StatusCode::kOutOfRange, "revision={} is compacted", revision);
    Watch watch;
    watch.key_space = &key_space_;
    etcd_.watches_.push_back(watch);
    while (key_space_.replacement_count == replacement_count) {
      std::vector<meta::Change> changes = key_space_.store.list_changes_after(revision);
      if (changes.empty() || etcd_.stall_counts_[&host_] != stall_count ||
          etcd_.hosts_with_blocked_streams_.contains(&host_)) {
        co_await watch.has_changed.wait();
        continue;
      }
      VARVE_CO_RETURN_IF_ERROR(co_await receive_reply());
      revision = changes.back().revision;
      handle_changes(std::move(changes));
    }
    co_return make_unavailable_error();
  }

 private:
  bool is_reachable(const Host& source, const Host& destination) const {
    return options_.is_available && !etcd_.simulator_.get_network().is_blocked(source, destination);
  }
  Task<Status> wait_for_timeout() {
    co_await sleep_for(random_.draw_duration({options_.latency.max, options_.request_timeout}));
    co_return make_unavailable_error();
  }
  Task<Status> transfer_message(const Host& source, const Host& destination) {
    if (!is_reachable(source, destination)) co_return co_await wait_for_timeout();
    co_await sleep_for(random_.draw_duration(options_.latency));
    co_return Status();
  }
  Task<Status> send_request() { return transfer_message(host_, etcd_.host_); }
  Task<Status> receive_reply() { return transfer_message(etcd_.host_, host_); }

  Task<Status> receive_response(meta::Revision revision) {
    VARVE_CO_RETURN_IF_ERROR(co_await receive_reply());
    if (get_floor() != nullptr) get_floor()->raise_to({.revision = revision});
    co_return Status();
  }

  std::string get_identity_key() const {
    return get_floor() == nullptr ? "" : get_floor()->get_identity_key();
  }
  meta::EtcdProgress get_floor_progress() const {
    return get_floor() == nullptr ? meta::EtcdProgress() : get_floor()->get_progress();
  }

  // Returns the revision of the member that responds. The client of a real etcd passes over a stale
  // member that is below its floor.
  Task<Result<meta::Revision>> begin_read(bool may_be_stale = true) {
    const meta::EtcdProgress floor = get_floor_progress();
    VARVE_CO_RETURN_IF_ERROR(co_await send_request());
    VARVE_CO_RETURN_IF_ERROR(check_identity(key_space_, get_identity_key(), floor));
    const meta::Revision revision = key_space_.store.get_revision();
    VARVE_CO_RETURN_IF_ERROR(check_revision(revision, floor));
    co_return may_be_stale ? std::max(floor.revision, draw_read_revision()) : revision;
  }

  meta::Revision draw_read_revision() {
    const meta::Revision revision = key_space_.store.get_revision();
    if (!random_.draw_bool(options_.stale_read_probability)) return revision;
    const auto lag =
        static_cast<int64_t>(random_.draw_between(1, options_.max_stale_revision_count));
    return std::max(key_space_.compacted_revision, get_next(revision, -lag));
  }

  SimulatedEtcd& etcd_;
  KeySpace& key_space_;
  const SimulatedEtcdOptions& options_;
  Random& random_;
  const Host& host_;
};

SimulatedEtcd::SimulatedEtcd(Simulator& simulator)
    : simulator_(simulator), host_(simulator.add_host("etcd")) {}

std::unique_ptr<meta::MetaStore> SimulatedEtcd::create_client(const Host& host,
                                                              meta::RecoveryCount count) {
  return std::make_unique<Client>(*this, key_spaces_.try_emplace(count, count).first->second, host);
}

std::unique_ptr<meta::MetaStore> SimulatedEtcd::create_recovery_record_client(const Host& host) {
  return std::make_unique<Client>(*this, recovery_records_, host);
}

meta::CommitResult SimulatedEtcd::apply(const meta::Transaction& transaction) {
  return apply_to_key_space(get_newest_key_space(), transaction);
}

meta::CommitResult SimulatedEtcd::apply_to_key_space(KeySpace& key_space,
                                                     const meta::Transaction& transaction) {
  meta::CommitResult result = key_space.store.apply(transaction);
  if (!result.is_applied) return result;
  for (Watch& watch : watches_) {
    if (watch.key_space != &key_space) continue;
    for (const meta::Transaction::Mutation& mutation : transaction.mutations) {
      if (mutation.key.starts_with(watch.prefix)) watch.has_changed.notify_all();
    }
  }
  return result;
}

void SimulatedEtcd::put(const std::string& key, std::string value) {
  meta::Transaction transaction;
  transaction.put(key, get_store().get(key).revision, std::move(value));
  apply(transaction);
}

void SimulatedEtcd::compact() {
  get_newest_key_space().compacted_revision = get_store().get_revision();
}

void SimulatedEtcd::restore_snapshot(RevisionedStore snapshot) {
  replace_data(get_newest_key_space(), std::move(snapshot));
}

void SimulatedEtcd::lose_data() {
  for (auto& [count, key_space] : key_spaces_) {
    replace_data(key_space, RevisionedStore(key_space.first_revision));
    key_space.lacks_identities = true;
  }
  replace_data(recovery_records_, RevisionedStore());
}

void SimulatedEtcd::restore_lost_data(meta::RecoveryCount count, RevisionedStore snapshot) {
  replace_data(key_spaces_.at(count), std::move(snapshot));
}

void SimulatedEtcd::block_change_streams(const Host& client, bool is_blocked) {
  if (is_blocked) {
    hosts_with_blocked_streams_.insert(&client);
    return;
  }
  hosts_with_blocked_streams_.erase(&client);
  for (Watch& watch : watches_) watch.has_changed.notify_all();
}

void SimulatedEtcd::replace_data(KeySpace& key_space, RevisionedStore snapshot) {
  key_space.store = std::move(snapshot);
  key_space.compacted_revision =
      std::min(key_space.compacted_revision, key_space.store.get_revision());
  key_space.lacks_identities = false;
  ++key_space.replacement_count;
  for (Watch& watch : watches_) watch.has_changed.notify_all();
}

void SimulatedEtcd::release_held_commits() {
  for (const auto& commit : std::exchange(held_commits_, {})) apply_pending_commit(*commit);
}

CommitFault SimulatedEtcd::choose_commit_fault(const Host& client,
                                               const meta::Transaction& transaction) {
  if (commit_hook_) {
    // The copy lets a hook replace itself.
    const CommitFault fault = CommitHook(commit_hook_)(client, transaction);
    if (fault != CommitFault::none) return fault;
  }
  for (const CommitFault fault :
       {CommitFault::lose_request, CommitFault::lose_reply, CommitFault::apply_after_delay}) {
    if (simulator_.get_random().draw_bool(options_.commit_fault_probability)) return fault;
  }
  return CommitFault::none;
}

Status SimulatedEtcd::check_identity(const KeySpace& key_space, const std::string& identity_key,
                                     meta::EtcdProgress floor) {
  if (identity_key.empty() ||
      (!key_space.lacks_identities &&
       key_space.store.get(identity_key).revision >= floor.identity_revision)) {
    return {};
  }
  return make_error(StatusCode::kUnavailable, "the simulated etcd lacks key={} at revision={}",
                    identity_key, floor.identity_revision);
}

void SimulatedEtcd::apply_pending_commit(PendingCommit& commit) {
  const Status status = check_identity(*commit.key_space, commit.identity_key, commit.floor);
  commit.result =
      status.ok()
          ? Result<meta::CommitResult>(apply_to_key_space(*commit.key_space, commit.transaction))
          : status;
  commit.is_applied.notify_all();
}

}  // namespace varve::simulator
