#pragma once

#include "meta/etcd/etcd_client.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace varve::meta {

// The production MetaStore. Gets that are issued in one iteration of the loop, or while an
// earlier request is in flight, share one request. Thread: owned by one event loop.
class EtcdStore final : public MetaStore {
 public:
  // client must outlive this store.
  explicit EtcdStore(EtcdClient& client) : client_(client) {}

  Task<Result<std::vector<KeyValue>>> get_many(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> get_current(std::vector<std::string> keys) override;
  Task<Result<ListResult>> list(std::string prefix, Revision revision = {}) override;
  Task<Result<ListResult>> list_page(std::string prefix, std::string after_key, size_t max_count,
                                     Revision revision) override;
  Task<Result<ChangeList>> list_changes(std::string prefix, Revision known_revision) override;
  Task<Result<CommitResult>> commit(Transaction transaction) override;
  Task<> wait_for_change(std::string prefix, Revision revision) override;
  Task<Status> follow_changes(Revision revision, ChangeHandler handle_changes) override;

 private:
  struct GetBatch {
    std::vector<std::string> keys;
    std::optional<Result<std::vector<KeyValue>>> values;
    Condition has_values;
  };

  // etcd's queue grows with the requests in flight of every loop in the cluster, so a GetQueue has
  // one at a time.
  struct GetQueue {
    bool is_logged = false;
    std::shared_ptr<GetBatch> open_batch;
    Semaphore slot{1};
  };

  static constexpr size_t max_concurrent_commit_count = 8;

  // Reads keys in one request.
  Task<Result<std::vector<KeyValue>>> get_in_batch(GetQueue& queue, std::span<std::string> keys);
  Task<> send_batch(GetQueue& queue, std::shared_ptr<GetBatch> batch);
  Task<Result<EtcdResponse>> send_read(std::string body, MonotonicTime start_time);
  // A snapshot of a lower recovery count counts as compacted.
  Result<Revision> convert_snapshot_revision(Revision revision) const;
  EtcdProgress get_floor_progress() const;
  void record_response(const EtcdResponse& response);
  // Time spent waiting for a slot counts toward the timeout only while etcd sends no response.
  MonotonicTime compute_deadline(MonotonicTime start_time) const;
  const std::string& get_key_prefix() const { return client_.get_options().key_prefix; }

  EtcdClient& client_;
  MonotonicTime last_response_time_;
  GetQueue plain_gets_;
  GetQueue logged_gets_{.is_logged = true};
  Semaphore commit_slots_{max_concurrent_commit_count};
  TaskGroup tasks_;
};

}  // namespace varve::meta
