#include "disk/server/disk_server.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/catalog/ambiguous_time.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "disk/fold/unconfirmed_references.h"
#include "disk/fold/unfolded_marking.h"
#include "disk/io/disk_attachment.h"
#include "disk/io/session_admission.h"
#include "disk/io/snapshot_attachment.h"
#include "disk/ownership/owner_relay.h"
#include "disk/server/owner_operations.h"
#include "exports/attachment_name.h"
#include "exports/comparison_name.h"
#include "exports/snapshot_session_id.h"
#include "exports/unlimited_name.h"
#include "history/history_queries.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

using exports::snapshot_session_bit;

exports::ExportInfo make_snapshot_info(const std::string& name, const DiskPoint& point,
                                       const ResolvedVersion& version,
                                       const history::BlockMap& block_map) {
  exports::ExportInfo info = make_export_info(version.record);
  info.size_bytes = block_map.get_size_bytes();
  info.is_read_only = true;
  // Each connection resolves a time such as "1m ago" anew, perhaps to another state.
  info.allows_multiple_connections = !std::holds_alternative<WallTime>(point);
  info.canonical_name = name;
  if (version.snapshot) {
    info.canonical_name += fmt::format("@{}{}", snapshot_point_prefix, version.snapshot->name);
  } else if (!version.record.is_image() || version.record.is_deleted()) {
    // Without a point, a name denotes nothing that is deleted.
    info.canonical_name += fmt::format("@{}", version.sequence);
  }
  return info;
}

bool is_point_folded(const history::DiskHead& head, const DiskPoint& point) {
  if (const auto* sequence = std::get_if<SequenceNumber>(&point)) {
    return head.oldest_sequence <= *sequence && *sequence <= head.last_sequence;
  }
  const auto* time = std::get_if<WallTime>(&point);
  return time != nullptr && head.oldest_timestamp <= *time && *time < head.last_timestamp;
}

// version has every write that was acknowledged before complete_time.
Task<Result<SequenceNumber>> resolve_point(ServerContext& context, const ResolvedVersion& version,
                                           DiskPoint point, WallTime complete_time) {
  const history::DiskHead& head = version.head;
  if (const auto* time = std::get_if<WallTime>(&point)) {
    const WallTime now = context.get_cluster_time().wall_time;
    if (head.oldest_timestamp <= *time && *time <= std::max(now, head.last_timestamp)) {
      if (*time > std::max(complete_time, head.last_timestamp)) {
        co_return absl::AbortedError("the time has passed during the fold");
      }
      co_return co_await history::find_sequence_at_time(context.history, head, *time);
    }
    co_return make_error(StatusCode::kOutOfRange,
                         "time {} is outside the history of '{}', which spans {} to {} (now)",
                         format_time(*time), version.record.name(),
                         format_time(head.oldest_timestamp), format_time(now));
  }
  if (std::holds_alternative<LatestPoint>(point)) co_return head.last_sequence;
  if (is_point_folded(head, point)) co_return std::get<SequenceNumber>(point);
  co_return make_error(StatusCode::kOutOfRange,
                       "sequence {} is outside the history of '{}', which spans sequences {} to {}",
                       std::get<SequenceNumber>(point), version.record.name(), head.oldest_sequence,
                       head.last_sequence);
}

// A repeated resize could be refused, or applied again, after another change of the size.
bool is_repeatable(const OwnerRequest& request) {
  // Otherwise the failure of one owner would abort the restores of all other disks.
  if (request.has_hold()) return is_rule_enforced("disk.hold_is_repeated_at_next_owner");
  return !request.has_restore() && !request.has_replay() && !request.has_resize() &&
         !request.has_attach() && !request.has_detach();
}

