#include "disk/io/recovered_payloads.h"

namespace varve::disk {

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
                                                      SequenceNumber last_sequence) const {
  last_sequence = std::min(last_sequence, last_sequence_);
  std::vector<SequenceNumber> sequences;
  for (auto sequence = entries.get_folded_sequence(); sequence < last_sequence;) {
    sequences.push_back(sequence = get_next(sequence));
  }
  return load_payloads(entries, std::move(sequences));
}

Task<Status> RecoveredPayloads::load_payloads(UnfoldedEntries& entries,
                                              std::vector<SequenceNumber> sequences) const {
  const auto lacks_payload = [&](SequenceNumber sequence) {
    return sequence > entries.get_folded_sequence() && entries.get_entry(sequence).lacks_payload();
  };
  // A fold may clear sources_ while this task is suspended.
  for (size_t source_index = 0; source_index < sources_.size(); ++source_index) {
    const Source& source = sources_[source_index];
    std::vector<SequenceNumber> requested_sequences;
    std::vector<log::PayloadLocation> locations;
    for (const SequenceNumber sequence : sequences) {
      const uint64_t index = get_value(sequence) - get_value(source.first_sequence);
      if (index >= source.locations.size() || !lacks_payload(sequence)) continue;
      requested_sequences.push_back(sequence);
      locations.push_back(source.locations[index]);
    }
    if (locations.empty()) continue;

    const std::shared_ptr<log::RecoveredStream> stream = source.stream;
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> payloads,
                              co_await stream->read_payloads(std::move(locations)));
    for (size_t index = 0; index < payloads.size(); ++index) {
      if (!lacks_payload(requested_sequences[index])) continue;
      entries.get_entry(requested_sequences[index]).payload = std::move(payloads[index]);
    }
  }
  co_return Status();
}

}  // namespace varve::disk
