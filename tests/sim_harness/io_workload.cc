#include "sim_harness/io_workload.h"

#include <absl/strings/match.h>

#include "runtime/combinators.h"
#include "sim_harness/client_session.h"

namespace varve {
namespace {

Task<> run_session(WorkloadState& state, TrackedDisk& disk, std::shared_ptr<ClientSession> session,
                   TrafficProfile profile, std::optional<uint64_t> gateway_fence_count,
                   Future<bool> has_ended) {
  const size_t request_count = state.random.draw_one_of({5, 50, 200, 1000});
  const Status status = co_await session->send_requests(profile, request_count);
  // The gateway hides every failure other than a fence and a full cluster.
  if (!status.ok() && !absl::IsResourceExhausted(status) && !disk.is_changing &&
      !disk.may_have_pending_fence && gateway_fence_count == disk.fence_count) {
    state.report_failure(status, "the gateway failed a client of disk=" + disk.get_name());
  }
  has_ended.set_value(true);
}

Task<> run_client(WorkloadState& state, TrackedDisk& disk, bool is_reader) {
  simulator::Random& random = state.random;
  TaskGroup sessions;
  while (true) {
    co_await sleep_for(random.draw_bool(0.1) ? 3s : random.draw_duration({1ms, 200ms}));
    const bool uses_gateway = random.draw_bool(0.5);
    if (!is_reader && !disk.observations.is_shared) ++disk.fence_count;
    const auto gateway_fence_count = uses_gateway ? std::optional(disk.fence_count) : std::nullopt;
    auto opened = co_await run_with_timeout(
        random.draw_duration({500ms, 5s}),
        ClientSession::open(state, disk, state.cluster.draw_nbd_address(uses_gateway)));
    if (!opened.ok()) continue;
    const std::shared_ptr<ClientSession> session = *std::move(opened);
    TrafficProfile profile = TrafficProfile::draw(random);
    if (is_reader) profile.read_ratio = 1;
    const Future<bool> has_ended;
    sessions.spawn(run_session(state, disk, session, profile,
                               is_reader ? std::nullopt : gateway_fence_count, has_ended));
    const Duration stall_timeout = uses_gateway ? 1h : random.draw_duration({100ms, 2s});
    // As in a live migration, the next connection sometimes opens while this one is in use.
    const Duration overlap_time =
        state.get_time() + (random.draw_bool(0.15) && sessions.size() < 3 ? 500ms : 1h);
    while (!has_ended.is_ready() && session->get_stall_duration() < stall_timeout &&
           state.get_time() < overlap_time) {
      co_await sleep_for(50ms);
    }
  }
}

}  // namespace

void start_disk_clients(WorkloadState& state, TrackedDisk& disk) {
  if (!disk.is_image) disk.clients.spawn(run_client(state, disk, false));
  if (disk.observations.is_shared) disk.clients.spawn(run_client(state, disk, false));
  if (disk.is_image || state.random.draw_bool(0.5))
    disk.clients.spawn(run_client(state, disk, true));
}

Task<Status> exercise_disk(WorkloadState& state, TrackedDisk& disk) {
  Status direct_status;
  for (const bool uses_gateway : {false, true}) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto session,
        co_await ClientSession::open(state, disk, state.cluster.draw_nbd_address(uses_gateway)));
    VARVE_CO_RETURN_IF_ERROR(co_await session->read_whole_disk());
    if (disk.is_image) continue;
    const Status status = co_await session->send_requests({}, 2);
    // This refusal prescribes a write through the gateway, after which a retry must succeed.
    const bool may_be_fenced_writer =
        !uses_gateway && disk.fence_count > 0 &&
        absl::StrContains(status.message(), "may be that of a writer that a restore");
    if (!may_be_fenced_writer) VARVE_CO_RETURN_IF_ERROR(status);
    direct_status.Update(status);
  }
  co_return direct_status;
}

}  // namespace varve
