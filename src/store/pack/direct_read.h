#pragma once

#include <functional>

#include "runtime/file_system.h"
#include "store/object_store.h"
#include "store/pack/index_format.h"
#include "store/record_key.h"

namespace varve::store {

// A record that any event loop of the store's process may read by itself, which saves two thread
// wake-ups. Packs are append-only, so the bytes stay in place while file is open.
struct DirectRead {
  IndexEntry entry;
  std::shared_ptr<File> file;          // Null for a locator, which is all in its key.
  std::optional<RecordRange> range{};  // If set, only these bytes are read, and not verified.
};

// Returns the records that a get of hashes would, or none if the store's loop must serve that get.
using DirectReadPlanner = std::function<std::vector<DirectRead>(std::span<const Hash> hashes)>;

// Returns nullopt if a record is unreadable or damaged, which only the store's loop can record.
Task<std::optional<std::vector<EncodedObject>>> perform_direct_reads(std::vector<DirectRead> reads);

}  // namespace varve::store
