#include "control/control_plane.h"

#include "control/backup_queries.h"
#include "control/change_effects.h"
#include "control/collection_queries.h"
#include "control/compat/request_fields.h"
#include "control/control_methods.h"
#include "control/grants.h"
#include "control/group_handlers.h"
#include "control/project_handlers.h"
#include "control/snapshot_handlers.h"
#include "control/usage_accountant.h"
#include "control/usage_estimate.h"
#include "store/controller/store_controller.h"

namespace varve::control {
namespace {

constexpr size_t max_description_length = 1000;
constexpr size_t max_listed_audit_record_count = 10000;

std::string describe_change(const admin::Change& change) {
  std::string description = change.ShortDebugString();
  std::ranges::replace(description, '"', '\'');
  if (description.size() <= max_description_length) return description;
  return description.substr(0, max_description_length) + "...";
}

Task<Result<admin::Activity>> report_activity(bool is_running) {
  admin::Activity activity;
  activity.set_is_running(is_running);
  co_return activity;
}

gc::GcDiskCallbacks make_gc_callbacks(meta::MetaStore& meta,
                                      const ControlPlane::Services& services) {
  return {.expire_history =
              [disks = services.disks] { return disks.call(&disk::DiskAdmin::expire_history); },
          .mark_unfolded_blocks =
              [disks = services.disks](GcEpoch epoch, StreamId stream_id) {
                return disks.call(&disk::DiskAdmin::mark_log, epoch, stream_id);
              },
          .list_roots =
              std::bind_front(disk::list_disk_roots, std::ref(meta), std::ref(services.store))};
}

}  // namespace

ControlPlane::ControlPlane(meta::NodeContext context, rpc::RpcServer& server, Services services,
                           ControlPlaneOptions options)
    : context_(context),
      disks_(services.disks),
      revocations_(services.revocations),
      history_(services.store, options.history_cache_bytes),
      status_collector_(context.get_unjournaled_context(),
                        {options.probe_timeout, std::move(services.etcd_members),
                         [this] { return find_controller_address(); }}),
      journal_(context, options.journal),
      executor_(context, services.disks, status_collector_, options.policy),
      inspector_(context, services.disks, history_, options.list_page_disk_count),
      history_reader_(services.disks, history_, options.log_page_entry_count),
      gc_coordinator_(context, services.store, make_gc_callbacks(context.meta, services),
                      options.gc),
      controller_(
          context,
          {services.disks, services.clock, status_collector_, journal_, gc_coordinator_, history_},
          options.controller) {
  register_handlers(server);
}

std::string ControlPlane::find_controller_address() const {
  const meta::NodeRecord* node = context_.membership.find_node(controller_.get_holder_id());
  return node == nullptr ? "" : node->control_address();
}

void ControlPlane::register_handlers(rpc::RpcServer& server) {
  server.register_handler(
      change_method, [this](rpc::RpcRequest request) { return handle_change(std::move(request)); },
      rpc::PeerRole::admin);
  server.register_handler(
      query_method,
      [this](rpc::RpcRequest request) { return handle_query_request(std::move(request)); },
      rpc::PeerRole::admin);
  server.register_message_handler<admin::ChangeId>(
      change_progress_method,
      [this](const admin::ChangeId& id) { return report_activity(journal_.is_running(id)); });
  server.register_message_handler<admin::Empty>(
      controller_activity_method,
      [this](const admin::Empty& /*request*/) { return report_activity(is_controller()); });
  server.register_message_handler<admin::Empty>(
      large_catalog_method,
      [this](const admin::Empty& /*request*/) { return status_collector_.report_large_catalog(); });
}

Task<Result<BufferChain>> ControlPlane::handle_query_request(rpc::RpcRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(auto query, parse_message<admin::Query>(request.body));
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_query(std::move(query)));
  co_return BufferChain{serialize_message(response)};
}

