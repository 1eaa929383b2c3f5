#include "disk/io/snapshot_attachment.h"

#include "disk/io/reading_attachment.h"
#include "disk/io/snapshot_rate_limiter.h"

namespace varve::disk {

namespace {

std::shared_ptr<SnapshotRateLimiter> get_rate_limiter(OwnedStream& holder, DiskId disk_id) {
  StreamState& stream = holder.get_state();
  auto& limiters = stream.snapshot_rate_limiters;
  std::erase_if(limiters, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<SnapshotRateLimiter> limiter = limiters[disk_id].lock();
  if (limiter == nullptr) {
    limiter = std::make_shared<SnapshotRateLimiter>(stream.context.meta, disk_id, holder.get_id());
    limiters[disk_id] = limiter;
  }
  return limiter;
}

class SnapshotAttachment final : public ReadingAttachment {
 public:
  SnapshotAttachment(exports::ExportInfo info, std::unique_ptr<history::BlockMap> block_map,
                     std::unique_ptr<HeadPins::Pin> pin, std::shared_ptr<OwnedStream> holder)
      : ReadingAttachment(holder->get_state().context.store, std::move(info)),
        block_map_(std::move(block_map)),
        pin_(std::move(pin)),
        holder_(std::move(holder)) {}

  bool has_rate_limit() const override { return rate_limiter_->has_limits(); }
  Task<Status> wait_for_rate_limit(uint64_t payload_size) override {
    co_await rate_limiter_->wait_for_allowance(payload_size);
    co_return Status();
  }

  bool try_admit(bool /*is_write*/, uint64_t /*payload_size*/) override { return true; }
  Task<Status> admit(bool /*is_write*/, uint64_t /*payload_size*/) override { co_return Status(); }

  Result<SequenceNumber> submit_write(const exports::WriteRequest& /*request*/) override {
    return make_error(StatusCode::kPermissionDenied, "'{}' is read-only",
                      get_info().canonical_name);
  }
  SequenceNumber get_durable_sequence() const override { return {}; }
  Task<Status> wait_until_durable(SequenceNumber /*sequence*/) override { co_return Status(); }

  void detach() override { pin_->end_attachment(); }
  Task<Status> wait_until_closed() override {
    Condition may_be_closed;
    const auto notify_after = [&](Task<> wait) -> Task<> {
      co_await wait;
      may_be_closed.notify_all();
    };
    TaskGroup tasks;
    tasks.spawn(notify_after(holder_->wait_until_fenced()));
    tasks.spawn(notify_after(pin_->wait_until_lost()));
    while (get_close_reason().ok()) co_await may_be_closed.wait();
    co_return get_close_reason();
  }

 private:
  const history::BlockMap& get_block_map() const override { return *block_map_; }
  Status get_close_reason() const override {
    if (pin_->is_lost()) return absl::UnavailableError("the pin of the state has been removed");
    return holder_->is_fenced() ? absl::UnavailableError("this server has been fenced") : Status();
  }
  bool is_immutable() const override { return true; }
  Task<Result<BufferChain>> try_read(ByteRange range) override {
    return read_with_patches(range, {});
  }
  Task<Result<std::vector<exports::AllocationExtent>>> try_get_allocation(
      ByteRange range, size_t max_extent_count) override {
    return read_allocation(*block_map_, range, {}, max_extent_count);
  }

  std::unique_ptr<history::BlockMap> block_map_;
  std::unique_ptr<HeadPins::Pin> pin_;
  std::shared_ptr<OwnedStream> holder_;
  const std::shared_ptr<SnapshotRateLimiter> rate_limiter_ =
      get_rate_limiter(*holder_, get_info().disk_id);
};

}  // namespace

std::unique_ptr<exports::Attachment> open_snapshot_attachment(
    exports::ExportInfo info, std::unique_ptr<history::BlockMap> block_map,
    std::unique_ptr<HeadPins::Pin> pin, std::shared_ptr<OwnedStream> holder) {
  return std::make_unique<SnapshotAttachment>(std::move(info), std::move(block_map), std::move(pin),
                                              std::move(holder));
}

}  // namespace varve::disk
