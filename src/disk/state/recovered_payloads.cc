#include "disk/state/recovered_payloads.h"

#include <absl/cleanup/cleanup.h>

namespace varve::disk {
namespace {

bool lacks_payload(UnfoldedEntries& entries, SequenceNumber sequence) {
  return sequence > entries.get_folded_sequence() && entries.get_entry(sequence).lacks_payload();
}

}  // namespace

RecoveredPayloads::ReadHold::~ReadHold() {
  for (const SequenceNumber sequence : sequences_) {
    // A fold may have reset payloads_.
    const auto hold_count = payloads_.hold_counts_.find(sequence);
    if (hold_count == payloads_.hold_counts_.end() || --hold_count->second > 0) continue;
    payloads_.hold_counts_.erase(hold_count);
    if (sequence <= std::max(payloads_.folding_sequence_, entries_.get_folded_sequence())) continue;
    if (should_drop_()) entries_.get_entry(sequence).payload = {};
  }
}

Task<Status> RecoveredPayloads::ReadHold::load_payloads(std::vector<SequenceNumber> sequences) {
  for (const SequenceNumber sequence : sequences) ++payloads_.hold_counts_[sequence];
  sequences_.insert(sequences_.end(), sequences.begin(), sequences.end());
  return payloads_.load_payloads(entries_, std::move(sequences));
}

void RecoveredPayloads::add_entry(const std::shared_ptr<log::RecoveredStream>& stream,
                                  const log::RecoveredEntry& entry) {
  if (sources_.empty() || sources_.back().stream != stream) {
    sources_.push_back({.stream = stream, .first_sequence = entry.header.sequence});
  }
  sources_.back().locations.push_back(entry.payload_location);
  last_sequence_ = entry.header.sequence;
  total_bytes_ += entry.payload_location.size;
}

Task<Status> RecoveredPayloads::load_payloads_through(UnfoldedEntries& entries,
                                                      SequenceNumber last_sequence) {
  last_sequence = std::min(last_sequence, last_sequence_);
  folding_sequence_ = std::max(folding_sequence_, last_sequence);
  Status status;
  const auto load_slice = [&](std::vector<SequenceNumber> sequences) -> Task<> {
    status.Update(co_await load_payloads(entries, std::move(sequences)));
  };
  TaskGroup loads;
  // A payload is requested only in its turn, so a client's read never shares a fetch that waits.
  for (SequenceNumber sequence{}; status.ok();) {
    sequence = get_next(std::max(sequence, entries.get_folded_sequence()));
    if (sequence > last_sequence) break;
    const Source* source = find_source(sequence);
    if (source == nullptr || !lacks_payload(entries, sequence)) continue;
    const std::shared_ptr<log::RecoveredStream> stream = source->stream;
    const uint64_t max_size = co_await stream->get_read_window().wait_for_capacity();
    std::vector<SequenceNumber> sequences;
    for (uint64_t size = 0; size < max_size && sequence <= last_sequence;
         sequence = get_next(sequence)) {
      source = find_source(sequence);
      if (source == nullptr || source->stream != stream) break;
      sequences.push_back(sequence);
      if (lacks_payload(entries, sequence)) size += source->get_location(sequence).size;
    }
    if (sequences.empty()) continue;
    sequence = sequences.back();
    loads.spawn(load_slice(std::move(sequences)));
  }
  if (status.ok()) co_await loads.wait_until_empty();
  co_return status;
}

const RecoveredPayloads::Source* RecoveredPayloads::find_source(SequenceNumber sequence) const {
  const auto source = std::ranges::find_if(
      sources_, [&](const Source& candidate) { return candidate.contains(sequence); });
  return source == sources_.end() ? nullptr : &*source;
}

// A fold may reset this object while the task is suspended, which cancels the fetches.
Task<Status> RecoveredPayloads::load_payloads(UnfoldedEntries& entries,
                                              std::vector<SequenceNumber> sequences) {
  std::ranges::sort(sequences);
  sequences.erase(std::ranges::unique(sequences).begin(), sequences.end());
  for (size_t source_index = 0; source_index < sources_.size(); ++source_index) {
    if (fetches_ == nullptr) fetches_ = std::make_unique<Fetches>();
    const Source& source = sources_[source_index];
    std::vector<SequenceNumber> missing_sequences;
    std::vector<SequenceNumber> unrequested_sequences;
    for (const SequenceNumber sequence : sequences) {
      if (!source.contains(sequence) || !lacks_payload(entries, sequence)) continue;
      missing_sequences.push_back(sequence);
      if (!fetches_->results.contains(sequence)) unrequested_sequences.push_back(sequence);
    }
    std::vector<Future<Status>> results;
    results.reserve(missing_sequences.size());
    const Future<Status> new_result;
    for (const SequenceNumber sequence : missing_sequences)
      results.push_back(fetches_->results.try_emplace(sequence, new_result).first->second);
    if (!unrequested_sequences.empty())
      fetches_->tasks.spawn(fetch_payloads(entries, source, std::move(unrequested_sequences)));
    for (const Future<Status>& result : results)
      VARVE_CO_RETURN_IF_ERROR(co_await result.wait_for_value());
  }
  co_return Status();
}

// source is valid only until the first suspension.
Task<> RecoveredPayloads::fetch_payloads(UnfoldedEntries& entries, const Source& source,
                                         std::vector<SequenceNumber> sequences) {
  Status status = absl::AbortedError("the fetch of recovered payloads was cancelled");
  const absl::Cleanup publish_result = [&, &results = fetches_->results] {
    results.at(sequences.front()).set_value(status);
    for (const SequenceNumber sequence : sequences) results.erase(sequence);
  };
  std::vector<log::PayloadLocation> locations;
  locations.reserve(sequences.size());
  for (const SequenceNumber sequence : sequences)
    locations.push_back(source.get_location(sequence));
  const std::shared_ptr<log::RecoveredStream> stream = source.stream;
  Result<std::vector<Buffer>> payloads = co_await stream->read_payloads(std::move(locations));
  status = payloads.status();
  for (size_t index = 0; status.ok() && index < sequences.size(); ++index) {
    if (lacks_payload(entries, sequences[index]))
      entries.get_entry(sequences[index]).payload = std::move((*payloads)[index]);
  }
}

}  // namespace varve::disk