Task<Result<BufferChain>> ControlPlane::handle_change(rpc::RpcRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto message, parse_message<admin::ChangeRequest>(request.body));
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await apply_change(message, request.peer.name.empty() ? "anonymous" : request.peer.name));
  co_return BufferChain{serialize_message(response)};
}

Task<Result<admin::ChangeResponse>> ControlPlane::apply_change(admin::ChangeRequest message,
                                                               std::string peer_name) {
  VARVE_CO_RETURN_IF_ERROR(check_fields_are_known(message));
  admin::AuditRecord record;
  *record.mutable_id() = message.id();
  record.set_description(describe_change(message.change()));
  record.set_operation_id(
      message.change().run_operation().operation_id().substr(0, max_description_length));
  record.set_peer_name(std::move(peer_name));
  record.set_records_effect(context_.membership.has_version(meta::ClusterVersion::v4) &&
                            records_effect(message.change()));
  const auto apply = [&](meta::OperationGuard guard) {
    return executor_.apply_change(message.change(), std::move(guard));
  };
  auto step = message.is_preparation()
                  ? journal_.prepare_change(std::move(record))
                  : journal_.apply_once(std::move(record), apply,
                                        meta::Revision{message.prepared_revision()});
  co_return co_await std::move(step);
}

Task<Result<admin::QueryResponse>> ControlPlane::run_query(admin::Query query) {
  VARVE_CO_RETURN_IF_ERROR(check_fields_are_known(query));
  switch (query.query_case()) {
    case admin::Query::kListDisks:
      co_return co_await inspector_.list_disk_page(query.list_disks());
    case admin::Query::kListBusyDisks:
      co_return co_await inspector_.list_busy_disks(query.list_busy_disks());
    case admin::Query::kReadUsage:
      co_return co_await read_project_usage(context_, history_, query.read_usage());
    case admin::Query::kReportAttachments:
      co_return co_await inspector_.report_attachments(query.report_attachments());
    case admin::Query::kListLostStreams:
      co_return co_await inspector_.list_lost_streams();
    case admin::Query::kReadLog:
      co_return co_await history_reader_.read_log_page(query.read_log());
    case admin::Query::kReadDiff:
      co_return co_await history_reader_.read_diff_page(query.read_diff());
    case admin::Query::kReadTimeline:
      co_return co_await history_reader_.read_timeline_buckets(query.read_timeline());
    case admin::Query::kListProjects:
    case admin::Query::kDescribeProject:
    case admin::Query::kListTokens:
      co_return co_await run_project_query(context_.meta, std::move(query));
    case admin::Query::kListHeads:
      co_return co_await list_disk_heads(context_, history_.get_store(), query.list_heads());
    case admin::Query::kRecordManifest:
      co_return co_await record_manifest(context_, query.record_manifest());
    case admin::Query::kSelectCut:
      co_return co_await select_folded_cut(context_, disks_, history_, query.select_cut());
    case admin::Query::kReadImageDiff:
      co_return co_await read_image_diff(disks_, history_, query.read_image_diff());
    case admin::Query::kListGroups:
      co_return co_await describe_groups(context_.meta, query.list_groups());
    case admin::Query::kReadGroupTimeline:
      co_return co_await read_group_timeline(context_.meta, disks_, history_,
                                             query.read_group_timeline());
    default:
      admin::QueryResponse response;
      VARVE_CO_RETURN_IF_ERROR(co_await handle_unpaged_query(query, response));
      co_return response;
  }
}

