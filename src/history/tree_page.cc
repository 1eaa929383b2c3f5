#include "history/tree_page.h"

#include <algorithm>

namespace varve::history {

namespace {

constexpr uint8_t max_tree_height = 64;

void write_reference(ByteWriter& writer, const PageReference& reference,
                     const PageReference& previous) {
  writer.write(reference.hash);
  writer.write_varint(reference.first_key - previous.end_key);
  writer.write_varint(reference.end_key - reference.first_key);
  write_time(writer, reference.end_time, previous.end_time);
}

PageReference read_reference(ByteReader& reader, const PageReference& previous) {
  PageReference reference;
  reference.hash = reader.read<Hash>();
  reference.first_key = previous.end_key + reader.read_varint();
  reference.end_key = reference.first_key + reader.read_varint();
  reference.end_time = read_time(reader, previous.end_time);
  if (reference.first_key < previous.end_key || reference.end_key <= reference.first_key ||
      reference.hash.is_zero()) {
    reader.invalidate();
  }
  return reference;
}

}  // namespace

Result<TreePage> TreePage::decode(ByteSpan bytes) {
  VARVE_ASSIGN_OR_RETURN(ByteReader reader, open_object(kind, bytes));
  TreePage page;
  page.children.resize(read_list_length(reader, sizeof(Hash)));
  PageReference previous;
  for (PageReference& child : page.children) previous = child = read_reference(reader, previous);
  if (page.children.empty()) reader.invalidate();
  VARVE_RETURN_IF_ERROR(finish_object(kind, reader));
  return page;
}

Buffer TreePage::encode() const {
  ByteWriter writer = start_object(kind);
  writer.write_varint(children.size());
  PageReference previous;
  for (const PageReference& child : children) {
    write_reference(writer, child, previous);
    previous = child;
  }
  return writer.to_buffer();
}

std::span<const PageReference> TreePage::get_children_from(uint64_t key) const {
  return {std::ranges::upper_bound(children, key, {}, &PageReference::end_key), children.end()};
}

void write_page_tree(ByteWriter& writer, const PageTree& tree) {
  writer.write_varint(tree.empty() ? 0 : tree.height + 1);
  if (!tree.empty()) write_reference(writer, tree.root, {});
}

PageTree read_page_tree(ByteReader& reader) {
  const uint64_t level_count = reader.read_varint();
  if (level_count > max_tree_height) reader.invalidate();
  if (level_count == 0 || !reader.is_valid()) return {};
  return {read_reference(reader, {}), static_cast<uint8_t>(level_count - 1)};
}

}  // namespace varve::history
