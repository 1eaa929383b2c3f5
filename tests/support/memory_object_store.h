#pragma once

#include <functional>
#include <map>

#include "runtime/scheduler.h"
#include "store/object_encoding.h"

namespace varve {

// An ObjectStore in memory, for tests of the layers above the store. With zero latency no call
// suspends. Thread: one event loop, or all loops of a simulation.
class MemoryObjectStore : public store::ObjectStore {
 public:
  struct StoredObject {
    Buffer contents;
    size_t encoded_size = 0;
    GcEpoch gc_epoch{};  // The largest under which it was put or retained.
  };
  struct Counters {
    uint64_t put_call_count = 0, put_object_count = 0;
    uint64_t put_bytes = 0;  // Encoded size of the objects that were not present.
    uint64_t get_call_count = 0, get_object_count = 0, get_bytes = 0;
    uint64_t retain_object_count = 0;
  };
  enum class CallKind { put, retain, get };

  Task<Status> put(std::vector<store::EncodedObject> encoded_objects,
                   store::ObjectClass object_class, GcEpoch gc_epoch,
                   Priority /*priority*/) override {
    VARVE_CO_RETURN_IF_ERROR(co_await begin_call(CallKind::put));
    if (rejects_blocks && object_class != store::ObjectClass::metadata) {
      co_return make_error(StatusCode::kResourceExhausted, "the store is full");
    }
    ++counters.put_call_count;
    counters.put_object_count += encoded_objects.size();
    std::vector<Result<Buffer>> contents = store::decode_objects(encoded_objects);
    for (size_t index = 0; index < contents.size(); ++index) {
      VARVE_CO_RETURN_IF_ERROR(contents[index].status());
      const store::EncodedObject& object = encoded_objects[index];
      const auto [position, is_new] = objects.try_emplace(
          object.hash, StoredObject{Buffer::copy_from(*contents[index]), object.bytes.size()});
      position->second.gc_epoch = std::max(position->second.gc_epoch, gc_epoch);
      if (is_new) counters.put_bytes += object.bytes.size();
    }
    co_return Status();
  }

  bool is_recent_duplicate(const Hash& hash) const override {
    return reports_duplicates && !hash.is_zero();
  }

  Task<Status> retain(std::vector<Hash> hashes, GcEpoch gc_epoch) override {
    VARVE_CO_RETURN_IF_ERROR(co_await begin_call(CallKind::retain));
    counters.retain_object_count += hashes.size();
    for (const Hash& hash : hashes) {
      if (hash.is_zero()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(StoredObject* const object, find_object(hash));
      object->gc_epoch = std::max(object->gc_epoch, gc_epoch);
    }
    co_return Status();
  }

  store::PutSession get_put_session() const override { return put_session; }
  Task<Result<store::PutSession>> record_durable_offsets() override { co_return put_session; }
  Task<Result<store::PutSession>> check_put_session() override { co_return put_session; }

  Task<Result<std::vector<Buffer>>> get_many(std::vector<Hash> hashes,
                                             store::CachePolicy /*cache_policy*/) override {
    VARVE_CO_RETURN_IF_ERROR(co_await begin_call(CallKind::get));
    ++counters.get_call_count;
    std::vector<Buffer> contents;
    for (const Hash& hash : hashes) {
      if (hash.is_zero()) {
        contents.push_back(zero_block_);
        continue;
      }
      VARVE_CO_ASSIGN_OR_RETURN(const StoredObject* const object, find_object(hash));
      ++counters.get_object_count;
      counters.get_bytes += object->encoded_size;
      contents.push_back(object->contents);
    }
    co_return contents;
  }

  std::optional<Buffer> find_cached(const Hash& hash) override {
    if (hash.is_zero()) return zero_block_;
    if (!caches_all_objects || !objects.contains(hash)) return std::nullopt;
    return objects.at(hash).contents;
  }

  bool is_full() const override { return reports_full; }
  uint64_t estimate_headroom_per_node() const override { return UINT64_MAX; }

  std::map<Hash, StoredObject> objects;  // Erase an element to collect or lose an object.
  Counters counters;
  store::PutSession put_session{1};
  Duration latency{};
  std::function<Status(CallKind)> inject_error;  // Called after the latency; an error is returned.
  bool caches_all_objects = false;
  bool reports_full = false;
  bool reports_duplicates = false;  // For every block.
  bool rejects_blocks = false;

 private:
  Task<Status> begin_call(CallKind kind) {
    if (latency > 0s) co_await sleep_for(latency);
    co_return inject_error ? inject_error(kind) : Status();
  }

  Result<StoredObject*> find_object(const Hash& hash) {
    const auto position = objects.find(hash);
    if (position != objects.end()) return &position->second;
    return make_error(StatusCode::kNotFound, "no object has hash={}", format_hash(hash));
  }

  Buffer zero_block_ = Buffer::allocate_zeroed(block_size);
};

}  // namespace varve
