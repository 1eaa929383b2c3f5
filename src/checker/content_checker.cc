#include "checker/content_checker.h"

#include <algorithm>

namespace varve::checker {
namespace {

ByteRange get_range(const OperationRecord& record) {
  return {record.offset, record.offset + record.length};
}

}  // namespace

ContentChecker::ContentChecker(const DiskObservations& disk, const ChangeOrder& order,
                               const PayloadCodec& codec, SavedStates& saved_states)
    : disk_(disk), order_(order), codec_(codec), saved_states_(saved_states) {
  rewind_state();
  for (auto saved = saved_states_.lower_bound({.disk_name = disk.name});
       saved != saved_states_.end() && saved->first.disk_name == disk.name; ++saved) {
    const std::optional<size_t> version = find_version(saved->first.sequence);
    if (version) advance_state(*version);
    saved->second = version ? state_ : ExtentMap(unknown_content);
  }
}

std::optional<Violation> ContentChecker::check_restored_ranges() {
  std::vector<const RestoredRange*> ranges;
  ranges.reserve(disk_.restored_ranges.size());
  for (const RestoredRange& range : disk_.restored_ranges) ranges.push_back(&range);
  std::ranges::sort(ranges, {}, &RestoredRange::sequence);
  rewind_state();
  for (const RestoredRange* restored : ranges) {
    const std::optional<size_t> version = find_version(restored->sequence);
    if (!version) {
      return Violation{
          fmt::format("wrong restore: sequence={} is not in the log", restored->sequence)};
    }
    advance_state(*version);
    ByteRange range{.end = restored->offset};
    for (const ContentRun& run : restored->runs) {
      range = {range.end, range.end + run.length};
      if (state_.matches(range, run.content, codec_)) continue;
      return Violation{
          fmt::format("wrong restore: sequence={} offset={} length={} content={:#x} "
                      "expected_first_content={:#x}",
                      restored->sequence, range.start, run.length, get_value(run.content),
                      get_value(state_.get_content(range.start))),
          *version, range};
    }
  }
  return std::nullopt;
}

std::optional<Violation> ContentChecker::check_reads(const std::vector<ReadRecords>& reads) {
  // Element i is the earliest time at which change i or a later one was acknowledged.
  std::vector<Duration> durable_times(order_.size() + 1, Duration::max());
  for (size_t index = order_.size(); index-- > 0;) {
    const Change& change = *order_[index];
    durable_times[index] = durable_times[index + 1];
    if (change.outcome == Outcome::acknowledged) {
      durable_times[index] = std::min(durable_times[index], change.complete_time);
    }
  }
  rewind_state();
  for (ReadRecords read : reads) {
    const Duration invoke_time = read.front().invoke_time;
    while (durable_times[state_version_] < invoke_time) advance_state(state_version_ + 1);
    for (; !observations_.empty() && observations_.top().complete_time < invoke_time;
         observations_.pop()) {
      size_t& version = oldest_allowed_versions_[observations_.top().block_index];
      version = std::max(version, observations_.top().version);
    }
    const uint64_t end = get_range(read.back()).end;
    for (uint64_t start = read.front().offset; start < end;) {
      const ByteRange range{start, std::min(end, align_down(start, block_size) + block_size)};
      while (get_range(read.front()).end <= start) read = read.subspan(1);
      if (auto violation = check_block_read(range, read)) return violation;
      start = range.end;
    }
  }
  return std::nullopt;
}

void ContentChecker::rewind_state() {
  state_version_ = 0;
  if (disk_.initial_sequence != SequenceNumber{}) {
    state_ = ExtentMap(unknown_content);
  } else {
    state_ = disk_.origin ? saved_states_.at(*disk_.origin) : ExtentMap();
  }
}

void ContentChecker::advance_state(size_t version) {
  while (state_version_ < version)
    apply_change(*order_[state_version_++], whole_disk_range, state_);
}

void ContentChecker::apply_change(const Change& change, ByteRange range, ExtentMap& state) const {
  if (change.restored_state != nullptr) {
    state = saved_states_.at(*change.restored_state).copy_range(range);
  } else {
    state.assign(change.range.intersect(range), change.content);
  }
}

std::optional<size_t> ContentChecker::find_version(SequenceNumber sequence) const {
  const size_t version = get_value(sequence) - get_value(disk_.initial_sequence);
  if (sequence < disk_.initial_sequence || version > order_.size()) return std::nullopt;
  return version;
}

bool ContentChecker::matches_read(const ExtentMap& state, ByteRange range, ReadRecords read) const {
  for (const OperationRecord& run : read) {
    if (run.offset >= range.end) break;
    if (!state.matches(get_range(run).intersect(range), run.content, codec_)) return false;
  }
  return true;
}

std::optional<Violation> ContentChecker::check_block_read(ByteRange range, ReadRecords read) {
  const OperationRecord& record = read.front();
  const uint64_t block_index = range.start / block_size;
  const auto allowed = oldest_allowed_versions_.find(block_index);
  const size_t oldest_version =
      std::max(state_version_, allowed == oldest_allowed_versions_.end() ? 0 : allowed->second);
  if (oldest_version == state_version_ && matches_read(state_, range, read)) return std::nullopt;

  // The oldest matching version constrains later reads least, so it is the right one to assume.
  ExtentMap block = state_.copy_range(range);
  size_t version = state_version_;
  while (version < order_.size() && order_[version]->invoke_time <= record.complete_time) {
    const Change& change = *order_[version++];
    const bool is_changed = change.range.overlaps(range);
    if (is_changed) apply_change(change, range, block);
    const bool is_candidate = version == oldest_version || (version > oldest_version && is_changed);
    if (is_candidate && matches_read(block, range, read)) {
      observations_.push({record.complete_time, block_index, version});
      return std::nullopt;
    }
  }
  return Violation{
      fmt::format("stale or wrong read: offset={} length={} first_content={:#x} attachment={} "
                  "invoke_time={} complete_time={} matches no state from sequence={} "
                  "(first_content={:#x}) to sequence={}",
                  range.start, range.end - range.start, get_value(record.content),
                  record.attachment_index, record.invoke_time.count(), record.complete_time.count(),
                  get_next(disk_.initial_sequence, oldest_version),
                  get_value(state_.get_content(range.start)),
                  get_next(disk_.initial_sequence, version)),
      version + 1, range};
}

}  // namespace varve::checker