Task<Result<ResolvedVersion>> resolve_snapshot(ServerContext& context, DiskRecord record,
                                               std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const SnapshotRecord snapshot,
                            co_await find_snapshot(context.meta, record, std::move(name)));
  ResolvedVersion version{
      .record = std::move(record),
      .sequence = SequenceNumber{snapshot.sequence()},
      .snapshot = SnapshotPoint{format_qualified_name(snapshot.name(), snapshot.id())},
      .may_be_unordered = snapshot.may_be_unordered()};
  VARVE_CO_ASSIGN_OR_RETURN(version.head_hash, parse_hash(snapshot.head()));
  VARVE_CO_ASSIGN_OR_RETURN(
      version.head, convert_missing_to_conflict(
                        co_await history::load_disk_head(context.history, version.head_hash)));
  co_return version;
}

// The name by which `client forget` selects the pins of the sender of request.
std::string get_gateway_name(const exports::AttachRequest& request) {
  if (!request.client_name.empty()) return request.client_name;
  return request.client_address.substr(0, request.client_address.rfind(':'));
}

}  // namespace

DiskServer::DiskServer(meta::NodeContext node, uint32_t thread_index, store::ObjectStore& store,
                       ThreadAssignment& thread_assignment, const DiskServerOptions& options)
    : history_(store, options.history_cache_bytes),
      context_{node, thread_index, store, history_, thread_assignment, options} {}

Task<Result<DiskServer::NamedVersion>> DiskServer::find_export(std::string export_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskVersion version,
                            parse_disk_version(export_name, context_.get_cluster_time().wall_time));
  // Acquiring a disk or pinning an image fails if the hint is stale; reading a past state does not.
  const auto find_disk = std::holds_alternative<LatestPoint>(version.point)
                             ? find_live_disk_hint
                             : find_live_or_deleted_disk;
  VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_disk(context_.meta, version.name));
  co_return NamedVersion{std::move(disk.value), version.point, version.name};
}

Task<Result<exports::AttachResult>> DiskServer::attach(exports::AttachRequest request) {
  if ((get_value(request.resumed_session_id) & snapshot_session_bit) != 0) {
    co_return co_await resume_snapshot(std::move(request));
  }
  if (request.resumed_disk_id == DiskId{} && exports::ComparisonName::parse(request.export_name))
    co_return co_await attach_comparison(std::move(request));
  // For any other client, the prefix makes the name invalid.
  const bool is_unlimited = request.export_name.starts_with(exports::unlimited_name_prefix) &&
                            !request.is_client_restricted && request.gateway_id == 0;
  if (is_unlimited) request.export_name.erase(0, exports::unlimited_name_prefix.size());
  LocateRequest locate_request{request.resumed_disk_id, request.owner_unresponsive_duration};
  locate_request.is_resumption = request.resumed_disk_id != DiskId{};
  locate_request.is_resumable = request.is_resumable;
  locate_request.gateway_id = request.gateway_id;
  locate_request.takes_idle_disk = !locate_request.is_resumption;
  if (!locate_request.is_resumption &&
      exports::AttachmentName::has_attachment(request.export_name)) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(request.export_name));
    locate_request.disk_id = name.disk_id;
  }
  if (locate_request.disk_id == DiskId{}) {
    VARVE_CO_ASSIGN_OR_RETURN(NamedVersion version, co_await find_export(request.export_name));
    VARVE_CO_RETURN_IF_ERROR(
        exports::check_authorized_disk(request.authorized_disk_id, DiskId{version.record.id()}));
    version.is_unlimited = is_unlimited;
    if (!version.is_live_disk())
      co_return co_await open_snapshot_session(std::move(version), std::move(request));
    locate_request.disk_id = DiskId{version.record.id()};
  } else if (context_.meta.lacks_etcd()) {
    // Only the owner can serve without etcd, so a prompt refusal sends the gateway on to it.
    const auto thread = context_.thread_assignment.find_owning_thread(locate_request.disk_id);
    if (!thread) co_return absl::UnavailableError("this node cannot reach etcd");
    if (*thread != context_.thread_index) co_return exports::LocalOwner{*thread};
  }
  VARVE_CO_ASSIGN_OR_RETURN(DiskLocation location, co_await locator_.locate_disk(locate_request));
  if (const auto* remote = std::get_if<exports::RemoteOwner>(&location)) co_return *remote;
  if (const auto* thread = std::get_if<exports::LocalOwner>(&location)) co_return *thread;
  VARVE_CO_ASSIGN_OR_RETURN(
      std::unique_ptr<exports::Attachment> attachment,
      co_await open_live_session(std::get<LocalDisk>(location), request, origins_));
  co_return std::move(attachment);
}

