#include "gc/gc_cluster.h"

#include "gc/gc_service.h"
#include "history/history_index.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "meta/transactions.h"
#include "support/status_matchers.h"

namespace varve::gc {

namespace {

constexpr const char* head_key_prefix = "heads/";

std::string get_head_key(size_t disk_id) { return fmt::format("{}{}", head_key_prefix, disk_id); }

store::StoreClusterOptions get_store_options(uint64_t seed, const GcOptions& gc_options,
                                             store::BlockLayout layout, size_t store_node_count) {
  return {.seed = seed,
          .store_node_count = store_node_count,
          .layout = layout,
          .client = {.min_stripe_block_count = 1},
          .add_services = [gc_options](SimulatedNode& node, store::StoreNode& store_node) {
            auto& cache = node.create_object<store::ObjectCache>(mebibyte);
            auto& client = node.create_object<store::StoreClient>(node.get_context(), cache);
            node.create_object<GcService>(
                node.get_context(), node.get_rpc_server(), store_node,
                get_local_worker_services(node.get_context(), client, store_node), gc_options);
          }};
}

}  // namespace

GcOptions GcCluster::get_test_options() {
  return {.min_epoch_interval = 1s,
          .request_timeout = 2s,
          .min_marks_per_task = 64,
          .marks_per_batch = 64,
          .max_marks_per_second = 1000,
          .schedule = {.retention = 16min}};
}

GcCluster::GcCluster(uint64_t seed, GcOptions options, store::BlockLayout layout,
                     size_t store_node_count)
    : store::StoreCluster(get_store_options(seed, options, layout, store_node_count)),
      gc_options_(options) {}

GcCoordinator& GcCluster::create_coordinator(const meta::ClusterClock* clock) {
  const GcDiskCallbacks callbacks{
      []() -> Task<Status> { co_return Status(); },
      [this](GcEpoch /*epoch*/, StreamId id) { return stream_markers.at(id)(); },
      std::bind_front(&GcCluster::list_roots, this)};
  const meta::NodeContext context{context_.node_id,    context_.runtime,
                                  context_.meta,       context_.rpc,
                                  context_.membership, clock != nullptr ? *clock : context_.clock,
                                  context_.health,     context_.seal_tokens};
  return get_client_node().create_object<GcCoordinator>(context, create_client(), callbacks,
                                                        gc_options_);
}

GcCycleRecord GcCluster::read_record() {
  return meta::parse_versioned<GcCycleRecord>(get_etcd().get_store().get(cycle_key)).value().value;
}

bool GcCluster::wait_for_cycle_after(uint64_t epoch) {
  const Duration deadline = get_time() + 10min;
  while (read_record().last_summary().epoch() <= epoch && get_time() < deadline) run_for(100ms);
  return get_time() < deadline;
}

GcCoordinator& GcCluster::start_controller() {
  GcCoordinator& coordinator = create_coordinator();
  scheduler_ = &get_client_node().create_object<std::optional<GcScheduler>>(std::in_place, context_,
                                                                            coordinator);
  return coordinator;
}

void GcCluster::stop_controller() {
  get_client_node().get_runtime().run_in_scope([this] { scheduler_->reset(); });
}

Hash GcCluster::find_first_chunk(size_t disk_id) {
  const history::DiskHead& head = disks.at(disk_id)->get_head();
  return call(find_interval(history_, head, head.oldest_sequence)).value()->chunks.front().hash;
}

void GcCluster::drop_all_copies(const Hash& hash) {
  for (const NodeId id : get_running_store_ids()) {
    store::LocalStore& local_store = *find_store(id);
    EXPECT_OK(run(get_store_node(id).call(local_store.drop({hash}, local_store.get_epoch()))));
  }
}

Task<Result<disk::DiskRoots>> GcCluster::list_roots(meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult heads,
                            co_await context_.meta.list(head_key_prefix, revision));
  disk::DiskRoots roots;
  for (const meta::KeyValue& head : heads.entries) {
    roots.heads.emplace_back(parse_hash(head.value).value(), head.key);
  }
  for (const auto& [id, marker] : stream_markers) roots.stream_ids.push_back(id);
  co_return roots;
}

