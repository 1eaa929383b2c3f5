#include "store/server/refill_guard.h"

#include "meta/transactions.h"
#include "store/placement/store_controller.h"

namespace varve::store {
namespace {

// Each poll asks every store node, so the interval grows with the duration of the refill.
constexpr Duration min_poll_interval = 200ms, max_poll_interval = 30s;
constexpr int polls_per_age = 16;

// Omits the nodes that have left the store.
size_t count_refilling_nodes(const RefillRecord& record, const meta::Membership& membership) {
  return std::ranges::count_if(record.refilling_ids(), [&](uint32_t id) {
    const meta::NodeRecord* const node = membership.find_node(NodeId{id});
    return node == nullptr || (!node->is_removed() && !node->store_address().empty());
  });
}

}  // namespace

Task<Status> RefillGuard::admit_store(meta::KeyValue entry, bool has_other_store) {
  const uint32_t node_id = get_value(context_.node_id);
  const uint64_t store_id = get_value(store_.get_store_id());
  bool is_confirmed = false;
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<RefillRecord>(entry));
    RefillRecord& refills = record.value;
    auto& refused_store_ids = *refills.mutable_refused_store_ids();
    const bool was_refused = refused_store_ids.contains(node_id);
    const bool is_empty =
        has_other_store &&
        (has_empty_directory() || (was_refused && refused_store_ids.at(node_id) == store_id));
    is_refilling_ = std::ranges::count(refills.refilling_ids(), node_id) > 0;
    if (!was_refused && (is_refilling_ || !is_empty)) break;

    // The refusal outlasts the refill of the others, which ends without what only this node held.
    Status status;
    if (is_empty && !is_confirmed &&
        (was_refused || count_refilling_nodes(refills, context_.membership) >= copy_count - 1)) {
      status = co_await consume_confirmation();
      is_confirmed = status.ok();
    }
    refused_store_ids.erase(node_id);
    if (!status.ok()) refused_store_ids[node_id] = store_id;
    is_refilling_ = is_empty && status.ok();
    if (is_refilling_) refills.add_refilling_ids(node_id);
    meta::Transaction transaction;
    transaction.put(refill_key, record.revision, refills.SerializeAsString());
    const meta::CommitResult result =
        co_await meta::commit_until_settled(context_.meta, std::move(transaction));
    if (result.is_applied) {
      VARVE_CO_RETURN_IF_ERROR(status);
      break;
    }
    entry = result.current_values.front();
  }
  // A failed device is reported elsewhere, and a flag that remains only errs towards a refusal.
  (co_await store_.clear_replacement_flag()).IgnoreError();
  if (is_refilling_) tasks_.spawn(record_end_of_refill());
  co_return Status();
}

bool RefillGuard::has_empty_directory() const {
  // A start that ended before admit_store has given the directory an identity.
  return store_.has_replaced_directory() ||
         (options_.directories.size() == 1 && store_.get_usage().object_count == 0);
}

Task<Status> RefillGuard::consume_confirmation() {
  const std::string path =
      fmt::format("{}/{}", options_.directories.front(), empty_confirmation_file_name);
  const Status status = co_await context_.runtime.get_file_system().remove_file(path);
  if (!absl::IsNotFound(status)) co_return status;
  co_return make_error(StatusCode::kFailedPrecondition,
                       "node {} is the third with an empty store directory, so its former one may "
                       "hold last copies; start it with that one, or if its data is gone, create "
                       "the file '{}'",
                       context_.node_id, path);
}

Task<> RefillGuard::record_end_of_refill() {
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  const auto remove_this_node = [this](meta::Versioned<RefillRecord>& record) {
    auto& ids = *record.value.mutable_refilling_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), get_value(context_.node_id)), ids.end());
    return Status();
  };
  while (is_refilling_) {
    const Duration age = context_.runtime.get_monotonic_time() - start_time;
    co_await sleep_for(std::clamp(age / polls_per_age, min_poll_interval, max_poll_interval));
    const Result<StoreStatus> status = co_await get_store_status(context_);
    if (!status.ok() || !status->is_repair_complete || !status->nodes.contains(context_.node_id)) {
      continue;
    }
    const auto record =
        co_await meta::update_versioned<RefillRecord>(context_.meta, refill_key, remove_this_node);
    is_refilling_ = !record.ok();
  }
}

}  // namespace varve::store
