#include "disk/ownership/takeover_quota.h"

#include "disk/disk_record.pb.h"
#include "meta/transactions.h"

namespace varve::disk {
namespace {

constexpr const char* takeover_quota_key = "takeovers";
// The number of simultaneous failures that the cluster survives.
constexpr int max_claim_count = 2;

}  // namespace

Task<bool> claim_takeover_quota(meta::NodeContext context, Duration period, NodeId node_id) {
  Result<meta::Versioned<TakeoverRecord>> record =
      co_await meta::get_versioned<TakeoverRecord>(context.meta, takeover_quota_key);
  while (record.ok()) {
    const Duration now = context.get_cluster_time().wall_time.time_since_epoch();
    TakeoverRecord updated;
    for (const TakeoverRecord::Claim& claim : record->value.claims()) {
      const Duration age = std::chrono::abs(now - Duration(claim.time_ns()));
      if (age >= period) continue;
      if (NodeId{claim.node_id()} == node_id) co_return true;
      *updated.add_claims() = claim;
    }
    if (updated.claims_size() >= max_claim_count) co_return false;
    TakeoverRecord::Claim& claim = *updated.add_claims();
    claim.set_node_id(get_value(node_id));
    claim.set_time_ns(now.count());
    meta::Transaction transaction;
    transaction.put(takeover_quota_key, record->revision, updated.SerializeAsString());
    const Result<meta::CommitResult> result = co_await context.meta.commit(std::move(transaction));
    if (!result.ok() || result->is_applied) co_return result.ok();
    record = meta::parse_versioned<TakeoverRecord>(result->current_values.front());
  }
  co_return false;
}

}  // namespace varve::disk
