#include "history/checkpoint.h"

namespace varve::history {

namespace {
constexpr uint64_t LayerReference::* layer_counters[] = {
    &LayerReference::stored_block_count, &LayerReference::extent_count,
    &LayerReference::shadowed_block_count, &LayerReference::unmeasured_block_count};
}  // namespace

void write_checkpoint(ByteWriter& writer, const Checkpoint& checkpoint) {
  writer.write_varint(checkpoint.size_bytes);
  writer.write_varint(checkpoint.layers.size());
  for (const LayerReference& layer : checkpoint.layers) {
    write_page_tree(writer, layer.tree);
    for (const auto counter : layer_counters) writer.write_varint(layer.*counter);
    writer.write_varint(get_value(layer.image_id));
  }
}

Checkpoint read_checkpoint(ByteReader& reader) {
  Checkpoint checkpoint;
  checkpoint.size_bytes = reader.read_varint();
  if (checkpoint.size_bytes > max_disk_size) reader.invalidate();
  checkpoint.layers.resize(read_list_length(reader, sizeof(Hash)));
  for (LayerReference& layer : checkpoint.layers) {
    layer.tree = read_page_tree(reader);
    if (layer.tree.empty()) reader.invalidate();
    for (const auto counter : layer_counters) layer.*counter = reader.read_varint();
    layer.image_id = DiskId{reader.read_varint()};
  }
  return checkpoint;
}

}  // namespace varve::history