Task<Result<exports::AttachResult>> DiskServer::open_snapshot_session(
    NamedVersion version, exports::AttachRequest request) {
  const SessionId id{request.is_resumable ? context_.runtime.get_random() | snapshot_session_bit
                                          : 0};
  VARVE_CO_ASSIGN_OR_RETURN(
      exports::AttachResult result,
      co_await attach_snapshot(std::move(version), id, get_gateway_name(request),
                               /*is_resumption=*/false));
  exports::Attachment& session = *std::get<std::unique_ptr<exports::Attachment>>(result);
  VARVE_CO_RETURN_IF_ERROR(co_await admit_read_only_session(std::move(request), session, origins_));
  co_return result;
}

Task<Result<exports::AttachResult>> DiskServer::attach_snapshot(NamedVersion version,
                                                                SessionId session_id,
                                                                std::string gateway_name,
                                                                bool is_resumption) {
  VARVE_CO_ASSIGN_OR_RETURN(PinnedVersion pinned,
                            co_await pin_version(std::move(version.record), version.point,
                                                 session_id, std::move(gateway_name)));
  Result<std::unique_ptr<history::BlockMap>> opened_map = co_await snapshot_maps_.open_block_map(
      DiskId{pinned.version.record.id()}, pinned.version.head, pinned.version.sequence);
  // No gateway has learned the id of a new attachment, so none would ever detach it.
  if (!opened_map.ok() && !is_resumption) pinned.pin->end_attachment();
  VARVE_CO_ASSIGN_OR_RETURN(std::unique_ptr<history::BlockMap> block_map, std::move(opened_map));
  exports::ExportInfo info =
      make_snapshot_info(version.name, version.point, pinned.version, *block_map);
  info.attachment_id = AttachmentId{get_value(session_id)};
  info.session_id = session_id;
  co_return open_snapshot_attachment(std::move(info), std::move(block_map), std::move(pinned.pin),
                                     std::move(pinned.holder), version.is_unlimited);
}

Task<Result<DiskServer::NamedVersion>> DiskServer::find_compared_version(std::string export_name) {
  VARVE_CO_ASSIGN_OR_RETURN(NamedVersion version, co_await find_export(export_name));
  if (version.is_live_disk()) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "'{}' can change; only past states and images are compared", export_name);
  }
  version.name = format_qualified_name(version.record.name(), version.record.id());
  co_return version;
}

// The session has no id, so a gateway reopens it by name, and fails once a state has expired.
Task<Result<exports::AttachResult>> DiskServer::attach_comparison(exports::AttachRequest request) {
  const exports::ComparisonName name = *exports::ComparisonName::parse(request.export_name);
  std::vector<ComparedState> states;
  exports::ExportInfo info;
  for (const std::string& export_name : std::array{name.target, name.base}) {
    VARVE_CO_ASSIGN_OR_RETURN(const NamedVersion version,
                              co_await find_compared_version(export_name));
    // Without its id, the name could have passed to another disk since its authorization.
    if (export_name.substr(0, export_name.find('@')) != version.name) {
      co_return make_error(StatusCode::kInvalidArgument, "'{}' in a comparison lacks its id",
                           export_name);
    }
    VARVE_CO_ASSIGN_OR_RETURN(PinnedVersion pinned,
                              co_await pin_version(version.record, version.point));
    const DiskId disk_id{version.record.id()};
    VARVE_CO_ASSIGN_OR_RETURN(auto block_map,
                              co_await snapshot_maps_.open_block_map(disk_id, pinned.version.head,
                                                                     pinned.version.sequence));
    if (states.empty())
      info = make_snapshot_info(version.name, version.point, pinned.version, *block_map);
    states.push_back({disk_id, std::move(pinned.version.head), pinned.version.sequence,
                      std::move(block_map), std::move(pinned.pin), std::move(pinned.holder)});
  }
  info.canonical_name = std::move(request.export_name);
  // The client's own names may have times such as "1m ago", which each connection resolves anew.
  info.allows_multiple_connections = false;
  co_return open_comparison_attachment(std::move(info), std::move(states[0]), std::move(states[1]),
                                       name.reports_holes);
}

