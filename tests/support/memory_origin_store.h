#pragma once

#include <map>

#include "gateway/origins/origin_store.h"
#include "runtime/scheduler.h"

namespace varve {

// The state directory of a simulated gateway. A save that the gateway's end interrupts is lost.
class MemoryOriginStore final : public gateway::OriginStore {
 public:
  std::vector<gateway::OriginRecord> list_records() const {
    std::vector<gateway::OriginRecord> records;
    records.reserve(records_.size());
    for (const auto& [id, record] : records_) records.push_back(record);
    return records;
  }
  void set_save_status(Status status) { save_status_ = std::move(status); }

  Task<Status> save_record(gateway::OriginRecord record) override {
    co_await sleep_for(2ms);
    VARVE_CO_RETURN_IF_ERROR(save_status_);
    records_.erase(record.id());
    if (!record.attachments().empty()) records_[record.id()] = record;
    co_return Status();
  }

 private:
  std::map<uint64_t, gateway::OriginRecord> records_;
  Status save_status_;
};

}  // namespace varve
