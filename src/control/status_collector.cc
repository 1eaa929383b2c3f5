#include "control/status_collector.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "base/message.h"
#include "control/admin.pb.h"
#include "control/cluster_settings.h"
#include "control/control_methods.h"
#include "control/mount_record.h"
#include "disk/catalog/catalog.h"
#include "gc/cycle_record.h"
#include "meta/cluster/etcd_session.h"
#include "meta/forced_recovery.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"
#include "store/controller/store_controller.h"

namespace varve::control {
namespace {

constexpr size_t min_cached_record_count = 2000;
constexpr Duration cache_lifetime_per_record = 1ms;
constexpr Duration max_cache_lifetime = 60s;
// A read through the etcd client may first wait for a paused member.
constexpr int etcd_timeout_factor = 3;

// A put of this key yields a current revision.
constexpr const char* read_barrier_key = "read_barrier";
// No transaction creates this key.
constexpr const char* write_probe_key = "write_probe";

Task<Result<LogRecords>> read_log_records(meta::MetaStore& meta, meta::Revision revision) {
  // Concurrent lists share a request.
  std::optional<Result<log::LogNodeRecords>> log_nodes;
  Condition has_log_nodes;
  TaskGroup log_node_read;
  log_node_read.spawn(
      store_result(log::list_log_node_records(meta, revision), log_nodes, has_log_nodes));
  std::vector<Task<Result<meta::ListResult>>> reads;
  reads.push_back(meta.list(log::stream_key_prefix, revision));
  reads.push_back(meta.list(std::string(meta::incarnation_key_prefix), revision));
  reads.push_back(meta.list(log::stream_creator_key_prefix, revision));
  std::vector<Result<meta::ListResult>> lists = co_await wait_for_all(std::move(reads));
  co_await log_node_read.wait_until_empty();
  LogRecords records;
  VARVE_CO_ASSIGN_OR_RETURN(records.log_nodes, *std::move(log_nodes));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult streams, std::move(lists[0]));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult incarnations, std::move(lists[1]));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult creators, std::move(lists[2]));
  for (const meta::KeyValue& entry : incarnations.entries) {
    uint32_t node_id = 0;
    if (absl::SimpleAtoi(entry.key.substr(meta::incarnation_key_prefix.size()), &node_id))
      records.start_revisions[NodeId{node_id}] = entry.revision;
  }
  std::map<std::string, meta::Revision> creation_revisions;
  for (const meta::KeyValue& entry : creators.entries)
    creation_revisions[entry.value] = entry.revision;
  for (const meta::KeyValue& entry : streams.entries) {
    auto& [stream, creation_revision, lacks_writer] = records.streams.emplace_back();
    VARVE_CO_ASSIGN_OR_RETURN(stream, parse_message<log::StreamRecord>(to_bytes(entry.value)));
    creation_revision = creation_revisions[entry.key];
    lacks_writer =
        stream.is_fenced() || entry.revision < records.start_revisions[NodeId{stream.node_id()}];
    if (lacks_writer && !stream.has_idle_after_batch() &&
        !log::list_batch_holders(stream).empty()) {
      ++records.orphaned_stream_count;
    }
  }
  co_return records;
}

}  // namespace

Task<admin::ClusterStatus> StatusCollector::collect_status() {
  std::optional<Result<SettingsByNode>> settings;
  Condition has_settings;
  TaskGroup settings_read;
  settings_read.spawn(store_result(
      run_with_timeout(get_probe_timeout() * etcd_timeout_factor, read_settings(context_)),
      settings, has_settings));
  admin::ClusterStatus status = summarize_cluster(co_await observe_cluster({}));
  co_await settings_read.wait_until_empty();
  if (settings && settings->ok() && !(*settings)->empty()) {
    *status.mutable_settings() = combine_settings(**settings, context_.membership);
    for (const std::string& line : describe_differences(**settings, status.settings()))
      status.add_warnings(line);
  }
  status.set_cluster_version(get_value(context_.membership.get_cluster_version()));
  if (!context_.membership.is_upgrade_complete(meta::supported_cluster_version) &&
      !status.nodes().empty())
    status.add_warnings(context_.membership.describe_pending_upgrade());
  const Status confirmation = co_await run_with_timeout(
      1s, meta::check_recovery_is_confirmed(context_.meta, context_.membership.get_revision()));
  if (absl::IsFailedPrecondition(confirmation))
    status.add_warnings(std::string(confirmation.message()));
  co_return status;
}

