#include "store/client/offset_recorder.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "meta/transaction_runner.h"

namespace varve::store {

namespace {

constexpr size_t max_keys_per_read = 100;
constexpr Duration etcd_retry_delay = 100ms;

}  // namespace

OffsetRecorder::OffsetRecorder(meta::NodeContext context, uint32_t client_index)
    : context_(context),
      key_(fmt::format("{}{}/{}", recorded_offsets_key_prefix, context.node_id, client_index)) {
  begin_session();
}

void OffsetRecorder::begin_session() {
  session_ = PutSession{context_.runtime.get_random() % max_put_session + 1};
}

void OffsetRecorder::observe_offset(ShardId shard_id, const ProcessOffset& process) {
  observations_[{shard_id, process.process_id}].offset.advance_to(process.offset);
  ++observation_count_;
}

void OffsetRecorder::observe_last_start(meta::Revision revision) {
  last_start_revision_ = std::max(last_start_revision_, revision);
}

bool OffsetRecorder::has_unchecked_observation() const {
  return std::ranges::any_of(observations_, [this](const auto& entry) {
    return entry.second.checked_revision != last_start_revision_;
  });
}

Task<Result<PutSession>> OffsetRecorder::record_offsets() {
  const uint64_t required_count = observation_count_;
  const Semaphore::Permit lock = co_await commit_mutex_.acquire();
  while (recorded_observation_count_ < required_count) {
    if (has_unchecked_observation()) {
      const Status status = co_await check_observations();
      if (!absl::IsUnavailable(status)) VARVE_CO_RETURN_IF_ERROR(status);
      if (!status.ok()) co_await sleep_for(etcd_retry_delay);
      continue;
    }
    const uint64_t count = observation_count_;
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_recorded,
                              co_await commit_offsets(merge_observations()));
    if (is_recorded) recorded_observation_count_ = count;
  }
  co_return get_session();
}

Task<Result<PutSession>> OffsetRecorder::check_offsets() {
  if (recorded_observation_count_ == observation_count_) co_return get_session();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue last_start,
                            co_await context_.meta.get(last_start_key));
  observe_last_start(last_start.revision);
  if (has_unchecked_observation()) VARVE_CO_RETURN_IF_ERROR(co_await check_observations());
  co_return get_session();
}

Task<Status> OffsetRecorder::check_observations() {
  static prometheus::Counter& ended_sessions =
      get_counter("varve_store_put_sessions_ended_total",
                  "Times that a restarted store node may have lost recent puts of this node.");
  // The records are read after last_start_key, and after the responses of these processes.
  std::vector<std::pair<ShardId, ProcessId>> processes;
  std::vector<std::string> keys{last_start_key};
  for (const auto& [process, observation] : observations_) {
    processes.push_back(process);
    keys.push_back(get_published_offset_key(process.first));
  }
  std::vector<meta::KeyValue> values;
  for (const auto slice : split_into_slices(std::span(keys), max_keys_per_read)) {
    std::vector<std::string> slice_keys(slice.begin(), slice.end());
    VARVE_CO_ASSIGN_OR_RETURN(auto slice_values,
                              co_await context_.meta.get_current(std::move(slice_keys)));
    std::ranges::move(slice_values, std::back_inserter(values));
  }
  const meta::Revision revision = values.front().revision;
  observe_last_start(revision);
  for (size_t index = 0; index < processes.size(); ++index) {
    const auto entry = observations_.find(processes[index]);
    if (entry == observations_.end()) continue;  // A concurrent check has removed it.
    const auto& [shard_id, process_id] = entry->first;
    Observation& observation = entry->second;
    VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                              meta::parse_versioned<WriteMarkRecord>(values[index + 1]));
    const OffsetState state = evaluate_offset({process_id, observation.offset}, record.value);
    if (state == OffsetState::current) {
      observation.checked_revision = std::max(observation.checked_revision, {revision});
      continue;
    }
    if (state == OffsetState::unconfirmed) {
      spdlog::info("a restarted store may lack recent puts: node_id={}", shard_id.node_id);
      ended_sessions.Increment();
      begin_session();
    }
    observations_.erase(entry);
  }
  co_return Status();
}

// An offset of an earlier process is replaced only by that of a serving one, which has checked it.
RecordedOffsets OffsetRecorder::merge_observations() const {
  RecordedOffsets offsets;
  if (is_rule_enforced("store.recorded_offsets_are_merged")) offsets = recorded_;
  for (const auto& [process, observation] : observations_) {
    ProcessOffset& recorded = offsets[process.first];
    if (recorded.process_id != process.second) recorded = {.process_id = process.second};
    recorded.offset.advance_to(observation.offset);
  }
  std::erase_if(offsets, [this](const auto& entry) {
    const meta::NodeRecord* const node = context_.membership.find_node(entry.first.node_id);
    return node != nullptr && node->is_removed();
  });
  return offsets;
}

Task<Result<bool>> OffsetRecorder::commit_offsets(RecordedOffsets offsets) {
  if (offsets == recorded_) co_return true;
  meta::Transaction transaction;
  transaction.put(key_, recorded_revision_, serialize_recorded_offsets(offsets));
  // A store that has started since the check would never read these offsets.
  if (is_rule_enforced("store.recording_requires_last_start")) {
    transaction.require_revision(last_start_key, last_start_revision_);
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
  if (result.is_applied) {
    recorded_ = std::move(offsets);
    recorded_revision_ = result.revision;
    co_return true;
  }
  VARVE_CO_ASSIGN_OR_RETURN(recorded_, parse_recorded_offsets(result.current_values[0].value));
  recorded_revision_ = result.current_values[0].revision;
  if (result.current_values.size() > 1) observe_last_start(result.current_values[1].revision);
  co_return false;
}

}  // namespace varve::store
