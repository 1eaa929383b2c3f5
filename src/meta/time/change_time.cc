#include "meta/time/change_time.h"

#include "meta/time/clock_messages.pb.h"
#include "meta/transaction_runner.h"

namespace varve::meta {

Task<Status> persist_change_time(MetaStore& meta, ClusterTime now) {
  // Concurrent changes share one write.
  constexpr Duration max_age = 250ms;
  const Duration time = now.wall_time.time_since_epoch();
  const auto set_time = [&](Versioned<UptimeRecord>& record) {
    if (std::chrono::abs(time - Duration(record.value.change_time_ns())) > max_age)
      record.value.set_change_time_ns(time.count());
    return Status();
  };
  co_return (co_await update_message<UptimeRecord>(meta, {}, uptime_key, set_time)).status();
}

}  // namespace varve::meta
