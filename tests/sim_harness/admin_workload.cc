#include "sim_harness/admin_workload.h"

#include <spdlog/spdlog.h>

#include "sim_harness/atomic_workload.h"
#include "sim_harness/disk_audit.h"
#include "sim_harness/io_workload.h"

namespace varve {
namespace {

constexpr size_t max_live_disk_count = 5;

checker::Outcome classify_outcome(const Status& status) {
  if (status.ok()) return checker::Outcome::acknowledged;
  const bool is_refused = absl::IsOutOfRange(status) || absl::IsInvalidArgument(status) ||
                          absl::IsFailedPrecondition(status);
  return is_refused ? checker::Outcome::refused : checker::Outcome::unknown;
}

// One operation on one disk, which no other administrative change affects meanwhile.
class AdminOperation {
 public:
  AdminOperation(WorkloadState& state, TrackedDisk& disk)
      : state_(state), cluster_(state.cluster), random_(state.random), disk_(disk) {}

  Task<Status> run() {
    using Step = Task<Status> (AdminOperation::*)();
    VARVE_CO_ASSIGN_OR_RETURN(details_, co_await describe_disk(state_, disk_));
    if (disk_.is_retired) {
      details_.set_last_sequence(std::min(details_.last_sequence(), disk_.get_audited_sequence()));
      if (details_.oldest_sequence() > details_.last_sequence()) co_return Status();
    }
    std::vector<Step> steps{&AdminOperation::read_state, &AdminOperation::read_state};
    if (count_live_disks() < max_live_disk_count) steps.push_back(&AdminOperation::clone);
    if (!disk_.is_retired && count_live_disks() > 2) steps.push_back(&AdminOperation::remove);
    if (!disk_.is_retired && !disk_.is_image) {
      steps.insert(steps.end(),
                   {&AdminOperation::restore, &AdminOperation::replay, &AdminOperation::resize,
                    &AdminOperation::move, &AdminOperation::resolve_time,
                    &AdminOperation::shorten_retention, &AdminOperation::restore_several,
                    &AdminOperation::snapshot_several, &AdminOperation::use_snapshot});
    }
    co_return co_await (this->*random_.draw_element(steps))();
  }

 private:
  size_t count_live_disks() const {
    return std::ranges::count(state_.disks, false, &TrackedDisk::is_retired);
  }

  uint64_t draw_sequence() {
    const uint64_t oldest = details_.oldest_sequence();
    const uint64_t last = details_.last_sequence();
    return random_.draw_one_of({oldest, last, random_.draw_between(oldest, last)});
  }

  void set_version(admin::Version& version, uint64_t sequence) const {
    version.set_name(disk_.get_name());
    version.mutable_point()->set_sequence(sequence);
  }

  Task<Status> apply_and_record(admin::Change change, checker::AdminChange record) {
    record.invoke_time = state_.get_time();
    disk_.request_times.insert(disk_.request_times.end(), record.entry_count, record.invoke_time);
    const size_t record_index = disk_.observations.admin_changes.size();
    disk_.observations.admin_changes.push_back(std::move(record));
    const Status status = co_await cluster_.apply_change(std::move(change));
    disk_.observations.admin_changes[record_index].outcome = classify_outcome(status);
    disk_.observations.admin_changes[record_index].complete_time = state_.get_time();
    co_return status;
  }

  Task<Status> apply_fencing_change(admin::Change change, checker::AdminChange record) {
    ++disk_.fence_count;
    const Status status = co_await apply_and_record(std::move(change), std::move(record));
    ++disk_.fence_count;
    disk_.may_have_pending_fence |= classify_outcome(status) == checker::Outcome::unknown;
    co_return status;
  }

  Task<Status> read_state() {
    const Duration delay = random_.draw_bool(0.2) ? random_.draw_duration({0s, 4s}) : 0s;
    return read_past_state(state_, disk_, {.sequence = SequenceNumber{draw_sequence()}}, delay);
  }

  Task<Status> clone() {
    admin::NewDisk clone;
    set_version(*clone.mutable_version(), draw_sequence());
    if (disk_.is_image) clone.mutable_version()->clear_point();
    clone.set_retention_ns(disk_.retention.count());
    clone.set_is_image(random_.draw_bool(0.2));
    clone.set_is_shared(!clone.is_image() && random_.draw_bool(0.15));
    VARVE_CO_ASSIGN_OR_RETURN(TrackedDisk * created, co_await create_tracked_disk(state_, clone));
    start_disk_clients(state_, *created);
    co_return co_await read_origin_state(state_, disk_, *created);
  }

