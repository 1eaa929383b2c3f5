#include "disk/catalog/head_pins.h"

#include <set>

#include "base/safety_rule.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

// Bounds the etcd space that a client takes by dropping one connection after another.
constexpr size_t max_abandoned_pin_count_per_disk = 4096;

// Every creation of a pin compares this key. A removed pin has revision zero again, so a delayed
// copy of its creation could otherwise recreate it, and nobody would withdraw it.
constexpr const char* pin_barrier_key = "pin_barrier";

constexpr Duration copy_retry_interval = 100ms;

bool has_holder(const PinRecord& pin, const StreamRecords& streams) {
  const auto holder = streams.find(StreamId{pin.stream_id()});
  return holder != streams.end() && !holder->second.value.is_fenced();
}

}  // namespace

std::string get_pin_prefix(uint64_t session_id) {
  return session_id == 0 ? pin_key_prefix : fmt::format("{}{:016x}/", pin_key_prefix, session_id);
}

HeadPins::Pin::Pin(HeadPins& pins, PinRecord record)
    : pins_(pins),
      record_(std::move(record)),
      key_(fmt::format("{}{:016x}", get_pin_prefix(record_.session_id()),
                       Runtime::get_current().get_random())) {
  if (pins.tasks_.empty()) pins.tasks_.spawn(pins.run_withdrawals());
}

HeadPins::Pin::Pin(HeadPins& pins, PinRecord record, std::string key)
    : pins_(pins), record_(std::move(record)), key_(std::move(key)), is_published_(true) {}

HeadPins::Pin::~Pin() {
  const bool may_exist = is_published_ || has_unanswered_commit_;
  if (may_exist && record_.session_id() != 0 && !has_attachment_ended_) {
    if (is_published_) pins_.reclaimable_pins_[key_] = record_;
    pins_.withdrawals_.push_back(pins_.abandon_pin(key_, record_, has_unanswered_commit_));
  } else if (may_exist) {
    pins_.withdrawals_.push_back(pins_.replace_pin(key_, "", has_unanswered_commit_));
  }
  if (record_.session_id() != 0 && has_attachment_ended_) {
    pins_.withdrawals_.push_back(pins_.remove_pins(get_pin_prefix(record_.session_id())));
  }
  pins_.pin_withdrawn_.notify_all();
}

Task<> HeadPins::Pin::wait_until_lost() {
  while (!is_lost_) co_await became_lost_.wait();
}

Task<Result<std::unique_ptr<HeadPins::Pin>>> HeadPins::create_pin(PinRecord record,
                                                                  GcEpoch gc_epoch) {
  meta::Transaction transaction;
  meta::require_gc_epoch(transaction, gc_epoch);
  auto pin = std::make_unique<Pin>(*this, std::move(record));
  VARVE_CO_RETURN_IF_ERROR(co_await publish_pin(*pin, std::move(transaction)));
  co_return pin;
}

Task<Result<meta::KeyValue>> HeadPins::find_pin(DiskId disk_id, SessionId session_id,
                                                ReadMode mode) {
  meta::Revision revision{};
  if (mode == ReadMode::current) {
    VARVE_CO_ASSIGN_OR_RETURN(revision, co_await read_current_revision(meta_));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta_.list(get_pin_prefix(get_value(session_id)), revision));
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    if (DiskId{pin.value.disk_id()} == disk_id) co_return entry;
  }
  co_return make_error(StatusCode::kNotFound, "session_id={:#x} has no pin", session_id);
}

Task<Result<std::unique_ptr<HeadPins::Pin>>> HeadPins::copy_pin(DiskId disk_id,
                                                                SessionId session_id,
                                                                StreamId holder,
                                                                std::string gateway_name) {
  Result<meta::KeyValue> source = co_await find_pin(disk_id, session_id, ReadMode::hint);
  if (absl::IsNotFound(source.status()))
    source = co_await find_pin(disk_id, session_id, ReadMode::current);
  VARVE_CO_RETURN_IF_ERROR(source.status());
  VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<PinRecord>(*source));
  record.value.set_stream_id(get_value(holder));
  record.value.clear_abandoned_at_uptime_ns();
  record.value.set_gateway_name(std::move(gateway_name));
  auto pin = std::make_unique<Pin>(*this, std::move(record.value));
  pin->tasks_.spawn(publish_copy(*pin, std::move(source)));
  co_return pin;
}

