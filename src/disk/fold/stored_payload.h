#pragma once

#include "disk/state/block_range.h"
#include "log/entry.h"
#include "store/client/object_writer.h"

// The large writes of a sequential writer go directly into the block store, so that their bytes are
// written three times, not six. The log entry then holds a reference in place of the payload: a
// ReferenceHeader and the hash of each block. Such blocks are reachable from no root until they are
// folded, so each collection cycle has them marked before it sweeps (unfolded_marking.h).
// Their durable offsets may be unrecorded until then too (unconfirmed_references.h).
namespace varve::disk {

struct ReferenceHeader {
  GcEpoch gc_epoch{};  // Under which the blocks were put.
  uint64_t compressed_percent : 8 = 0;
  // The store::PutSession in which that put began. Earlier releases write zero, and ignore it.
  uint64_t put_session : 56 = 0;
};
static_assert(sizeof(ReferenceHeader) + sizeof(Hash) == log::get_reference_size(block_size));

// Puts payload, which consists of whole blocks, and returns the reference to it.
Task<Result<Buffer>> store_payload(store::ObjectStore& store, Buffer payload, GcEpoch gc_epoch,
                                   bool is_pipelined);

ReferenceHeader get_reference_header(ByteSpan reference);
std::span<const Hash> get_reference_hashes(ByteSpan reference);
// Appends the hashes of reference that name an object, if it was put before gc_epoch.
void append_unmarked_hashes(ByteSpan reference, GcEpoch gc_epoch, std::vector<Hash>& hashes);
// Appends them also if it was put in another session than that of writer.
void append_unconfirmed_hashes(ByteSpan reference, const store::ObjectWriter& writer,
                               std::vector<Hash>& hashes);

}  // namespace varve::disk
