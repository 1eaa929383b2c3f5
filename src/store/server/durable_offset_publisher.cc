#include "store/server/durable_offset_publisher.h"

namespace varve::store {

namespace {
// A client that has missed more restarts than this probes its unrecorded objects again.
constexpr size_t max_former_process_count = 8;
}  // namespace

DurableOffsetPublisher::DurableOffsetPublisher(meta::NodeContext context, LocalStore& store,
                                               const StoreNodeOptions& options,
                                               PublicationSignal& signal)
    : context_(context), store_(store), options_(options), signal_(signal) {
  store_.set_pack_id_limit(published_pack_id_limit_);
}

Task<Status> DurableOffsetPublisher::publish_durable_offset(Duration timeout) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + timeout;
  const DurableOffset offset = get_durable_offset();
  while (!published_offset_.covers(offset)) {
    if (!publishing_offset_.covers(offset)) signal_.request_publication();
    if (co_await signal_.was_published.wait_until(deadline)) continue;
    co_return make_error(StatusCode::kFailedPrecondition, "etcd lacks write_mark={} of node_id={}",
                         offset.write_mark, context_.node_id);
  }
  co_return Status();
}

void DurableOffsetPublisher::load_record(const WriteMarkRecord& previous_record,
                                         std::optional<DurableOffset> recovered_offset) {
  published_token_ = PackListToken{previous_record.pack_list_token()};
  first_pack_id_ = store_.get_next_pack_id();
  former_processes_.clear();
  if (!recovered_offset) return;
  former_processes_.push_back({ProcessId{previous_record.process_id()}, *recovered_offset});
  for (const WriteMarkRecord::FormerProcess& former : previous_record.former_processes()) {
    if (former_processes_.size() == max_former_process_count) break;
    former_processes_.push_back(read_process_offset(former));
  }
}

PackId DurableOffsetPublisher::compute_pack_id_limit() const {
  const uint64_t next_id = get_value(store_.get_next_pack_id());
  return static_cast<PackId>(
      std::min<uint64_t>(next_id + options_.reserved_pack_id_count, UINT32_MAX));
}

bool DurableOffsetPublisher::is_publication_due() const {
  const uint32_t used_id_count =
      get_value(compute_pack_id_limit()) - get_value(published_pack_id_limit_);
  if (used_id_count >= options_.reserved_pack_id_count / 2) return true;
  return get_durable_offset() != published_offset_ &&
         context_.runtime.get_monotonic_time() >= publication_time_ + options_.write_mark_interval;
}

Task<> DurableOffsetPublisher::prepare_publication() {
  publishing_offset_ = get_durable_offset();
  publishing_pack_id_limit_ = compute_pack_id_limit();
  publishing_token_ = co_await store_.prepare_pack_list_token(published_token_);
}

WriteMarkRecord DurableOffsetPublisher::create_record() const {
  WriteMarkRecord record;
  record.set_store_id(get_value(store_.get_store_id()));
  write_process_offset({process_id_, publishing_offset_}, record);
  record.set_pack_list_token(get_value(publishing_token_));
  record.set_first_pack_id(get_value(first_pack_id_));
  record.set_next_pack_id(get_value(store_.get_next_pack_id()));
  record.set_pack_id_limit(get_value(publishing_pack_id_limit_));
  for (const ProcessOffset& former : former_processes_) {
    write_process_offset(former, *record.add_former_processes());
  }
  return record;
}

void DurableOffsetPublisher::confirm_publication() {
  published_offset_ = publishing_offset_;
  published_token_ = publishing_token_;
  published_pack_id_limit_ = publishing_pack_id_limit_;
  store_.set_pack_id_limit(published_pack_id_limit_);
  publication_time_ = context_.runtime.get_monotonic_time();
}

}  // namespace varve::store
