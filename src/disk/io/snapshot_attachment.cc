#include "disk/io/snapshot_attachment.h"

#include "disk/catalog/retry.h"
#include "disk/io/changed_extents.h"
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

class SnapshotAttachment : public ReadingAttachment {
 public:
  SnapshotAttachment(exports::ExportInfo info, std::unique_ptr<history::BlockMap> block_map,
                     std::unique_ptr<HeadPins::Pin> pin, std::shared_ptr<OwnedStream> holder,
                     bool is_unlimited = false)
      : ReadingAttachment(holder->get_state().context, std::move(info)),
        block_map_(std::move(block_map)),
        pin_(std::move(pin)),
        holder_(std::move(holder)),
        rate_limiter_(is_unlimited ? nullptr : get_rate_limiter(*holder_, get_info().disk_id)) {}

  bool has_rate_limit() const override {
    return rate_limiter_ != nullptr && rate_limiter_->has_limits();
  }
  Task<Status> wait_for_rate_limit(uint64_t payload_size) override {
    if (rate_limiter_ != nullptr) co_await rate_limiter_->wait_for_allowance(payload_size);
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

 protected:
  const history::BlockMap& get_block_map() const override { return *block_map_; }
  const StreamState& get_stream() const { return holder_->get_state(); }

 private:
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
  const std::shared_ptr<SnapshotRateLimiter> rate_limiter_;
};

class ComparisonAttachment final : public SnapshotAttachment {
 public:
  ComparisonAttachment(exports::ExportInfo info, ComparedState target, ComparedState base,
                       bool reports_holes)
      : SnapshotAttachment(std::move(info), std::move(target.block_map), std::move(target.pin),
                           std::move(target.holder)),
        head_(std::move(target.head)),
        sequence_(target.sequence),
        base_(std::move(base)),
        reports_holes_(reports_holes) {}

  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(
      uint64_t offset, uint64_t length, size_t max_extent_count) override {
    VARVE_CO_RETURN_IF_ERROR(check_range(offset, length));
    if (!page_.contains(offset)) VARVE_CO_RETURN_IF_ERROR(co_await load_page(offset));
    std::vector<exports::AllocationExtent> changes =
        page_.list_extents(offset, length, max_extent_count);
    if (!reports_holes_) co_return changes;
    uint64_t described_length = 0;
    for (const exports::AllocationExtent& extent : changes) described_length += extent.length;
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto allocation,
        co_await SnapshotAttachment::get_allocation(offset, described_length, max_extent_count));
    co_return combine_extents(allocation, changes);
  }

 private:
  Task<Result<history::DiffPage>> find_changes(uint64_t offset) {
    history::HistoryContext& context = get_stream().context.history;
    // The entries between the two states name the changed blocks, whichever layers were merged.
    if (base_.disk_id == get_info().disk_id && head_.oldest_sequence <= base_.sequence &&
        base_.sequence <= head_.last_sequence) {
      return history::find_changed_extents(context, head_, base_.sequence, sequence_, offset);
    }
    return history::find_changed_extents(context, *base_.block_map, get_block_map(), offset);
  }

  Task<Status> load_page(uint64_t offset) {
    const Semaphore::Permit lock = co_await page_mutex_.acquire();
    if (page_.contains(offset)) co_return Status();
    const uint64_t start_offset = align_down(offset, block_size);
    Result<history::DiffPage> page =
        co_await retry_with_backoff(get_stream().context.options.operation_timeout,
                                    [&](bool) { return find_changes(start_offset); });
    // Collection may have removed the pages of a state whose holder is fenced.
    const bool is_missing = absl::IsNotFound(page.status()) || absl::IsDataLoss(page.status());
    if (is_missing && !base_.holder->is_fenced())
      co_return absl::DataLossError(page.status().message());
    if (!page.ok()) co_return absl::UnavailableError(page.status().message());
    page_ = ChangedExtents(start_offset, *std::move(page), base_.block_map->get_size_bytes(),
                           get_info().size_bytes);
    co_return Status();
  }

  const history::DiskHead head_;
  const SequenceNumber sequence_;
  const ComparedState base_;
  const bool reports_holes_;
  // Clients ask in ascending order, often for one extent at a time.
  ChangedExtents page_;
  Semaphore page_mutex_{1};
};

}  // namespace

std::unique_ptr<exports::Attachment> open_snapshot_attachment(
    exports::ExportInfo info, std::unique_ptr<history::BlockMap> block_map,
    std::unique_ptr<HeadPins::Pin> pin, std::shared_ptr<OwnedStream> holder, bool is_unlimited) {
  return std::make_unique<SnapshotAttachment>(std::move(info), std::move(block_map), std::move(pin),
                                              std::move(holder), is_unlimited);
}

std::unique_ptr<exports::Attachment> open_comparison_attachment(exports::ExportInfo info,
                                                                ComparedState target,
                                                                ComparedState base,
                                                                bool reports_holes) {
  return std::make_unique<ComparisonAttachment>(std::move(info), std::move(target), std::move(base),
                                                reports_holes);
}

}  // namespace varve::disk
