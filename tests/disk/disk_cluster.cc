#include "disk/disk_cluster.h"

#include "disk/delayed_store_client.h"
#include "gc/gc_service.h"
#include "log/log_node.h"
#include "store/controller/store_controller.h"

namespace varve::disk {

DiskServerOptions DiskCluster::get_small_options() {
  return {.fold_threshold_bytes = 64 * kibibyte,
          .max_unfolded_bytes = 512 * kibibyte,
          .max_fold_delay = 200ms,
          .max_in_flight_bytes = 32 * kibibyte,
          .history = {.max_overlay_update_count = 16, .max_overlay_chunk_count = 3}};
}

DiskCluster::DiskCluster(uint64_t seed, DiskServerOptions options, uint64_t cache_bytes,
                         store::BlockLayout layout)
    : SimulatedCluster(seed, node_count, [this](SimulatedNode& node) { return start_roles(node); }),
      options_(options),
      cache_bytes_(cache_bytes) {
  EXPECT_OK(run(start_stopped_nodes()));
  EXPECT_OK(
      run_admin(store::update_partition_table(get_node(node_count - 1).get_context(), layout)));
  run_for(1s);
}

Task<Status> DiskCluster::start_roles(SimulatedNode& node) {
  meta::NodeContext& context = node.get_context();
  rpc::RpcServer& server = node.get_rpc_server();
  const log::LogNodeOptions log_options{
      .directory = "/data/log", .capacity_bytes = 64 * mebibyte, .min_file_size = 256 * kibibyte};
  VARVE_CO_ASSIGN_OR_RETURN(auto log_node,
                            co_await log::LogNode::open(context, server, log_options));
  node.adopt_object(std::move(log_node));

  store::StoreNodeOptions store_options;
  store_options.local_store.directories = {"/data/store"};
  store_options.local_store.min_pack_size = 256 * kibibyte;
  store_options.local_store.index_shard_count = 2;
  VARVE_CO_ASSIGN_OR_RETURN(auto opened,
                            co_await store::StoreNode::open(context, server, store_options));
  store::StoreNode& store_node = node.adopt_object(std::move(opened));
  auto& store = node.create_object<DelayedStoreClient>(
      context, node.create_object<store::ObjectCache>(cache_bytes_));
  node.create_object<gc::GcService>(context, server, store_node,
                                    gc::get_local_worker_services(context, store, store_node));

  const size_t node_index = get_value(node.get_id()) - 1;
  stores_[node_index] = &store;
  const std::vector<DiskService::Thread> threads{{context, store}};
  node.start_etcd_poll();
  services_[node_index] = &node.create_object<DiskService>(threads, server, options_);
  const gc::GcDiskCallbacks callbacks{
      .expire_history = []() -> Task<Status> { co_return Status(); },
      .mark_unfolded_blocks = [this, node_index](GcEpoch epoch,
                                                 StreamId stream_id) -> Task<Status> {
        if (before_marking_) co_await before_marking_();
        co_return co_await get_admin(node_index).mark_log(epoch, stream_id);
      },
      .list_roots = std::bind_front(list_disk_roots, std::ref(context.meta), std::ref(store))};
  coordinators_[node_index] = &node.create_object<gc::GcCoordinator>(context, store, callbacks);
  co_return Status();
}

NewDisk DiskCluster::make_new_disk(std::string name, std::variant<uint64_t, DiskVersion> source) {
  NewDisk disk{.name = std::move(name), .source = std::move(source)};
  disk.settings.set_retention_ns(Duration(72h).count());
  return disk;
}

Status DiskCluster::create_disk(std::string name, std::variant<uint64_t, DiskVersion> source) {
  return run_admin(get_admin().create_disk(make_new_disk(std::move(name), std::move(source))))
      .status();
}

Result<SequenceNumber> DiskCluster::get_last_sequence(std::string name) {
  VARVE_ASSIGN_OR_RETURN(const auto description,
                         run_admin(get_admin().describe_disk(std::move(name))));
  return description.last_sequence;
}

Status DiskCluster::fold_disk(std::string name) {
  return run_admin(get_admin().resolve_range(std::move(name), {})).status();
}

Status DiskCluster::collect_garbage() {
  return run_admin(coordinators_.back()->run_cycles({}, /*is_cycle_due=*/true)).status();
}

namespace {

struct ClientSlot : std::unique_ptr<exports::Attachment> {
  bool has_numbered_writes = false;
};

}  // namespace

Result<TestClient> DiskCluster::attach(size_t node_index, exports::AttachRequest request) {
  const bool is_resumable = request.is_resumable;
  SimulatedNode& node = get_node(node_index);
  exports::ExportProvider& provider = get_service(node_index).get_export_provider(0);
  VARVE_ASSIGN_OR_RETURN(exports::AttachResult result,
                         run(node.call(provider.attach(std::move(request)))));
  if (const auto* remote = std::get_if<exports::RemoteOwner>(&result)) {
    return make_error(StatusCode::kAlreadyExists, "node {} owns the disk", remote->node_id);
  }
  auto& slot = node.create_object<ClientSlot>();
  slot.swap(std::get<std::unique_ptr<exports::Attachment>>(result));
  slot.has_numbered_writes = is_resumable;
  return TestClient{node_index, &slot};
}

// Does what the NBD server does when a client closes its connection.
void DiskCluster::detach(TestClient client) {
  auto& slot = static_cast<ClientSlot&>(*client.slot);
  get_node(client.node_index).get_runtime().run_in_scope([&] {
    if (slot != nullptr && !slot.has_numbered_writes) slot->detach();
    client.slot->reset();
  });
}

Task<Status> DiskCluster::submit_and_wait(TestClient client, exports::WriteRequest request) {
  static_cast<ClientSlot&>(*client.slot).has_numbered_writes |= request.request_number != 0;
  const auto submit = [&]() -> Task<Status> {
    exports::Attachment& attachment = client.get_attachment();
    if (attachment.has_rate_limit()) {
      VARVE_CO_RETURN_IF_ERROR(co_await attachment.wait_for_rate_limit(request.payload.size()));
    }
    if (!attachment.try_admit(true, request.payload.size())) {
      VARVE_CO_RETURN_IF_ERROR(co_await attachment.admit(true, request.payload.size()));
    }
    VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber sequence, attachment.submit_write(request));
    co_return co_await attachment.wait_until_durable(sequence);
  };
  co_return co_await get_node(client.node_index).call(submit());
}

