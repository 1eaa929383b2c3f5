#include "store/server/durable_offset_publisher.h"

namespace varve::store {

Task<Status> DurableOffsetPublisher::publish_write_mark(Duration timeout) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + timeout;
  const DurableMark write_mark = get_durable_mark();
  while (published_mark_ < write_mark) {
    if (publishing_mark_ < write_mark) signal_.request_publication();
    if (co_await signal_.was_published.wait_until(deadline)) continue;
    co_return make_error(StatusCode::kFailedPrecondition, "etcd lacks write_mark={} of node_id={}",
                         write_mark.first, context_.node_id);
  }
  co_return Status();
}

void DurableOffsetPublisher::load_record(const meta::Versioned<WriteMarkRecord>& record) {
  published_token_ = PackListToken{record.value.pack_list_token()};
  const PutTimestamp previous_start{record.value.comparison_start()};
  comparison_start_ = no_comparison;
  // A node that restarts within every write_mark_interval must advance too.
  if (previous_start != PutTimestamp{} && previous_start != no_comparison) {
    comparison_start_ = next_comparison_start_ = static_cast<PutTimestamp>(record.revision);
  }
}

void DurableOffsetPublisher::finish_startup() {
  next_comparison_start_ = store_.get_newest_timestamp();
  next_start_time_ = context_.runtime.get_monotonic_time();
}

bool DurableOffsetPublisher::is_publication_due() const {
  return get_durable_mark() != published_mark_ &&
         context_.runtime.get_monotonic_time() >= publication_time_ + options_.write_mark_interval;
}

Task<> DurableOffsetPublisher::prepare_publication() {
  advance_comparison_start();
  publishing_mark_ = get_durable_mark();
  publishing_token_ = co_await store_.prepare_pack_list_token(published_token_);
}

WriteMarkRecord DurableOffsetPublisher::create_record() const {
  WriteMarkRecord record;
  record.set_store_id(get_value(store_.get_store_id()));
  record.set_write_mark(get_value(publishing_mark_.first));
  record.set_put_mark_epoch(get_value(publishing_mark_.second.epoch));
  record.set_put_mark_count(publishing_mark_.second.mark_count);
  record.set_pack_list_token(get_value(publishing_token_));
  record.set_next_pack_id(get_value(store_.get_next_pack_id()));
  record.set_comparison_start(get_value(comparison_start_));
  return record;
}

void DurableOffsetPublisher::confirm_publication(meta::Revision revision) {
  published_mark_ = publishing_mark_;
  published_token_ = publishing_token_;
  published_comparison_start_ = comparison_start_;
  publication_time_ = context_.runtime.get_monotonic_time();
  store_.observe_timestamp(static_cast<PutTimestamp>(revision));
}

void DurableOffsetPublisher::advance_comparison_start() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (comparison_start_ == no_comparison && !has_timestamps()) return;
  if (comparison_start_ != no_comparison && now < next_start_time_ + options_.write_mark_interval) {
    return;
  }
  comparison_start_ = next_comparison_start_;
  next_comparison_start_ = std::max(next_comparison_start_, store_.get_newest_timestamp());
  next_start_time_ = now;
}

}  // namespace varve::store
