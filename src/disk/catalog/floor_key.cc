#include "disk/catalog/floor_key.h"

#include "base/encoding.h"
#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

constexpr const char* floor_key_key = "clock/floor_key";

}  // namespace

Task<ChecksumKey> read_or_create_floor_key(meta::MetaStore& meta) {
  std::string value;
  const auto create_if_absent = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry, co_await attempt.read(floor_key_key));
    value = entry.value;
    if (!value.empty()) co_return Status();
    const uint64_t key = Runtime::get_current().get_random();
    value = to_string_view(get_object_bytes(key));
    attempt.put(floor_key_key, value);
    co_return Status();
  };
  const Status status =
      (co_await meta::run_transaction(meta, {.waits_for_etcd = true}, create_if_absent)).status();
  VARVE_CHECK(status.ok(), "etcd refuses a transaction of key={}: {}", floor_key_key, status);
  co_return ByteReader(to_bytes(value)).read<ChecksumKey>();
}

}  // namespace varve::disk
