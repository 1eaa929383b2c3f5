#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "base/result.h"
#include "checker/extent_map.h"

namespace varve::bench {

// Verifies the reads of one disk whose only writer is the caller. Each sector must hold the last
// write that was acknowledged before the read began, or a later one. Ranges are sector-aligned.
class ReadVerifier {
 public:
  enum class WriteTicket : uint64_t {};
  enum class ReadTicket : uint64_t {};

  // The disk starts as zeros, except for filled_range.
  ReadVerifier(const checker::PayloadCodec& codec, checker::ByteRange filled_range,
               checker::ContentId filled_content);

  // Call it in the order of sending, and again for a resend.
  WriteTicket begin_write(checker::ByteRange range, checker::ContentId content);
  // The acknowledgement of a resend also represents the earlier attempts.
  void acknowledge_write(WriteTicket ticket);
  ReadTicket begin_read();
  // runs is the result of PayloadCodec::describe. A mismatch is kDataLoss.
  Status finish_read(ReadTicket ticket, uint64_t offset, const checker::ContentRuns& runs);

 private:
  struct Write {
    checker::ByteRange range;
    checker::ContentId content{};
    // The first read that must see this write or a later one.
    ReadTicket first_bound_read{UINT64_MAX};
  };

  Status verify_run(ReadTicket ticket, checker::ByteRange range, checker::ContentId observed) const;
  void settle_writes();

  const checker::PayloadCodec& codec_;
  checker::ExtentMap settled_contents_;  // After the writes that every pending read must see.
  std::deque<Write> recent_writes_;      // The later ones, in the order sent.
  uint64_t settled_write_count_ = 0;
  ReadTicket next_read_{};
  absl::btree_set<ReadTicket> pending_reads_;
};

}  // namespace varve::bench
