#include "disk/catalog/stream_table.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/safety_rule.h"

namespace varve::disk {

namespace {
constexpr uint32_t table_magic = 0x42545356;  // "VSTB"
constexpr uint32_t table_version = 1;
}  // namespace

Task<Result<StreamTable>> StreamTable::load(store::ObjectStore& store, Hash root) {
  if (root.is_zero()) co_return StreamTable();
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await store.get(root));
  co_return decode(bytes);
}

Result<StreamTable> StreamTable::decode(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto magic = reader.read<uint32_t>();
  const auto version = reader.read<uint32_t>();
  if (magic != table_magic || version != table_version) {
    return make_error(StatusCode::kDataLoss, "stream table has unsupported magic={:#x} version={}",
                      magic, version);
  }
  StreamTable table;
  table.rows_.reserve(bytes.size() / (sizeof(DiskId) + sizeof(Row)));
  while (reader.get_remaining_size() > 0) {
    const auto disk_id = reader.read<DiskId>();
    const auto row = reader.read<Row>();
    table.set_head(disk_id, row.epoch, row.head_hash);
  }
  if (!reader.is_valid()) {
    return make_error(StatusCode::kDataLoss, "stream table of size={} is truncated", bytes.size());
  }
  return table;
}

Buffer StreamTable::encode() const {
  ByteWriter writer;
  writer.write(table_magic);
  writer.write(table_version);
  for (const auto& [disk_id, row] : rows_) {
    writer.write(disk_id);
    writer.write(row);
  }
  return writer.to_buffer();
}

void StreamTable::set_head(DiskId disk_id, DiskEpoch epoch, const Hash& head_hash) {
  const auto row =
      rows_.empty() || rows_.back().first < disk_id
          ? rows_.end()
          : std::ranges::lower_bound(rows_, disk_id, {}, &std::pair<DiskId, Row>::first);
  if (row != rows_.end() && row->first == disk_id) {
    row->second = {epoch, head_hash};
  } else {
    rows_.emplace(row, disk_id, Row{epoch, head_hash});
  }
}

Result<Hash> StreamTable::resolve_head(const DiskRecord& record) const {
  const DiskId disk_id{record.id()};
  const auto row = std::ranges::lower_bound(rows_, disk_id, {}, &std::pair<DiskId, Row>::first);
  // A disk that left this stream and came back has a row from its earlier stay, which lacks the
  // writes that other owners took in between.
  if (row != rows_.end() && row->first == disk_id &&
      (row->second.epoch == DiskEpoch{record.epoch()} ||
       !is_rule_enforced("disk.table_head_needs_current_epoch"))) {
    return row->second.head_hash;
  }
  return parse_hash(record.head());
}

}  // namespace varve::disk
