#include "meta/journal/metadata_journal.h"

#include <spdlog/spdlog.h>

#include "meta/journal/recovery_record.h"
#include "rpc/revocation_list.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr Duration etcd_probe_timeout = 2s;
constexpr Duration seal_timeout = 5s;
constexpr size_t page_size = mebibyte;

}  // namespace

MetadataJournal::MetadataJournal(const NodeRecord& record, RecoveryCount recovery_count,
                                 Services services, std::vector<std::string> data_directories)
    : node_id_(NodeId{record.id()}),
      recovery_count_(recovery_count),
      services_(std::move(services)),
      data_directories_(std::move(data_directories)),
      record_store_(services_.create_record_store()),
      holder_(node_id_, recovery_count,
              {services_.runtime, services_.meta.get_unjournaled_store(), services_.floor,
               services_.server},
              data_directories_.front()),
      client_(record, recovery_count,
              {services_.runtime, services_.membership, services_.server, services_.tls,
               services_.cluster_id}),
      sealed_count_(recovery_count) {
  services_.session.set_journal(&client_);
  services_.server.register_message_handler<DescribeJournalRequest>(
      describe_journal_method, std::bind_front(&MetadataJournal::handle_describe, this));
  services_.server.register_message_handler<ReadJournalRequest>(
      read_journal_method, std::bind_front(&MetadataJournal::handle_read, this));
  services_.server.register_handler(recover_method,
                                    std::bind_front(&MetadataJournal::handle_recover, this),
                                    rpc::PeerRole::admin);
}

void MetadataJournal::exclude_journal_device() {
  // With a journal on each of two devices, a later process that has only one of them would count as
  // intact, and lack what the other has acknowledged.
  if (!is_rule_enforced("meta.excluded_journal_counts_as_missing")) return;
  is_journal_excluded_ = true;
  holder_.refuse_requests(make_error(StatusCode::kFailedPrecondition,
                                     "node {} runs without the device of its journal", node_id_));
}

Task<> MetadataJournal::load_files() {
  saved_seal_ = co_await load_seal(services_.runtime.get_file_system(), data_directories_);
  sealed_count_ = std::max(sealed_count_, saved_seal_.recovery_count);
  if (sealed_count_ > recovery_count_) holder_.seal();
  co_await holder_.load_position();
}

Task<Status> MetadataJournal::raise_seal(Seal seal) {
  sealed_count_ = std::max(sealed_count_, seal.recovery_count);
  if (sealed_count_ > recovery_count_) holder_.seal();
  const Semaphore::Permit lock = co_await seal_mutex_.acquire();
  seal = {sealed_count_, seal.has_joined || saved_seal_.has_joined};
  if (seal == saved_seal_) co_return Status();
  if (!is_rule_enforced("meta.seal_outlives_process")) seal.recovery_count = recovery_count_;
  VARVE_CO_RETURN_IF_ERROR(
      co_await save_seal(services_.runtime.get_file_system(), data_directories_, seal));
  saved_seal_ = seal;
  co_return Status();
}

Task<Status> MetadataJournal::prepare_restart(RecoveryCount count) {
  const Seal seal{count};
  for (bool has_failed = false;; has_failed = true) {
    const Status status = co_await run_with_timeout(seal_timeout, raise_seal(seal));
    if (status.ok()) break;
    // The next process takes the count from any directory, and can start without the first.
    if (co_await save_seal_copies(services_.runtime.get_file_system(), data_directories_,
                                  sealed_count_))
      break;
    if (!has_failed) spdlog::error("event=recovery_count_unsaved error=\"{}\"", status);
    co_await sleep_for(poll_interval);
  }
  // If this node has coordinated the recovery, its response leaves meanwhile.
  co_await sleep_for(poll_interval);
  requires_restart_ = true;
  co_return make_error(StatusCode::kAborted, "etcd has been rebuilt with recovery_count={}", count);
}

Task<Status> MetadataJournal::wait_until_etcd_is_recovered() {
  const RecoveryCount count = co_await wait_for_recovery_count(*record_store_, recovery_count_);
  if (count > recovery_count_) co_return co_await prepare_restart(count);
  is_etcd_recovered_ = true;
  co_return Status();
}

Task<Status> MetadataJournal::watch_for_recovery() {
  while (true) {
    co_await sleep_for(poll_interval);
    // A node of a former count soon lacks either etcd or the journal.
    if (has_registered_ && get_fault().ok() && !services_.session.lacks_etcd() &&
        services_.session.get_refusal().ok()) {
      continue;
    }
    const Result<RecoveryCount> count = co_await read_recovery_count(*record_store_);
    if (count.ok() && *count > recovery_count_) co_return co_await prepare_restart(*count);
  }
}

Task<> MetadataJournal::record_join() {
  has_registered_ = true;
  if (is_journal_excluded_) co_return;
  const Seal seal{recovery_count_, /*has_joined=*/true};
  for (; saved_seal_ != seal && sealed_count_ == recovery_count_;
       co_await sleep_for(poll_interval)) {
    if ((co_await client_.wait_until_journaled(services_.floor.get_progress().revision)).ok())
      (co_await raise_seal(seal)).IgnoreError();
  }
}

