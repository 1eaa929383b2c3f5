#include "store/server/refill_guard.h"

#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"
#include "store/controller/store_controller.h"
#include "store/pack/local_store_files.h"
#include "store/placement/partition_inventory.h"

namespace varve::store {
namespace {

// Each poll asks every store node, so the interval grows with the duration of the refill.
constexpr Duration min_poll_interval = 200ms, max_poll_interval = 30s;
constexpr int polls_per_age = 16;

struct StoreStart {
  NodeId node_id;
  StoreId store_id;  // StoreId{} if the store has not been opened.
  std::string first_directory;
  bool has_other_store;
  bool has_empty_directory;
};

// Omits the nodes that have left the store.
size_t count_refilling_nodes(const RefillRecord& record,
                             const std::map<NodeId, meta::NodeRecord>& nodes) {
  return std::ranges::count_if(record.refilling_ids(), [&](uint32_t id) {
    const auto node = nodes.find(NodeId{id});
    return node == nodes.end() ||
           (!node->second.is_removed() && !node->second.store_address().empty());
  });
}

Task<Status> consume_confirmation(FileSystem& file_system, const StoreStart& start) {
  const std::string path = get_confirmation_path(start.first_directory);
  const Status status = co_await file_system.remove_file(path);
  if (!absl::IsNotFound(status)) co_return status;
  co_return make_error(StatusCode::kFailedPrecondition,
                       "node {} is the third with an empty store directory, so its former one may "
                       "hold last copies; start it with that one, or if its data is gone, create "
                       "the file '{}'",
                       start.node_id, path);
}

// Returns whether etcd now lists the node as refilling, or the refusal. entry is the value of
// refill_key.
Task<Result<bool>> record_admission(meta::MetaStore& meta, FileSystem& file_system,
                                    const std::map<NodeId, meta::NodeRecord>& nodes,
                                    StoreStart start, meta::KeyValue entry) {
  const uint32_t node_id = get_value(start.node_id);
  const uint64_t store_id = get_value(start.store_id);
  bool is_confirmed = false;
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<RefillRecord>(entry));
    RefillRecord& refills = record.value;
    auto& refused_store_ids = *refills.mutable_refused_store_ids();
    const bool was_refused = refused_store_ids.contains(node_id);
    const bool is_empty =
        start.has_other_store &&
        (start.has_empty_directory || (was_refused && refused_store_ids.at(node_id) == store_id));
    const bool is_listed = std::ranges::count(refills.refilling_ids(), node_id) > 0;
    if (!was_refused && (is_listed || !is_empty)) co_return is_listed;

    // The refusal outlasts the refill of the others, which ends without what only this node held.
    Status status;
    if (is_empty && !is_confirmed &&
        (was_refused || count_refilling_nodes(refills, nodes) >= copy_count - 1)) {
      status = co_await consume_confirmation(file_system, start);
      is_confirmed = status.ok();
    }
    refused_store_ids.erase(node_id);
    if (!status.ok()) refused_store_ids[node_id] = store_id;
    if (is_empty && status.ok()) refills.add_refilling_ids(node_id);
    meta::Transaction transaction;
    transaction.put(refill_key, record.revision, refills.SerializeAsString());
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(meta, {}, std::move(transaction)));
    if (result.is_applied) {
      VARVE_CO_RETURN_IF_ERROR(status);
      co_return is_empty;
    }
    entry = result.current_values.front();
  }
}

}  // namespace

std::string get_confirmation_path(std::string_view directory) {
  return fmt::format("{}/{}", directory, empty_confirmation_file_name);
}

Task<bool> has_empty_store_directory(FileSystem& file_system, const LocalStoreOptions& options) {
  StoreFiles files(file_system, options);
  co_return (co_await files.detect_replaced_directory()).value_or(false);
}

Task<Status> admit_empty_store(meta::MetaStore& meta, FileSystem& file_system, NodeId id,
                               std::string first_directory) {
  const std::vector<std::string> keys{get_inventory_key(id), refill_key};
  const auto read_records = [&] { return meta.get_current(keys); };
  const auto list_nodes = [&] { return meta.list(meta::node_key_prefix); };
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta::retry_through_outage(read_records));
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing, co_await meta::retry_through_outage(list_nodes));
  std::map<NodeId, meta::NodeRecord> nodes;
  for (const meta::KeyValue& entry : listing.entries) {
    if (entry.key == meta::cluster_version_key) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<meta::NodeRecord>(entry));
    nodes[NodeId{record.value.id()}] = record.value;
  }
  // The registration refuses a removed node, with that reason.
  if (nodes.contains(id) && nodes.at(id).is_removed()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto inventory,
                            meta::parse_versioned<InventoryRecord>(entries.front()));
  const StoreStart start{.node_id = id,
                         .store_id = StoreId{},
                         .first_directory = first_directory,
                         .has_other_store = !inventory.value.partitions().empty(),
                         .has_empty_directory = true};
  co_return (co_await record_admission(meta, file_system, nodes, start, entries.back())).status();
}

Task<Status> RefillGuard::admit_store(meta::KeyValue entry, bool has_other_store) {
  const StoreStart start{.node_id = context_.node_id,
                         .store_id = store_.get_store_id(),
                         .first_directory = options_.local_store.directories.front(),
                         .has_other_store = has_other_store,
                         .has_empty_directory = has_empty_directory()};
  VARVE_CO_ASSIGN_OR_RETURN(
      is_refilling_,
      co_await record_admission(context_.meta, context_.runtime.get_file_system(),
                                context_.membership.get_nodes(), start, std::move(entry)));
  // A failed device is reported elsewhere, and a flag that remains only errs towards a refusal.
  (co_await store_.clear_replacement_flag()).IgnoreError();
  if (is_refilling_) tasks_.spawn(record_end_of_refill());
  co_return Status();
}

bool RefillGuard::has_empty_directory() const {
  // A start that ended before admit_store has given the directory an identity. Beside a left-out
  // device, the only directory stays in use when that device returns.
  return store_.has_replaced_directory() ||
         (options_.local_store.directories.size() == 1 && !options_.has_excluded_device &&
          store_.get_usage().object_count == 0);
}

Task<> RefillGuard::record_end_of_refill() {
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  const auto remove_this_node = [this](meta::Versioned<RefillRecord>& record) {
    auto& ids = *record.value.mutable_refilling_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), get_value(context_.node_id)), ids.end());
    return Status();
  };
  while (is_refilling_) {
    const Duration age = context_.runtime.get_monotonic_time() - start_time;
    co_await sleep_for(std::clamp(age / polls_per_age, min_poll_interval, max_poll_interval));
    const Result<StoreStatus> status = co_await get_store_status(context_);
    if (!status.ok() || !status->is_repair_complete || !status->nodes.contains(context_.node_id)) {
      continue;
    }
    const auto record = co_await meta::update_message<RefillRecord>(context_.meta, {}, refill_key,
                                                                    remove_this_node);
    is_refilling_ = !record.ok();
  }
}

}  // namespace varve::store