Task<Result<ClusterObservation>> StatusCollector::observe_current_state() {
  meta::Transaction barrier;
  barrier.mutations.push_back({read_barrier_key, ""});
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await context_.meta.commit(std::move(barrier)));
  co_return co_await observe_cluster(result.revision);
}

Task<ClusterObservation> StatusCollector::observe_cluster(meta::Revision log_revision) {
  // Without etcd the cached view still names the nodes.
  (co_await run_with_timeout(get_probe_timeout() / 2, context_.membership.refresh())).IgnoreError();
  ClusterObservation observation;
  observation.nodes = context_.membership.get_nodes();
  TaskGroup probes;
  for (const auto& [id, node] : observation.nodes) {
    if (!node.is_removed()) probes.spawn(probe_node(node, observation));
  }
  for (const auto& [endpoint, member] : options_.etcd_members) {
    probes.spawn(probe_etcd_member(endpoint, observation));
  }
  probes.spawn(probe_mounts(observation));
  probes.spawn(probe_store(observation));
  probes.spawn(probe_etcd_writes(observation));
  probes.spawn(probe_log(log_revision, observation));
  probes.spawn(probe_catalog(observation));
  probes.spawn(probe_collection(observation));
  co_await probes.wait_until_empty();
  co_return observation;
}

// A node's first status opens two TLS connections to every other node.
Duration StatusCollector::get_probe_timeout() const {
  constexpr int64_t node_count_per_timeout = 100;
  return options_.probe_timeout *
         (1 + std::ssize(context_.membership.get_nodes()) / node_count_per_timeout);
}

Task<> StatusCollector::probe_node(meta::NodeRecord node, ClusterObservation& observation) {
  auto report = co_await context_.rpc.call_with_message<admin::NodeReport>(
      node.control_address(), node_report_method, admin::Empty(), get_probe_timeout());
  // A replacement may respond at the address of a node that is not removed yet.
  if (report.ok() && report->node_id() == node.id()) {
    observation.reports[NodeId{node.id()}] = *std::move(report);
  }
}

Task<> StatusCollector::probe_etcd_member(std::string endpoint, ClusterObservation& observation) {
  const Result<meta::KeyValue> entry = co_await run_with_timeout(
      get_probe_timeout(),
      options_.etcd_members.at(endpoint)->get(meta::get_node_key(context_.node_id)));
  observation.is_etcd_member_up[endpoint] = entry.ok();
}

Task<> StatusCollector::probe_mounts(ClusterObservation& observation) {
  const auto records = co_await run_with_timeout(
      get_probe_timeout(),
      meta::list_messages<admin::MountRecord>(context_.meta, mount_key_prefix));
  if (!records.ok()) co_return;
  for (const admin::MountRecord& record : *records) {
    if (record.start_error().empty()) continue;
    observation.start_errors[NodeId{record.node_id()}] = record.start_error();
  }
}

Task<> StatusCollector::probe_store(ClusterObservation& observation) {
  observation.store =
      co_await run_with_timeout(get_probe_timeout() * etcd_timeout_factor,
                                store::get_store_status(context_, get_probe_timeout()));
}

// At its quota etcd refuses every transaction that has a put, even one whose comparison fails.
Task<> StatusCollector::probe_etcd_writes(ClusterObservation& observation) {
  meta::Transaction transaction;
  transaction.put(write_probe_key, meta::Revision{1}, "");
  const Result<meta::CommitResult> result = co_await run_with_timeout(
      get_probe_timeout() * etcd_timeout_factor, context_.meta.commit(std::move(transaction)));
  // The probe of the store reports an etcd that does not respond.
  if (absl::EndsWith(result.status().message(), "database space exceeded")) {
    observation.etcd_write_status = result.status();
  }
}

