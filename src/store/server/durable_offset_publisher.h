#pragma once

#include "meta/cluster/node_context.h"
#include "store/engine/local_store.h"
#include "store/protocol/durable_offset.h"
#include "store/server/publication_signal.h"
#include "store/server/store_node_options.h"

namespace varve::store {

// Produces the WriteMarkRecord of a store node, by which its next start detects a rollback.
// RecordPublisher writes that record to etcd.
// Invariant: the store creates only packs whose ids are below the pack_id_limit in etcd.
// Thread: owned by one event loop.
class DurableOffsetPublisher {
 public:
  DurableOffsetPublisher(meta::NodeContext context, LocalStore& store,
                         const StoreNodeOptions& options, PublicationSignal& signal);

  ProcessId get_process_id() const { return process_id_; }
  DurableOffset get_durable_offset() const {
    return {store_.get_write_mark(), store_.get_put_mark_position()};
  }
  // Returns once etcd has the current offset, or kFailedPrecondition after timeout.
  Task<Status> publish_durable_offset(Duration timeout);

  // The calls of RecordPublisher. previous_record is that of the previous process, and
  // recovered_offset is as in StartupFinding.
  void load_record(const WriteMarkRecord& previous_record,
                   std::optional<DurableOffset> recovered_offset);
  bool is_publication_due() const;
  // Reads the offset that create_record returns until the next call.
  Task<> prepare_publication();
  WriteMarkRecord create_record() const;
  // etcd has the result of create_record.
  void confirm_publication();

 private:
  PackId compute_pack_id_limit() const;

  meta::NodeContext context_;
  LocalStore& store_;
  const StoreNodeOptions& options_;
  PublicationSignal& signal_;
  const ProcessId process_id_{context_.runtime.get_random() | 1};
  PackId first_pack_id_{};
  std::vector<ProcessOffset> former_processes_;  // Newest first.
  DurableOffset publishing_offset_;  // Of the last attempt, which is repeated until it succeeds.
  DurableOffset published_offset_;
  PackListToken publishing_token_{};
  PackListToken published_token_{};
  PackId publishing_pack_id_limit_{};
  PackId published_pack_id_limit_{};
  MonotonicTime publication_time_;
};

}  // namespace varve::store
