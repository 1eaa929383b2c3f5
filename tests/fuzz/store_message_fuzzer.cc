// Feeds arbitrary bytes to the parsers of store messages and of the store's records in etcd.

#include "base/message.h"
#include "store/object_encoding.h"
#include "store/placement/partition_inventory.h"
#include "store/protocol/store_protocol.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace varve;
  const Buffer input = Buffer::copy_from(std::as_bytes(std::span(data, size)));
  store::parse_store_message<store::StoreRequestHeader>(input).IgnoreError();
  store::parse_hash_list(input, store::max_list_length).IgnoreError();
  if (const auto objects = store::parse_object_list(input); objects.ok()) {
    VARVE_CHECK(std::ranges::equal(concatenate_buffers(store::encode_object_list(*objects)), input),
                "an object list of size={} does not encode to its input", size);
    store::decode_objects(
        std::span(*objects).first(std::min(objects->size(), store::max_get_count)));
  }
  if (const auto record = parse_message<store::InventoryRecord>(input); record.ok()) {
    store::parse_inventory(*record).IgnoreError();
  }
  store::PartitionTable::parse(
      {.value = std::string(to_string_view(input)), .revision = meta::Revision{1}})
      .IgnoreError();
  return 0;
}
