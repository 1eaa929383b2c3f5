#include "gc/gc_service.h"

#include "base/metrics.h"
#include "gc/mark_sender.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {

constexpr size_t max_concurrent_walks = 8;

template <typename Request, typename Response>
void register_method(rpc::RpcServer& server, rpc::Method method, GcService& service,
                     Task<Result<Response>> (GcService::*handler)(Request)) {
  server.register_message_handler<Request>(method, std::bind_front(handler, &service));
}

Status validate_subscriptions(const GcMarkTaskRequest& request) {
  for (const GcSubscription& subscription : request.subscriptions()) {
    for (const store::PartitionIndex partition : subscription.partitions()) {
      if (partition < store::partition_count) continue;
      return make_error(StatusCode::kInvalidArgument, "partition={} is not below {}", partition,
                        store::partition_count);
    }
  }
  return {};
}

Task<Status> walk_encoded_head(ObjectWalker& walker, const std::string& encoded_hash) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(encoded_hash));
  co_return co_await walker.walk_head(hash);
}

Task<Status> walk_encoded_layer(ObjectWalker& walker, const std::string& encoded_layer) {
  ByteReader reader(to_bytes(encoded_layer));
  const history::PageTree layer = history::read_page_tree(reader);
  VARVE_CO_RETURN_IF_ERROR(history::finish_object(history::TreePage::kind, reader));
  co_return co_await walker.walk_layer(layer);
}

}  // namespace

GcService::GcService(rpc::RpcClient& rpc, rpc::RpcServer& server, store::ObjectStore& cluster_store,
                     store::StoreNode& store_node, GcOptions options)
    : rpc_(rpc),
      cluster_store_(cluster_store),
      store_node_(store_node),
      local_store_(store_node.get_local_store()),
      options_(options),
      mark_task_job_(options.poll_duration, options.abandon_timeout),
      // Reclaiming space is useful without a coordinator too.
      sweep_job_(options.poll_duration, 24h) {
  register_method(server, gc_get_usage_method, *this, &GcService::get_usage);
  register_method(server, gc_subscribe_method, *this, &GcService::subscribe_to_marks);
  register_method(server, gc_walk_mark_task_method, *this, &GcService::poll_mark_task);
  register_method(server, gc_add_marks_method, *this, &GcService::add_marks);
  register_method(server, gc_finish_mark_task_method, *this, &GcService::finish_mark_task);
  register_method(server, gc_sweep_method, *this, &GcService::poll_sweep);
}

Task<Result<GcUsage>> GcService::get_usage(GcEmpty /*request*/) {
  const store::StoreUsage usage = local_store_.get_usage();
  GcUsage response;
  response.set_stored_bytes(usage.stored_bytes);
  response.set_available_bytes(usage.available_bytes);
  response.set_is_full(usage.is_full);
  co_return response;
}

Task<Result<GcSubscription>> GcService::subscribe_to_marks(GcSubscribeRequest request) {
  const GcEpoch epoch{request.epoch()};
  if (subscribed_epoch_ == epoch) co_return subscription_;
  // These include the partitions of misplaced and stand-in copies. No other partition is swept.
  const std::vector<store::PartitionIndex> partitions = store_node_.get_held_partitions();
  VARVE_CO_RETURN_IF_ERROR(local_store_.begin_cycle(epoch, partitions, request.mark_task_count()));
  subscribed_epoch_ = epoch;
  subscription_.mutable_partitions()->Assign(partitions.begin(), partitions.end());
  co_return subscription_;
}

Task<Result<GcEmpty>> GcService::add_marks(GcMarkBatch batch) {
  std::vector<store::Mark> marks(batch.marks_size());
  std::ranges::transform(batch.marks(), marks.begin(),
                         [](uint64_t mark) { return store::Mark{mark}; });
  VARVE_CO_RETURN_IF_ERROR(local_store_.add_marks(GcEpoch{batch.epoch()}, marks));
  co_return GcEmpty();
}

Task<Result<GcEmpty>> GcService::finish_mark_task(GcEndMarker marker) {
  VARVE_CO_RETURN_IF_ERROR(
      local_store_.finish_mark_task(GcEpoch{marker.epoch()}, marker.mark_task_index()));
  co_return GcEmpty();
}

Status GcService::validate_epoch(GcEpoch epoch) {
  if (epoch >= local_store_.get_epoch()) return {};
  return make_error(StatusCode::kAborted, "gc_epoch={} has been followed by gc_epoch={}", epoch,
                    local_store_.get_epoch());
}

Task<Result<GcMarkTaskResponse>> GcService::poll_mark_task(GcMarkTaskRequest request) {
  VARVE_CO_RETURN_IF_ERROR(validate_epoch(GcEpoch{request.epoch()}));
  VARVE_CO_RETURN_IF_ERROR(validate_subscriptions(request));
  const std::pair<uint64_t, uint64_t> job_id(request.epoch(), request.mark_task_index());
  co_return co_await mark_task_job_.poll(job_id, walk_mark_task(std::move(request)));
}

Task<Result<GcSweepResponse>> GcService::poll_sweep(GcSweepRequest request) {
  const GcEpoch epoch{request.epoch()};
  VARVE_CO_RETURN_IF_ERROR(validate_epoch(epoch));
  co_return co_await sweep_job_.poll({request.epoch(), 0}, sweep_and_compact(epoch));
}

// Each attempt at a mark task has its own walker, so a failed one leaves no visit behind.
Task<Result<GcMarkTaskResponse>> GcService::walk_mark_task(GcMarkTaskRequest request) {
  MarkSender sender(rpc_, options_, request);
  ObjectWalker walker(cluster_store_, sender);
  for (const std::string& encoded_hash : request.object_hashes()) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(encoded_hash));
    sender.add_mark(hash);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      request.head_hashes_size(), max_concurrent_walks,
      [&](size_t index) { return walk_encoded_head(walker, request.head_hashes(index)); }));
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      request.layers_size(), max_concurrent_walks,
      [&](size_t index) { return walk_encoded_layer(walker, request.layers(index)); }));
  GcMarkTaskResponse response = co_await sender.finish();
  for (const history::PageTree& layer : walker.get_base_layers()) {
    ByteWriter writer;
    history::write_page_tree(writer, layer);
    response.add_base_layers(std::string(to_string_view(writer.get_bytes())));
  }
  get_counter("varve_gc_marks_total", "Object references found by this node's walks")
      .Increment(static_cast<double>(response.mark_count()));
  co_return response;
}

Task<Result<GcSweepResponse>> GcService::sweep_and_compact(GcEpoch epoch) {
  GcSweepResponse response;
  const Result<store::SweepResult> sweep = co_await local_store_.sweep(epoch);
  if (sweep.ok()) {
    response.set_retained_count(sweep->retained_count);
    response.set_deleted_count(sweep->deleted_count);
    response.set_deleted_bytes(sweep->deleted_bytes);
  } else {
    response.set_sweep_error(fmt::format("{}", sweep.status()));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const store::CompactionResult compaction,
                            co_await local_store_.compact());
  response.set_reclaimed_bytes(compaction.deleted_bytes -
                               std::min(compaction.copied_bytes, compaction.deleted_bytes));
  co_return response;
}

}  // namespace varve::gc