Status DiskCluster::write_text(TestClient client, std::string text, uint64_t request_number) {
  return run(submit_and_wait(client, {.length = static_cast<uint32_t>(text.size()),
                                      .payload = to_bytes(text),
                                      .request_number = request_number}),
             30s);
}

Buffer DiskCluster::store_text(TestClient client, std::string text) {
  return run(get_node(client.node_index)
                 .call(client.get_attachment().store_payload(Buffer::copy_from(to_bytes(text)))));
}

Status DiskCluster::write_reference(TestClient client, std::string text, Buffer reference) {
  return run(submit_and_wait(client, {.length = static_cast<uint32_t>(text.size()),
                                      .payload = to_bytes(text),
                                      .reference = reference}));
}

Result<std::string> DiskCluster::read_text(TestClient client, uint64_t offset, uint32_t length) {
  const auto read = [&]() -> Task<Result<BufferChain>> {
    exports::Attachment& attachment = client.get_attachment();
    if (auto bytes = attachment.try_read_cached(offset, length)) co_return BufferChain{*bytes};
    co_return co_await attachment.read(offset, length);
  };
  VARVE_ASSIGN_OR_RETURN(const BufferChain chain,
                         run(get_node(client.node_index).call(read()), 30s));
  return std::string(to_string_view(concatenate_buffers(chain)));
}

Status DiskCluster::check_contents(size_t node_index, std::string export_name,
                                   std::string expected) {
  VARVE_ASSIGN_OR_RETURN(const TestClient client, attach(node_index, export_name));
  const Result<std::string> actual = read_text(client, 0, expected.size());
  detach(client);
  VARVE_RETURN_IF_ERROR(actual.status());
  if (*actual == expected) return {};
  return make_error(StatusCode::kDataLoss, "'{}' differs from the expected contents at offset={}",
                    export_name, std::ranges::mismatch(*actual, expected).in1 - actual->begin());
}

}  // namespace varve::disk
