#include "base/checksum.h"
#include "simulator/simulator.h"
#include "store/pack/pack_listing.h"

namespace varve {
namespace {

constexpr store::PackId pack_id{1};

// Mutations cannot find checksums, so this makes the header at offset valid apart from its sizes.
void repair_header(MutableByteSpan pack, size_t offset, store::ExtentKind kind) {
  auto header = ByteReader(pack.subspan(offset)).read<store::ExtentHeader>();
  header = {.pack_id = pack_id,
            .kind = kind,
            .offset = static_cast<uint32_t>(align_down(offset, store::io_alignment)),
            .size = static_cast<uint32_t>(header.size % 4 * store::io_alignment),
            .first_ordinal = header.first_ordinal,
            .object_count = header.object_count};
  ByteReader reader(
      pack.subspan(kind == store::ExtentKind::data ? offset + sizeof(header) : header.offset));
  header.entries_checksum =
      compute_crc32c(reader.read_bytes(header.object_count * sizeof(store::PackEntry)));
  header.checksum =
      compute_crc32c(get_object_bytes(header).first(offsetof(store::ExtentHeader, checksum)));
  std::ranges::copy(get_object_bytes(header), pack.subspan(offset).begin());
}

// Each 256 bytes of input are the start and the end of one page. mode selects the valid headers.
Buffer expand_input(uint8_t mode, ByteSpan input) {
  constexpr size_t half_size = 128;
  Buffer pack =
      Buffer::allocate_aligned((input.size() / (2 * half_size) + 1) * store::io_alignment);
  std::ranges::fill(pack, std::byte{0});
  for (size_t index = 0; index < input.size(); ++index) {
    const size_t position = index % (2 * half_size);
    const size_t gap = position < half_size ? 0 : store::io_alignment - 2 * half_size;
    pack.data()[index / (2 * half_size) * store::io_alignment + position + gap] = input[index];
  }
  for (size_t page_index = pack.size() / store::io_alignment; page_index-- > 0;) {
    if ((mode >> (page_index % 7) & 1) == 0) continue;
    repair_header(pack.get_span(), page_index * store::io_alignment, store::ExtentKind::data);
  }
  if (mode >= 128) {
    repair_header(pack.get_span(), pack.size() - sizeof(store::ExtentHeader),
                  store::ExtentKind::footer);
  }
  return pack;
}

// Every readable entry of a listing must lie inside the file.
Task<Status> list_pack(FileSystem& file_system, Buffer pack) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file("/pack", OpenMode::create));
  VARVE_CO_RETURN_IF_ERROR(co_await file->write(0, pack, Durability::synced));
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing,
                            co_await store::read_pack_listing(*file, pack_id, store::StoreId{}));
  VARVE_CHECK(listing.entries.size() <= store::max_pack_object_count, "entry_count={} is too large",
              listing.entries.size());
  for (const store::PackEntry& entry : listing.entries) {
    if (!entry.is_readable() || entry.stored_size == 0) continue;
    store::decode_record(entry.hash,
                         pack.slice(entry.offset, store::get_record_size(entry.stored_size)));
  }
  co_return Status();
}

}  // namespace
}  // namespace varve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  varve::simulator::Simulator simulator;
  const varve::Status status = simulator.run(
      varve::list_pack(simulator.get_driver().get_file_system(),
                       varve::expand_input(data[0], std::as_bytes(std::span(data + 1, size - 1)))));
  VARVE_CHECK(status.ok(), "listing failed: {}", status);
  return 0;
}
