#pragma once

#include "checker/disk_model.h"

namespace varve::checker {

// Attributes each log entry to a request. The log has no payloads, so an entry can fit several
// requests that are concurrent or unacknowledged. Each such entry is a decision; after a violation,
// advance_decisions backtracks to the latest one that can be its cause.
class LogMatcher {
 public:
  // A null element of log is an expired entry, which fits any request.
  LogMatcher(const DiskObservations& disk, std::vector<const LoggedEntry*> log,
             const std::vector<ChangeSource>& sources);

  // Fills order according to the current decisions.
  std::optional<Violation> match_log(ChangeOrder& order);
  // Returns false if no other attribution can avoid violation.
  bool advance_decisions(const Violation& violation);

 private:
  struct Cursor {
    const ChangeSource* source;
    size_t next_index = 0;
    bool is_fenced = false;
  };
  struct Candidate {
    Cursor* cursor;
    size_t change_index;
    const Change& get_change() const { return cursor->source->changes[change_index]; }
  };
  struct Decision {
    size_t entry_index;
    size_t candidate_index;
    size_t candidate_count;
  };
  struct AcknowledgedChange {
    Duration complete_time;
    Candidate position;
  };

  void reset_cursors();
  const Change* find_first_unmatched_acknowledgement();
  void activate_cursors(Duration deadline);
  void find_candidates(const LoggedEntry* entry, Duration deadline);
  Candidate choose_candidate(size_t entry_index);
  void fence_older_attachments(Candidate chosen);
  Violation explain_mismatch(size_t entry_index, const Change* pending) const;

  const DiskObservations& disk_;
  std::vector<const LoggedEntry*> log_;
  std::vector<Cursor> cursors_;                       // By the time of their first change.
  std::vector<AcknowledgedChange> acknowledgements_;  // By complete_time.
  std::vector<Decision> decisions_;
  bool is_exhaustive_ = false;

  size_t next_decision_index_ = 0;
  size_t next_acknowledgement_index_ = 0;
  size_t next_inactive_index_ = 0;
  Duration fence_time_{};  // Every attachment whose handshake ended before this is fenced.
  Cursor* last_writer_ = nullptr;
  Cursor* unfinished_replay_ = nullptr;
  std::vector<Cursor*> active_cursors_;
  std::vector<Candidate> candidates_;
};

}  // namespace varve::checker
