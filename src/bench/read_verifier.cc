#include "bench/read_verifier.h"

#include "base/ids.h"

namespace varve::bench {

ReadVerifier::ReadVerifier(const checker::PayloadCodec& codec, checker::ByteRange filled_range,
                           checker::ContentId filled_content)
    : codec_(codec) {
  if (!filled_range.is_empty()) settled_contents_.assign(filled_range, filled_content);
}

ReadVerifier::WriteTicket ReadVerifier::begin_write(checker::ByteRange range,
                                                    checker::ContentId content) {
  recent_writes_.push_back({range, content});
  return WriteTicket{settled_write_count_ + recent_writes_.size() - 1};
}

void ReadVerifier::acknowledge_write(WriteTicket ticket) {
  recent_writes_.at(get_value(ticket) - settled_write_count_).first_bound_read = next_read_;
  settle_writes();
}

ReadVerifier::ReadTicket ReadVerifier::begin_read() {
  pending_reads_.insert(next_read_);
  return std::exchange(next_read_, get_next(next_read_));
}

Status ReadVerifier::finish_read(ReadTicket ticket, uint64_t offset,
                                 const checker::ContentRuns& runs) {
  Status status;
  for (const checker::ContentRun& run : runs) {
    status.Update(verify_run(ticket, {offset, offset + run.length}, run.content));
    offset += run.length;
  }
  pending_reads_.erase(ticket);
  settle_writes();
  return status;
}

Status ReadVerifier::verify_run(ReadTicket ticket, checker::ByteRange range,
                                checker::ContentId observed) const {
  absl::InlinedVector<const Write*, 4> newest_writes;
  for (auto write = recent_writes_.rbegin(); write != recent_writes_.rend(); ++write) {
    if (write->range.overlaps(range)) newest_writes.push_back(&*write);
  }
  if (newest_writes.empty() && settled_contents_.matches(range, observed, codec_)) return {};
  for (uint64_t offset = range.start; offset < range.end; offset += checker::sector_size) {
    const auto write = std::ranges::find_if(newest_writes, [&](const Write* candidate) {
      return candidate->range.overlaps({offset, offset + checker::sector_size}) &&
             (candidate->content == observed || candidate->first_bound_read <= ticket);
    });
    const checker::ContentId expected =
        write == newest_writes.end() ? settled_contents_.get_content(offset) : (*write)->content;
    if (expected == observed) continue;
    return make_error(
        StatusCode::kDataLoss, "wrong data at offset={}: {} content={:#x}, expected content={:#x}",
        offset,
        checker::is_checksum_content(observed) ? "corrupt or misplaced" : "stale or foreign",
        get_value(observed), get_value(expected));
  }
  return {};
}

void ReadVerifier::settle_writes() {
  const ReadTicket oldest_read = pending_reads_.empty() ? next_read_ : *pending_reads_.begin();
  while (!recent_writes_.empty() && recent_writes_.front().first_bound_read <= oldest_read) {
    settled_contents_.assign(recent_writes_.front().range, recent_writes_.front().content);
    recent_writes_.pop_front();
    ++settled_write_count_;
  }
}

}  // namespace varve::bench
