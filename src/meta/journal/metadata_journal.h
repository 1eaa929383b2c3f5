#pragma once

#include "meta/journal/journal_client.h"
#include "meta/journal/journal_holder.h"
#include "meta/journal/recovery_coordinator.h"
#include "meta/journal/seal_file.h"
#include "runtime/semaphore.h"

namespace varve::meta {

// One node's part in the metadata journal and in recoveries. It makes the stores of the session
// wait for the journal. A process has one recovery count: to use a later one, the node saves it and
// restarts. Thread: the control loop. Destroy the RpcServer first.
class MetadataJournal {
 public:
  struct Services {
    Runtime& runtime;
    MetaStore& meta;  // Of session.
    EtcdSession& session;
    RevisionFloor& floor;
    Membership& membership;
    rpc::RpcServer& server;
    const rpc::TlsContext* tls = nullptr;
    std::string cluster_id;
    std::function<std::unique_ptr<MetaStore>()> create_record_store;  // See recovery_record.h.
    RecoveredStoreFactory create_recovered_store;
    AttachmentRevoker revoke_attachments = {};
  };

  // The first of data_directories gets the journal.
  MetadataJournal(const NodeRecord& record, RecoveryCount recovery_count, Services services,
                  std::vector<std::string> data_directories);

  // The journal is on a device that data_directories omits, and that may return. This process then
  // holds no journal, and counts as missing in a recovery. Call it before load_files.
  void exclude_journal_device();
  // Call it before listening.
  Task<> load_files();
  // Returns once etcd has all keys of this process's count, or with kAborted for a restart.
  Task<Status> wait_until_etcd_is_recovered();
  // Returns kAborted once a later recovery has ended, and the node must restart.
  Task<Status> watch_for_recovery();
  // Records that the node's directories lack nothing that others rely on. Call it once the node has
  // registered.
  Task<> record_join();
  bool requires_restart() const { return requires_restart_; }
  // What the node waits for, or OK.
  Status get_fault() const;
  const JournalHolder& get_holder() const { return holder_; }

 private:
  Task<Status> raise_seal(Seal seal);
  Task<Status> prepare_restart(RecoveryCount count);
  Task<bool> probe_etcd();
  Task<JournalContents> read_newest_journal();
  Task<Result<JournalDescription>> handle_describe(DescribeJournalRequest request);
  Task<Result<JournalEntries>> handle_read(ReadJournalRequest request);
  Task<Result<BufferChain>> handle_recover(rpc::RpcRequest request);

  const NodeId node_id_;
  const RecoveryCount recovery_count_;
  const Services services_;
  const std::vector<std::string> data_directories_;
  const std::unique_ptr<MetaStore> record_store_;
  JournalHolder holder_;
  JournalClient client_;
  Seal saved_seal_;
  Semaphore seal_mutex_{1};
  RecoveryCount sealed_count_;  // At least that of saved_seal_ and of this process.
  bool is_journal_excluded_ = false;
  bool is_etcd_recovered_ = false;
  bool has_registered_ = false;
  bool requires_restart_ = false;
  JournalContents sealed_contents_;  // For handle_read.
};

}  // namespace varve::meta
