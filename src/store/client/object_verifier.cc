#include "store/client/object_verifier.h"

#include "runtime/cross_thread.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

// Verifying and copying this much takes about 200 microseconds.
constexpr size_t full_batch_size = 384 * kibibyte;

}  // namespace

ObjectVerifier::Contents ObjectVerifier::verify_at_once(std::span<const EncodedObject> objects) {
  Contents results = decode_objects(objects);
  for (Result<Buffer>& contents : results) {
    if (contents.ok() && !contents->is_unique()) *contents = Buffer::copy_from(*contents);
  }
  return results;
}

Task<ObjectVerifier::Contents> ObjectVerifier::verify_objects(
    std::span<const EncodedObject> objects) {
  if (open_batch_ == nullptr) {
    open_batch_ = std::make_shared<Batch>();
    tasks_.spawn(verify_batch(open_batch_));
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  const auto first_index = std::ssize(batch->objects);
  batch->objects.insert(batch->objects.end(), objects.begin(), objects.end());
  for (const EncodedObject& object : objects) batch->size += object.size;
  if (batch->size >= full_batch_size) open_batch_ = nullptr;

  while (!batch->contents) co_await batch->is_verified.wait();
  const auto first = std::make_move_iterator(batch->contents->begin() + first_index);
  co_return Contents(first, first + std::ssize(objects));
}

Task<> ObjectVerifier::verify_batch(std::shared_ptr<Batch> batch) {
  co_await Scheduler::get_current().wait_for_end_of_iteration();
  if (batch == open_batch_) {
    open_batch_ = nullptr;
    batch->contents = verify_at_once(batch->objects);
  } else {
    batch->contents = co_await run_in_worker(
        [objects = std::move(batch->objects)] { return verify_at_once(objects); });
  }
  batch->is_verified.notify_all();
}

}  // namespace varve::store