Task<Status> ControlPlane::handle_unpaged_query(const admin::Query& query,
                                                admin::QueryResponse& response) {
  switch (query.query_case()) {
    case admin::Query::kGetStatus:
      *response.mutable_status() = co_await status_collector_.collect_status();
      response.set_default_retention_ns(
          std::max<uint64_t>(response.status().settings().retention_ns(),
                             executor_.get_policy().default_retention.count()));
      co_return Status();
    case admin::Query::kDescribeDisk: {
      VARVE_CO_ASSIGN_OR_RETURN(*response.mutable_details(),
                                co_await inspector_.describe_disk(query.describe_disk()));
      co_return Status();
    }
    case admin::Query::kMeasureDisk: {
      VARVE_CO_ASSIGN_OR_RETURN(*response.mutable_details(),
                                co_await inspector_.describe_disk(query.measure_disk(), true));
      co_return Status();
    }
    case admin::Query::kResolveVersion: {
      const admin::Version& version = query.resolve_version();
      if (version.point().has_snapshot())
        co_return co_await resolve_snapshot(context_.meta, version, response);
      VARVE_CO_ASSIGN_OR_RETURN(const uint64_t sequence, co_await history_reader_.resolve_point(
                                                             version.name(), version.point()));
      response.set_sequence(sequence);
      co_return Status();
    }
    case admin::Query::kReadOperation: {
      VARVE_CO_ASSIGN_OR_RETURN(
          *response.mutable_operation(),
          co_await disk::read_operation_report(context_.meta, query.read_operation()));
      co_return Status();
    }
    case admin::Query::kListSnapshots:
      co_return co_await list_snapshots(context_.meta, query.list_snapshots(), response);
    case admin::Query::kEstimateUsage: {
      VARVE_CO_ASSIGN_OR_RETURN(
          const uint64_t referenced_bytes,
          co_await estimate_referenced_bytes(context_.meta, history_, query.estimate_usage()));
      response.set_referenced_bytes(referenced_bytes);
      co_return Status();
    }
    case admin::Query::kCollectGarbage:
      co_return co_await collect_garbage(
          context_, query.nonce(), [this] { return find_controller_address(); }, response);
    case admin::Query::kEraseGarbage:
      co_return co_await erase_garbage(
          context_, history_, [this] { return find_controller_address(); },
          [this] { return disks_.call(&disk::DiskAdmin::expire_history); }, response);
    case admin::Query::kScrub:
      co_return co_await scrub_cluster(query.nonce(), *response.mutable_scrub());
    case admin::Query::kListGrants: {
      VARVE_CO_ASSIGN_OR_RETURN(const auto grants, co_await list_grants(context_.meta));
      response.mutable_grants()->Add(grants.begin(), grants.end());
      co_return Status();
    }
    case admin::Query::kListRevokedCredentials:
      if (revocations_ != nullptr) {
        for (std::string& name : revocations_->get_names())
          response.add_revoked_credentials(std::move(name));
      }
      co_return Status();
    case admin::Query::kReadAuditLog: {
      // If this fails, those records are listed as unfinished.
      (co_await journal_.finish_abandoned_records()).IgnoreError();
      VARVE_CO_ASSIGN_OR_RETURN(const auto records, co_await journal_.read_records());
      const size_t count = std::min(records.size(), max_listed_audit_record_count);
      response.mutable_audit_records()->Add(records.end() - count, records.end());
      co_return Status();
    }
    default:
      co_return absl::UnimplementedError("this version of varve does not know the requested query");
  }
}

Task<Status> ControlPlane::scrub_cluster(uint64_t nonce, admin::ScrubSummary& summary) {
  Status check_status;
  const auto run_cycle = [&]() -> Task<> {
    check_status = co_await check_references(
        context_, nonce, [this] { return find_controller_address(); }, summary);
  };
  VARVE_CO_ASSIGN_OR_RETURN(const store::ScrubSummary result,
                            co_await store::scrub_store(context_, run_cycle));
  summary.set_checked_object_count(result.verified_object_count);
  summary.set_checked_bytes(result.verified_bytes);
  summary.set_corrupt_object_count(result.damaged_copy_count);
  summary.set_repaired_object_count(result.restored_copy_count);
  summary.mutable_node_errors()->Add(result.node_errors.begin(), result.node_errors.end());
  co_return check_status;
}

}  // namespace varve::control