  Task<Status> remove() {
    disk_.clients.cancel_all();
    const Status status = co_await audit_log(state_, disk_);
    if (!status.ok() || count_live_disks() <= 2) {
      start_disk_clients(state_, disk_);
      co_return status;
    }
    disk_.is_retired = true;
    if (!disk_.is_image) expect_retention(UINT64_MAX, disk_.retention);
    admin::Change change;
    change.mutable_delete_disks()->add_names(disk_.get_name());
    change.mutable_delete_disks()->set_is_image(disk_.is_image);
    change.mutable_delete_disks()->set_is_forced(true);
    VARVE_CO_RETURN_IF_ERROR(co_await cluster_.apply_change(change));
    if (!disk_.is_image && random_.draw_bool(0.7)) co_return Status();
    disk_.retained_states.clear();
    disk_.is_image ? change.set_purge_image(disk_.get_name())
                   : change.set_purge_disk(disk_.get_name());
    co_return co_await cluster_.apply_change(change);
  }

  // The slack covers the drift of the clocks.
  void expect_retention(uint64_t sequence, Duration retention) {
    disk_.retained_states.push_back({sequence, state_.get_time() + retention * 99 / 100});
  }

  Task<Status> set_retention(Duration retention) {
    admin::Change change;
    change.mutable_change_settings()->set_name(disk_.get_name());
    change.mutable_change_settings()->set_retention_ns(retention.count());
    const Status status = co_await cluster_.apply_change(change);
    disk_.may_have_pending_retention |= classify_outcome(status) == checker::Outcome::unknown;
    co_return status;
  }

  // The disk is idle under a longer retention, and is then overwritten or deleted under its own.
  Task<Status> shorten_retention() {
    if (disk_.may_have_pending_retention) co_return Status();
    disk_.clients.cancel_all();
    const Status status = co_await extend_retention_briefly();
    start_disk_clients(state_, disk_);
    if (!status.ok() || random_.draw_bool(0.7)) co_return status;
    co_return co_await remove();
  }

  Task<Status> extend_retention_briefly() {
    const Duration retention = disk_.retention + random_.draw_duration({2s, 8s});
    VARVE_CO_RETURN_IF_ERROR(co_await set_retention(retention));
    co_await sleep_for(random_.draw_duration({0s, 2s}));
    const Duration start_time = state_.get_time();
    VARVE_CO_ASSIGN_OR_RETURN(details_, co_await describe_disk(state_, disk_));
    expect_retention(details_.last_sequence(), retention - (state_.get_time() - start_time));
    co_return co_await set_retention(disk_.retention);
  }

  Task<Status> restore() {
    const uint64_t sequence = draw_sequence();
    admin::Change change;
    set_version(*change.mutable_restore_in_place()->mutable_version(), sequence);
    change.mutable_restore_in_place()->set_is_forced(random_.draw_bool(0.8));
    return apply_fencing_change(change, {.kind = checker::AdminChange::Kind::restore,
                                         .source = {disk_.get_name(), SequenceNumber{sequence}}});
  }

  Task<Status> restore_several() { return restore_several_disks(state_, disk_); }
  Task<Status> snapshot_several() { return snapshot_several_disks(state_, disk_); }
  Task<Status> use_snapshot() { return read_or_delete_snapshot(state_, disk_); }

  // The checker resolves a replay from the source's log, so the source is an older disk.
  Task<Status> replay() {
    TrackedDisk& source = random_.draw_element(state_.disks);
    for (const TrackedDisk& disk : state_.disks) {
      if (&disk == &disk_) co_return Status();
      if (&disk == &source) break;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await describe_disk(state_, source));
    const uint64_t end = std::min(details.last_sequence(), source.get_audited_sequence());
    if (details.oldest_sequence() >= end) co_return Status();
    const uint64_t oldest = details.oldest_sequence() + 1;
    const uint64_t first = random_.draw_one_of({oldest, random_.draw_between(oldest, end)});
    const uint64_t last = std::min(end, first + random_.draw_below(20));
    admin::Change change;
    admin::Range& range = *change.mutable_replay()->mutable_source();
    range.set_name(source.get_name());
    range.mutable_first()->set_sequence(first);
    range.mutable_last()->set_sequence(last);
    change.mutable_replay()->set_target_name(disk_.get_name());
    change.mutable_replay()->set_is_forced(random_.draw_bool(0.9));
    co_return co_await apply_fencing_change(change,
                                            {.kind = checker::AdminChange::Kind::replay,
                                             .source = {source.get_name(), SequenceNumber{first}},
                                             .entry_count = last - first + 1});
  }

