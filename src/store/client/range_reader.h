#pragma once

#include "store/client/store_peers.h"
#include "store/protocol/stripe_protocol.h"

namespace varve::store {

// Reads byte ranges of fragments from the members of their groups, with one request per node and
// loop iteration. The bytes are unverified. Thread: owned by one event loop.
class RangeReader {
 public:
  RangeReader(Runtime& runtime, PlacementView& placement, StorePeers& peers, Priority priority)
      : runtime_(runtime), placement_(placement), peers_(peers), priority_(priority) {}

  using Results = std::vector<Result<Buffer>>;
  enum class Mode : uint8_t {
    decode_if_absent,
    trust_absence,  // The read fails if the holder lacks the fragment, which was probably dropped.
    skip_holder,
  };

  // If a holder is late, fails or lacks the fragment, decodes the same range of other fragments.
  // A range that exceeds the fragment is truncated.
  Task<Results> read_ranges(std::span<const FragmentRange> ranges,
                            Mode mode = Mode::decode_if_absent);
  Task<Result<Buffer>> read_range(FragmentRange range);
  // Like read_range, but never asks the holder.
  Task<Result<Buffer>> decode_range(FragmentRange range);

 private:
  enum class RequestState : uint8_t { unsent, pending, late, received, absent, failed };
  struct Read;
  struct Call;
  // One request of call->reads[read_index].
  struct QueuedRange {
    NodeId node_id;
    RecordRange range;
    std::shared_ptr<Call> call;
    size_t read_index;
    FragmentIndex fragment_index;
  };

  void advance_read(const std::shared_ptr<Call>& call, size_t read_index);
  void request_fragments(const std::shared_ptr<Call>& call, size_t read_index);
  Task<> send_queued_ranges();
  Task<> send_batch(std::vector<QueuedRange> batch);
  void update_request(const QueuedRange& queued, RequestState state, Buffer bytes);

  Runtime& runtime_;
  PlacementView& placement_;
  StorePeers& peers_;
  Priority priority_;
  std::vector<QueuedRange> queue_;
  size_t pending_count_ = 0;  // The ranges that have left queue_, and have no response.
  TaskGroup tasks_;
};

}  // namespace varve::store
