#include "store/node/store_node.h"

#include "store/repair/repairer.h"
#include "store/repair/store_scrubber.h"
#include "store/server/record_publisher.h"
#include "store/stripe/stripe_node.h"

namespace varve::store {

struct StoreNode::Components {
  Components(meta::NodeContext context, StoreNodeOptions node_options,
             std::unique_ptr<LocalStore> local_store)
      : options(std::move(node_options)),
        store(std::move(local_store)),
        placement(context.meta),
        refill_guard(context, *store, options),
        admission(context, *store, placement, options, signal,
                  [this] { return stripes.repairer.create_report(); }),
        offsets(context, *store, options, signal),
        service(context, *store, placement, admission, offsets, options),
        copier(context, *store, placement, options),
        repairer(context, *store, placement, admission, service, copier, options),
        stripes(context, *store, placement, options),
        scrubber(context, *store, placement, admission, copier, stripes, options),
        publisher(context, *store, placement, options, signal, admission, offsets) {}

  Task<Result<StoreReport>> create_report(StoreReportRequest /*request*/) {
    const uint64_t unique_bytes = co_await stripes.unique_bytes.estimate_unique_bytes();
    admission.observe_store();
    // The health is ok only once the controller has seen the end of a repair in etcd.
    if (admission.is_publication_due()) signal.request_publication();
    const StoreUsage usage = store->get_usage();
    StoreReport report;
    *report.mutable_inventory() = admission.get_current_record();
    *report.mutable_stripes() = stripes.repairer.create_report();
    report.set_object_count(usage.object_count);
    report.set_live_bytes(usage.live_bytes);
    report.set_unique_bytes(unique_bytes);
    report.set_stored_bytes(usage.stored_bytes);
    report.set_capacity_bytes(usage.capacity_bytes);
    report.set_available_bytes(usage.available_bytes);
    report.set_is_full(usage.is_full);
    report.set_is_refilling(refill_guard.is_refilling());
    for (const PartitionIndex partition : repairer.list_spread_partitions()) {
      report.add_spread_partitions(partition);
    }
    for (const PartitionIndex partition : repairer.list_refused_partitions()) {
      report.add_refused_partitions(partition);
    }
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (scrubber.get_incomplete_partitions()[partition])
        report.add_incomplete_partitions(partition);
    }
    for (const GroupIndex index : stripes.repairer.list_refused_groups())
      report.add_refused_groups(index);
    report.set_repaired_bytes(copier.get_sent_bytes());
    report.set_requested_object_count(service.get_requested_object_count());
    report.set_probed_object_count(copier.get_probed_object_count());
    RepairProgress progress = repairer.estimate_progress();
    progress.add_progress(stripes.repairer.estimate_progress());
    report.set_remaining_repair_bytes(progress.remaining_bytes);
    if (progress.remaining_time) {
      report.set_remaining_repair_seconds(ceil<std::chrono::seconds>(*progress.remaining_time) /
                                          1s);
    }
    co_return report;
  }

  StoreNodeOptions options;
  std::unique_ptr<LocalStore> store;
  PlacementView placement;
  RefillGuard refill_guard;
  PublicationSignal signal;
  PartitionAdmission admission;
  DurableOffsetPublisher offsets;
  StoreService service;
  ObjectCopier copier;
  Repairer repairer;
  StripeNode stripes;
  StoreScrubber scrubber;
  RecordPublisher publisher;
};

Task<Result<std::unique_ptr<StoreNode>>> StoreNode::open(meta::NodeContext context,
                                                         rpc::RpcServer& server,
                                                         StoreNodeOptions options) {
  VARVE_CO_ASSIGN_OR_RETURN(
      std::unique_ptr<LocalStore> store,
      co_await LocalStore::open(context.runtime, options.local_store, options.index));
  auto components = std::make_unique<Components>(context, std::move(options), std::move(store));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::Revision start_revision,
      co_await components->publisher.start(components->refill_guard, components->stripes.repairer));
  components->store->enable_collection(static_cast<GcEpoch>(start_revision));
  VARVE_CO_RETURN_IF_ERROR(co_await components->stripes.drop_lists.start());
  components->service.register_handlers(server);
  server.register_message_handler<StoreReportRequest>(
      get_store_report_method, std::bind_front(&Components::create_report, components.get()));
  components->scrubber.start(server);
  components->repairer.start();
  components->stripes.service.register_handlers(components->service, server);
  components->stripes.repairer.start(components->service, server);
  co_return std::unique_ptr<StoreNode>(new StoreNode(std::move(components)));
}

StoreNode::StoreNode(std::unique_ptr<Components> components) : components_(std::move(components)) {}

StoreNode::~StoreNode() = default;

LocalStore& StoreNode::get_local_store() { return *components_->store; }

StripeNode& StoreNode::get_stripe_node() { return components_->stripes; }

bool StoreNode::has_excluded_device() const { return components_->options.has_excluded_device; }

DirectReadPlanner StoreNode::get_direct_read_planner() {
  return std::bind_front(&StoreService::plan_direct_reads, &components_->service);
}

std::vector<PartitionIndex> StoreNode::get_held_partitions() const {
  return components_->admission.get_held_partitions();
}

Task<uint64_t> StoreNode::check_swept_locators(SweepResult& sweep,
                                               LiveBlockFinder find_live_blocks) {
  return components_->scrubber.check_swept_locators(sweep, std::move(find_live_blocks));
}

}  // namespace varve::store
