#pragma once

#include "meta/etcd/etcd_client.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace varve::meta {

// The production MetaStore. Gets that are issued in one iteration of the loop, or while an
// earlier request is in flight, share one request. So do the lists of the newest snapshot in one
// iteration. Thread: owned by one event loop.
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

  struct ListBatch {
    std::vector<RangeRequest> ranges;
    std::optional<Result<EtcdResponse>> response;
    Condition has_response;
  };
  struct Page {
    RangeResponse range;
    Revision revision{};  // The newest one of etcd.
  };

  // It stays open between two calls of wait_for_change, since a new one costs a TLS handshake.
  struct Watch {
    Revision start_revision{};
    Revision last_change_revision{};
    bool has_ended = false;
    Condition has_changed;
  };

  static constexpr size_t max_concurrent_commit_count = 8;

  // Reads keys in one request.
  Task<Result<std::vector<KeyValue>>> get_in_batch(GetQueue& queue, std::span<std::string> keys);
  Task<> send_batch(GetQueue& queue, std::shared_ptr<GetBatch> batch);
  // The revisions of range have no recovery offset.
  Task<Result<Page>> read_page(RangeRequest range);
  Task<> send_list_batch(std::shared_ptr<ListBatch> batch);
  Task<> run_watch(std::string prefix, std::shared_ptr<Watch> watch);
  Task<Result<EtcdResponse>> send_read(std::string body, MonotonicTime start_time,
                                       int64_t hedge_factor = 1);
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
  std::shared_ptr<ListBatch> open_list_batch_;
  std::map<std::string, std::shared_ptr<Watch>> watches_;  // By prefix.
  Semaphore commit_slots_{max_concurrent_commit_count};
  TaskGroup tasks_;
};

}  // namespace varve::meta
