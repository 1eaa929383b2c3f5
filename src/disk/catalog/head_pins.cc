#include "disk/catalog/head_pins.h"

#include "meta/gc_epoch.h"
#include "runtime/runtime.h"

namespace varve::disk {

HeadPins::Pin::~Pin() {
  pins_.withdrawn_keys_.push_back(std::move(key_));
  pins_.pin_withdrawn_.notify_all();
}

Task<Result<std::unique_ptr<HeadPins::Pin>>> HeadPins::create_pin(Hash head_hash, GcEpoch gc_epoch,
                                                                  StreamId holder) {
  if (tasks_.empty()) tasks_.spawn(remove_withdrawn_pins());
  const std::string key =
      fmt::format("{}{:016x}", pin_key_prefix, Runtime::get_current().get_random());
  auto pin = std::make_unique<Pin>(*this, key);
  PinRecord record;
  record.set_head(serialize_hash(head_hash));
  record.set_stream_id(get_value(holder));
  meta::Transaction transaction;
  transaction.put(key, meta::Revision{}, record.SerializeAsString());
  meta::require_gc_epoch(transaction, gc_epoch);
  const meta::CommitResult result =
      co_await meta::commit_until_settled(meta_, std::move(transaction));
  if (!result.is_applied) co_return absl::AbortedError("a collection cycle began meanwhile");
  co_return pin;
}

Task<> HeadPins::remove_withdrawn_pins() {
  while (true) {
    while (withdrawn_keys_.empty()) co_await pin_withdrawn_.wait();
    const std::string key = withdrawn_keys_.front();
    // The first attempt learns the revision from its failed comparison.
    for (meta::Revision revision{};;) {
      meta::Transaction transaction;
      transaction.remove(key, revision);
      const meta::CommitResult result =
          co_await meta::commit_until_settled(meta_, std::move(transaction));
      if (result.is_applied) break;
      revision = result.current_values.front().revision;
    }
    withdrawn_keys_.pop_front();
  }
}

}  // namespace varve::disk
