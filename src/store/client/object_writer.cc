#include "store/client/object_writer.h"

#include "store/protocol/store_protocol.h"

namespace varve::store {

namespace {
constexpr size_t flush_threshold_bytes = 4 * mebibyte;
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
  queued_bytes_ = 0;
  const std::vector<Hash> hashes = collect_hashes(queued_objects_);
  first_error_.Update(co_await store_.put(std::exchange(queued_objects_, {}), ObjectClass::metadata,
                                          gc_epoch_, priority_));
  if (first_error_.ok()) add_stored_objects(hashes);
  co_return first_error_;
}

Task<Status> ObjectWriter::renew(GcEpoch gc_epoch) {
  if (gc_epoch == gc_epoch_) co_return Status();
  const Status status = co_await store_.retain(stored_hashes_, gc_epoch);
  if (absl::IsNotFound(status)) {
    co_return make_error(status.code(),
                         "unpublished objects of gc_epoch={} were collected by gc_epoch={}: {}",
                         gc_epoch_, gc_epoch, status);
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  gc_epoch_ = gc_epoch;
  co_return Status();
}

}  // namespace varve::store