Status MetadataJournal::get_fault() const {
  if (sealed_count_ > recovery_count_ ||
      (recovery_count_ != RecoveryCount{} && !is_etcd_recovered_)) {
    return make_error(
        StatusCode::kUnavailable,
        "etcd has not responded with the keys of recovery_count={}; if `varve cluster "
        "recover` has failed, repeat it",
        sealed_count_);
  }
  return client_.get_fault();
}

Task<bool> MetadataJournal::probe_etcd() {
  if (sealed_count_ > recovery_count_ || !services_.floor.is_etcd_accepted() ||
      services_.session.lacks_etcd()) {
    co_return false;
  }
  co_return (
      co_await run_with_timeout(etcd_probe_timeout, services_.meta.get(get_node_key(node_id_))))
      .ok();
}

// Only the first directory is written, but another may have been the first at an earlier start.
Task<JournalContents> MetadataJournal::read_newest_journal() {
  FileSystem& file_system = services_.runtime.get_file_system();
  JournalContents newest = co_await read_journal(file_system, data_directories_.front());
  for (size_t index = 1; index < data_directories_.size(); ++index) {
    JournalContents contents = co_await read_journal(file_system, data_directories_[index]);
    if (contents.position > newest.position) newest = std::move(contents);
  }
  co_return newest;
}

Task<Result<JournalDescription>> MetadataJournal::handle_describe(DescribeJournalRequest request) {
  const Seal seal{RecoveryCount{request.seal_count()}};
  const bool is_sealing = seal.recovery_count != RecoveryCount{};
  if (is_sealing && seal.recovery_count < sealed_count_) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "node {} is sealed with recovery_count={}, above recovery_count={}",
                         node_id_, sealed_count_, seal.recovery_count);
  }
  if (is_sealing) VARVE_CO_RETURN_IF_ERROR(co_await raise_seal(seal));
  JournalDescription description;
  description.set_node_id(get_value(node_id_));
  description.set_sealed_count(get_value(sealed_count_));
  // This is read before the files, which may still change if the node is not sealed.
  if (!saved_seal_.has_joined && is_rule_enforced("meta.empty_node_counts_as_missing"))
    description.set_loss("its directories are new");
  if (is_journal_excluded_) description.set_loss("it runs without the device of its journal");
  if (services_.tls != nullptr) {
    for (std::string& name : services_.tls->get_revocations().get_names())
      description.add_revoked_names(std::move(name));
  }
  description.set_seen_revision(get_value(services_.floor.get_progress().revision));
  description.set_uses_etcd(co_await probe_etcd());
  JournalContents contents = co_await read_newest_journal();
  if (!contents.damage.ok())
    description.set_loss(fmt::format("its journal is damaged: {}", contents.damage));
  description.set_recovery_count(get_value(contents.position.recovery_count));
  description.set_revision(get_value(contents.position.revision));
  description.set_key_count(contents.keys.entries_size());
  for (const JournalEntry& entry : contents.keys.entries()) {
    if (entry.key() == cluster_version_key) {
      const KeyValue version{entry.key(), entry.value(), Revision{entry.revision()}};
      VARVE_CO_ASSIGN_OR_RETURN(const VersionRecord record, parse_version_record(version));
      description.set_cluster_version(get_value(record.version));
      continue;
    }
    if (!entry.key().starts_with(node_key_prefix)) continue;
    VARVE_CO_ASSIGN_OR_RETURN(*description.add_nodes(),
                              parse_message<NodeRecord>(to_bytes(entry.value())));
  }
  if (is_sealing) sealed_contents_ = std::move(contents);
  co_return description;
}

Task<Result<JournalEntries>> MetadataJournal::handle_read(ReadJournalRequest request) {
  const JournalPosition position{RecoveryCount{request.recovery_count()},
                                 Revision{request.revision()}};
  const auto& entries = sealed_contents_.keys.entries();
  if (position != sealed_contents_.position ||
      std::cmp_greater_equal(request.first_index(), entries.size())) {
    co_return make_error(StatusCode::kAborted,
                         "node {} has restarted since it described its journal at revision={}; "
                         "repeat this command",
                         node_id_, position.revision);
  }
  JournalEntries page;
  size_t size = 0;
  for (auto entry = entries.begin() + static_cast<ptrdiff_t>(request.first_index());
       entry != entries.end() && size < page_size; ++entry) {
    *page.add_entries() = *entry;
    size += entry->key().size() + entry->value().size();
  }
  co_return page;
}

Task<Result<BufferChain>> MetadataJournal::handle_recover(rpc::RpcRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto message, parse_message<RecoverRequest>(request.body));
  rpc::RpcClient rpc(services_.runtime, services_.tls, {.cluster_id = services_.cluster_id});
  RecoveryServices services{rpc, *record_store_, services_.create_recovered_store,
                            services_.revoke_attachments, request.peer.name};
  VARVE_CO_ASSIGN_OR_RETURN(const RecoverResponse response,
                            co_await recover_etcd(std::move(services), std::move(message)));
  co_return BufferChain{serialize_message(response)};
}

}  // namespace varve::meta