Task<Status> GcCluster::publish_head(size_t disk_id, Hash head_hash, store::ObjectWriter& writer) {
  VARVE_CO_RETURN_IF_ERROR(co_await writer.prepare_publication());
  const std::string key = get_head_key(disk_id);
  meta::Transaction transaction;
  transaction.put(key, get_etcd().get_store().get(key).revision, serialize_hash(head_hash));
  meta::require_gc_epoch(transaction, writer.get_gc_epoch());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
  co_return result.is_applied ? Status() : absl::AbortedError("a cycle began meanwhile");
}

Task<Status> GcCluster::publish_disk(Task<Result<std::unique_ptr<history::ModelDisk>>> creation,
                                     store::ObjectWriter& writer) {
  VARVE_CO_ASSIGN_OR_RETURN(std::unique_ptr<history::ModelDisk> disk, co_await creation);
  const size_t disk_id = next_disk_id_++;
  VARVE_CO_RETURN_IF_ERROR(
      co_await publish_head(disk_id, disk->get_history().get_head_hash(), writer));
  disks[disk_id] = std::move(disk);
  co_return Status();
}

Task<Status> GcCluster::add_empty_disk(uint64_t block_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch epoch, co_await meta::read_gc_epoch(context_.meta));
  store::ObjectWriter writer(get_client(), epoch);
  co_return co_await publish_disk(
      history::ModelDisk::create_empty(history_, block_count * block_size,
                                       context_.get_cluster_time(), writer),
      writer);
}

Task<Status> GcCluster::add_clone(history::ModelDisk& source, SequenceNumber sequence) {
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch epoch, co_await meta::read_gc_epoch(context_.meta));
  store::ObjectWriter writer(get_client(), epoch);
  co_return co_await publish_disk(
      source.create_clone(sequence, context_.get_cluster_time(), writer), writer);
}

Task<Status> GcCluster::delete_disk(size_t disk_id) {
  const std::string key = get_head_key(disk_id);
  meta::Transaction transaction;
  transaction.remove(key, get_etcd().get_store().get(key).revision);
  disks.erase(disk_id);
  co_return (co_await meta::commit_transaction(context_.meta, {}, std::move(transaction))).status();
}

Task<Status> GcCluster::fold_disk(size_t disk_id) {
  history::ModelDisk& disk = *disks.at(disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch epoch, co_await meta::read_gc_epoch(context_.meta));
  store::ObjectWriter writer(get_client(), epoch);
  VARVE_CO_RETURN_IF_ERROR((co_await disk.run_merge(writer)).status());
  VARVE_CO_ASSIGN_OR_RETURN(
      const Hash head_hash,
      co_await disk.prepare_fold(context_.get_cluster_time(), retention, writer));
  if (delay_commit) co_await delay_commit();
  while (!(co_await publish_head(disk_id, head_hash, writer)).ok()) {
    VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch new_epoch, co_await meta::read_gc_epoch(context_.meta));
    VARVE_CO_RETURN_IF_ERROR(co_await writer.renew(std::max(new_epoch, writer.get_gc_epoch())));
  }
  disk.apply_fold();
  co_return Status();
}

size_t GcCluster::add_full_disk(uint64_t block_count) {
  const size_t disk_id = next_disk_id_;
  EXPECT_OK(call(add_empty_disk(block_count)));
  disks.at(disk_id)->add_write(get_timestamp(), 0, block_count * block_size, (disk_id + 1) << 32);
  EXPECT_OK(call(fold_disk(disk_id)));
  return disk_id;
}

Status GcCluster::verify_all_disks() {
  store::StoreClient& uncached_client = create_client();
  for (const auto& [disk_id, disk] : disks) {
    VARVE_RETURN_IF_ERROR(call(disk->verify_history(uncached_client)));
  }
  return {};
}

}  // namespace varve::gc
