#pragma once

#include "gc/gc_messages.pb.h"
#include "meta/cluster/node_context.h"
#include "store/engine/saved_marks.h"
#include "store/placement/partition_table.h"

// The owners of a partition exchange their mark filters, so that they sweep the same objects.
namespace varve::gc {

inline constexpr size_t max_filter_page_size = 256 * kibibyte;

// Fails unless the marks of the request's epoch are complete.
Task<Result<GcFilterPage>> read_filter_page(store::SavedMarks& marks, GcFilterRequest request);

// The PeerFilterFetcher of one sweep. It does not ask a node again after a failure.
// Thread: owned by one event loop.
class FilterFetcher {
 public:
  FilterFetcher(meta::NodeContext context, std::shared_ptr<const store::PartitionTable> table,
                GcEpoch epoch, size_t page_size = max_filter_page_size)
      : context_(context), table_(std::move(table)), epoch_(epoch), page_size_(page_size) {}

  // Omits the partitions that this node does not own.
  Task<store::PeerFilters> fetch_peer_filters(store::PartitionSet partitions);
  // The result is indexed by partition, and lacks those to which the node has not subscribed.
  Task<Result<store::MarkFilters>> fetch_node_filters(NodeId id, store::PartitionSet partitions);

 private:
  meta::NodeContext context_;
  const std::shared_ptr<const store::PartitionTable> table_;
  const GcEpoch epoch_;
  const size_t page_size_;
  std::set<NodeId> failed_ids_;
  std::map<NodeId, Duration> lags_;
};

}  // namespace varve::gc
