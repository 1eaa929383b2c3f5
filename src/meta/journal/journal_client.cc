#include "meta/journal/journal_client.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::meta {
namespace {

// This many holders that are not late get each request, so that two may fail without a delay.
constexpr size_t holder_count = 5;
// If etcd is slow, every holder is late, and each further one would cost it a listing.
constexpr size_t max_responsive_holder_count = 10;
constexpr Duration request_timeout = 2 * max_sync_wait;
constexpr Duration retry_delay = 100ms;
constexpr Duration wait_timeout = 5s;

std::string get_failure_domain(const NodeRecord& node) {
  return node.failure_domain().empty() ? fmt::format("node {}", node.id()) : node.failure_domain();
}

}  // namespace

std::vector<const NodeRecord*> rank_holders(const std::map<NodeId, NodeRecord>& nodes) {
  std::map<std::pair<bool, std::string>, size_t> domain_sizes;
  std::map<std::tuple<bool, size_t, NodeId>, const NodeRecord*> ranking;
  for (const auto& [id, node] : nodes) {
    if (node.is_removed()) continue;
    const bool is_avoided = node.state() != NODE_STATE_UP || node.is_draining();
    ranking[{is_avoided, domain_sizes[{is_avoided, get_failure_domain(node)}]++, id}] = &node;
  }
  std::vector<const NodeRecord*> holders;
  holders.reserve(ranking.size());
  for (const auto& [rank, node] : ranking) holders.push_back(node);
  return holders;
}

JournalClient::JournalClient(const NodeRecord& own_record, RecoveryCount recovery_count,
                             Services services)
    : node_id_(NodeId{own_record.id()}),
      recovery_count_(recovery_count),
      runtime_(services.runtime),
      membership_(services.membership),
      rpc_(services.runtime, services.tls, {.cluster_id = services.cluster_id}) {
  rpc_.add_local_server(own_record.control_address(), services.server);
}

Task<Status> JournalClient::wait_until_journaled(Revision revision) {
  if (revision <= journaled_revision_) co_return Status();
  co_return co_await run_on(runtime_, tasks_,
                            [this, revision] { return wait_on_control_loop(revision); });
}

Status JournalClient::get_fault() const {
  return runtime_.get_monotonic_time() - fault_time_ <= 2 * wait_timeout ? fault_ : Status();
}

Task<Status> JournalClient::wait_on_control_loop(Revision revision) {
  static prometheus::Histogram& wait_durations =
      get_latency_histogram("varve_metadata_journal_wait_seconds",
                            "Time from a response of etcd until the nodes had synced its revision");
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  const MonotonicTime deadline = start_time + wait_timeout;
  // A view without this node may precede the cluster's version too.
  while (membership_.find_node(node_id_) == nullptr) {
    if (!co_await membership_.wait_for_change(deadline - runtime_.get_monotonic_time()))
      co_return make_error(StatusCode::kUnavailable, "node {} has not registered yet", node_id_);
  }
  if (!membership_.has_version(ClusterVersion::v3)) co_return Status();
  const auto awaited_revision = awaited_revisions_.insert(revision);
  const absl::Cleanup end_wait = [&] { awaited_revisions_.erase(awaited_revision); };
  while (revision > journaled_revision_ && runtime_.get_monotonic_time() < deadline) {
    send_requests();
    co_await has_advanced_.wait_until(deadline);
  }
  wait_durations.Observe(
      std::chrono::duration<double>(runtime_.get_monotonic_time() - start_time).count());
  if (revision <= journaled_revision_) co_return Status();
  fault_ = describe_timeout(revision);
  fault_time_ = runtime_.get_monotonic_time();
  co_return fault_;
}

