#include "disk/fold/striped_payload.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "base/safety_rule.h"
#include "disk/fold/block_encoder.h"
#include "disk/fold/stored_payload.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::disk {

namespace {

// One worker encodes this much of a write, in about 2 ms.
constexpr size_t max_encoded_part_size = mebibyte;
// Each slice sends two messages to every node, and may have to load its blocks.
constexpr size_t min_slice_block_count = 4096;
constexpr size_t slice_blocks_per_node = 128;
constexpr size_t max_concurrent_slice_count = 4;

PackedLocator pack_locator(const store::FragmentRange& locator) {
  return std::bit_cast<std::array<PackedLocator, 2>>(store::encode_locator_key({}, locator))[1];
}

store::FragmentRange unpack_locator(const PackedLocator& locator) {
  return store::decode_locator_key(std::bit_cast<Hash>(std::array{PackedLocator(), locator}));
}

// Appends the blocks that are not all zeros.
void append_blocks(ByteSpan hashes, ByteSpan locators, std::vector<store::ManifestEntry>& blocks) {
  for (ByteReader hash_reader(hashes), locator_reader(locators);
       hash_reader.get_remaining_size() > 0;) {
    const auto hash = hash_reader.read<Hash>();
    const auto locator = locator_reader.read<PackedLocator>();
    if (!hash.is_zero()) blocks.push_back({hash, unpack_locator(locator)});
  }
}

void append_blocks(const UnfoldedEntry& entry, std::vector<store::ManifestEntry>& blocks) {
  append_blocks(
      std::as_bytes(get_reference_hashes(entry)),
      ByteSpan(entry.payload).subspan(log::get_reference_size(entry.header.get_padded_length())),
      blocks);
}

std::vector<store::EncodedObject> encode_part(const Buffer& part) {
  std::vector<store::EncodedObject> blocks(part.size() / block_size);
  for (size_t index = 0; index < blocks.size(); ++index)
    blocks[index].bytes = part.slice(index * block_size, block_size);
  encode_blocks(blocks);
  return blocks;
}

// Returns consecutive entries, since a stripe is published or replaced as a whole.
std::vector<std::span<const UnfoldedEntry>> split_entries(std::span<const UnfoldedEntry> entries,
                                                          size_t slice_block_count) {
  std::vector<std::span<const UnfoldedEntry>> slices;
  while (!entries.empty()) {
    size_t entry_count = 0;
    for (size_t block_count = 0; entry_count < entries.size() && block_count < slice_block_count;)
      block_count += entries[entry_count++].header.length / block_size;
    slices.push_back(std::exchange(entries, entries.subspan(entry_count)).first(entry_count));
  }
  return slices;
}

// A publication fails with the same code whether it cannot read a block or cannot put it.
Task<> report_unreadable_disks(store::ObjectStore& store, std::span<const UnfoldedEntry> entries,
                               const PublicationOptions& options) {
  std::map<DiskId, std::vector<store::ManifestEntry>> blocks_by_disk;
  for (const UnfoldedEntry& entry : entries)
    append_blocks(entry, blocks_by_disk[entry.header.disk_id]);
  const auto read_blocks = [&](DiskId disk_id) -> Task<> {
    const auto contents =
        co_await store.get_payload_stripes()->read_blocks(std::move(blocks_by_disk.at(disk_id)));
    if (absl::IsUnavailable(contents.status()))
      options.report_unreadable_disk(disk_id, contents.status());
  };
  TaskGroup reads;
  for (const auto& [disk_id, blocks] : blocks_by_disk) reads.spawn(read_blocks(disk_id));
  co_await reads.wait_until_empty();
}

}  // namespace

bool has_payload_stripes(store::ObjectStore& store) {
  const store::PayloadStripes* const stripes = store.get_payload_stripes();
  return stripes != nullptr && stripes->are_enabled();
}

Task<Result<Buffer>> write_striped_payload(store::ObjectStore& store, Buffer payload,
                                           GcEpoch gc_epoch) {
  const store::PutSession session = store.get_put_session();
  std::vector<Task<std::vector<store::EncodedObject>>> encodings;
  for (size_t offset = 0; offset < payload.size(); offset += max_encoded_part_size) {
    const size_t size = std::min(max_encoded_part_size, payload.size() - offset);
    encodings.push_back(
        run_in_worker([part = payload.slice(offset, size)] { return encode_part(part); }));
  }
  auto parts = co_await wait_for_all(std::move(encodings));

  const size_t block_count = payload.size() / block_size;
  std::vector<Hash> hashes;
  hashes.reserve(block_count);
  std::vector<store::EncodedObject> objects;
  objects.reserve(block_count);
  absl::flat_hash_map<Hash, size_t> object_indexes(block_count);
  uint64_t stored_bytes = 0;
  for (std::vector<store::EncodedObject>& part : parts) {
    for (store::EncodedObject& block : part) {
      hashes.push_back(block.hash);
      if (block.hash.is_zero()) continue;
      stored_bytes += block.bytes.size();
      if (object_indexes.try_emplace(block.hash, objects.size()).second)
        objects.push_back(std::move(block));
    }
  }
  std::vector<store::FragmentRange> locators;
  if (!objects.empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        locators, co_await store.get_payload_stripes()->write_blocks(std::move(objects), gc_epoch));
  }

  ByteWriter reference;
  reference.write(
      ReferenceHeader{gc_epoch, 100 * stored_bytes / payload.size(), get_value(session)});
  reference.write_bytes(std::as_bytes(std::span(hashes)));
  for (const Hash& hash : hashes) {
    reference.write(hash.is_zero() ? PackedLocator()
                                   : pack_locator(locators[object_indexes.at(hash)]));
  }
  co_return reference.to_buffer();
}

