#include "store_cluster/store_cluster.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "meta/gc_epoch.h"
#include "store/object_encoding.h"
#include "store/server/refill_guard.h"
#include "support/status_matchers.h"
#include "support/walk_marks.h"

namespace varve::store {

namespace {

Task<Status> run_cycle(LocalStore& store, GcEpoch epoch, std::vector<Hash> hashes) {
  VARVE_CO_RETURN_IF_ERROR(co_await complete_walk(store, epoch, std::move(hashes)));
  VARVE_CO_RETURN_IF_ERROR((co_await store.sweep(epoch)).status());
  co_return (co_await store.compact()).status();
}

}  // namespace

StoreCluster::StoreCluster(StoreClusterOptions options)
    : SimulatedCluster(options.seed, options.store_node_count + 1,
                       std::bind_front(&StoreCluster::open_store_node, this)),
      options_(std::move(options)) {
  spdlog::set_level(spdlog::level::critical);
  if (options_.cluster_version != meta::supported_cluster_version)
    set_cluster_version(options_.cluster_version);
  options_.node.local_store.directories = {"/data/store"};
  options_.node.local_store.min_pack_size = 256 * kibibyte;
  options_.node.local_store.max_pack_list_change_count = 2;
  options_.node.local_store.memtable_entry_count = 512;
  get_client_node().update_record([](meta::NodeRecord& record) { record.clear_store_address(); });
  EXPECT_OK(run(start_stopped_nodes()));
  client_ = &create_client();
  get_client_node().get_runtime().spawn(
      maintain_partition_table(get_client_node().get_context(), options_.layout));
  call(client_->wait_for_table());
  run_for(200ms);
  EXPECT_OK(wait_until_repaired());
}

Task<Status> StoreCluster::open_store_node(SimulatedNode& node) {
  if (node.get_record().store_address().empty()) co_return Status();
  // A real node registers its limit as its capacity.
  if (const uint64_t limit = options_.node.local_store.capacity_limit_bytes;
      limit != 0 && node.get_record().capacity_bytes() > limit) {
    node.update_record([=](meta::NodeRecord& record) { record.set_capacity_bytes(limit); });
  }
  auto result = co_await StoreNode::open(node.get_context(), node.get_rpc_server(), options_.node);
  if (options_.confirms_empty_directories &&
      absl::StrContains(result.status().message(), empty_confirmation_file_name)) {
    const std::string path = fmt::format("{}/{}", options_.node.local_store.directories.front(),
                                         empty_confirmation_file_name);
    FileSystem& file_system = node.get_context().runtime.get_file_system();
    VARVE_CO_RETURN_IF_ERROR((co_await file_system.open_file(path, OpenMode::create)).status());
    result = co_await StoreNode::open(node.get_context(), node.get_rpc_server(), options_.node);
  }
  VARVE_CO_ASSIGN_OR_RETURN(std::unique_ptr<StoreNode> store_node, std::move(result));
  const auto& shared_node = node.create_object<std::shared_ptr<StoreNode>>(std::move(store_node));
  store_nodes_[node.get_id()] = shared_node;
  if (options_.add_services) options_.add_services(node, *shared_node);
  co_return Status();
}

StoreClient& StoreCluster::create_client() {
  SimulatedNode& node = get_client_node();
  auto& cache = node.create_object<ObjectCache>(options_.cache_bytes.value_or(16 * mebibyte));
  return node.create_object<StoreClient>(node.get_context(), cache, options_.client);
}

SimulatedNode& StoreCluster::add_client_node() {
  SimulatedNode& node = add_node();
  node.update_record([](meta::NodeRecord& record) { record.clear_store_address(); });
  EXPECT_OK(restart_node(node.get_id()));
  return node;
}

LocalStore* StoreCluster::find_store(NodeId id) {
  const std::shared_ptr<StoreNode> store_node = store_nodes_[id].lock();
  return store_node ? &store_node->get_local_store() : nullptr;
}

std::vector<NodeId> StoreCluster::get_store_ids() {
  std::vector<NodeId> ids;
  for (size_t index = 1; index < get_node_count(); ++index) ids.push_back(get_node(index).get_id());
  return ids;
}

std::vector<NodeId> StoreCluster::get_running_store_ids() {
  std::vector<NodeId> ids = get_store_ids();
  std::erase_if(
      ids, [&](NodeId id) { return find_store(id) == nullptr || get_store_host(id).is_paused(); });
  return ids;
}

StoreCluster::Objects StoreCluster::create_objects(size_t count) {
  std::vector<Buffer> blocks(count);
  for (Buffer& block : blocks) {
    block = Buffer::allocate_zeroed(block_size);
    const size_t random_size = get_random().draw_bool(0.5) ? block_size : block_size / 4;
    for (size_t offset = 0; offset < random_size; offset += sizeof(uint64_t)) {
      const uint64_t word = get_random().draw_word();
      std::memcpy(block.data() + offset, &word, sizeof(word));
    }
  }
  return encode_objects(blocks);
}

Status StoreCluster::put(const Objects& objects, GcEpoch epoch) {
  VARVE_RETURN_IF_ERROR(put_without_recording(objects, epoch));
  return call(client_->record_durable_offsets()).status();
}

Status StoreCluster::put_without_recording(const Objects& objects, GcEpoch epoch) {
  return call(client_->put(objects, ObjectClass::block, epoch, Priority::fold));
}

Status StoreCluster::read_and_compare(const Objects& objects) {
  VARVE_ASSIGN_OR_RETURN(const std::vector<Buffer> contents,
                         call(client_->get_many(collect_hashes(objects), CachePolicy::bypass)));
  for (size_t index = 0; index < objects.size(); ++index) {
    if (compute_hash(contents[index]) != objects[index].hash) {
      return make_error(StatusCode::kDataLoss, "object index={} has wrong contents", index);
    }
  }
  return {};
}

Status StoreCluster::check_copy_counts(const Objects& objects, size_t min_count, size_t max_count) {
  std::vector<size_t> counts(objects.size());
  // A copy that moved during the count could be missed.
  const simulator::SimulatedNetwork::BlockId block_id =
      get_network().block({simulator::LinkFilter{}});
  const absl::Cleanup unblock = [&] { get_network().unblock(block_id); };
  for (const NodeId id : get_running_store_ids()) {
    VARVE_ASSIGN_OR_RETURN(
        const auto copies,
        run(get_store_node(id).call(find_store(id)->get(collect_hashes(objects)))));
    for (size_t index = 0; index < objects.size(); ++index) counts[index] += copies[index] ? 1 : 0;
  }
  for (size_t index = 0; index < objects.size(); ++index) {
    if (counts[index] < min_count || counts[index] > max_count) {
      return make_error(StatusCode::kDataLoss, "object index={} of partition={} has copy_count={}",
                        index, get_partition(objects[index].hash), counts[index]);
    }
  }
  return {};
}

Status StoreCluster::check_repair(const Objects& objects) {
  VARVE_RETURN_IF_ERROR(wait_until_repaired());
  return check_copy_counts(objects, copy_count, copy_count);
}

Status StoreCluster::wait_until_repaired() {
  const Duration deadline = get_time() + 1min;
  while (true) {
    const StoreStatus status = read_status();
    if (status.under_replicated_partition_count + status.pending_partition_count == 0) return {};
    if (get_time() > deadline) {
      return make_error(StatusCode::kDeadlineExceeded, "under_replicated={} pending={}: {}",
                        status.under_replicated_partition_count, status.pending_partition_count,
                        fmt::join(status.blocking_conditions, "; "));
    }
    run_for(500ms);
  }
}

uint64_t StoreCluster::count_all_copies() {
  uint64_t count = 0;
  for (const NodeId id : get_store_ids()) {
    if (const LocalStore* store = find_store(id)) count += store->get_usage().object_count;
  }
  return count;
}

Status StoreCluster::wipe_and_restart_node(NodeId id) {
  get_store_host(id).kill();
  get_store_host(id).get_disk().wipe();
  return restart_node(id);
}

void StoreCluster::set_node_state(NodeId id, meta::NodeState state) {
  get_store_node(id).update_record([&](meta::NodeRecord& record) { record.set_state(state); });
}

void StoreCluster::remove_node(NodeId id) {
  get_store_host(id).kill();
  get_store_node(id).update_record([](meta::NodeRecord& record) {
    record.set_state(meta::NODE_STATE_LOST);
    record.set_is_removed(true);
  });
}

PartitionTable StoreCluster::read_table() {
  return PartitionTable::parse(get_etcd().get_store().get(partition_table_key)).value();
}

std::vector<NodeId> StoreCluster::get_non_owners(const EncodedObject& object) {
  std::vector<NodeId> ids = get_store_ids();
  for (const NodeId owner : get_owners(object)) std::erase(ids, owner);
  return ids;
}

void StoreCluster::set_owners(const EncodedObject& object, Owners owners) {
  PartitionTable table = read_table();
  table.version = get_next(table.version);
  table.entries[get_partition(object.hash)].owners = owners;
  table.entries[get_partition(object.hash)].change_version = table.version;
  get_etcd().put(partition_table_key, table.serialize());
}

GcEpoch StoreCluster::increment_gc_epoch() {
  get_etcd().put(meta::gc_epoch_key, "");
  return static_cast<GcEpoch>(get_etcd().get_store().get(meta::gc_epoch_key).revision);
}

Status StoreCluster::try_collect_garbage(GcEpoch epoch, const Objects& live_objects) {
  const std::vector<Hash> hashes = collect_hashes(live_objects);
  Status first_error;
  for (const NodeId id : get_running_store_ids()) {
    const Status status = run(get_store_node(id).call(run_cycle(*find_store(id), epoch, hashes)));
    if (!absl::IsFailedPrecondition(status)) first_error.Update(status);
  }
  return first_error;
}

void StoreCluster::collect_garbage(GcEpoch epoch, const Objects& live_objects) {
  EXPECT_OK(try_collect_garbage(epoch, live_objects));
}

}  // namespace varve::store
