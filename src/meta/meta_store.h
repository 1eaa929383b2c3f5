#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace varve::meta {

using varve::format_as;

// An etcd revision. The revision of an absent key is zero.
enum class Revision : int64_t {};

struct KeyValue {
  std::string key;
  std::string value;    // Empty if the key is absent.
  Revision revision{};  // Of the last modification.

  bool exists() const { return revision != Revision{}; }
};

// etcd's limit on each list of a Transaction, and its default limit on a request's size.
inline constexpr size_t max_transaction_operation_count = 128;
inline constexpr size_t max_transaction_size = 1536 * kibibyte;

// No transaction creates this key, so comparing it with a non-zero revision always fails.
inline constexpr const char* absent_key = "absent";

// A put of this key yields a current revision.
inline constexpr const char* read_barrier_key = "read_barrier";

// Applies all mutations if every key has its expected revision, and otherwise none.
struct Transaction {
  struct Comparison {
    std::string key;
    Revision expected_revision{};
  };
  struct Mutation {
    std::string key;
    std::optional<std::string> value;  // Absent to delete.
  };

  void require_revision(std::string key, Revision expected_revision) {
    comparisons.push_back({std::move(key), expected_revision});
  }
  // Every mutation compares the revision of its key.
  void put(std::string key, Revision expected_revision, std::string value) {
    require_revision(key, expected_revision);
    mutations.push_back({std::move(key), std::move(value)});
  }
  void remove(std::string key, Revision expected_revision) {
    require_revision(key, expected_revision);
    mutations.push_back({std::move(key), std::nullopt});
  }

  std::vector<Comparison> comparisons;
  std::vector<Mutation> mutations;
};

struct CommitResult {
  bool is_applied = false;
  Revision revision{};  // If is_applied, the new revision of every mutated key.
  // If not is_applied, the current state of each compared key, in the order of comparisons. Unlike
  // a plain read, this is never stale, provided that the Transaction has a mutation.
  std::vector<KeyValue> current_values;
  bool was_resent = false;  // An earlier copy of the transaction has had no response.
};

struct ListResult {
  std::vector<KeyValue> entries;  // Sorted by key.
  Revision revision{};            // The snapshot that was read.
};

// What has changed under a prefix since some revision.
struct ChangeList {
  ListResult changes;    // At least the entries that were modified since.
  size_t key_count = 0;  // Includes the unmodified keys, so it reveals deletions.
};

// A put or a deletion that etcd has applied.
struct Change {
  std::string key;
  std::optional<std::string> value;  // Absent for a deletion.
  Revision revision{};
};
using ChangeHandler = std::function<void(std::vector<Change>)>;

class RevisionFloor;
class WatchHub;

// The cluster's etcd. Every call ends within a few seconds, with kUnavailable if no member
// responded. Reads and watches are hints: they may be stale. Thread: owned by one event loop.
class MetaStore {
 public:
  virtual ~MetaStore() = default;

  // Reads any number of keys; the result has one element per key, in order.
  virtual Task<Result<std::vector<KeyValue>>> get_many(std::vector<std::string> keys) = 0;
  // Reads at most 127 keys from one snapshot that is never stale, through a writing transaction.
  virtual Task<Result<std::vector<KeyValue>>> get_current(std::vector<std::string> keys);
  // Reads all keys with prefix from one snapshot: at revision if that is not zero, in which case
  // the result is exact or an error.
  virtual Task<Result<ListResult>> list(std::string prefix, Revision revision = {}) = 0;
  // Like list at a revision, for the first max_count keys that are above after_key.
  virtual Task<Result<ListResult>> list_page(std::string prefix, std::string after_key,
                                             size_t max_count, Revision revision);
  // Like list, but it may omit the keys that were last modified at or before known_revision.
  virtual Task<Result<ChangeList>> list_changes(std::string prefix, Revision known_revision);
  // Sends transaction once; protocol code uses transaction_runner.h instead. An error other than
  // kInvalidArgument is ambiguous: the transaction may have been applied, or may be applied later.
  virtual Task<Result<CommitResult>> commit(Transaction transaction) = 0;
  // Returns when a key with prefix may have changed after revision. It can return spuriously.
  virtual Task<> wait_for_change(std::string prefix, Revision revision) = 0;
  // Passes the changes of all keys after revision to handle_changes, in order, and those of one
  // revision together. Returns only with an error, which is kOutOfRange if revision is compacted.
  // A member that has stopped responding need not cause one.
  virtual Task<Status> follow_changes(Revision revision, ChangeHandler handle_changes);
  // The same keys, with responses that do not wait for the metadata journal. A recovery may undo
  // what they show, so they serve only for diagnosis, and for the start of a node.
  virtual MetaStore& get_unjournaled_store() { return *this; }
  // True while the EtcdSession of this store, if it has one, gets no response from etcd.
  virtual bool lacks_etcd() const { return false; }

  // Like get_current, with the revision of the snapshot. The entries are in the order of keys.
  Task<Result<ListResult>> get_current_snapshot(std::vector<std::string> keys);
  Task<Result<KeyValue>> get(std::string key) {
    std::vector<std::string> keys{std::move(key)};
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<KeyValue> values, co_await get_many(std::move(keys)));
    co_return std::move(values.front());
  }

  // The PrefixWatchers of this store follow hub, if it is not null, instead of watching etcd.
  void set_watch_hub(WatchHub* hub) { watch_hub_ = hub; }
  WatchHub* get_watch_hub() const { return watch_hub_; }
  // If floor is not null, a member that is below it counts as unresponsive.
  void set_floor(RevisionFloor* floor) { floor_ = floor; }
  RevisionFloor* get_floor() const { return floor_; }

 private:
  WatchHub* watch_hub_ = nullptr;
  RevisionFloor* floor_ = nullptr;
};

}  // namespace varve::meta