  Task<Status> resize() {
    admin::Change change;
    change.mutable_resize()->set_name(disk_.get_name());
    change.mutable_resize()->set_size_bytes(details_.disk().size_bytes() +
                                            random_.draw_between(1, 4 * block_size));
    return apply_and_record(change, {.kind = checker::AdminChange::Kind::resize});
  }

  Task<Status> move() {
    admin::Change change;
    change.mutable_move()->set_name(disk_.get_name());
    change.mutable_move()->set_node_id(cluster_.get_node_id(cluster_.draw_host()));
    return cluster_.apply_change(change);
  }

  Task<Status> resolve_time() {
    if (disk_.log_timestamps.empty()) co_return Status();
    const int64_t time_ns = random_.draw_element(disk_.log_timestamps);
    const auto index =
        std::ranges::upper_bound(disk_.log_timestamps, time_ns) - disk_.log_timestamps.begin();
    const std::vector<checker::LoggedEntry>& log = disk_.observations.log;
    const SequenceNumber expected = log[index - 1].sequence;
    if (index == std::ssize(log) || log[index].sequence != get_next(expected)) co_return Status();
    admin::Query query;
    query.mutable_resolve_version()->set_name(disk_.get_name());
    query.mutable_resolve_version()->mutable_point()->set_time_ns(time_ns);
    VARVE_CO_ASSIGN_OR_RETURN(const auto reply,
                              co_await state_.cluster.get_admin().run_query(query));
    if (reply.sequence() == get_value(expected)) co_return Status();
    co_return make_error(StatusCode::kDataLoss, "time_ns={} resolves to sequence={}, expected={}",
                         time_ns, reply.sequence(), expected);
  }

  WorkloadState& state_;
  NodeCluster& cluster_;
  simulator::Random& random_;
  TrackedDisk& disk_;
  admin::DiskDetails details_;
};

}  // namespace

Task<Result<TrackedDisk*>> create_tracked_disk(WorkloadState& state, admin::NewDisk disk) {
  disk.set_name(fmt::format("disk{}", state.next_disk_number++));
  // Without the log, the checker cannot find the order of many concurrent writes.
  if (disk.is_shared()) disk.set_retention_ns(long_retention.count());
  admin::Change change;
  *change.mutable_create_disks()->add_disks() = disk;
  VARVE_CO_RETURN_IF_ERROR(co_await state.cluster.apply_change(change));
  TrackedDisk& tracked = state.disks.emplace_back();
  tracked.observations.name = disk.name();
  tracked.observations.is_shared = disk.is_shared();
  if (disk.has_version()) {
    tracked.observations.origin = {disk.version().name(),
                                   SequenceNumber{disk.version().point().sequence()}};
  }
  tracked.retention = Duration(disk.retention_ns());
  tracked.is_image = disk.is_image();
  co_return &tracked;
}

Task<> run_admin_workload(WorkloadState& state, const bool& is_stopping) {
  const auto max_interval = state.random.draw_one_of<Duration>({300ms, 1s, 4s});
  while (true) {
    co_await sleep_for(state.random.draw_duration({0s, max_interval}));
    if (is_stopping) co_return;
    TrackedDisk& disk = state.random.draw_element(state.disks);
    if (std::exchange(disk.is_changing, true)) continue;
    AdminOperation operation(state, disk);
    const Status status = co_await operation.run();
    disk.is_changing = false;
    if (!status.ok()) spdlog::debug("operation failed: disk={} error={}", disk.get_name(), status);
    if (absl::IsDataLoss(status) || absl::IsInternal(status)) {
      state.report_failure(status, "an operation on disk=" + disk.get_name());
    }
  }
}

}  // namespace varve
