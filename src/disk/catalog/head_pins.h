#pragma once

#include <deque>

#include "disk/catalog/catalog.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Publishes heads as temporary roots of garbage collection, and withdraws them. It outlives its
// pins. Thread: one event loop.
class HeadPins {
 public:
  // Withdraws the pin when it is destroyed.
  class Pin {
   public:
    Pin(HeadPins& pins, std::string key) : pins_(pins), key_(std::move(key)) {}
    Pin(const Pin&) = delete;
    ~Pin();

   private:
    HeadPins& pins_;
    std::string key_;
  };

  explicit HeadPins(meta::MetaStore& meta) : meta_(meta) {}

  // head_hash was a root after gc_epoch was read. The controller withdraws the pin if the stream
  // holder is fenced. kAborted means that a collection cycle has begun since.
  Task<Result<std::unique_ptr<Pin>>> create_pin(Hash head_hash, GcEpoch gc_epoch, StreamId holder);

 private:
  Task<> remove_withdrawn_pins();

  meta::MetaStore& meta_;
  std::deque<std::string> withdrawn_keys_;
  Condition pin_withdrawn_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
