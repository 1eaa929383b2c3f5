#include "disk/ownership/disk_locator.h"

#include "disk/catalog/retry.h"

namespace varve::disk {

Task<Result<DiskLocation>> DiskLocator::locate_disk(LocateRequest request) {
  co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool is_retry) {
    return try_locate_disk(request, is_retry ? ReadMode::current : ReadMode::hint);
  });
}

Task<Result<DiskLocation>> DiskLocator::try_locate_disk(LocateRequest& request,
                                                        ReadMode read_mode) {
  if (const auto stream = streams_.find_stream(); stream && stream->find_disk(request.disk_id)) {
    // Without a confirmation the disk may have a new owner already, which the record then shows.
    const bool is_confirmed = co_await stream->confirm_ownership();
    const std::shared_ptr<OwnedDisk> disk = stream->find_disk(request.disk_id);
    if (is_confirmed && disk != nullptr) co_return LocalDisk{stream, disk};
  } else if (request.is_resumption) {
    // A restarted gateway knows the node of each disk, but not the thread. A thread corrects its
    // outdated report before it redirects a client, so two threads cannot name each other.
    ThreadAssignment& threads = context_.thread_assignment;
    if (const std::optional<uint32_t> thread_index = threads.find_owning_thread(request.disk_id)) {
      if (*thread_index != context_.thread_index) co_return exports::LocalOwner{*thread_index};
      threads.report_missing_disk(*thread_index, request.disk_id);
    }
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk record,
      co_await read_record<DiskRecord>(context_.meta, get_disk_key(request.disk_id), read_mode));
  // A deleted disk has an owner while the store lacks the space to fold its entries.
  if (!record.exists() || (record.value.is_deleted() && record.value.owner_stream_id() == 0) ||
      record.value.is_image()) {
    co_return make_error(read_mode == ReadMode::hint ? StatusCode::kAborted : StatusCode::kNotFound,
                         "the disk has been deleted");
  }

  if (record.value.owner_stream_id() != 0 && !record.value.is_handed_over()) {
    VARVE_CO_ASSIGN_OR_RETURN(auto location,
                              co_await check_owner(request, record.value, read_mode));
    if (location) co_return std::move(*location);
  } else if (const NodeId next_node_id{record.value.next_node_id()};
             next_node_id != NodeId{} && next_node_id != context_.node_id &&
             co_await is_node_reachable(next_node_id)) {
    co_return co_await describe_remote_owner(next_node_id);
  }
  co_return co_await acquire_disk(request, std::move(record));
}

Task<Result<std::optional<DiskLocation>>> DiskLocator::check_owner(LocateRequest& request,
                                                                   const DiskRecord& record,
                                                                   ReadMode read_mode) {
  const StreamId stream_id{record.owner_stream_id()};
  if (acquirer_.is_recovering(stream_id)) co_return std::nullopt;
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                            co_await read_record<log::StreamRecord>(
                                context_.meta, log::get_stream_key(stream_id), read_mode));
  if (!stream.exists()) co_return absl::AbortedError("the owner has changed");
  if (stream.value.is_fenced()) co_return std::nullopt;

  const Duration owner_timeout = context_.options.owner_timeout;
  const NodeId node_id{stream.value.node_id()};
  // The acquirer must check the owner itself, so a check here would double the stall.
  if (request.is_resumption && node_id != context_.node_id) {
    if (auto acquirer = co_await find_other_acquirer(request, record)) co_return acquirer;
    streams_.start();
    if (request.owner_unresponsive_duration > 0s) acquirer_.prefetch_history(record, stream.value);
  }
  Task<OwnerState> check = request.is_resumption
                               ? checker_.check_suspected_owner(stream_id, stream.value,
                                                                request.owner_unresponsive_duration)
                               : checker_.check_owner(stream_id, stream.value, request.disk_id);
  const OwnerState state = co_await check;
  if (state == OwnerState::stream_ended) co_return std::nullopt;
  if (state == OwnerState::unreachable || state == OwnerState::unresponsive) {
    // A node that cannot reach the log itself would fence the owner needlessly.
    const std::shared_ptr<OwnedStream> own_stream = streams_.find_stream();
    if (own_stream && own_stream->has_lease() && own_stream->get_id() != stream_id) {
      if (state == OwnerState::unresponsive) context_.health.record_takeover(node_id);
      co_return std::nullopt;
    }
    VARVE_CO_RETURN_IF_ERROR((co_await streams_.wait_for_stream(owner_timeout)).status());
    request.owner_unresponsive_duration = {};
    co_return absl::AbortedError("the owner makes no progress");
  }

  if (node_id == context_.node_id) {
    if (stream.value.thread_index() == context_.thread_index) {
      co_return absl::AbortedError("the disk is being acquired or released");
    }
    co_return exports::LocalOwner{stream.value.thread_index()};
  }
  if (state == OwnerState::alive_with_idle_disk && std::exchange(request.takes_idle_disk, false)) {
    OwnerRequest release = make_owner_request(request.disk_id);
    release.mutable_release()->set_condition(OwnerRequest::Release::NOTHING_ATTACHED);
    const Result<OwnerResponse> response = co_await call_server_node<OwnerResponse>(
        context_, node_id, owner_request_method, release, 2 * owner_timeout);
    co_return make_error(StatusCode::kAborted, "asked the owner to release: {}", response.status());
  }
  VARVE_CO_ASSIGN_OR_RETURN(DiskLocation location, co_await describe_remote_owner(node_id));
  co_return location;
}

