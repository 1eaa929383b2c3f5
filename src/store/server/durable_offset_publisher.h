#pragma once

#include "meta/cluster/node_context.h"
#include "meta/transactions.h"
#include "store/engine/local_store.h"
#include "store/placement/store_records.pb.h"
#include "store/server/publication_signal.h"
#include "store/server/store_node_options.h"

namespace varve::store {

// As a comparison start, it makes every put wait until etcd has the write mark.
inline constexpr PutTimestamp no_comparison{UINT64_MAX};

// Produces the WriteMarkRecord of a store node, by which its next start detects a rollback.
// RecordPublisher writes that record to etcd. Thread: owned by one event loop.
class DurableOffsetPublisher {
 public:
  DurableOffsetPublisher(meta::NodeContext context, LocalStore& store,
                         const StoreNodeOptions& options, PublicationSignal& signal)
      : context_(context), store_(store), options_(options), signal_(signal) {}

  // Returns once etcd has the current write mark, or kFailedPrecondition after timeout.
  Task<Status> publish_write_mark(Duration timeout);
  // After a restart, the peers compare the puts with this timestamp or a later one. Never zero.
  PutTimestamp get_comparison_start() const {
    return std::max(comparison_start_, published_comparison_start_);
  }
  // False until every node keeps a put journal.
  bool has_timestamps() const {
    return context_.membership.get_cluster_version() >= meta::ClusterVersion::v2;
  }

  // The calls of RecordPublisher. record is that of the previous process.
  void load_record(const meta::Versioned<WriteMarkRecord>& record);
  // Follows the first publication.
  void finish_startup();
  bool is_publication_due() const;
  // Reads the offsets that create_record returns until the next call.
  Task<> prepare_publication();
  WriteMarkRecord create_record() const;
  // etcd has the result of create_record at revision.
  void confirm_publication(meta::Revision revision);

 private:
  // Neither element decreases.
  using DurableMark = std::pair<WriteMark, PutMarkPosition>;

  DurableMark get_durable_mark() const {
    return {store_.get_write_mark(), store_.get_put_mark_position()};
  }
  void advance_comparison_start();

  meta::NodeContext context_;
  LocalStore& store_;
  const StoreNodeOptions& options_;
  PublicationSignal& signal_;
  DurableMark publishing_mark_{};  // Of the last attempt, which is repeated until it succeeds.
  DurableMark published_mark_{};
  PackListToken publishing_token_{};
  PackListToken published_token_{};
  MonotonicTime publication_time_;
  PutTimestamp comparison_start_{1};  // Of the last attempt.
  PutTimestamp published_comparison_start_{};
  // It becomes comparison_start_ once the puts that began before next_start_time_ should have
  // ended.
  PutTimestamp next_comparison_start_{1};
  MonotonicTime next_start_time_;
};

}  // namespace varve::store