Task<Result<exports::ExportInfo>> DiskServer::describe_comparison(std::string export_name) {
  exports::ComparisonName name = *exports::ComparisonName::parse(export_name);
  exports::ExportInfo info;
  for (std::string* state_name : std::array{&name.base, &name.target}) {
    VARVE_CO_ASSIGN_OR_RETURN(const NamedVersion named,
                              co_await find_compared_version(*state_name));
    VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                              co_await resolve_version(named.record, named.point));
    VARVE_CO_ASSIGN_OR_RETURN(const auto block_map,
                              co_await snapshot_maps_.open_block_map(
                                  DiskId{version.record.id()}, version.head, version.sequence));
    info = make_snapshot_info(named.name, named.point, version, *block_map);
    // A gateway reopens the comparison by this name, perhaps after the deletion of an image.
    if (info.canonical_name == named.name)
      info.canonical_name += fmt::format("@{}", version.sequence);
    *state_name = info.canonical_name;
  }
  info.canonical_name = name.format();
  co_return info;
}

Task<Result<exports::AttachResult>> DiskServer::resume_snapshot(exports::AttachRequest request) {
  const Duration timeout = context_.options.operation_timeout;
  // A thread without a stream has no pin to reclaim, and cannot create a stream without etcd.
  std::shared_ptr<OwnedStream> holder;
  if (!context_.meta.lacks_etcd() || streams_.find_stream() != nullptr) {
    VARVE_CO_ASSIGN_OR_RETURN(holder, co_await streams_.wait_for_stream(timeout));
  }
  const DiskId disk_id = request.resumed_disk_id;
  Result<std::unique_ptr<HeadPins::Pin>> pin = nullptr;
  if (holder == nullptr || context_.meta.lacks_etcd()) {
    if (holder != nullptr)
      pin = pins_.reclaim_pin(disk_id, request.resumed_session_id, holder->get_id());
    if (*pin == nullptr) {
      // Only the thread that last served the attachment has its pin. A gateway bounds its
      // redirects.
      const size_t thread_count = context_.thread_assignment.get_thread_count();
      if (request.gateway_id == 0 || thread_count == 1)
        co_return absl::UnavailableError("this node cannot reach etcd");
      co_return exports::LocalOwner{
          static_cast<uint32_t>((context_.thread_index + 1) % thread_count)};
    }
  } else {
    pin = co_await retry_with_backoff(timeout, [&](bool) {
      return pins_.copy_pin(disk_id, request.resumed_session_id, holder->get_id(),
                            get_gateway_name(request));
    });
  }
  if (absl::IsNotFound(pin.status())) {  // The state may still be inside its retention window.
    Result<NamedVersion> version = co_await find_export(request.export_name);
    if (!absl::IsNotFound(version.status())) VARVE_CO_RETURN_IF_ERROR(version.status());
    // Only resumed_disk_id is authorized, so the error must not tell whether the name exists.
    if (!version.ok() || version->is_live_disk() ||
        DiskId{version->record.id()} != request.resumed_disk_id) {
      co_return pin.status();
    }
    co_return co_await attach_snapshot(*std::move(version), request.resumed_session_id,
                                       get_gateway_name(request), /*is_resumption=*/true);
  }
  VARVE_CO_RETURN_IF_ERROR(pin.status());
  const PinRecord& record = (*pin)->get_record();
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
  VARVE_CO_ASSIGN_OR_RETURN(history::DiskHead head,
                            co_await history::load_disk_head(history_, head_hash));
  VARVE_CO_ASSIGN_OR_RETURN(
      auto block_map, co_await snapshot_maps_.open_block_map(disk_id, std::move(head),
                                                             SequenceNumber{record.sequence()}));
  exports::ExportInfo info{.disk_id = request.resumed_disk_id,
                           .attachment_id = AttachmentId{get_value(request.resumed_session_id)},
                           .session_id = request.resumed_session_id,
                           .size_bytes = block_map->get_size_bytes(),
                           .is_read_only = true,
                           .canonical_name = std::move(request.export_name)};
  co_return open_snapshot_attachment(std::move(info), std::move(block_map), *std::move(pin),
                                     std::move(holder));
}

