#include "disk/fold/stored_payload.h"

#include "base/encoding.h"
#include "base/safety_rule.h"
#include "disk/fold/block_uploader.h"
#include "disk/fold/striped_payload.h"

namespace varve::disk {

Task<Result<Buffer>> store_payload(store::ObjectStore& store, Buffer payload, GcEpoch gc_epoch,
                                   bool is_pipelined) {
  // The write is not admitted yet, so its blocks must not take the reserve of folds.
  if (store.awaits_nodes_with_space())
    co_return absl::ResourceExhaustedError("the cluster is full");
  if (has_payload_stripes(store))
    co_return co_await write_striped_payload(store, std::move(payload), gc_epoch);
  std::vector<Hash> hashes(payload.size() / block_size);
  uint32_t stored_bytes = 0;
  store::ObjectWriter writer(store, gc_epoch);
  UploadWindow window;
  BlockUploader uploader(store, writer, window, {.is_pipelined = [=] { return is_pipelined; }});
  for (size_t index = 0; index < hashes.size(); ++index) {
    uploader.add_block({0, index}, payload.slice(index * block_size, block_size), hashes[index],
                       stored_bytes);
    if (uploader.has_full_slice()) VARVE_CO_RETURN_IF_ERROR(co_await uploader.start_slice());
  }
  VARVE_CO_RETURN_IF_ERROR(co_await uploader.finish());

  ByteWriter reference;
  reference.write(ReferenceHeader{gc_epoch, uint64_t{100} * stored_bytes / payload.size(),
                                  get_value(writer.get_put_session())});
  reference.write_bytes(std::as_bytes(std::span(hashes)));
  co_return reference.to_buffer();
}

ReferenceHeader get_reference_header(ByteSpan reference) {
  return ByteReader(reference).read<ReferenceHeader>();
}

std::span<const Hash> get_reference_hashes(const UnfoldedEntry& entry) {
  static_assert(alignof(Hash) == 1);
  return {reinterpret_cast<const Hash*>(entry.payload.data() + sizeof(ReferenceHeader)),
          entry.get_range().get_block_count()};
}

void append_unmarked_hashes(const UnfoldedEntry& entry, GcEpoch gc_epoch,
                            std::vector<Hash>& hashes) {
  if (get_reference_header(entry.payload).gc_epoch >= gc_epoch) return;
  std::ranges::remove_copy(get_reference_hashes(entry), std::back_inserter(hashes), Hash{});
}

void append_unconfirmed_hashes(const UnfoldedEntry& entry, const store::ObjectWriter& writer,
                               std::vector<Hash>& hashes) {
  if (get_reference_header(entry.payload).put_session == get_value(writer.get_put_session()) ||
      !is_rule_enforced("disk.fold_probes_references_of_other_sessions")) {
    return append_unmarked_hashes(entry, writer.get_gc_epoch(), hashes);
  }
  std::ranges::remove_copy(get_reference_hashes(entry), std::back_inserter(hashes), Hash{});
}

}  // namespace varve::disk
