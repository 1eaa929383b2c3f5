#pragma once

#include <algorithm>

#include "runtime/semaphore.h"
#include "store/object_store.h"

namespace varve::store {

// Collects the metadata objects of one piece of work under one garbage collection epoch. Several
// tasks of one event loop may share it. An object is readable only after a flush.
class ObjectWriter {
 public:
  ObjectWriter(ObjectStore& store, GcEpoch gc_epoch)
      : store_(store), gc_epoch_(gc_epoch), put_session_(store.get_put_session()) {}

  // Lets the puts use the last part of a full store's reserve. Only for work that expires history
  // or folds acknowledged requests, after a put without it has returned kResourceExhausted.
  void use_expiry_reserve() { priority_ = Priority::fold; }
  // Lets the puts use a part of a full store's reserve that restores cannot take. Only for a merge
  // that frees blocks, after a put without it has returned kResourceExhausted.
  void use_merge_reserve() { priority_ = Priority::marking; }
  // Queues object and returns its hash.
  Hash add_object(Buffer object);
  // Includes objects that were put by other means, under the same epoch and PutSession, in later
  // renewals.
  void add_stored_objects(std::span<const Hash> hashes) {
    std::ranges::remove_copy(hashes, std::back_inserter(stored_hashes_), Hash{});
  }
  // Bounds the queued bytes; a producer of many objects awaits it after each.
  Task<Status> flush_if_full();
  // Puts the queued objects. The last call, after all others have returned, confirms all objects.
  Task<Status> flush();
  // Flushes writers with one put. They share a store, and none uses a reserve.
  static Task<Status> flush_together(std::vector<ObjectWriter*> writers);
  // Flushes, and records the durable offsets of all objects. It precedes the transaction that
  // publishes their root. kNotFound means that an object is gone and the work must be redone.
  Task<Status> prepare_publication();
  // Moves flushed work to a later epoch, after the publishing transaction has lost the race with a
  // collection cycle, and to the present PutSession. kNotFound is as above.
  Task<Status> renew(GcEpoch gc_epoch);
  // Retains for gc_epoch the objects that are stored so far, which a renewal then need not repeat.
  // It may run beside the work.
  Task<Status> retain_stored_objects(GcEpoch gc_epoch);
  size_t get_queued_bytes() const { return queued_bytes_; }
  std::span<const Hash> get_stored_hashes() const { return stored_hashes_; }
  GcEpoch get_gc_epoch() const { return gc_epoch_; }
  PutSession get_put_session() const { return put_session_; }

 private:
  // The first hash_count of stored_hashes_ have been retained in this epoch and session.
  struct Retention {
    GcEpoch gc_epoch{};
    PutSession session{};
    size_t hash_count = 0;
  };

  ObjectStore& store_;
  GcEpoch gc_epoch_;
  PutSession put_session_;
  Priority priority_ = Priority::client;
  std::vector<EncodedObject> queued_objects_;
  size_t queued_bytes_ = 0;
  std::vector<Hash> stored_hashes_;
  Status first_error_;
  Retention retention_;
  Semaphore retention_mutex_{1};
};

}  // namespace varve::store
