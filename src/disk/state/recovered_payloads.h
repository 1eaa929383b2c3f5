#pragma once

#include "disk/state/unfolded_entries.h"
#include "log/stream_recovery.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Fetches, on demand, the payloads of the entries that a disk's former owners left unfolded.
// Each payload has at most one fetch, which its callers share and do not cancel.
class RecoveredPayloads {
 public:
  // Keeps the payloads that one read loads until that read has copied them. The last hold of a
  // payload then drops it if should_drop returns true, unless a fold needs it.
  class ReadHold {
   public:
    ReadHold(RecoveredPayloads& payloads, UnfoldedEntries& entries,
             std::function<bool()> should_drop)
        : payloads_(payloads), entries_(entries), should_drop_(std::move(should_drop)) {}
    ReadHold(const ReadHold&) = delete;
    ~ReadHold();

    Task<Status> load_payloads(std::vector<SequenceNumber> sequences);

   private:
    RecoveredPayloads& payloads_;
    UnfoldedEntries& entries_;
    std::function<bool()> should_drop_;
    std::vector<SequenceNumber> sequences_;
  };

  // Records where the payload of the next sequence is.
  void add_entry(const std::shared_ptr<log::RecoveredStream>& stream,
                 const log::RecoveredEntry& entry);

  // Zero if nothing was recovered.
  SequenceNumber get_last_sequence() const { return last_sequence_; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  // False if all entries were handed over. The log nodes of a live stream still hold those, and its
  // record shows whether one of them is impaired.
  bool has_fenced_source() const {
    return std::ranges::any_of(sources_,
                               [](const Source& source) { return !source.stream->is_handover(); });
  }

  // For a fold, within the stream's PayloadReadWindow. No ReadHold drops these payloads.
  Task<Status> load_payloads_through(UnfoldedEntries& entries, SequenceNumber last_sequence);

 private:
  // The consecutive entries that one stream holds.
  struct Source {
    bool contains(SequenceNumber sequence) const {
      return get_value(sequence) - get_value(first_sequence) < locations.size();
    }
    const log::PayloadLocation& get_location(SequenceNumber sequence) const {
      return locations[get_value(sequence) - get_value(first_sequence)];
    }

    std::shared_ptr<log::RecoveredStream> stream;
    SequenceNumber first_sequence{};
    std::vector<log::PayloadLocation> locations;
  };

  struct Fetches {
    absl::btree_map<SequenceNumber, Future<Status>> results;
    TaskGroup tasks;
  };

  const Source* find_source(SequenceNumber sequence) const;
  // Fills in the payloads of those of sequences that are still in entries and lack one.
  Task<Status> load_payloads(UnfoldedEntries& entries, std::vector<SequenceNumber> sequences);
  Task<> fetch_payloads(UnfoldedEntries& entries, const Source& source,
                        std::vector<SequenceNumber> sequences);

  std::vector<Source> sources_;
  SequenceNumber last_sequence_{};
  uint64_t total_bytes_ = 0;
  SequenceNumber folding_sequence_{};
  absl::btree_map<SequenceNumber, size_t> hold_counts_;
  std::unique_ptr<Fetches> fetches_;
};

}  // namespace varve::disk
