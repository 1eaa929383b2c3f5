#include <fmt/ranges.h>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "control/space_checks.h"
#include "control/status_collector.h"
#include "gc/damage_report.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "gc/unchecked_losses.h"
#include "meta/cluster/membership.h"
#include "meta/journal/journal_protocol.h"

namespace varve::control {
namespace {

constexpr int write_quorum = 3;
// Three copies need five nodes, and five etcd members, to stay writable after two losses.
constexpr int fault_tolerant_count = 5;
constexpr int fault_tolerant_server_count = 3;
constexpr double capacity_warning_ratio = 0.8;

enum class Health { ok, degraded, partly_unavailable, unavailable };

class StatusBuilder {
 public:
  explicit StatusBuilder(const ClusterObservation& observation) : observation_(observation) {}

  admin::ClusterStatus build_status() && {
    for (const auto& [id, node] : observation_.nodes) add_node(id, node);
    check_role_counts();
    check_journal_holders();
    add_etcd_members();
    add_store();
    check_streams();
    add_catalog();
    check_collection();
    constexpr const char* health_names[] = {"ok", "degraded", "unavailable", "unavailable"};
    status_.set_is_partly_available(health_ == Health::partly_unavailable);
    status_.set_is_waiting_for_nodes(health_ >= Health::partly_unavailable && needs_absent_nodes());
    status_.set_health(health_names[get_value(health_)]);
    return std::move(status_);
  }