Task<Result<exports::ExportInfo>> DiskServer::describe_export(std::string export_name) {
  if (exports::ComparisonName::parse(export_name))
    co_return co_await describe_comparison(std::move(export_name));
  if (exports::AttachmentName::has_attachment(export_name)) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(export_name));
    export_name = format_qualified_name(name.disk_name, get_value(name.disk_id));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const NamedVersion named, co_await find_export(std::move(export_name)));
  if (std::holds_alternative<LatestPoint>(named.point)) co_return make_export_info(named.record);
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                            co_await resolve_version(named.record, named.point));
  VARVE_CO_ASSIGN_OR_RETURN(const auto block_map,
                            co_await snapshot_maps_.open_block_map(DiskId{version.record.id()},
                                                                   version.head, version.sequence));
  co_return make_snapshot_info(named.name, named.point, version, *block_map);
}

Task<Result<std::vector<std::string>>> DiskServer::list_exports() {
  return list_live_names(context_.meta);
}

Task<Result<OwnerResponse>> DiskServer::call_owner(OwnerRequest request) {
  co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                        [&](bool /*is_retry*/) { return try_call_owner(request); });
}

Task<Result<NodeId>> DiskServer::find_owner(DiskId disk_id) {
  if (DiskServer* delegate = ownership_delegate_) {
    co_return co_await run_on(delegate->context_.runtime, delegate->remote_tasks_,
                              [delegate, disk_id] { return delegate->find_owner(disk_id); });
  }
  VARVE_CO_ASSIGN_OR_RETURN(const DiskLocation location, co_await locator_.locate_disk({disk_id}));
  const auto* remote = std::get_if<exports::RemoteOwner>(&location);
  co_return remote != nullptr ? remote->node_id : context_.node_id;
}

Task<Result<OwnerResponse>> DiskServer::watch_owner(DiskId disk_id, NodeId owner_id) {
  while (true) {
    co_await sleep_for(5 * context_.options.owner_timeout);
    VARVE_CO_ASSIGN_OR_RETURN(const NodeId current_id, co_await find_owner(disk_id));
    if (current_id != owner_id)
      co_return make_error(StatusCode::kUnavailable, "node {} no longer owns the disk", owner_id);
  }
}

Task<Result<OwnerResponse>> DiskServer::wait_while_owned(DiskId disk_id, NodeId owner_id,
                                                         Task<Result<OwnerResponse>> call) {
  std::optional<Result<OwnerResponse>> response;
  std::optional<Result<OwnerResponse>> watch_error;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(call), response, is_done));
  tasks.spawn(store_result(watch_owner(disk_id, owner_id), watch_error, is_done));
  while (!response && !watch_error) co_await is_done.wait();
  co_return response ? *std::move(response) : *std::move(watch_error);
}

Task<Result<OwnerResponse>> DiskServer::try_call_owner(OwnerRequest request) {
  const DiskId disk_id{request.disk_id()};
  VARVE_CO_ASSIGN_OR_RETURN(const NodeId owner_id, co_await find_owner(disk_id));
  // A local owner is reached by RPC too, so that cancelling the caller never interrupts it.
  Task<Result<OwnerResponse>> call = send_owner_request(context_, owner_id, request);
  // Only a new owner gets the request again. A resent fold would wait for a later batch each time,
  // and so never end beside a heavy writer.
  Result<OwnerResponse> response =
      co_await (is_repeatable(request) ? wait_while_owned(disk_id, owner_id, std::move(call))
                                       : std::move(call));
  const Status& status = response.status();
  if (absl::IsAborted(status) || !(is_retryable_error(status) || absl::IsUnknown(status))) {
    co_return response;
  }
  if (is_repeatable(request)) co_return absl::UnavailableError(status.message());
  co_return make_error(StatusCode::kUnknown,
                       "the operation may or may not have been applied; check the disk's log: {}",
                       status);
}

