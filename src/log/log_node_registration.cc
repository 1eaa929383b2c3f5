#include "log/log_node_registration.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"

namespace varve::log {
namespace {

FramePosition get_high_water_mark(const LogNodeRecord& record) {
  return {record.synced_start_count(), record.synced_frame_number()};
}

void advance_start_count(LogNodeRecord& record, bool has_loss) {
  if (has_loss) record.set_lost_through_start_count(record.start_count());
  record.set_start_count(record.start_count() + 1);
  record.clear_inherited_start_count();
}

// A process that restarts before it has served passes on the handover that it has received. If it
// has registered a start, record names that handover, which no other process knows.
bool is_handover_valid(const LogHandover& handover, const LogNodeRecord& record,
                       FramePosition newest_position) {
  const bool has_frames =
      newest_position >= FramePosition{handover.start_count, handover.synced_frame_number} ||
      !is_rule_enforced("log.handover_checks_position");
  return handover.start_count != 0 && has_frames &&
         (handover.start_count == record.start_count() ||
          handover.start_count == record.inherited_start_count());
}

}  // namespace

std::string get_log_node_key(NodeId id) { return fmt::format("{}{}", log_node_key_prefix, id); }

Task<Status> LogNodeRegistration::load_record() {
  const std::vector<std::string> keys{get_log_node_key(context_.node_id)};
  const auto read_record = [&] { return context_.meta.get_current(keys); };
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta::retry_through_outage(read_record));
  VARVE_CO_ASSIGN_OR_RETURN(record_, meta::parse_versioned<LogNodeRecord>(entries.front()));
  if (!record_.exists()) record_.value.set_salt(context_.runtime.get_random());
  co_return Status();
}

Task<Result<uint64_t>> LogNodeRegistration::register_start(FramePosition newest_position,
                                                           bool has_damage, LogHandover handover) {
  // A write of the previous process can still land, so a conflict is not an error here.
  while (true) {
    const bool is_behind = newest_position < get_high_water_mark(record_.value);
    LogNodeRecord value = record_.value;
    const bool is_intact = is_handover_valid(handover, value, newest_position);
    // A forced recovery of etcd can have undone a start.
    value.set_start_count(std::max(value.start_count(), newest_position.start_count));
    // Without the mark, a node that has forgotten a batch would falsely report its absence.
    advance_start_count(value, (has_damage || is_behind) && is_rule_enforced("log.record_loss"));
    if (is_intact) value.set_inherited_start_count(handover.start_count);
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_written, co_await replace_record(std::move(value)));
    if (!is_written) continue;
    if (has_damage || is_behind) {
      spdlog::warn("log node has lost data: node_id={} has_damage={} is_empty_or_rolled_back={}",
                   context_.node_id, has_damage, is_behind);
    }
    co_return is_intact ? handover.first_intact_start_count : record_.value.start_count();
  }
}

Task<> LogNodeRegistration::publish_high_water_mark(FramePosition position) {
  // A process that started on a full device has yet to write frame 1.
  if (position.frame_number == 0 || position <= get_high_water_mark(record_.value)) co_return;
  co_await update_record([position](LogNodeRecord& record) {
    record.set_synced_start_count(position.start_count);
    record.set_synced_frame_number(position.frame_number);
  });
}

Task<> LogNodeRegistration::record_loss() {
  return update_record([](LogNodeRecord& record) { advance_start_count(record, true); });
}

Task<> LogNodeRegistration::update_record(std::function<void(LogNodeRecord&)> mutate) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (!status_.ok()) co_return;
  LogNodeRecord value = record_.value;
  mutate(value);
  if ((co_await replace_record(std::move(value))).value_or(false)) co_return;
  status_ = make_error(StatusCode::kUnavailable, "another process has registered as node_id={}",
                       context_.node_id);
  spdlog::error("log node stops: {}", status_);
}

Task<Result<bool>> LogNodeRegistration::replace_record(LogNodeRecord value) {
  meta::Transaction transaction;
  transaction.put(get_log_node_key(context_.node_id), record_.revision, value.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
  if (result.is_applied) {
    record_ = {std::move(value), result.revision};
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(record_,
                              meta::parse_versioned<LogNodeRecord>(result.current_values[0]));
  }
  co_return result.is_applied;
}

}  // namespace varve::log
