#pragma once

#include "store/client/store_peers.h"
#include "store/stripe/stripe_protocol.h"

namespace varve::store {

// Reads byte ranges of fragments from the members of their groups, with one request per node and
// loop iteration. The bytes are unverified. Thread: owned by one event loop.
class RangeReader {
 public:
  RangeReader(Runtime& runtime, PlacementView& placement, StorePeers& peers, Priority priority)
      : runtime_(runtime), placement_(placement), peers_(peers), priority_(priority) {}

  // If the holder is late, fails or lacks the fragment, decodes the same range of other fragments.
  // A range that exceeds the fragment is truncated.
  Task<Result<Buffer>> read_range(FragmentRange range) { return run_read(range, true); }
  // Like read_range, but never asks the holder.
  Task<Result<Buffer>> decode_range(FragmentRange range) { return run_read(range, false); }

 private:
  struct Read;
  struct QueuedRange {
    std::shared_ptr<Read> read;
    FragmentIndex index;
  };

  Task<Result<Buffer>> run_read(FragmentRange range, bool may_ask_holder);
  void request_fragments(const std::shared_ptr<Read>& read, const StripeGroup& group);
  Task<> send_queued_ranges();
  Task<> send_batch(NodeId id, std::vector<QueuedRange> batch);

  Runtime& runtime_;
  PlacementView& placement_;
  StorePeers& peers_;
  Priority priority_;
  std::map<NodeId, std::vector<QueuedRange>> queues_;
  TaskGroup tasks_;
};

}  // namespace varve::store