Task<std::optional<DiskLocation>> DiskLocator::find_other_acquirer(const LocateRequest& request,
                                                                   const DiskRecord& record) {
  const bool is_destination = NodeId{record.next_node_id()} == context_.node_id;
  if (request.is_resumable && !is_destination && context_.health.is_slow(context_.node_id)) {
    for (const NodeId node_id : list_successors(context_, context_.node_id)) {
      if (!co_await is_node_reachable(node_id)) continue;
      if (const auto successor = co_await describe_remote_owner(node_id); successor.ok())
        co_return *successor;
    }
  }
  const ThreadAssignment& threads = context_.thread_assignment;
  const uint32_t thread_index = request.is_resumption
                                    ? threads.choose_thread_for_takeover(request.disk_id)
                                    : threads.choose_thread(request.disk_id, request.gateway_id);
  if (thread_index == context_.thread_index) co_return std::nullopt;
  co_return exports::LocalOwner{thread_index};
}

Task<Result<DiskLocation>> DiskLocator::acquire_disk(const LocateRequest& request,
                                                     VersionedDisk record) {
  const DiskId disk_id = request.disk_id;
  if (auto acquirer = co_await find_other_acquirer(request, record.value)) co_return *acquirer;
  VARVE_CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedStream> stream,
                            co_await streams_.wait_for_stream(context_.options.owner_timeout));
  if (stream->get_id() == StreamId{record.value.owner_stream_id()} &&
      !record.value.is_handed_over()) {
    co_return absl::AbortedError("the disk is being acquired or released");
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const NodeId node_id,
      co_await acquirer_.acquire_disk(stream, std::move(record), request.is_resumption));
  if (node_id != context_.node_id) co_return co_await describe_remote_owner(node_id);
  context_.thread_assignment.report_disk_count(context_.thread_index,
                                               stream->get_state().disks.size());
  const std::shared_ptr<OwnedDisk> disk = stream->find_disk(disk_id);
  if (disk == nullptr) co_return absl::AbortedError("the owner has changed");
  co_return LocalDisk{stream, disk};
}

Task<Result<DiskLocation>> DiskLocator::describe_remote_owner(NodeId node_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::NodeRecord node,
                            co_await find_server_node(context_, node_id));
  co_return exports::RemoteOwner{node_id, node.nbd_address()};
}

Task<bool> DiskLocator::is_node_reachable(NodeId node_id) {
  const Result<ProbeResponse> response = co_await call_server_node<ProbeResponse>(
      context_, node_id, probe_method, ProbeRequest(), context_.options.owner_timeout);
  co_return response.ok();
}

}  // namespace varve::disk
