#include "store/pack/direct_read.h"

#include "runtime/combinators.h"
#include "store/pack/pack_format.h"

namespace varve::store {

namespace {

Task<Status> read_record(const DirectRead& read, EncodedObject& record) {
  const auto& [hash, location] = read.entry;
  record.hash = hash;
  if (read.file == nullptr) co_return Status();
  if (const std::optional<RecordRange>& range = read.range) {
    const uint64_t size =
        std::min<uint64_t>(range->size, subtract_saturating(location.stored_size, range->offset));
    VARVE_CO_ASSIGN_OR_RETURN(
        record.bytes,
        co_await read.file->read(location.offset + sizeof(RecordHeader) + range->offset, size));
    if (record.bytes.size() < size) co_return absl::DataLossError("the pack is truncated");
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const Buffer bytes,
      co_await read.file->read(location.offset, get_record_size(location.stored_size)));
  std::optional<EncodedObject> object = decode_record(hash, bytes);
  if (!object) co_return absl::DataLossError("the record is damaged");
  record = *std::move(object);
  co_return Status();
}

}  // namespace

Task<std::optional<std::vector<EncodedObject>>> perform_direct_reads(
    std::vector<DirectRead> reads) {
  std::vector<EncodedObject> records(reads.size());
  const auto read_one = [&](size_t index) { return read_record(reads[index], records[index]); };
  Task<Status> task =
      reads.size() == 1 ? read_one(0) : for_each_concurrently(reads.size(), reads.size(), read_one);
  if (!(co_await task).ok()) co_return std::nullopt;
  co_return records;
}

}  // namespace varve::store
