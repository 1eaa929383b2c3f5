#include "disk/catalog/floor_key.h"

#include "base/encoding.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

constexpr const char* floor_key_key = "clock/floor_key";
constexpr Duration etcd_retry_delay = 100ms;

Task<Result<std::string>> try_read_or_create(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry, co_await meta.get(floor_key_key));
  if (entry.exists()) co_return entry.value;
  const uint64_t key = Runtime::get_current().get_random();
  const std::string value(to_string_view(get_object_bytes(key)));
  meta::Transaction transaction;
  transaction.put(floor_key_key, meta::Revision{}, value);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await meta.commit(std::move(transaction)));
  co_return result.is_applied ? value : result.current_values.front().value;
}

}  // namespace

Task<ChecksumKey> read_or_create_floor_key(meta::MetaStore& meta) {
  for (;; co_await sleep_for(etcd_retry_delay)) {
    const Result<std::string> value = co_await try_read_or_create(meta);
    if (value.ok() && !value->empty()) co_return ByteReader(to_bytes(*value)).read<ChecksumKey>();
  }
}

}  // namespace varve::disk
