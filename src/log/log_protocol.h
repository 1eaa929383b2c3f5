#pragma once

#include "log/batch_format.h"
#include "log/log_protocol.pb.h"
#include "rpc/method.h"

// The requests that a log node serves. See docs/formats/log.md.

namespace varve::log {

// An AppendHeader and a batch, or an AppendHeader alone as a heartbeat. Returns an AppendOutcome
// and, unless the node runs an older release, the meta::SealToken at the time of that decision.
inline constexpr rpc::Method append_method{0x0201};
inline constexpr rpc::Method probe_log_node_method{0x0202};
inline constexpr rpc::Method seal_method{0x0203};
inline constexpr rpc::Method read_entries_method{0x0204};
inline constexpr rpc::Method read_payloads_method{0x0205};
inline constexpr rpc::Method read_batch_method{0x0206};
inline constexpr rpc::Method copy_batch_method{0x0207};
// 0x0208 is reserved. A writer of release 0.1.0 tries it, and falls back to append_method.
// Like append_method, for a batch that leaves at a tick. From cluster version 2 on.
inline constexpr rpc::Method periodic_append_method{0x0209};
inline constexpr rpc::Method replace_files_method{0x0220};

inline constexpr uint32_t append_protocol_version = 1;

struct AppendHeader {
  uint32_t version = append_protocol_version;
  NodeId node_id{};
  uint64_t start_count = 0;  // From the segment's record.
  StreamId stream_id{};
  BatchNumber acknowledged_through{};
  BatchNumber folded_through{};  // Committed in etcd.
};
static_assert(sizeof(AppendHeader) == 40 && PlainData<AppendHeader>);

enum class AppendOutcome : uint8_t {
  accepted = 1,  // The lease is renewed, and the batch is durable.
  sealed = 2,
  restarted = 3,
  full = 4,
  failed = 5,
};

// The unit of a ReadEntriesResponse.
struct IndexedEntry {
  BatchNumber batch_number{};
  uint32_t entry_index = 0;     // Within the batch.
  uint32_t payload_offset = 0;  // From the start of the batch.
  EntryRecord record;
};
static_assert(sizeof(IndexedEntry) == 80 && PlainData<IndexedEntry>);

// The piece of a fragment is first_piece plus its fragment_index.
enum class PayloadPresence : uint8_t { absent = 0, whole = 1, first_piece = 2 };

// Limits of one ReadPayloadsRequest; the payloads total at most max_payload_size.
inline constexpr size_t max_payload_location_count = 4096;

}  // namespace varve::log