// The source is a root until the copy is one, so the copy needs no epoch. The source stays with its
// holder, because this may be a delayed attempt that the gateway has given up.
Task<> HeadPins::publish_copy(Pin& pin, Result<meta::KeyValue> source) {
  const Semaphore::Permit slot = co_await copy_slots_.acquire();
  const PinRecord& record = pin.get_record();
  while (!absl::IsNotFound(source.status())) {
    if (source.ok()) {
      // A resumption by name pins another head, which need not keep the objects of this one.
      PinRecord source_record;
      if (!source_record.ParseFromString(source->value) || source_record.head() != record.head())
        break;
      meta::Transaction transaction;
      transaction.require_revision(source->key, source->revision);
      if ((co_await publish_pin(pin, std::move(transaction))).ok()) co_return;
    } else {
      co_await sleep_for(copy_retry_interval);
    }
    source = co_await find_pin(DiskId{record.disk_id()}, SessionId{record.session_id()},
                               ReadMode::current);
  }
  pin.is_lost_ = true;
  pin.became_lost_.notify_all();
}

// An abandoned pin is still a root. The withdrawals run in order, so holder gets it back
// afterwards.
std::unique_ptr<HeadPins::Pin> HeadPins::reclaim_pin(DiskId disk_id, SessionId session_id,
                                                     StreamId holder) {
  const auto entry = std::ranges::find_if(reclaimable_pins_, [&](const auto& candidate) {
    const PinRecord& record = candidate.second;
    return SessionId{record.session_id()} == session_id && DiskId{record.disk_id()} == disk_id &&
           StreamId{record.stream_id()} == holder;
  });
  if (entry == reclaimable_pins_.end()) return nullptr;
  auto pin = std::make_unique<Pin>(*this, entry->second, entry->first);
  reclaimable_pins_.erase(entry);
  withdrawals_.push_back(replace_pin(pin->get_key(), pin->get_record().SerializeAsString()));
  return pin;
}

Task<> HeadPins::abandon_pin(std::string key, PinRecord record, bool raises_barrier) {
  record.clear_stream_id();
  co_await replace_pin(key, record.SerializeAsString(), raises_barrier);
  reclaimable_pins_.erase(key);
}

Task<Status> HeadPins::publish_pin(Pin& pin, meta::Transaction transaction) {
  transaction.put(pin.get_key(), meta::Revision{}, pin.get_record().SerializeAsString());
  const size_t pin_index = transaction.comparisons.size() - 1;
  while (true) {
    const meta::Revision barrier_revision = barrier_revision_;
    meta::Transaction attempt = transaction;
    attempt.require_revision(pin_barrier_key, barrier_revision);
    const bool had_unanswered_commit = std::exchange(pin.has_unanswered_commit_, true);
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(meta_, {}, std::move(attempt)));
    pin.has_unanswered_commit_ = had_unanswered_commit || result.was_resent;
    pin.is_published_ = result.is_applied || result.current_values[pin_index].exists();
    if (pin.is_published_) co_return Status();
    barrier_revision_ = std::max(barrier_revision_, result.current_values.back().revision);
    if (result.current_values.back().revision == barrier_revision)
      co_return absl::AbortedError("the head may have been collected meanwhile");
  }
}

Task<> HeadPins::replace_pin(std::string key, std::string value, bool raises_barrier) {
  // The first attempt learns the revision from its failed comparison.
  for (meta::Revision revision{};;) {
    meta::Transaction transaction;
    if (value.empty() || revision == meta::Revision{}) {
      transaction.remove(key, revision);
    } else {
      transaction.put(key, revision, value);
    }
    if (raises_barrier) transaction.mutations.push_back({pin_barrier_key, key});
    const Result<meta::CommitResult> result =
        co_await meta::commit_transaction(meta_, {}, std::move(transaction));
    if (!result.ok() || result->is_applied) co_return;
    revision = result->current_values.front().revision;
  }
}

