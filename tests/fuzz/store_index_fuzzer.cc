#include "base/checksum.h"
#include "store/pack/index_format.h"
#include "store/pack/pack_table.h"

namespace varve {
namespace {

// The input becomes a page with a valid checksum, run id and page index.
void parse_page(ByteSpan input) {
  const Buffer page = Buffer::allocate_zeroed(store::index_page_size);
  const MutableByteSpan body = page.get_span().subspan(12);
  std::ranges::copy(input.first(std::min(input.size(), body.size())), body.begin());
  const uint32_t checksum = compute_crc32c(page.slice(sizeof(checksum)));
  std::ranges::copy(get_object_bytes(checksum), page.begin());
  std::vector<store::IndexEntry> entries;
  if (!store::decode_index_page(store::RunId{}, {}, 0, page, entries).ok()) return;
  VARVE_CHECK(std::ranges::equal(std::as_bytes(std::span(entries)),
                                 body.subspan(4, entries.size() * sizeof(store::IndexEntry))),
              "entry_count={} entries differ from the page", entries.size());
}

// Whatever is accepted must encode to no more than the input.
void parse_files(ByteSpan input) {
  store::decode_envelope(store::FileKind::identity, Buffer::copy_from(input)).IgnoreError();
  if (const Result<store::Manifest> manifest = store::decode_manifest(input); manifest.ok()) {
    VARVE_CHECK(std::ranges::equal(store::encode_manifest(*manifest), input),
                "the manifest changed");
  }
  if (const Result<store::PackStates> packs = store::decode_pack_states(input); packs.ok()) {
    VARVE_CHECK(store::encode_pack_states(*packs).size() <= input.size(), "the pack states grew");
  }
}

}  // namespace
}  // namespace varve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const varve::ByteSpan input = std::as_bytes(std::span(data, size));
  varve::parse_page(input);
  varve::parse_files(input);
  return 0;
}