void collect_stripe_ids(const UnfoldedEntry& entry, std::set<store::StripeId>& ids) {
  std::vector<store::ManifestEntry> blocks;
  blocks.reserve(entry.get_range().get_block_count());
  append_blocks(entry, blocks);
  std::optional<store::StripeId> last_id;
  for (const store::ManifestEntry& block : blocks) {
    const store::StripeId id = block.locator.fragment_id.stripe_id;
    if (std::exchange(last_id, id) != id) ids.insert(id);
  }
}

Task<Status> load_striped_patches(store::ObjectStore& store, std::span<Patch> patches) {
  std::vector<store::ManifestEntry> blocks;
  for (const Patch& patch : patches) {
    if (has_locators(patch)) append_blocks(patch.bytes, patch.locators, blocks);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Buffer> contents,
                            co_await store.get_payload_stripes()->read_blocks(std::move(blocks)));
  auto next_contents = contents.begin();
  for (Patch& patch : patches) {
    if (!has_locators(patch)) continue;
    const Buffer bytes = Buffer::allocate(patch.range.size());
    ByteReader hashes(patch.bytes);
    for (uint64_t block = patch.range.get_first_block(); block < patch.range.get_end_block();
         ++block) {
      const ByteRange part = patch.range.intersect(ByteRange::from_block(block));
      std::byte* const destination = bytes.data() + (part.begin - patch.range.begin);
      if (hashes.read<Hash>().is_zero()) {
        std::fill_n(destination, part.size(), std::byte{0});
      } else {
        copy_bytes(ByteSpan(*next_contents++).subspan(part.begin % block_size, part.size()),
                   destination);
      }
    }
    patch.has_hashes = false;
    patch.bytes = bytes;
    patch.locators = {};
  }
  co_return Status();
}

Task<Result<store::BlockPutter::Publication>> publish_entries(store::ObjectStore& store,
                                                              std::vector<UnfoldedEntry> entries,
                                                              GcEpoch gc_epoch,
                                                              PublicationOptions options) {
  const auto slices = split_entries(
      entries, std::max(min_slice_block_count, slice_blocks_per_node * store.get_node_count()));
  store::BlockPutter::Publication total;
  const auto publish_slice = [&](size_t index) -> Task<Status> {
    std::vector<store::ManifestEntry> blocks;
    uint64_t backlog_bytes = 0;
    for (const UnfoldedEntry& entry : slices[index]) {
      append_blocks(entry, blocks);
      backlog_bytes += Backlog::compute_entry_bytes(entry.header);
    }
    if (!blocks.empty()) {
      auto publication = co_await store.get_payload_stripes()->publish_blocks(
          std::move(blocks), gc_epoch, options.get_priority());
      if (absl::IsUnavailable(publication.status()) && options.report_unreadable_disk)
        co_await report_unreadable_disks(store, slices[index], options);
      VARVE_CO_RETURN_IF_ERROR(publication);
      total.unused_ids.merge(publication->unused_ids);
      total.lost_block_count += publication->lost_block_count;
    }
    options.report_progress(backlog_bytes);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(slices.size(), max_concurrent_slice_count, publish_slice));
  if (total.lost_block_count > 0)
    spdlog::warn("no store node has block_count={} of unfolded writes", total.lost_block_count);
  co_return total;
}

Task<Status> StripeFold::add_entries(OwnedDisk& disk, SequenceNumber last_sequence) {
  for (auto sequence = get_next(disk.unfolded.get_folded_sequence()); sequence <= last_sequence;
       sequence = get_next(sequence)) {
    const UnfoldedEntry& entry = disk.unfolded.get_entry(sequence);
    if (!entry.header.has_locators) continue;
    // A read may drop a recovered payload again, unless a fold has loaded it.
    if (sequence <= disk.recovered.get_last_sequence() && !entries_.contains(disk.get_id())) {
      VARVE_CO_RETURN_IF_ERROR(
          co_await disk.recovered.load_payloads_through(disk.unfolded, last_sequence));
    }
    entries_[disk.get_id()].push_back(entry);
  }
  co_return Status();
}

Task<Result<size_t>> StripeFold::publish_blocks(store::ObjectWriter& writer,
                                                PublicationOptions options) {
  std::vector<UnfoldedEntry> entries;
  for (auto& [disk_id, disk_entries] : std::exchange(entries_, {}))
    std::ranges::move(disk_entries, std::back_inserter(entries));
  std::set<store::StripeId> ids;
  for (const UnfoldedEntry& entry : entries) {
    collect_stripe_ids(entry, ids);
    co_await yield_if_due(Priority::fold);
  }
  for (const store::StripeId& id : ids) {
    if (stream_.private_stripe_ids.erase(id) > 0) stream_.folding_stripe_ids.insert(id);
  }
  VARVE_CO_ASSIGN_OR_RETURN(store::BlockPutter::Publication publication,
                            co_await publish_entries(stream_.context.store, entries,
                                                     writer.get_gc_epoch(), std::move(options)));
  for (const UnfoldedEntry& entry : entries) writer.add_stored_objects(get_reference_hashes(entry));
  unused_ids_ = std::move(publication.unused_ids);
  co_return publication.lost_block_count;
}

// A put of a later epoch could come to rely on a stripe that has a locator, while the copies that
// this fold has chosen are collected.
void StripeFold::discard_unused_stripes() {
  std::vector<store::StripeId> ids;
  std::ranges::copy_if(unused_ids_, std::back_inserter(ids), [&](const store::StripeId& id) {
    return stream_.folding_stripe_ids.contains(id) ||
           !is_rule_enforced("disk.discard_needs_private_stripe");
  });
  if (!ids.empty()) stream_.context.store.get_payload_stripes()->discard_stripes(std::move(ids));
}

}  // namespace varve::disk
