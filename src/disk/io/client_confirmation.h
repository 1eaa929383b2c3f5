#pragma once

#include "disk/state/owned_disk.h"
#include "exports/attachment.h"

namespace varve::disk {

// Keeps a delayed write of a client that has closed its connection from being applied after that
// client, or its successor, has continued on another one. A write needs proof that its client was
// still connected
//   - after the newest session opened, and
//   - on a shared disk, after another session last wrote to its range.
// While a probe obtains that proof, new sessions and overlapping writes wait, so that one probe
// suffices. Thread: the stream's event loop.
class ClientConfirmation {
 public:
  ClientConfirmation(OwnedDisk& disk, SessionRank rank, bool is_resumption);

  // Without a probe, every write counts as confirmed.
  void set_probe(exports::Attachment::ClientProbe probe) { probe_client_ = std::move(probe); }
  void set_next_write_range(ByteRange range) { range_ = range; }

  // These are about the next write. It waits until the returned time, or until the disk changes.
  std::optional<MonotonicTime> find_blocking_probe() const;
  bool needs_probe() const;
  // Returns true if the write may be sequenced now, whatever needs_probe returns.
  Task<Result<bool>> run_probe();

  // A new session calls this before its client can read.
  Task<> wait_for_earlier_probes() const;

 private:
  bool has_unconfirmed_overlap() const;

  OwnedDisk& disk_;
  const SessionRank rank_;
  const SessionId id_ = rank_.session_id;
  exports::Attachment::ClientProbe probe_client_;
  ByteRange range_;
  // The client was connected when the disk had this session and this entry.
  SessionId confirmed_id_ = id_;
  SequenceNumber confirmed_sequence_;
};

}  // namespace varve::disk
