#include "store/client/object_writer.h"

#include "base/safety_rule.h"
#include "store/protocol/store_protocol.h"

namespace varve::store {

namespace {
constexpr size_t flush_threshold_bytes = 4 * mebibyte;
constexpr int max_renewal_count = 4;
}  // namespace

Hash ObjectWriter::add_object(Buffer object) {
  queued_bytes_ += object.size();
  queued_objects_.push_back(std::move(encode_objects(std::span(&object, 1)).front()));
  return queued_objects_.back().hash;
}

Task<Status> ObjectWriter::flush_if_full() {
  if (queued_bytes_ < flush_threshold_bytes) co_return first_error_;
  co_return co_await flush();
}

Task<Status> ObjectWriter::flush() {
  if (queued_objects_.empty()) co_return first_error_;
  (co_await flush_together(std::vector(1, this))).IgnoreError();
  co_return first_error_;
}

Task<Status> ObjectWriter::flush_together(std::vector<ObjectWriter*> writers) {
  std::vector<EncodedObject> objects;
  std::vector<std::vector<Hash>> hashes_by_writer;
  GcEpoch gc_epoch{};
  for (ObjectWriter* const writer : writers) {
    writer->queued_bytes_ = 0;
    hashes_by_writer.push_back(collect_hashes(writer->queued_objects_));
    std::ranges::move(std::exchange(writer->queued_objects_, {}), std::back_inserter(objects));
    gc_epoch = std::max(gc_epoch, writer->gc_epoch_);
  }
  const Status status = co_await writers.front()->store_.put(
      std::move(objects), ObjectClass::metadata, gc_epoch, writers.front()->priority_);
  for (size_t index = 0; index < writers.size(); ++index) {
    ObjectWriter& writer = *writers[index];
    writer.first_error_.Update(status);
    if (writer.first_error_.ok()) writer.add_stored_objects(hashes_by_writer[index]);
  }
  co_return status;
}

Task<Status> ObjectWriter::prepare_publication() {
  VARVE_CO_RETURN_IF_ERROR(co_await flush());
  if (!is_rule_enforced("store.root_follows_recorded_offsets")) co_return Status();
  for (int renewal_count = 0; renewal_count < max_renewal_count; ++renewal_count) {
    VARVE_CO_ASSIGN_OR_RETURN(const PutSession session, co_await store_.record_durable_offsets());
    if (session == put_session_ || !is_rule_enforced("store.ended_session_repeats_probes")) {
      co_return Status();
    }
    VARVE_CO_RETURN_IF_ERROR(co_await renew(gc_epoch_));
  }
  co_return make_error(StatusCode::kUnavailable,
                       "store nodes may have lost recent puts in each of attempt_count={} attempts",
                       max_renewal_count);
}

Task<Status> ObjectWriter::retain_stored_objects(GcEpoch gc_epoch) {
  const Semaphore::Permit lock = co_await retention_mutex_.acquire();
  const Retention retention{gc_epoch, store_.get_put_session(), stored_hashes_.size()};
  const bool is_continued =
      retention_.gc_epoch == gc_epoch && retention_.session == retention.session;
  const auto hashes = get_stored_hashes().subspan(is_continued ? retention_.hash_count : 0);
  VARVE_CO_RETURN_IF_ERROR(
      co_await store_.retain(std::vector(hashes.begin(), hashes.end()), gc_epoch));
  retention_ = retention;
  co_return Status();
}

Task<Status> ObjectWriter::renew(GcEpoch gc_epoch) {
  const PutSession session = store_.get_put_session();
  if (gc_epoch == gc_epoch_ && session == put_session_) co_return Status();
  const Status status = co_await retain_stored_objects(gc_epoch);
  if (absl::IsNotFound(status) && session != put_session_) {
    co_return make_error(status.code(), "unpublished objects are gone after a node's restart: {}",
                         status);
  }
  if (absl::IsNotFound(status)) {
    co_return make_error(status.code(),
                         "unpublished objects of gc_epoch={} were collected by gc_epoch={}: {}",
                         gc_epoch_, gc_epoch, status);
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  gc_epoch_ = gc_epoch;
  put_session_ = session;
  co_return Status();
}

}  // namespace varve::store