void JournalClient::send_requests() {
  if (awaited_revisions_.empty() || *awaited_revisions_.rbegin() <= journaled_revision_) return;
  const Revision revision = *awaited_revisions_.rbegin();
  for (auto& [id, holder] : holders_) holder.is_selected = false;
  size_t prompt_count = 0;
  size_t responsive_count = 0;
  for (const NodeRecord* node : rank_holders(membership_.get_nodes())) {
    if (prompt_count == holder_count || responsive_count == max_responsive_holder_count) break;
    Holder& holder = holders_[NodeId{node->id()}];
    holder.failure_domain = get_failure_domain(*node);
    holder.is_selected = true;
    if (!holder.is_late()) ++prompt_count;
    if (holder.error.ok()) ++responsive_count;
    if (holder.has_request || holder.synced_revision >= revision) continue;
    tasks_.spawn(request_sync(NodeId{node->id()}, node->control_address(), revision));
  }
}

Task<> JournalClient::request_sync(NodeId id, std::string address, Revision revision) {
  Holder& holder = holders_[id];
  holder.has_request = true;
  SyncJournalRequest request;
  request.set_recovery_count(get_value(recovery_count_));
  request.set_revision(get_value(revision));
  const Result<SyncJournalResponse> response = co_await rpc_.call_with_message<SyncJournalResponse>(
      address, sync_journal_method, request, request_timeout);
  holder.error = response.status();
  if (response.ok() && NodeId{response->node_id()} != id) {
    holder.error =
        make_error(StatusCode::kUnavailable, "node {} responds at the address of node {}",
                   response->node_id(), id);
  }
  if (holder.error.ok()) {
    holder.synced_revision = Revision{response->synced_revision()};
    holder.node_count = response->node_count();
    holder.miss_count = holder.synced_revision < revision ? holder.miss_count + 1 : 0;
  } else {
    // A call can fail without suspending, inside send_requests.
    co_await runtime_.wait_for_next_iteration();
  }
  advance_journaled_revision();
  if (!holder.error.ok()) {
    send_requests();
    co_await sleep_for(retry_delay);
  }
  holder.has_request = false;
  send_requests();
}

void JournalClient::advance_journaled_revision() {
  static prometheus::Gauge& copy_count =
      get_gauge("varve_metadata_journal_copies",
                "Nodes that keep up with the metadata journal, as far as this node has asked them");
  std::vector<const Holder*> holders;
  size_t node_count = 0;
  for (const auto& [id, holder] : holders_) {
    holders.push_back(&holder);
    node_count = std::max(node_count, holder.node_count);
  }
  const auto is_prompt = [](const Holder* holder) {
    return holder->is_selected && !holder->is_late();
  };
  copy_count.Set(static_cast<double>(std::ranges::count_if(holders, is_prompt)));
  const size_t required_count =
      is_rule_enforced("meta.journal_needs_three_copies") ? get_required_copy_count(node_count) : 1;
  if (holders.size() < required_count) return;
  std::ranges::sort(holders, std::greater(), &Holder::synced_revision);
  Revision revision = holders[required_count - 1]->synced_revision;
  // One failure domain is enough only while no holder outside it keeps up.
  const auto is_outside = [&](const Holder* holder) {
    return is_prompt(holder) && holder->failure_domain != holders.front()->failure_domain;
  };
  if (const auto outside = std::ranges::find_if(holders, is_outside);
      outside != holders.end() && required_count > 1) {
    revision = std::min(revision, (*outside)->synced_revision);
  }
  if (revision <= journaled_revision_) return;
  journaled_revision_ = revision;
  fault_ = {};
  has_advanced_.notify_all();
}

Status JournalClient::describe_timeout(Revision revision) const {
  std::string causes;
  for (const auto& [id, holder] : holders_) {
    if (!holder.is_selected || holder.synced_revision >= revision) continue;
    const bool is_sealed = absl::IsFailedPrecondition(holder.error);
    causes += causes.empty() ? "" : ", ";
    causes += is_sealed ? std::string(holder.error.message()) : fmt::format("node {} lacks it", id);
  }
  return make_error(StatusCode::kUnavailable,
                    "too few nodes have etcd's last change in their metadata journals ({})",
                    causes);
}

}  // namespace varve::meta
