#include "checker/log_matcher.h"

#include <algorithm>
#include <utility>

namespace varve::checker {
namespace {

bool fits_entry(const Change& change, const LoggedEntry* entry) {
  if (entry == nullptr) return true;
  if (change.operation != entry->operation) return false;
  return entry->operation == Operation::restore || entry->operation == Operation::resize ||
         (change.range.start == entry->offset && change.range.end == entry->offset + entry->length);
}

std::string describe_change(const Change& change) {
  return fmt::format("operation={} offset={} length={} invoke_time={} complete_time={}",
                     change.operation, change.range.start, change.range.end - change.range.start,
                     change.invoke_time.count(), change.complete_time.count());
}

}  // namespace

LogMatcher::LogMatcher(const DiskObservations& disk, std::vector<const LoggedEntry*> log,
                       const std::vector<ChangeSource>& sources)
    : disk_(disk), log_(std::move(log)) {
  for (const ChangeSource& source : sources) {
    if (!source.changes.empty()) cursors_.push_back({&source});
  }
  std::ranges::sort(cursors_, {},
                    [](const Cursor& cursor) { return cursor.source->changes[0].invoke_time; });
  for (Cursor& cursor : cursors_) {
    for (size_t index = 0; index < cursor.source->changes.size(); ++index) {
      const Change& change = cursor.source->changes[index];
      if (change.outcome != Outcome::acknowledged) continue;
      acknowledgements_.push_back({change.complete_time, {&cursor, index}});
    }
  }
  std::ranges::sort(acknowledgements_, {}, &AcknowledgedChange::complete_time);
}

std::optional<Violation> LogMatcher::match_log(ChangeOrder& order) {
  reset_cursors();
  order.clear();
  for (size_t entry_index = 0; entry_index < log_.size(); ++entry_index) {
    // A change that was sent after an acknowledgement comes after the acknowledged change.
    const Change* pending = find_first_unmatched_acknowledgement();
    const Duration deadline = pending == nullptr ? Duration::max() : pending->complete_time;
    activate_cursors(deadline);
    find_candidates(log_[entry_index], deadline);
    if (candidates_.empty()) return explain_mismatch(entry_index, pending);
    const Candidate chosen = choose_candidate(entry_index);
    chosen.cursor->next_index = chosen.change_index + 1;
    order.push_back(&chosen.get_change());
    fence_older_attachments(chosen);
    const ChangeSource& source = *chosen.cursor->source;
    const bool is_replaying =
        !source.is_attachment && chosen.cursor->next_index < source.changes.size();
    unfinished_replay_ = is_replaying ? chosen.cursor : nullptr;
  }
  const Change* pending = find_first_unmatched_acknowledgement();
  if (pending == nullptr) return std::nullopt;
  return Violation{"lost write: the log lacks the acknowledged " + describe_change(*pending),
                   log_.size()};
}

bool LogMatcher::advance_decisions(const Violation& violation) {
  for (; !decisions_.empty(); decisions_.pop_back()) {
    Decision& decision = decisions_.back();
    const LoggedEntry* entry = log_[decision.entry_index];
    const bool can_be_cause =
        decision.entry_index < violation.entry_count &&
        (is_exhaustive_ || entry == nullptr || decision.entry_index + 1 == violation.entry_count ||
         violation.range.overlaps({entry->offset, entry->offset + entry->length}));
    if (can_be_cause && ++decision.candidate_index < decision.candidate_count) return true;
  }
  // A decision about another range can also be the cause, through the order of its connection. That
  // is rare and has many more combinations, so only a second search includes it.
  return !std::exchange(is_exhaustive_, true);
}

void LogMatcher::reset_cursors() {
  for (Cursor& cursor : cursors_) cursor = {cursor.source};
  next_decision_index_ = next_acknowledgement_index_ = next_inactive_index_ = 0;
  fence_time_ = Duration::min();
  last_writer_ = unfinished_replay_ = nullptr;
  active_cursors_.clear();
}

const Change* LogMatcher::find_first_unmatched_acknowledgement() {
  for (; next_acknowledgement_index_ < acknowledgements_.size(); ++next_acknowledgement_index_) {
    const Candidate& position = acknowledgements_[next_acknowledgement_index_].position;
    if (position.change_index >= position.cursor->next_index) return &position.get_change();
  }
  return nullptr;
}

void LogMatcher::activate_cursors(Duration deadline) {
  while (next_inactive_index_ < cursors_.size() &&
         cursors_[next_inactive_index_].source->changes[0].invoke_time <= deadline) {
    active_cursors_.push_back(&cursors_[next_inactive_index_++]);
  }
  std::erase_if(active_cursors_, [&](Cursor* cursor) {
    const ChangeSource& source = *cursor->source;
    cursor->is_fenced |= source.is_attachment && source.attach_complete_time < fence_time_;
    return cursor->is_fenced || cursor->next_index == source.changes.size();
  });
}

void LogMatcher::find_candidates(const LoggedEntry* entry, Duration deadline) {
  candidates_.clear();
  for (Cursor* cursor : active_cursors_) {
    // Among expired entries, a replay is taken to be whole and contiguous, as one of a single step
    // is.
    if (entry == nullptr && unfinished_replay_ != nullptr && cursor != unfinished_replay_) continue;
    const std::vector<Change>& changes = cursor->source->changes;
    for (size_t index = cursor->next_index;
         index < changes.size() && changes[index].invoke_time <= deadline; ++index) {
      if (fits_entry(changes[index], entry)) candidates_.push_back({cursor, index});
      // A change without a reply may have been refused while a later one was applied. Expired
      // entries are not searched for that case, which would be exponential.
      if (changes[index].outcome == Outcome::acknowledged || entry == nullptr) break;
    }
  }
}

LogMatcher::Candidate LogMatcher::choose_candidate(size_t entry_index) {
  if (candidates_.size() == 1) return candidates_.front();
  // The likeliest first: acknowledged changes by acknowledgement, then the most recently sent.
  std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
    const Change& change = candidate.get_change();
    const bool is_acknowledged = change.outcome == Outcome::acknowledged;
    const Change& next_of_source = candidate.cursor->source->changes[candidate.cursor->next_index];
    return std::tuple(!is_acknowledged,
                      is_acknowledged ? change.complete_time : -next_of_source.invoke_time,
                      candidate.change_index);
  });
  if (next_decision_index_ == decisions_.size()) {
    decisions_.push_back({entry_index, 0, candidates_.size()});
  }
  return candidates_[decisions_[next_decision_index_++].candidate_index];
}