Task<> StatusCollector::probe_log(meta::Revision revision, ClusterObservation& observation) {
  observation.log = co_await run_with_timeout(get_probe_timeout() * etcd_timeout_factor,
                                              read_log_records(context_.meta, revision));
}

Task<> StatusCollector::probe_collection(ClusterObservation& observation) {
  const auto read_records = [&]() -> Task<Result<gc::GcCycleRecord>> {
    std::vector<std::string> keys{meta::lost_block_key, gc::cycle_key};
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context_.meta.get_many(std::move(keys)));
    observation.lost_block_revision = entries[0].revision;
    co_return parse_message<gc::GcCycleRecord>(to_bytes(entries[1].value));
  };
  observation.collection =
      co_await run_with_timeout(get_probe_timeout() * etcd_timeout_factor, read_records());
}

Task<Result<admin::ClusterStatus>> StatusCollector::report_large_catalog() {
  if (cached_totals_.record_count < min_cached_record_count)
    co_return absl::NotFoundError("this node has not counted a large catalog");
  if (context_.runtime.get_monotonic_time() >= cache_expiry_time_ && refresh_task_.empty())
    refresh_task_.spawn(refresh_catalog_totals());
  admin::ClusterStatus status;
  status.set_logical_bytes(cached_totals_.logical_bytes);
  status.set_disk_count(cached_totals_.disk_count);
  status.set_image_count(cached_totals_.image_count);
  co_return status;
}

// The controller counts a large catalog for its metrics, which saves every other node the listing.
Task<> StatusCollector::probe_catalog(ClusterObservation& observation) {
  Result<admin::ClusterStatus> totals = absl::NotFoundError("there is no controller");
  if (const std::string address =
          options_.find_controller_address ? options_.find_controller_address() : "";
      !address.empty()) {
    totals = co_await context_.rpc.call_with_message<admin::ClusterStatus>(
        address, large_catalog_method, admin::Empty(), get_probe_timeout() / 2);
  }
  if (!totals.ok()) totals = co_await report_large_catalog();
  if (totals.ok()) {
    observation.catalog = CatalogTotals{.logical_bytes = totals->logical_bytes(),
                                        .disk_count = totals->disk_count(),
                                        .image_count = totals->image_count()};
    co_return;
  }
  observation.catalog =
      co_await run_with_timeout(get_probe_timeout() * etcd_timeout_factor, read_catalog_totals());
  if (!observation.catalog.ok() && refresh_task_.empty())
    refresh_task_.spawn(refresh_catalog_totals());
}

MonotonicTime StatusCollector::compute_cache_expiry_time() const {
  return context_.runtime.get_monotonic_time() +
         std::min<Duration>(cache_lifetime_per_record * cached_totals_.record_count,
                            max_cache_lifetime);
}

Task<> StatusCollector::refresh_catalog_totals() { (co_await read_catalog_totals()).IgnoreError(); }

Task<Result<CatalogTotals>> StatusCollector::read_catalog_totals() {
  VARVE_CO_ASSIGN_OR_RETURN(meta::ChangeList list, co_await context_.meta.list_changes(
                                                       disk::disk_key_prefix, cached_revision_));
  meta::ListResult& listing = list.changes;
  if (listing.entries.empty() && list.key_count == cached_totals_.record_count) {
    cache_expiry_time_ = compute_cache_expiry_time();
    co_return cached_totals_;
  }
  if (listing.entries.size() != list.key_count) {
    VARVE_CO_ASSIGN_OR_RETURN(listing, co_await context_.meta.list(disk::disk_key_prefix));
  }
  CatalogTotals totals{.record_count = listing.entries.size()};
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                              parse_message<disk::DiskRecord>(to_bytes(entry.value)));
    if (record.is_deleted() || record.is_temporary()) continue;
    totals.logical_bytes += record.size_bytes();
    ++(record.is_image() ? totals.image_count : totals.disk_count);
  }
  cached_totals_ = totals;
  cached_revision_ = listing.revision;
  cache_expiry_time_ = compute_cache_expiry_time();
  co_return totals;
}

}  // namespace varve::control