Task<Result<ResolvedVersion>> DiskServer::resolve_version(DiskRecord record, DiskPoint point) {
  co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                        [&](bool) { return try_resolve_version(record, point); });
}

Task<Result<ResolvedVersion>> DiskServer::try_resolve_version(DiskRecord record, DiskPoint point) {
  if (const auto* snapshot = std::get_if<SnapshotPoint>(&point))
    co_return co_await resolve_snapshot(context_, std::move(record), snapshot->name);
  const WallTime start_time = context_.get_cluster_time().wall_time;
  // Without the fold, a clone or a restore would lack the writes that are only in the log.
  for (bool has_folded = !is_rule_enforced("disk.restore_folds_first");; has_folded = true) {
    VARVE_CO_ASSIGN_OR_RETURN(PublishedHead published,
                              co_await read_published_head(context_.meta, context_.store, record));
    record = std::move(published.record.value);
    VARVE_CO_ASSIGN_OR_RETURN(const auto ambiguous_intervals,
                              co_await read_ambiguous_intervals(context_.meta, record, point));
    ResolvedVersion version{.record = record, .head_hash = published.head_hash};
    VARVE_CO_ASSIGN_OR_RETURN(
        version.head,
        convert_missing_to_conflict(co_await history::load_disk_head(history_, version.head_hash)));
    if (has_folded || record.owner_stream_id() == 0 ||
        (is_point_folded(version.head, point) && ambiguous_intervals.empty())) {
      VARVE_CO_ASSIGN_OR_RETURN(version.sequence,
                                convert_missing_to_conflict(
                                    co_await resolve_point(context_, version, point, start_time)));
      VARVE_CO_RETURN_IF_ERROR(co_await check_time_is_unambiguous(
          history_, version.head, record.name(), ambiguous_intervals));
      co_return version;
    }
    OwnerRequest request = make_owner_request(DiskId{record.id()});
    request.mutable_fold();
    // A disk that was deleted meanwhile has been folded.
    const Status status = (co_await call_owner(std::move(request))).status();
    if (!absl::IsNotFound(status)) VARVE_CO_RETURN_IF_ERROR(status);
  }
}

Task<Result<PinnedVersion>> DiskServer::pin_version(DiskRecord record, DiskPoint point,
                                                    SessionId session_id,
                                                    std::string gateway_name) {
  const Duration timeout = context_.options.operation_timeout;
  co_return co_await retry_with_backoff(timeout, [&](bool) -> Task<Result<PinnedVersion>> {
    PinnedVersion pinned;
    VARVE_CO_ASSIGN_OR_RETURN(pinned.holder, co_await streams_.wait_for_stream(timeout));
    VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context_.meta));
    VARVE_CO_ASSIGN_OR_RETURN(pinned.version, co_await resolve_version(record, point));
    point = pinned.version.get_fixed_point();
    PinRecord pin;
    pin.set_head(serialize_hash(pinned.version.head_hash));
    pin.set_stream_id(get_value(pinned.holder->get_id()));
    pin.set_session_id(get_value(session_id));
    pin.set_gateway_name(gateway_name);
    pin.set_disk_id(record.id());
    pin.set_sequence(get_value(pinned.version.sequence));
    VARVE_CO_ASSIGN_OR_RETURN(pinned.pin, co_await pins_.create_pin(std::move(pin), gc_epoch));
    co_return pinned;
  });
}