void LogMatcher::fence_older_attachments(Candidate chosen) {
  const ChangeSource& source = *chosen.cursor->source;
  // Of the administrative changes, restores and replays fence.
  const bool is_resize = chosen.get_change().operation == Operation::resize;
  if (source.is_attachment ? disk_.is_shared : is_resize) return;
  fence_time_ = std::max(fence_time_, source.attach_invoke_time);
  if (last_writer_ != nullptr && last_writer_ != chosen.cursor) last_writer_->is_fenced = true;
  last_writer_ = chosen.cursor;
}

Violation LogMatcher::explain_mismatch(size_t entry_index, const Change* pending) const {
  const LoggedEntry* entry = log_[entry_index];
  const bool fits_fenced_change = std::ranges::any_of(cursors_, [&](const Cursor& cursor) {
    return cursor.is_fenced &&
           std::ranges::any_of(std::span(cursor.source->changes).subspan(cursor.next_index),
                               [&](const Change& change) { return fits_entry(change, entry); });
  });
  std::string message = fmt::format(
      "{}: sequence={}",
      fits_fenced_change ? "fenced write applied"
                         : "log entry is duplicated, refused, out of order or follows a lost write",
      get_next(disk_.initial_sequence, entry_index + 1));
  if (entry != nullptr) {
    message += fmt::format(" operation={} offset={} length={}", entry->operation, entry->offset,
                           entry->length);
  }
  if (pending != nullptr) message += "; next acknowledged: " + describe_change(*pending);
  return {std::move(message), entry_index};
}

}  // namespace varve::checker
