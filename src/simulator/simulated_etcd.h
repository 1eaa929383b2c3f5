#pragma once

#include <functional>
#include <memory>
#include <set>

#include "meta/recovery_count.h"
#include "meta/revision_floor.h"
#include "runtime/condition.h"
#include "simulator/random.h"
#include "simulator/revisioned_store.h"

namespace varve::simulator {

class Host;
class Simulator;

struct SimulatedEtcdOptions {
  DurationRange latency{200us, 2ms};  // One way.
  Duration request_timeout = 1s;
  bool is_available = true;
  // A stale read sees the state of at most max_stale_revision_count revisions ago.
  double stale_read_probability = 0;
  uint64_t max_stale_revision_count = 20;
  // The probability of each of CommitFault's lose_request, lose_reply and apply_after_delay.
  double commit_fault_probability = 0;
  DurationRange deferred_commit_delay{10ms, 4s};
};

enum class CommitFault {
  none,
  lose_request,       // An error at once; never applied.
  lose_reply,         // Applied, then an error.
  apply_after_delay,  // An error at once; applied after deferred_commit_delay.
  hold,               // Applied by release_held_commits; an error if that is after request_timeout.
};

// The cluster's etcd, on a host of its own, so that network partitions affect its clients.
class SimulatedEtcd {
 public:
  using CommitHook =
      std::function<CommitFault(const Host& client, const meta::Transaction& transaction)>;

  explicit SimulatedEtcd(Simulator& simulator);

  // Each count has keys and revisions of its own.
  std::unique_ptr<meta::MetaStore> create_client(const Host& host, meta::RecoveryCount count = {});
  // For the keys that name the recovery count.
  std::unique_ptr<meta::MetaStore> create_recovery_record_client(const Host& host);
  Host& get_host() { return host_; }
  // May be changed at any time.
  SimulatedEtcdOptions& get_options() { return options_; }

  // Immediate access for a test, without latency or faults, to the highest count that has a client.
  const RevisionedStore& get_store() const { return key_spaces_.rbegin()->second.store; }
  meta::CommitResult apply(const meta::Transaction& transaction);
  void put(const std::string& key, std::string value);
  // Makes reads at earlier revisions fail, and watches from them end at once.
  void compact();
  // Replaces all data, as `etcdctl snapshot restore` does. snapshot is a copy of get_store().
  void restore_snapshot(RevisionedStore snapshot);
  // Replaces etcd with an empty one, which no node has joined.
  void lose_data();
  // Gives the clients of count a former etcd, with snapshot as its data.
  void restore_lost_data(meta::RecoveryCount count, RevisionedStore snapshot);
  // The open streams of changes of client deliver no more, as on a paused member.
  void stall_change_streams(const Host& client) { ++stall_counts_[&client]; }
  // While it is set, no stream of changes of client delivers any.
  void block_change_streams(const Host& client, bool is_blocked);
  // The watches that clients have started so far.
  uint64_t get_watch_count() const { return watch_count_; }

  // hook sees each transaction when it is sent. It must not end or pause the client's process
  // directly; it can schedule that.
  void set_commit_hook(CommitHook hook) { commit_hook_ = std::move(hook); }
  size_t get_held_commit_count() const { return held_commits_.size(); }
  void release_held_commits();

 private:
  class Client;
  struct KeySpace {
    explicit KeySpace(meta::RecoveryCount count = {})
        : first_revision(get_next(meta::Revision{1}, meta::get_revision_offset(count))) {}

    meta::Revision first_revision;
    RevisionedStore store{first_revision};
    meta::Revision compacted_revision = first_revision;
    bool lacks_identities = false;   // Like a real etcd, it then answers no client with a floor.
    uint64_t replacement_count = 0;  // A replacement ends the streams of changes.
  };
  struct PendingCommit {
    KeySpace* key_space = nullptr;
    meta::Transaction transaction;
    std::string identity_key;  // Empty if the client has no floor.
    meta::EtcdProgress floor;
    std::optional<Result<meta::CommitResult>> result;
    Condition is_applied;
  };
  struct Watch : ListHook {
    const KeySpace* key_space = nullptr;
    std::string prefix;
    Condition has_changed;
  };

  CommitFault choose_commit_fault(const Host& client, const meta::Transaction& transaction);
  // Fails if the current state has lost the commit at floor.identity_revision.
  static Status check_identity(const KeySpace& key_space, const std::string& identity_key,
                               meta::EtcdProgress floor);
  KeySpace& get_newest_key_space() { return key_spaces_.rbegin()->second; }
  meta::CommitResult apply_to_key_space(KeySpace& key_space, const meta::Transaction& transaction);
  void replace_data(KeySpace& key_space, RevisionedStore snapshot);
  void apply_pending_commit(PendingCommit& commit);

  Simulator& simulator_;
  Host& host_;
  SimulatedEtcdOptions options_;
  std::map<meta::RecoveryCount, KeySpace> key_spaces_{{meta::RecoveryCount{}, KeySpace()}};
  KeySpace recovery_records_;
  std::map<const Host*, uint64_t> stall_counts_;
  std::set<const Host*> hosts_with_blocked_streams_;
  uint64_t watch_count_ = 0;
  CommitHook commit_hook_;
  std::vector<std::shared_ptr<PendingCommit>> held_commits_;
  IntrusiveList<Watch> watches_;
};

}  // namespace varve::simulator
