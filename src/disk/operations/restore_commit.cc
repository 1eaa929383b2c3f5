#include "disk/operations/restore_commit.h"

#include "base/safety_rule.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/restore_change.h"
#include "disk/catalog/retention_holds.h"
#include "disk/catalog/retry.h"
#include "disk/operations/member_holds.h"
#include "history/history_queries.h"
#include "meta/time/change_time.h"
#include "meta/time/clock_errors.h"

namespace varve::disk {
namespace {

class RestoreCommit {
 public:
  RestoreCommit(OperationExecution& execution, std::vector<Intent> intents)
      : execution_(execution), intents_(std::move(intents)), held_disks_(intents_.size()) {}

  Task<Status> hold_and_commit(bool is_forced) {
    VARVE_CO_ASSIGN_OR_RETURN(
        expiry_state_, co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
          return read_expiry_state(context_.meta, execution_.get_guard().revision);
        }));
    MemberHolds holds(execution_.get_server(), execution_.get_id(), execution_.get_record());
    VARVE_CO_RETURN_IF_ERROR(
        co_await execution_.visit_members(intents_.size(), [&](size_t index) -> Task<Status> {
          VARVE_CO_RETURN_IF_ERROR(co_await holds.hold_member(index, intents_[index], is_forced,
                                                              execution_.get_guard()));
          if (intents_[index].is_creation()) co_return Status();
          co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                                [&](bool) { return read_last_entry(index); });
        }));
    VARVE_CO_RETURN_IF_ERROR(execution_.check_members());
    if (!std::ranges::all_of(intents_, &Intent::is_creation)) {
      VARVE_CO_RETURN_IF_ERROR(co_await issue_timestamp());
      VARVE_CO_RETURN_IF_ERROR(co_await execution_.publish_intents(
          intents_, std::bind_front(&RestoreCommit::build_head, this)));
    }
    co_return co_await commit();
  }

 private:
  struct HeldDisk {
    DiskRecord record;
    SequenceNumber last_sequence{};
    WallTime last_timestamp;
  };

  // A fold that began before the hold can still replace the head of an owned disk, but adds no
  // entry.
  Task<Result<Hash>> read_head_hash(size_t index) {
    DiskRecord& record = held_disks_[index].record;
    if (record.has_hold() && record.owner_stream_id() == 0) co_return parse_hash(record.head());
    record.set_id(intents_[index].disk().id());
    record.set_name(intents_[index].disk().name());
    VARVE_CO_ASSIGN_OR_RETURN(PublishedHead published,
                              co_await read_recorded_head(context_.meta, context_.store, record));
    record = std::move(published.record.value);
    co_return published.head_hash;
  }

  Task<Status> read_last_entry(size_t index) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, co_await read_head_hash(index));
    VARVE_CO_ASSIGN_OR_RETURN(
        const history::DiskHead head,
        convert_missing_to_conflict(co_await history::load_disk_head(context_.history, head_hash)));
    held_disks_[index].last_sequence = head.last_sequence;
    held_disks_[index].last_timestamp = head.last_timestamp;
    co_return Status();
  }

  // It follows the last entry of every member, so no time selects only some of the restores. A
  // member whose timestamps are far ahead of the clock would spread its error to all others, so it
  // gets a later timestamp of its own.
  Task<Status> issue_timestamp() {
    for (const HeldDisk& disk : held_disks_) {
      if (disk.record.id() != 0)
        context_.clock.report_stamped_disk(DiskId{disk.record.id()}, disk.last_timestamp);
    }
    const meta::ClusterTime now = context_.get_cluster_time();
    timestamp_ = now.wall_time;
    for (const HeldDisk& disk : held_disks_) {
      if (disk.last_timestamp < now.wall_time + meta::max_clock_error)
        timestamp_ = std::max(timestamp_, disk.last_timestamp + 1ns);
    }
    co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
      return meta::persist_change_time(context_.meta, now);
    });
  }

  WallTime get_restore_timestamp(const HeldDisk& disk) const {
    return std::max(timestamp_, disk.last_timestamp + 1ns);
  }

  Task<Result<history::HistoryEntry>> make_restore_entry(size_t index) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash source_hash, parse_hash(intents_[index].source_head()));
    VARVE_CO_ASSIGN_OR_RETURN(history::DiskHead source,
                              co_await history::load_disk_head(context_.history, source_hash));
    const HeldDisk& disk = held_disks_[index];
    co_return history::HistoryEntry{
        .sequence = get_next(disk.last_sequence),
        .timestamp = is_rule_enforced("disk.restore_entries_share_timestamp")
                         ? get_restore_timestamp(disk)
                         : std::max(disk.last_timestamp, context_.get_cluster_time().wall_time),
        .operation = Operation::restore,
        .length = source.size_bytes,
        .restored_checkpoint =
            std::make_shared<history::Checkpoint>(std::move(source.open_interval.checkpoint))};
  }

  // A time between the shared timestamp and a member's own is ambiguous for that member.
  void set_floor_lead(DiskRecord& change, const HeldDisk& disk) const {
    if (get_restore_timestamp(disk) == timestamp_ ||
        !is_rule_enforced("disk.late_restore_entry_is_ambiguous"))
      return;
    FloorLead& lead = *change.add_floor_leads();
    lead.set_first_time_ns(timestamp_.time_since_epoch().count());
    lead.set_last_time_ns(get_restore_timestamp(disk).time_since_epoch().count());
  }

  Task<Status> build_head(size_t index, Intent& intent, store::ObjectWriter& writer) {
    if (intent.is_creation()) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, co_await read_head_hash(index));
    const Semaphore::Permit slot = co_await execution_.acquire_map_slot();
    VARVE_CO_ASSIGN_OR_RETURN(const auto history,
                              convert_missing_to_conflict(co_await history::DiskHistory::open(
                                  context_.history, head_hash, context_.options.history)));
    const meta::ClusterTime now = context_.get_cluster_time();
    history::HistoryChange change{
        .attachments = history->get_head().attachments,
        .now = now,
        .retention = get_retention_policy(held_disks_[index].record, now, expiry_state_)};
    VARVE_CO_ASSIGN_OR_RETURN(change.entries.emplace_back(), co_await make_restore_entry(index));
    VARVE_CO_ASSIGN_OR_RETURN(
        const history::HistoryUpdate update,
        convert_missing_to_conflict(co_await history->prepare_update(std::move(change), writer)));
    const DiskRecord& record = held_disks_[index].record;
    DiskRecord result =
        co_await make_restore_change(context_.meta, context_.history, record, history->get_head(),
                                     update.head, intent.source_state(), now.wall_time);
    result.set_id(record.id());
    result.set_name(record.name());
    result.set_head(serialize_hash(update.head_hash));
    result.set_oldest_valid_attachment_id(get_value(update.head.attachments.fence.attachment_id));
    set_floor_lead(result, held_disks_[index]);
    *intent.mutable_disk() = std::move(result);
    co_return co_await writer.flush_if_full();
  }

  OperationResult make_result() const {
    OperationResult result;
    for (size_t index = 0; const Intent& intent : intents_) {
      MemberResult& member = *result.add_members();
      member.set_name(intent.disk().name());
      member.set_disk_id(intent.disk().id());
      member.set_may_be_unordered(intent.may_be_unordered());
      member.set_has_named_attachment(!held_disks_[index].record.named_attachments().empty());
      if (!intent.is_creation())
        member.set_last_sequence(get_value(get_next(held_disks_[index].last_sequence)));
      ++index;
    }
    return result;
  }

  Task<Status> commit() {
    const auto parts = split_payload(execution_.get_id(), OperationPayload::result,
                                     make_result().SerializeAsString());
    VARVE_CO_RETURN_IF_ERROR(co_await execution_.write_payload(parts));
    OperationRecord& record = execution_.get_record();
    record.set_result_part_count(parts.size());
    if (record.new_group_name().empty())
      co_return co_await execution_.change_state(OperationRecord::COMMITTED);
    co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool is_retry) {
      return try_commit_group(is_retry);
    });
  }

  // The disks of a group fit into this transaction, so the group never names an absent disk.
  Task<Status> try_commit_group(bool is_retry) {
    const std::string name = execution_.get_record().new_group_name();
    if (is_retry) VARVE_CO_RETURN_IF_ERROR(co_await check_group_is_absent(context_.meta, name));
    meta::Transaction transaction;
    VARVE_CO_ASSIGN_OR_RETURN(const ProjectRecord project,
                              co_await require_project(context_.meta, name, transaction));
    std::vector<DiskRecord> disks;
    for (const Intent& intent : intents_) {
      add_disk_creation(transaction, intent, project);
      disks.push_back(intent.disk());
    }
    add_group_creation(transaction, name, disks);
    co_return co_await execution_.change_state(OperationRecord::COMMITTED, std::move(transaction));
  }

  OperationExecution& execution_;
  ServerContext& context_ = execution_.get_context();
  std::vector<Intent> intents_;
  std::vector<HeldDisk> held_disks_;  // The element of a new disk stays empty.
  ExpiryState expiry_state_ = ExpiryState::suspended;
  WallTime timestamp_;
};

}  // namespace

Task<Status> hold_and_commit_restores(OperationExecution& execution, std::vector<Intent> intents,
                                      bool is_forced) {
  RestoreCommit commit(execution, std::move(intents));
  co_return co_await commit.hold_and_commit(is_forced);
}

}  // namespace varve::disk
