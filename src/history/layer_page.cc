#include "history/layer_page.h"

namespace varve::history {

Result<LayerLeaf> LayerLeaf::decode(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  LayerLeaf leaf;
  leaf.extents = ExtentList::read(reader);
  leaf.hashes_per_page = reader.read_varint();
  leaf.hash_pages.resize(read_list_length(reader, sizeof(Hash)));
  for (Hash& hash : leaf.hash_pages) hash = reader.read<Hash>();
  if (leaf.hashes_per_page == 0 ||
      leaf.hash_pages.size() !=
          divide_rounding_up(leaf.extents.get_stored_block_count(), leaf.hashes_per_page)) {
    reader.invalidate();
  }
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return leaf;
}

Buffer LayerLeaf::encode() const {
  ByteWriter writer = start_object(kind);
  extents.write(writer);
  writer.write_varint(hashes_per_page);
  writer.write_varint(hash_pages.size());
  writer.write_bytes(std::as_bytes(std::span(hash_pages)));
  return writer.to_buffer();
}

Status LayerLeaf::validate_hash_count(size_t page_index, size_t hash_count) const {
  const uint64_t expected_count =
      std::min(hashes_per_page, extents.get_stored_block_count() - page_index * hashes_per_page);
  if (hash_count == expected_count) return {};
  return make_format_error(HashPage::kind,
                           fmt::format("hash_count={}, expected {}", hash_count, expected_count));
}

}  // namespace varve::history
