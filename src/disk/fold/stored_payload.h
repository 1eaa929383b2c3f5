#pragma once

#include "disk/state/unfolded_entries.h"
#include "store/client/object_writer.h"

// Large writes go directly into the block store, so that their bytes are not also written to the
// log. The log entry then holds a reference in place of the payload: a ReferenceHeader, the hash of
// each block and, if the blocks are in payload stripes (striped_payload.h), a PackedLocator for
// each. Such blocks are reachable from no root until they are folded, so each collection cycle has
// them marked before it sweeps (unfolded_marking.h).
// Their durable offsets may be unrecorded until then too (unconfirmed_references.h).
namespace varve::disk {

struct ReferenceHeader {
  GcEpoch gc_epoch{};  // Under which the blocks were put.
  uint64_t compressed_percent : 8 = 0;
  // The store::PutSession in which that put began. Earlier releases write zero, and ignore it.
  uint64_t put_session : 56 = 0;
};
static_assert(sizeof(ReferenceHeader) + sizeof(Hash) == log::get_reference_size(block_size));
static_assert(sizeof(ReferenceHeader) + sizeof(Hash) + sizeof(PackedLocator) ==
              log::get_reference_size(block_size, /*has_locators=*/true));

// Stores payload, which consists of whole blocks, and returns the reference to it. In a cluster
// without payload stripes, it puts the blocks by hash.
Task<Result<Buffer>> store_payload(store::ObjectStore& store, Buffer payload, GcEpoch gc_epoch,
                                   bool is_pipelined);

ReferenceHeader get_reference_header(ByteSpan reference);
// In the following, entry has a reference, which is loaded.
std::span<const Hash> get_reference_hashes(const UnfoldedEntry& entry);
// Appends the hashes of entry that name an object, if it was put before gc_epoch.
void append_unmarked_hashes(const UnfoldedEntry& entry, GcEpoch gc_epoch,
                            std::vector<Hash>& hashes);
// Appends them also if it was put in another session than that of writer.
void append_unconfirmed_hashes(const UnfoldedEntry& entry, const store::ObjectWriter& writer,
                               std::vector<Hash>& hashes);

}  // namespace varve::disk