 private:
  template <typename... Arguments>
  void add_reason(Health health, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
    health_ = std::max(health_, health);
    status_.add_wait_reasons(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  bool needs_absent_nodes() const {
    return !observation_.store.ok() || !observation_.log.ok() || !observation_.store->is_writable ||
           observation_.store->unreadable_partition_count > 0 || server_count_ == 0 ||
           running_log_node_count_ < write_quorum || absent_log_holder_count_ >= write_quorum;
  }

  void add_node(NodeId id, const meta::NodeRecord& record) {
    admin::NodeStatus& node = *status_.add_nodes();
    node.set_id(record.id());
    node.set_nbd_address(record.nbd_address());
    node.set_failure_domain(record.failure_domain());
    node.set_is_removed(record.is_removed());
    node.set_supported_version(std::max(record.supported_version(), 1U));
    const auto report = observation_.reports.find(id);
    if (report != observation_.reports.end()) *node.mutable_report() = report->second;

    if (node.report().is_ready()) {
      node.set_state(record.is_draining() ? "draining" : "up");
      add_running_node(record, node);
    } else {
      node.set_state(record.state() == meta::NODE_STATE_LOST ? "lost" : "down");
      if (!record.is_removed()) {
        add_reason(Health::degraded, "node {} is {}", id,
                   node.has_report() ? "starting" : node.state());
        if (observation_.start_errors.contains(id)) {
          add_reason(Health::degraded, "node {}: {}", id, observation_.start_errors.at(id));
        }
      }
    }
    for (const std::string& reason : node.report().wait_reasons()) {
      add_reason(
          node.report().has_unavailable_disks() ? Health::partly_unavailable : Health::degraded,
          "node {}: {}", id, reason);
    }
  }

  void add_running_node(const meta::NodeRecord& record, admin::NodeStatus& node) {
    admin::NodeReport& report = *node.mutable_report();
    status_.set_unfolded_bytes(status_.unfolded_bytes() + report.unfolded_bytes());
    log_node_count_ += report.accepts_appends() ? 1 : 0;
    running_log_node_count_ += record.log_address().empty() ? 0 : 1;
    store_node_count_ += record.store_address().empty() ? 0 : 1;
    server_count_ += record.server_address().empty() ? 0 : 1;
    if (report.has_degraded_entries()) {
      add_reason(Health::degraded, "node {} has unfolded entries with fewer than three live copies",
                 record.id());
    }
    if (record.state() != meta::NODE_STATE_UP) {
      add_reason(Health::degraded, "node {} responds, but still counts as {}", record.id(),
                 record.state() == meta::NODE_STATE_LOST ? "lost" : "down");
    }
    bool holds_objects = !observation_.store.ok();
    if (observation_.store.ok()) {
      const auto store_node = observation_.store->nodes.find(NodeId{record.id()});
      if (store_node != observation_.store->nodes.end()) {
        report.set_stored_bytes(store_node->second.report.stored_bytes());
        report.set_capacity_bytes(store_node->second.report.capacity_bytes());
        holds_objects = !store_node->second.is_drained;
        add_capacity_warning(record.id(), store_node->second.report);
        if (!record.is_draining())
          ++(store_node->second.report.is_full() ? full_node_count_ : non_full_node_count_);
      } else if (!record.store_address().empty()) {
        // It has returned after lost_after, or its device has failed, so repair may be incomplete.
        holds_objects = observation_.store->under_replicated_partition_count > 0;
        add_reason(Health::degraded, "node {} is joining the partition table", record.id());
      }
    }
    node.set_is_drained(record.is_draining() && !holds_objects && report.owned_disk_count() == 0 &&
                        !may_hold_batches(record.id()));
  }

  bool may_hold_batches(uint32_t node_id) const {
    return !observation_.log.ok() ||
           std::ranges::any_of(observation_.log->streams, [&](const ObservedStream& stream) {
             return std::ranges::count(log::list_batch_holders(stream.record), node_id,
                                       &log::SegmentMember::node_id) > 0;
           });
  }

  void add_capacity_warning(uint32_t node_id, const store::StoreReport& report) {
    if (report.is_full()) {
      status_.add_warnings(fmt::format("node {} is full; add nodes, or purge disks", node_id));
    } else if (report.available_bytes() < (1 - capacity_warning_ratio) * report.capacity_bytes()) {
      status_.add_warnings(fmt::format("node {} has only {} of its {} capacity left", node_id,
                                       format_size(report.available_bytes()),
                                       format_size(report.capacity_bytes())));
    }
  }

  void check_role_counts() {
    if (log_node_count_ < write_quorum) {
      add_reason(Health::unavailable, "writes need {} log nodes, and {} are usable", write_quorum,
                 log_node_count_);
    } else if (log_node_count_ < fault_tolerant_count) {
      add_reason(Health::degraded, "{} log nodes are usable, so losing two would stop writes",
                 log_node_count_);
    }
    if (store_node_count_ < fault_tolerant_count) {
      add_reason(Health::degraded, "{} store nodes are up, so losing two would stop folds",
                 store_node_count_);
    }
    if (server_count_ == 0) {
      add_reason(Health::unavailable, "no node with the server role is up");
    } else if (server_count_ < fault_tolerant_server_count) {
      add_reason(Health::degraded, "{} servers are up, so losing two would stop every disk",
                 server_count_);
    }
  }

  // Any node can be a holder, also while it starts. The other checks report absent nodes.
  void check_journal_holders() {
    const size_t usable_count = std::ranges::count_if(observation_.reports, [](const auto& report) {
      return !report.second.lacks_metadata_journal();
    });
    if (usable_count == observation_.reports.size()) return;
    const size_t required_count = meta::get_required_copy_count(observation_.nodes.size());
    // The journal is on the device of the log.
    const bool is_reported_as_log_loss = std::cmp_less_equal(log_node_count_, usable_count);
    if (usable_count < required_count) {
      add_reason(Health::unavailable,
                 "changes of etcd need {} metadata journals, and {} are usable", required_count,
                 usable_count);
    } else if (usable_count < required_count + 2 && !is_reported_as_log_loss) {
      add_reason(Health::degraded,
                 "{} metadata journals are usable, so losing two would stop folds and takeovers",
                 usable_count);
    }
  }

  void add_etcd_members() {
    size_t up_count = 0;
    for (const auto& [endpoint, is_up] : observation_.is_etcd_member_up) {
      admin::EtcdMemberStatus& member = *status_.add_etcd_members();
      member.set_endpoint(endpoint);
      member.set_is_up(is_up);
      up_count += is_up ? 1 : 0;
      if (!is_up) add_reason(Health::degraded, "etcd member {} does not respond", endpoint);
    }
    if (up_count == observation_.is_etcd_member_up.size() && up_count > 0 &&
        up_count < fault_tolerant_count) {
      add_reason(Health::degraded, "etcd has {} members, and needs {} to survive two losses",
                 up_count, fault_tolerant_count);
    }
    if (!observation_.etcd_write_status.ok()) {
      add_reason(Health::unavailable, "etcd refuses writes, so no disk folds or opens: {}",
                 observation_.etcd_write_status);
    }
  }

  void add_store() {
    if (!observation_.store.ok()) {
      status_.set_lacks_store_totals(true);
      return add_reason(Health::unavailable, "cannot read the state of the store from etcd: {}",
                        observation_.store.status());
    }
    const store::StoreStatus& store = *observation_.store;
    status_.set_stored_bytes(store.stored_bytes);
    status_.set_unique_bytes(store.unique_bytes);
    status_.set_capacity_bytes(store.capacity_bytes);
    status_.set_available_bytes(store.available_bytes);
    status_.set_under_replicated_partitions(store.under_replicated_partition_count);
    status_.set_pending_partitions(store.pending_partition_count);
    status_.set_remaining_repair_bytes(store.remaining_repair_bytes);
    if (store.remaining_repair_seconds) {
      status_.set_remaining_repair_seconds(*store.remaining_repair_seconds);
    }
    if (!store.is_writable)
      add_reason(Health::unavailable, "fewer than three store nodes accept data");
    // The condition on which StoreClient refuses writes.
    if (full_node_count_ > 0 && non_full_node_count_ < std::max(write_quorum, full_node_count_)) {
      add_reason(Health::partly_unavailable,
                 "{} of {} store nodes are full, so writes fail or wait", full_node_count_,
                 full_node_count_ + non_full_node_count_);
    } else if (full_node_count_ > 0 &&
               non_full_node_count_ - 2 < std::max(write_quorum, full_node_count_)) {
      add_reason(Health::degraded,
                 "{} of {} store nodes are full, so losing two others would stop writes",
                 full_node_count_, full_node_count_ + non_full_node_count_);
    }
    if (store.unreadable_partition_count > 0) {
      add_reason(Health::partly_unavailable,
                 "{} partitions may have blocks only on unusable nodes, so reads of those wait",
                 store.unreadable_partition_count);
    }
    if (store.under_replicated_partition_count > 0) {
      add_reason(Health::degraded, "{} partitions have fewer than three live copies",
                 store.under_replicated_partition_count);
    }
    if (store.single_domain_partition_count > 0) {
      add_reason(Health::degraded,
                 "{} partitions may have objects that depend on one failure domain",
                 store.single_domain_partition_count);
    }
    if (const auto warning = find_space_warning(observation_)) status_.add_warnings(*warning);
    for (const std::string& condition : store.blocking_conditions) {
      add_reason(Health::ok, "{}", condition);
    }
  }

  void check_streams() {
    const Result<LogRecords>& records = observation_.log;
    if (!records.ok()) {
      return add_reason(Health::degraded, "cannot read the streams from etcd: {}",
                        records.status());
    }
    std::set<NodeId> holders;
    for (const ObservedStream& stream : records->streams) {
      const std::vector<NodeId> ids =
          log::find_impaired_holders(stream.record, observation_.nodes, records->log_nodes);
      holders.insert(ids.begin(), ids.end());
    }
    for (const NodeId id : holders)
      absent_log_holder_count_ += observation_.reports.contains(id) ? 0 : 1;
    if (!holders.empty()) {
      add_reason(Health::degraded, "log segments on nodes {} have yet to be folded",
                 fmt::join(holders, ", "));
    } else if (records->orphaned_stream_count > 0 &&
               is_rule_enforced("control.orphaned_streams_are_degraded")) {
      // No server can tell whether a rollback has lost copies of their large writes.
      add_reason(Health::degraded, "{} streams of former owners have yet to be folded",
                 records->orphaned_stream_count);
    }
  }

  void check_collection() {
    const Result<gc::GcCycleRecord>& record = observation_.collection;
    if (!record.ok()) {
      return add_reason(Health::degraded, "cannot read the last reference check from etcd: {}",
                        record.status());
    }
    store::PartitionSet partitions = gc::to_partition_set(record->damage().suspect_partitions());
    if (observation_.store.ok()) {
      partitions |= gc::find_unchecked_losses(observation_.store->ledger, *record);
    }
    const bool has_found_loss = get_value(observation_.lost_block_revision) >
                                record->last_summary().requests().check_revision();
    if (has_found_loss) partitions.set();
    if (!record->damage().disks().empty()) {
      add_reason(Health::degraded, "{}", gc::describe_damage(record->damage()));
    } else if (const size_t count = partitions.count(); count > 0) {
      // No check runs before cluster version 3, and the upgrade of the next node waits for the
      // health ok. So the losses that upgraded nodes report as a precaution do not degrade it.
      const bool awaits_upgrade = std::ranges::any_of(observation_.nodes, [](const auto& node) {
        return !node.second.is_removed() &&
               node.second.supported_version() < get_value(meta::ClusterVersion::v3);
      });
      const bool is_real =
          has_found_loss || !observation_.store.ok() || observation_.store->suspects_real_loss;
      add_reason(awaits_upgrade && !is_real ? Health::ok : Health::degraded,
                 "objects of {} partitions may be lost, and await a check of references{}", count,
                 awaits_upgrade ? ", which follows the upgrade of the remaining nodes" : "");
    }
    if (const Status failure = gc::get_failure(*record); !failure.ok()) {
      add_reason(gc::is_damage(failure) ? Health::degraded : Health::ok,
                 "garbage collection is suspended: {}", failure);
    }
  }

  void add_catalog() {
    if (!observation_.catalog.ok()) {
      status_.set_lacks_disk_totals(true);
      return status_.add_warnings(
          fmt::format("cannot count the disks in etcd: {}", observation_.catalog.status()));
    }
    status_.set_logical_bytes(observation_.catalog->logical_bytes);
    status_.set_disk_count(observation_.catalog->disk_count);
    status_.set_image_count(observation_.catalog->image_count);
  }

  const ClusterObservation& observation_;
  admin::ClusterStatus status_;
  Health health_ = Health::ok;
  int log_node_count_ = 0;
  int running_log_node_count_ = 0;   // Includes those that accept no appends.
  int absent_log_holder_count_ = 0;  // Nodes that have unfolded segments and sent no report.
  int store_node_count_ = 0;
  int full_node_count_ = 0;
  int non_full_node_count_ = 0;
  int server_count_ = 0;
};

}  // namespace

admin::ClusterStatus summarize_cluster(const ClusterObservation& observation) {
  return StatusBuilder(observation).build_status();
}

}  // namespace varve::control