// The controller removes what this misses.
Task<> HeadPins::remove_pins(std::string prefix) {
  const Result<meta::ListResult> pins = co_await meta_.list(std::move(prefix));
  if (!pins.ok()) co_return;
  for (const meta::KeyValue& entry : pins->entries) co_await replace_pin(entry.key, "");
}

Task<> HeadPins::run_withdrawals() {
  while (true) {
    while (withdrawals_.empty()) co_await pin_withdrawn_.wait();
    co_await withdrawals_.front();
    withdrawals_.pop_front();
  }
}

Task<Status> remove_abandoned_pins(meta::MetaStore& meta, meta::ClusterTime now) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta.list(pin_key_prefix, revision));
  if (pins.entries.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const StreamRecords streams,
                            co_await read_stream_records(meta, revision));
  std::map<uint64_t, std::set<uint64_t>> kept_session_ids;  // By disk id.
  std::map<uint64_t, bool> has_disk_record;
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(auto versioned_pin, meta::parse_versioned<PinRecord>(entry));
    PinRecord& pin = versioned_pin.value;
    if (has_holder(pin, streams)) continue;
    const bool is_newly_abandoned = pin.abandoned_at_uptime_ns() == 0;
    if (is_newly_abandoned) pin.set_abandoned_at_uptime_ns(now.uptime.count());
    const bool is_recent =
        now.uptime - Duration(pin.abandoned_at_uptime_ns()) < abandoned_pin_lifetime;
    if (!is_recent && !has_disk_record.contains(pin.disk_id())) {
      VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                                co_await read_record<DiskRecord>(
                                    meta, get_disk_key(DiskId{pin.disk_id()}), ReadMode::current));
      has_disk_record[pin.disk_id()] = disk.exists();
    }
    // The pins of one attachment are copies, so the first suffices.
    std::set<uint64_t>& kept_ids = kept_session_ids[pin.disk_id()];
    const bool is_kept = pin.session_id() != 0 && (is_recent || has_disk_record[pin.disk_id()]) &&
                         kept_ids.size() < max_abandoned_pin_count_per_disk &&
                         kept_ids.insert(pin.session_id()).second &&
                         is_rule_enforced("disk.attachment_pin_outlasts_holder");
    if (is_kept && !is_newly_abandoned) continue;
    meta::Transaction transaction;
    if (is_kept) {
      transaction.put(entry.key, entry.revision, pin.SerializeAsString());
    } else {
      transaction.remove(entry.key, entry.revision);
    }
    VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(meta, {}, std::move(transaction)));
  }
  co_return Status();
}

Task<Result<size_t>> remove_pins_of_gateway(meta::MetaStore& meta, std::string gateway_name,
                                            meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult pins,
                            co_await meta.list(pin_key_prefix, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const StreamRecords streams,
                            co_await read_stream_records(meta, revision));
  std::set<uint64_t> served_ids;
  std::multimap<uint64_t, std::string> keys_by_session_id;
  std::set<uint64_t> removed_ids;
  for (const meta::KeyValue& entry : pins.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto pin, meta::parse_versioned<PinRecord>(entry));
    const uint64_t session_id = pin.value.session_id();
    keys_by_session_id.emplace(session_id, entry.key);
    if (has_holder(pin.value, streams)) served_ids.insert(session_id);
    if (session_id != 0 && pin.value.gateway_name() == gateway_name) removed_ids.insert(session_id);
  }
  for (const uint64_t session_id : served_ids) removed_ids.erase(session_id);
  for (const auto& [session_id, key] : keys_by_session_id) {
    if (!removed_ids.contains(session_id)) continue;
    const auto remove_pin = [&](meta::Attempt& attempt) -> Task<Status> {
      VARVE_CO_ASSIGN_OR_RETURN(const auto pin, co_await attempt.read_message<PinRecord>(key));
      if (pin.exists() && !has_holder(pin.value, streams)) attempt.remove(key);
      co_return Status();
    };
    VARVE_CO_RETURN_IF_ERROR(
        (co_await meta::run_transaction(meta, {.guard = guard}, remove_pin)).status());
  }
  co_return removed_ids.size();
}

}  // namespace varve::disk
