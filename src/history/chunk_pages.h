#pragma once

#include "history/chunk.h"
#include "history/history_context.h"
#include "store/client/object_writer.h"

namespace varve::history {

// Adds hash pages for the sequential writes of duplicate blocks among entries, which are one chunk.
// The hashes themselves decide where a page ends, so disks that receive the same data get the same
// pages, whatever its address and the sizes of its requests. Other hashes stay in the chunk, which
// then takes one read. See journal/history/decisions/shared-hash-pages.md.
std::vector<PagedRange> write_chunk_pages(const HistoryContext& context,
                                          std::span<const HistoryEntry> entries,
                                          size_t min_hash_count, store::ObjectWriter& writer);

}  // namespace varve::history