ProbeResponse DiskServer::handle_probe(const ProbeRequest& request) {
  ProbeResponse response;
  const std::shared_ptr<OwnedStream> stream = streams_.find_stream();
  if (stream == nullptr || !stream->get_state().writes_stream(StreamId{request.stream_id()}))
    return response;
  response.set_is_stream_alive(true);
  response.set_stall_ns(stream->get_state().writer->get_failure_duration().count());
  response.set_lacks_etcd(context_.meta.lacks_etcd());
  // A disk that was never attached here was just moved here, and its client is on the way.
  const std::shared_ptr<OwnedDisk> disk = stream->find_disk(DiskId{request.disk_id()});
  response.set_is_disk_idle(
      disk && disk->attachments.empty() &&
      (disk->attachments.has_allocated_id() ||
       disk->attachments.get_idle_duration(context_.runtime.get_monotonic_time()) >
           5 * context_.options.owner_timeout));
  return response;
}

Task<Result<std::variant<OwnerResponse, exports::LocalOwner>>> DiskServer::serve_owner_request(
    OwnerRequest request) {
  const Result<DiskLocation> location = co_await locator_.locate_disk({DiskId{request.disk_id()}});
  if (is_retryable_error(location.status()))
    co_return absl::AbortedError(location.status().message());
  VARVE_CO_RETURN_IF_ERROR(location.status());
  if (const auto* thread = std::get_if<exports::LocalOwner>(&*location)) co_return *thread;
  const auto* local = std::get_if<LocalDisk>(&*location);
  if (local == nullptr) co_return absl::AbortedError("another node owns the disk");

  const bool begins_hold = request.has_hold();
  Result<OwnerResponse> response = co_await perform_owner_request(*local, std::move(request));
  if (begins_hold && response.ok()) holds_.watch_disk(*local);
  // The caller cannot tell these codes from a failed connection, after which it knows nothing.
  if (is_retryable_error(response.status()))
    co_return absl::AbortedError(response.status().message());
  if (response.ok() && local->stream->get_fold_pipeline().has_active_requested_fold())
    response->set_has_active_requested_fold(true);
  co_return response;
}

Task<Status> DiskServer::mark_stream(MarkRequest request) {
  const std::shared_ptr<OwnedStream> stream = streams_.find_stream();
  if (stream == nullptr || stream->get_id() != StreamId{request.stream_id()}) {
    co_return absl::UnavailableError("its former stream has not been taken over yet");
  }
  co_return co_await mark_own_unfolded_blocks(stream->get_state(), GcEpoch{request.gc_epoch()});
}

Task<Status> DiskServer::fold_and_maintain(MaintenanceRequest request) {
  const std::shared_ptr<OwnedStream> stream = streams_.find_stream();
  if (stream == nullptr) co_return Status();
  const auto live_image_ids = std::make_shared<std::set<uint64_t>>(request.live_image_ids().begin(),
                                                                   request.live_image_ids().end());
  for (const auto& [disk_id, disk] : stream->get_state().disks) {
    disk->set_live_image_ids(live_image_ids);
  }
  FoldPipeline& pipeline = stream->get_fold_pipeline();
  const MonotonicTime deadline = context_.get_deadline(context_.options.operation_timeout);
  VARVE_CO_RETURN_IF_ERROR(co_await pipeline.wait_for_fold(deadline, Priority::fold));
  // Only a merge drops what an idle disk has trimmed. A longer one is left to the next cycle.
  constexpr Duration merge_timeout = 1s;
  if (!co_await pipeline.get_merger().wait_for_idle_disks(context_.get_deadline(merge_timeout))) {
    co_return Status();
  }
  co_return co_await pipeline.wait_for_fold(deadline, Priority::fold);
}

Task<DiskServerStatus> DiskServer::get_status() const {
  DiskServerStatus status;
  if (const auto stream = streams_.find_stream()) {
    status.has_degraded_entries = co_await has_unconfirmed_references(stream->get_state());
    stream->add_to_status(status);
  }
  acquirer_.add_to_status(status);
  co_return status;
}

}  // namespace varve::disk
