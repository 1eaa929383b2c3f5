#include "sim_harness/atomic_workload.h"

#include "disk/catalog/operation_records.h"
#include "sim_harness/disk_audit.h"

namespace varve {
namespace {

constexpr size_t max_member_count = 3;
constexpr size_t max_snapshot_count = 3;

// Keeps other administrators from the disks for its lifetime.
class MemberSelection {
 public:
  MemberSelection(WorkloadState& state, TrackedDisk& first) : disks_{&first} {
    for (TrackedDisk& disk : state.disks) {
      if (disk.is_changing || disk.is_retired || disk.is_image) continue;
      if (disks_.size() == max_member_count || state.random.draw_bool(0.25)) continue;
      disk.is_changing = true;
      disks_.push_back(&disk);
    }
  }
  MemberSelection(const MemberSelection&) = delete;
  ~MemberSelection() {
    for (TrackedDisk* disk : std::span(disks_).subspan(1)) disk->is_changing = false;
  }

  const std::vector<TrackedDisk*>& get_disks() const { return disks_; }

 private:
  std::vector<TrackedDisk*> disks_;
};

// Sets the point of member, and returns its sequence.
Task<Result<uint64_t>> draw_point(WorkloadState& state, TrackedDisk& disk,
                                  disk::RestoreMember& member) {
  member.set_source_name(disk.get_name());
  if (!disk.snapshots.empty() && state.random.draw_bool(0.5)) {
    const TrackedSnapshot& snapshot = state.random.draw_element(disk.snapshots);
    member.set_snapshot(snapshot.name);
    co_return snapshot.sequence;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await describe_disk(state, disk));
  member.set_sequence(
      state.random.draw_between(details.oldest_sequence(), details.last_sequence()));
  co_return member.sequence();
}

Task<> cancel_after_delay(WorkloadState& state, std::string id, Duration delay) {
  co_await sleep_for(delay);
  admin::Change change;
  change.set_cancel_operation(std::move(id));
  (co_await state.cluster.apply_change(std::move(change))).IgnoreError();
}

// Repeats the request through any faults, and returns whether the operation has committed.
Task<bool> run_until_decided(WorkloadState& state, admin::Change change) {
  const std::string& id = change.run_operation().operation_id();
  TaskGroup cancellation;
  if (state.random.draw_bool(0.2))
    cancellation.spawn(cancel_after_delay(state, id, state.random.draw_duration({0s, 200ms})));
  admin::Query query;
  query.set_read_operation(id);
  for (;; co_await sleep_for(100ms)) {
    const Status status = co_await state.cluster.apply_change(change);
    if (status.ok()) co_return true;
    const auto response = co_await state.cluster.get_admin().run_query(query);
    if (response.ok() && disk::is_decided(response->operation().record()))
      co_return response->operation().record().state() == disk::OperationRecord::COMMITTED;
  }
}

Task<Status> change_group(WorkloadState& state, admin::ChangeGroup::Action action, std::string name,
                          std::vector<TrackedDisk*> disks) {
  admin::Change change;
  admin::ChangeGroup& request = *change.mutable_change_group();
  request.set_action(action);
  request.set_name(std::move(name));
  for (const TrackedDisk* disk : disks) request.add_disk_names(disk->get_name());
  co_return co_await state.cluster.apply_change(std::move(change));
}

Task<Status> snapshot_group(WorkloadState& state, std::string name,
                            const std::vector<TrackedDisk*>& disks) {
  admin::Change change;
  change.mutable_create_snapshot()->set_group_name(name);
  change.mutable_create_snapshot()->set_name(name);
  VARVE_CO_ASSIGN_OR_RETURN(const admin::ChangeResponse response,
                            co_await state.cluster.get_admin().apply_change(std::move(change)));
  for (const disk::SnapshotRecord& snapshot : response.snapshots()) {
    TrackedDisk* disk = *std::ranges::find(disks, snapshot.disk_name(), &TrackedDisk::get_name);
    disk->snapshots.push_back({name, snapshot.sequence()});
  }
  co_return Status();
}

}  // namespace

Task<Status> restore_several_disks(WorkloadState& state, TrackedDisk& disk) {
  const MemberSelection members(state, disk);
  admin::Change change;
  change.mutable_run_operation()->set_operation_id(
      fmt::format("operation{}", state.next_name_number++));
  disk::OperationRequest& request = *change.mutable_run_operation()->mutable_request();
  request.set_is_forced(state.random.draw_bool(0.85));
  std::vector<checker::AdminChange> records;
  for (TrackedDisk* member : members.get_disks()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const uint64_t sequence,
        co_await draw_point(state, *member, *request.mutable_restore_list()->add_members()));
    records.push_back({.source = {member->get_name(), SequenceNumber{sequence}}});
  }
  for (size_t index = 0; TrackedDisk * member : members.get_disks()) {
    records[index].invoke_time = state.get_time();
    member->request_times.push_back(state.get_time());
    member->observations.admin_changes.push_back(records[index++]);
  }
  const bool is_committed = co_await run_until_decided(state, std::move(change));
  for (TrackedDisk* member : members.get_disks()) {
    checker::AdminChange& record = member->observations.admin_changes.back();
    record.outcome = is_committed ? checker::Outcome::acknowledged : checker::Outcome::refused;
    record.complete_time = state.get_time();
    // After an abort, the failure of a gateway's client is still reported.
    if (is_committed) ++member->fence_count;
  }
  co_return Status();
}

Task<Status> snapshot_several_disks(WorkloadState& state, TrackedDisk& disk) {
  if (disk.snapshots.size() >= max_snapshot_count) co_return Status();
  const MemberSelection members(state, disk);
  const std::string name = fmt::format("group{}", state.next_name_number++);
  Status status =
      co_await change_group(state, admin::ChangeGroup::CREATE, name, members.get_disks());
  if (status.ok()) status = co_await snapshot_group(state, name, members.get_disks());
  status.Update(co_await change_group(state, admin::ChangeGroup::DELETE, name, {}));
  co_return status;
}

Task<Status> read_or_delete_snapshot(WorkloadState& state, TrackedDisk& disk) {
  if (disk.snapshots.empty()) co_return Status();
  const size_t index = state.random.draw_below(disk.snapshots.size());
  VARVE_CO_RETURN_IF_ERROR(co_await read_snapshot(state, disk, disk.snapshots[index]));
  if (state.random.draw_bool(0.7)) co_return Status();
  admin::Change change;
  change.mutable_delete_snapshot()->set_disk_name(disk.get_name());
  change.mutable_delete_snapshot()->set_name(disk.snapshots[index].name);
  disk.snapshots.erase(disk.snapshots.begin() + static_cast<ptrdiff_t>(index));
  co_return co_await state.cluster.apply_change(std::move(change));
}

}  // namespace varve
